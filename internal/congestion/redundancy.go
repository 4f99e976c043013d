package congestion

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A connection duplicates at most duplicateBudgetBytes at once, and
	// duplicateBytesPerSecond in the long run.
	duplicateBudgetBytes    = 1 << 20
	duplicateBytesPerSecond = 128 << 10
	// smallFlightBytes may be duplicated even through a bottleneck. It holds a v2 storm.
	smallFlightBytes = 16 << 10
	// minDuplicateRoundTrip is the round trip below which a retransmission is quick enough.
	minDuplicateRoundTrip = 10 * time.Millisecond
	// losslessBytes, acknowledged without a duplicate or a loss, show that a path is not lossy.
	losslessBytes = 8 << 20
	// spareBandwidth, in bytes per second, shows that an earlier bottleneck has gone.
	spareBandwidth = optimisticBandwidth / 2
)

// Redundancy decides which packets of a connection are sent twice. One lost
// packet blocks the rest of its stream for a round trip, and at 1% loss nearly
// every burst loses one. A QUIC receiver discards the second copy.
//
// It is safe for concurrent use.
type Redundancy struct {
	// maxCreditBytes bounds the outstanding credit. It is 0 unless the path shows loss.
	maxCreditBytes  atomic.Int64
	duplicatedBytes atomic.Int64
	budget          *rate.Limiter

	mutex       sync.Mutex
	creditBytes int // Guarded by mutex. The next bytes sent that are to be duplicated.
}

func newRedundancy() *Redundancy {
	return &Redundancy{budget: rate.NewLimiter(duplicateBytesPerSecond, duplicateBudgetBytes)}
}

// RequestDuplication asks for the next byteCount bytes of packets to be sent
// twice. It has no effect unless the path qualifies and the budget covers all of it.
func (r *Redundancy) RequestDuplication(byteCount int) {
	// The budget is charged on any path, so that a table exhausts it in its first
	// flight. To duplicate only its middle would gain nothing.
	if r.budget.AllowN(time.Now(), byteCount) {
		r.addCredit(byteCount)
	}
}

func (r *Redundancy) addCredit(byteCount int) {
	maxBytes := int(r.maxCreditBytes.Load())
	if byteCount > maxBytes {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.creditBytes = min(r.creditBytes+byteCount, maxBytes)
}

// TakeCredit returns how many leading bytes of a socket write are to be repeated:
// whole packets of packetBytes, or all writeBytes.
func (r *Redundancy) TakeCredit(writeBytes, packetBytes int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.creditBytes == 0 || r.maxCreditBytes.Load() == 0 {
		r.creditBytes = 0
		return 0
	}
	byteCount := min(writeBytes, (r.creditBytes+packetBytes-1)/packetBytes*packetBytes)
	// What the last packet holds beyond the credit is charged too, if need be as debt.
	if excessBytes := byteCount - r.creditBytes; excessBytes > 0 {
		r.budget.ReserveN(time.Now(), excessBytes)
	}
	r.creditBytes = max(0, r.creditBytes-byteCount)
	r.duplicatedBytes.Add(int64(byteCount))
	return byteCount
}

// GetDuplicatedBytes returns the number of bytes that were sent a second time.
func (r *Redundancy) GetDuplicatedBytes() uint64 { return uint64(r.duplicatedBytes.Load()) }
