package border

import (
	"fmt"
	"maps"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// EndDeliveryTimeout is how long a responder waits for the requester to close a track that has reported the end of its carrier.
	EndDeliveryTimeout = 2 * timing.Tick
	// groupFrameCount is the length of a track's only group, which bounds the external relay's cache.
	groupFrameCount = 800

	maxAnswerCount      = 1 << 17
	maxTableAnswerCount = 1 << 10
)

// Answer is the group of one track that another relaymesh relay has requested through the external relay.
type Answer struct {
	link         *Link
	carrier      *broadcast
	requesterID  uint64
	subscribedAt timing.Time
	wake         func()
	frameCount   int
	// endDeadline is when the end of the carrier stops waiting for the track, or 0.
	endDeadline timing.Time

	// The next frame of a table track has changes, by publication key, and the evidence of dueChains.
	changes   map[uint64]listingChange
	dueChains orderedSet[*listedChain]
	// single is nil for a table track.
	single *singleAnswer
}

type listingChange struct {
	kind  reportKind
	chain *listedChain // That of reportLive.
}

// HandleSubscribe returns the answer to a subscription to a track under v1.ReservedPrefix, or nil if it must be refused.
// wake asks for a call of Answer.AppendFrame. The caller must call Answer.Close.
func (l *Link) HandleSubscribe(subscription v1.Subscribe, wake func()) *Answer {
	l.applyShortestTrack(subscription)
	a := &Answer{link: l, carrier: l.broadcastsByName[subscription.Broadcast], subscribedAt: l.table.GetTime(), wake: wake}
	var publication uint64
	_, err := fmt.Sscanf(subscription.Track, trackFormat, &publication, &a.requesterID, new(uint64))
	if err != nil || a.carrier == nil || len(l.answers.members) >= maxAnswerCount {
		return nil
	}
	if publication == allPublications && !a.startTableTrack() || publication != allPublications && !a.startSingleTrack(publication) {
		return nil
	}
	l.answers.addMember(a)
	a.carrier.listing.tracks = append(a.carrier.listing.tracks, a)
	return a
}

func (a *Answer) startTableTrack() (isAccepted bool) {
	l := a.link
	if !a.canUseChain(a.carrier.listing.chain) || len(l.tableAnswers.members) >= maxTableAnswerCount {
		return false
	}
	l.tableAnswers.addMember(a)
	for _, b := range l.broadcasts.members {
		if a.canUseChain(b.listing.chain) {
			a.queueChange(&b.listing, reportLive)
		}
	}
	return true
}

// Close must be called once the subscription has ended. Link.Run must follow.
func (a *Answer) Close() {
	l, listed := a.link, &a.carrier.listing
	l.answers.removeMember(a)
	l.tableAnswers.removeMember(a)
	listed.tracks = slices.DeleteFunc(listed.tracks, func(other *Answer) bool { return other == a })
	l.dueBroadcasts.addMember(a.carrier)
}

// canUseChain is false for a route that leads back to the requester. It accepts nil.
func (a *Answer) canUseChain(c *listedChain) bool {
	return c != nil && !slices.Contains(c.hops, a.requesterID)
}

// queueReports tells all answers of a change of b.listing.
func (l *Link) queueReports(b *broadcast, kind reportKind) {
	for _, a := range l.tableAnswers.members {
		a.queueChange(&b.listing, kind)
	}
	for _, a := range b.listing.tracks {
		if kind == reportEnded && a.endDeadline == 0 && b.listing.publication == b.export.publication {
			a.endDeadline = l.table.GetTime() + EndDeliveryTimeout
		}
		a.wake()
	}
}

func (a *Answer) queueChange(changed *listing, kind reportKind) {
	change := listingChange{kind: max(kind, reportLost)}
	if kind == reportLive && a.canUseChain(changed.chain) {
		change = listingChange{reportLive, changed.chain}
		a.dueChains.addMember(changed.chain)
	}
	if a.changes == nil {
		a.changes = map[uint64]listingChange{}
	}
	a.changes[changed.key] = change
	a.wake()
}

func (a *Answer) queueChain(c *listedChain) {
	if a.canUseChain(c) {
		a.dueChains.addMember(c)
		a.wake()
	}
}

func (l *Link) isDeliveringEnd(b *broadcast) bool {
	return slices.ContainsFunc(b.listing.tracks, func(a *Answer) bool { return a.endDeadline != 0 })
}

func (a *Answer) applyTimeouts() {
	if a.endDeadline != 0 && a.link.table.GetTime() >= a.endDeadline {
		a.endDeadline = 0
		a.link.refreshBroadcast(a.carrier)
	}
	if a.single != nil && a.isSingleReportDue() {
		a.wake()
	}
}

// AppendFrame appends the FRAME message that is due, if any. After isLast, the caller finishes the group and waits for the requester to close the track.
func (a *Answer) AppendFrame(output []byte) (extended []byte, isLast bool) {
	if a.frameCount++; a.single != nil {
		r := a.buildSingleReport()
		return appendReport(output, r), r.kind != reportLive || a.frameCount >= groupFrameCount
	}
	if payload := a.encodeChanges(); len(payload) > 0 {
		output = v1.AppendFrame(output, payload)
	}
	return output, a.frameCount >= groupFrameCount
}

// encodeChanges puts removals first, because a live report covers all keys that its chain has by then.
func (a *Answer) encodeChanges() (payload []byte) {
	keys := map[listingChange][]uint64{}
	for _, key := range slices.Sorted(maps.Keys(a.changes)) {
		keys[a.changes[key]] = append(keys[a.changes[key]], key)
	}
	a.changes = nil
	for _, kind := range []reportKind{reportEnded, reportLost} {
		if removed := keys[listingChange{kind: kind}]; len(removed) > 0 {
			payload = appendKeyedReport(payload, keyedReport{removed, report{kind: kind}})
		}
	}
	for _, c := range a.dueChains.takeMembers() {
		if c.listingCount > 0 {
			payload = appendKeyedReport(payload, keyedReport{keys[listingChange{reportLive, c}], a.buildLiveReport(c)})
		}
	}
	return payload
}

func (a *Answer) buildLiveReport(c *listedChain) report {
	const versionRange = 1 << 60
	now := a.link.table.GetTime()
	return report{
		elapsed: now - a.subscribedAt, provenAge: now - c.heardAt, heardAge: now - c.heardAt, chain: c.hops,
		version: versionRange + a.link.config.Seed%versionRange + uint64(2*c.heardAt.Microseconds()),
	}
}
