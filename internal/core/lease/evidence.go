package lease

import (
	"math"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

const (
	// lagShift makes the unit of a lag 131 µs, so that maxLag is almost two leases.
	lagShift = 17
	maxLag   = math.MaxUint16
	// evidencePageSize values are allocated together, so that the stamps of all origins touch few memory pages.
	evidencePageSize = 64
)

// evidence is what each new stamp reads and writes of a set, beside its summary. It fills one cache line.
type evidence struct {
	newestAt  timing.Time // The time of the newest stamp.
	renewedAt timing.Time // When the newest stamp arrived.
	resumedAt timing.Time // When a stamp last arrived after a gap.
	// lags[hops] is how far the newest stamp that has taken at most that many links precedes newestAt, rounded up. With maxLag there is none.
	lags      [chain.MaxHops + 1]uint16
	routeHops uint8 // The length of this relay's route from the origin.
	// ageAllowance is the round trip of that route, up to two ticks, in units of stampResolution.
	ageAllowance uint8
	// isRequestDue is set while an expedite request waits for Set.nextRequestAt.
	isRequestDue bool
	// isStalled is set from a request to all peers until the next stamp.
	isStalled bool
	// isStampAwaited is set while Set.waits is not nil.
	isStampAwaited bool
	// IsObserved belongs to the Listener.
	IsObserved bool
}

func (t *Table) getEvidence(index uint32) *evidence {
	return &t.evidencePages[index/evidencePageSize][index%evidencePageSize]
}

func (t *Table) resetEvidence(index uint32) *evidence {
	if int(index/evidencePageSize) == len(t.evidencePages) {
		t.evidencePages = append(t.evidencePages, new([evidencePageSize]evidence))
	}
	e := t.getEvidence(index)
	*e = evidence{newestAt: timing.Never, routeHops: chain.MaxHops}
	return e
}

// getStampTime returns the newest stamp that has taken at most maxHops links.
func (e *evidence) getStampTime(maxHops int) timing.Time {
	if e.lags[maxHops] == maxLag {
		return timing.Never
	}
	return e.newestAt - timing.Time(e.lags[maxHops])<<lagShift
}

func (e *evidence) recordStamp(heardAt timing.Time, hopCount int) {
	if heardAt > e.newestAt {
		advance := convertToLag(heardAt - e.newestAt)
		for hops, lag := range e.lags[:hopCount] {
			e.lags[hops] = lag + min(advance, maxLag-lag)
		}
		e.newestAt = heardAt
	}
	for hops, lag := hopCount, convertToLag(e.newestAt-heardAt); e.lags[hops] > lag; hops++ { // The last lag is 0.
		e.lags[hops] = lag
	}
}

func convertToLag(duration timing.Time) uint16 {
	return uint16(min((duration+1<<lagShift-1)>>lagShift, maxLag))
}
