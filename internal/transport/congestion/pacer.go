package congestion

import "time"

// The token bucket holds burstDuration at the pacing rate, within these bounds.
const (
	burstDuration = 5 * time.Millisecond
	minBurstBytes = 4 * packetBytes
	maxBurstBytes = 256 << 10
)

// pacer is a token bucket with hysteresis: once empty, it releases nothing until
// it is half full. Each timer wake-up therefore sends a large quantum, and a
// timer that fires late by as much again costs no throughput.
type pacer struct {
	debtBytes  float64 // Tokens missing from a full bucket at updateTime.
	updateTime time.Duration
	resumeTime time.Duration // Zero, or when the emptied bucket is half full.
}

func (p *pacer) consumeTokens(now time.Duration, byteCount, bytesPerSecond float64) {
	if p.debtBytes > 0 {
		p.debtBytes = max(0, p.debtBytes-bytesPerSecond*(now-p.updateTime).Seconds())
	}
	capacityBytes := min(max(bytesPerSecond*burstDuration.Seconds(), minBurstBytes), maxBurstBytes)
	// The bound forgives debt that was incurred at a higher rate.
	p.debtBytes = min(p.debtBytes+byteCount, capacityBytes)
	p.updateTime, p.resumeTime = now, 0
	if p.debtBytes == capacityBytes {
		p.resumeTime = now + time.Duration(capacityBytes/2/bytesPerSecond*float64(time.Second))
	}
}

func (p *pacer) hasTokens(now time.Duration) bool { return now >= p.resumeTime }
