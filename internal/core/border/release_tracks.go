package border

import "github.com/relaymesh/relaymesh/internal/core/timing"

// A border of 7e914c8 verifies its first 1,000 names with a track each, whose frames are single reports. This file answers those.

// singleAnswer is the state of a track for one publication.
type singleAnswer struct {
	publication uint64
	reportedAt  timing.Time
}

func (a *Answer) startSingleTrack(publication uint64) (isAccepted bool) {
	if a.single = (&singleAnswer{publication: publication}); a.buildSingleReport().kind == reportLost {
		return false
	}
	a.frameCount = int(a.carrier.listing.key % (groupFrameCount / 2)) // The tracks of a table are not all renewed at once.
	a.wake()
	return true
}

// isSingleReportDue serves all tracks of a chain together, because the requester renews that chain only once each has had a report.
func (a *Answer) isSingleReportDue() bool {
	c := a.carrier.listing.chain
	return c != nil && c.reportedAt > a.single.reportedAt
}

func (a *Answer) buildSingleReport() report {
	listed := a.carrier.listing
	if listed.publication == a.single.publication && a.canUseChain(listed.chain) {
		a.single.reportedAt = a.link.table.GetTime()
		return a.buildLiveReport(listed.chain)
	}
	if p := a.link.findRecord(a.carrier.name, a.single.publication); p != nil && p.IsEnded() {
		return report{kind: reportEnded}
	}
	return report{kind: reportLost}
}
