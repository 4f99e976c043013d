package quic

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxLossRecordCount bounds the packets that were declared lost and may still be acknowledged.
	maxLossRecordCount = 64
	// reorderingMemory is how long the packet threshold stays disabled after the last packet that exceeded it.
	reorderingMemory = time.Minute
)

type lossRecord struct {
	number             int64
	sentTime, lossTime time.Duration
}

// reordering adapts loss detection to a path that reorders packets, as RFC 9002, section 6.1, permits.
type reordering struct {
	losses     []lossRecord // In ascending order of number.
	window     time.Duration
	expiryTime time.Duration
}

// getWindow returns how much later than a round trip a packet may be acknowledged, or 0 if the path keeps the order.
func (r *reordering) getWindow(now time.Duration) time.Duration {
	if now >= r.expiryTime {
		return 0
	}
	return r.window
}

// renewWindow follows the acknowledgement of a packet that only the window has kept from being declared lost.
func (r *reordering) renewWindow(now time.Duration) { r.expiryTime = now + reorderingMemory }

func (r *reordering) recordLoss(now time.Duration, number int64, sentTime time.Duration) {
	if len(r.losses) < maxLossRecordCount {
		r.losses = append(r.losses, lossRecord{number, sentTime, now})
	}
}

// detectSpuriousLoss widens the window, up to roundTrip, if acknowledged has a packet that was declared lost within the last roundTrip.
func (r *reordering) detectSpuriousLoss(now time.Duration, acknowledged interval, roundTrip time.Duration) {
	for len(r.losses) > 0 && now-r.losses[0].lossTime > roundTrip {
		r.losses = r.losses[1:]
	}
	start, end := r.findLossIndex(acknowledged.start), r.findLossIndex(acknowledged.end)
	if start == end {
		return
	}
	excessDelay := now - r.losses[start].sentTime - roundTrip
	r.window = max(r.getWindow(now), min(2*excessDelay, roundTrip), timerGranularity)
	r.renewWindow(now)
	r.losses = slices.Delete(r.losses, start, end)
}

// findLossIndex returns the index of the first record whose number is at least number.
func (r *reordering) findLossIndex(number int64) int {
	index, _ := slices.BinarySearchFunc(r.losses, number, func(record lossRecord, number int64) int { return cmp.Compare(record.number, number) })
	return index
}
