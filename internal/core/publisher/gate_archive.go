package publisher

import (
	"hash/maphash"
	"time"

	"github.com/relaymesh/relaymesh/internal/bitset"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

const (
	// archivePeriod is how long a start can be in transit: for a session's idle timeout, and for the retransmission timeout that follows.
	archivePeriod = time.Minute
	// A filter takes 128 KiB. With 100,000 names, it has 0.7% of false positives, each of which costs a request.
	filterBitCount = 1 << 20
	bitsPerName    = 8
)

// gateArchive keeps the gates that the table has forgotten, for one to two archivePeriod. A session without
// names gets no pings, so its first starts may have waited during an outage that the relay has not noticed.
type gateArchive struct {
	seed              maphash.Seed
	current, previous gateFilter
	rotatedAt         timing.Time
}

// gateFilter is a Bloom filter of names, with the latest of their gates.
type gateFilter struct {
	bits    bitset.Set
	maxGate timing.Time
}

func computeBitIndex(hash uint64, number uint32) uint32 {
	return (uint32(hash) + number*uint32(hash>>32)) % filterBitCount
}

func (f *gateFilter) findGate(hash uint64) timing.Time {
	for number := range uint32(bitsPerName) {
		if !f.bits.Contains(computeBitIndex(hash, number)) {
			return timing.Never
		}
	}
	return f.maxGate
}

// HandleForgottenGate records the gate of a publication that the table frees.
func (r *Registry) HandleForgottenGate(name string, gate timing.Time) {
	filter, hash := &r.oldGates.current, maphash.String(r.oldGates.seed, name)
	filter.maxGate = max(filter.maxGate, gate)
	for number := range uint32(bitsPerName) {
		filter.bits.Add(computeBitIndex(hash, number))
	}
}

// findGate returns timing.Never, or a time that is no earlier than the archived gate of name.
func (a *gateArchive) findGate(name []byte) timing.Time {
	hash := maphash.Bytes(a.seed, name)
	return max(a.current.findGate(hash), a.previous.findGate(hash))
}

func (a *gateArchive) expireGates(now timing.Time) {
	if now-a.rotatedAt >= archivePeriod {
		a.current, a.previous, a.rotatedAt = gateFilter{}, a.current, now
	}
}
