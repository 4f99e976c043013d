//go:build linux

package netem

import (
	"math"
	"math/bits"
	"time"
)

// Counters count the packets of one direction.
type Counters struct {
	Packets      uint64 // Received from the relay, whether delivered or not.
	Bytes        uint64 // UDP payload of those packets.
	LostPackets  uint64 // Dropped by Properties.Loss or Properties.IsCut.
	QueueDrops   uint64 // Dropped by the rate limit's queue or for exceeding MaxPayloadBytes.
	ReceiveDrops uint64 // Not emulated: overflows of the socket, which other links may share, each of one packet or one batch.
	SendDrops    uint64 // Not emulated: packets that the kernel refused to send.
}

// Statistics are an emulator's counters.
type Statistics struct {
	Links    [][2]Counters // Indexed like Direction.
	Lateness Histogram     // From each packet's due time to the return of its send call.
}

// Histogram counts durations in microseconds, with 8 buckets per power of two.
type Histogram [208]uint64

func (h *Histogram) addSample(duration time.Duration) {
	microseconds := uint64(max(duration.Microseconds(), 0))
	shift := max(bits.Len64(microseconds)-4, 0)
	h[min(shift*8+int(microseconds>>shift), len(h)-1)]++
}

// SubtractSamples removes the samples of an earlier copy of the histogram.
func (h *Histogram) SubtractSamples(earlier *Histogram) {
	for bucket, count := range earlier {
		h[bucket] -= count
	}
}

// GetQuantile returns an upper bound, at most 12.5% too high, of the quantile
// at fraction, or 0 if there are no samples.
func (h *Histogram) GetQuantile(fraction float64) time.Duration {
	var total, cumulative uint64
	for _, count := range h {
		total += count
	}
	rank := max(uint64(math.Ceil(fraction*float64(total))), 1)
	for bucket, count := range h {
		if cumulative += count; cumulative >= rank {
			shift := max(bucket/8-1, 0)
			return time.Duration((bucket-shift*8+1)<<shift) * time.Microsecond
		}
	}
	return 0
}
