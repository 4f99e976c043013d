package quic

import "time"

// Estimated CPU times of the steps that a client can multiply. Measured time would charge a preemption to an innocent client.
const (
	frameCost          = 100 * time.Nanosecond
	newStreamCost      = 500 * time.Nanosecond
	retransmissionCost = 2 * frameCost // Of one frame.
	keyUpdateCost      = 10 * time.Microsecond
	elementCost        = 2 * time.Nanosecond // To move or visit one element of a list.
	freeCostPerByte    = 16 * time.Nanosecond
	maxWorkBurst       = 50 * time.Millisecond
	workBudgetDivisor  = 50 // A client gets 1/50 of a core beyond freeCostPerByte.
	// Beyond the budgets of endpointBudgetFactor clients, an endpoint charges overloadFactor times as much for the cost above
	// maxUsefulCostPerByte. Otherwise many connections, or one that reconnects for a new burst, could use its whole core.
	endpointBudgetFactor = 5
	overloadFactor       = 100
	// maxUsefulCostPerByte is that of a packet full of the smallest groups, each with its own stream.
	maxUsefulCostPerByte = 64 * time.Nanosecond
)

// workBudget keeps a client whose packets are valid but expensive from delaying the
// other connections of its loop. Ordinary packets cost less than their bytes allow, at any rate.
type workBudget struct {
	// repaidTime is when the excess work so far is paid for.
	repaidTime time.Duration
}

// isExhausted makes the connection drop its input before decryption. The client repeats it, as after any loss.
func (b *workBudget) isExhausted(now time.Duration) bool {
	return b.repaidTime-now > workBudgetDivisor*maxWorkBurst
}

func (b *workBudget) chargeWork(now, cost time.Duration) {
	b.repaidTime = max(b.repaidTime, now) + workBudgetDivisor*cost
}

func (c *Connection) chargeDatagram(now time.Duration, datagramBytes int) {
	excessCost, profile := c.inputCost-time.Duration(datagramBytes)*freeCostPerByte, c.config.Clients
	if excessCost <= 0 || profile == nil {
		return
	}
	if profile.budget.isExhausted(now) {
		excessCost += overloadFactor * max(c.inputCost-time.Duration(datagramBytes)*maxUsefulCostPerByte, 0)
	} else {
		profile.budget.chargeWork(now, excessCost/endpointBudgetFactor)
	}
	c.budget.chargeWork(now, excessCost)
}
