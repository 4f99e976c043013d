package lite

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// A publisher of moq-lite-05 or 06 serves FETCH. A feed uses that for the groups before its subscription, and for those that the node has evicted.

const (
	// maxFetchCount is the number of a feed's fetches at a time. Each takes one of the publisher's streams.
	maxFetchCount = 8
	// maxFetchedGroups is how far one requested range reaches back. Group numbers can be sparse, and each costs a request.
	maxFetchedGroups = 64
)

func (f *feed) canFetch() bool { return f.session.sendsTrackRequests() && !f.session.hasRanges() }

// needsOnlyFetches reports whether the node asks for single groups of a log whose subscription has ended.
func (f *feed) needsOnlyFetches() bool {
	return f.canFetch() && f.active == nil && f.log.info.ID != 0 && f.isLive() && !f.request.pending.IsUnbounded() && f.findOpeningQuery() == nil
}

// reviewFetches requests the pending groups that no subscription delivers, oldest first.
func (f *feed) reviewFetches() {
	if !f.canFetch() {
		return
	}
	var unserved media.RangeSet
	if u := f.active; u != nil && u.isActive && !u.servesRanges(f.request.pending) {
		unserved = f.request.pending.Subtract(u.served)
	} else if f.needsOnlyFetches() {
		unserved = slices.Clone(f.request.pending)
	}
	for _, fetch := range slices.Clone(f.fetches) {
		if !unserved.Overlaps(fetch.getRest()) {
			fetch.closeReader(transport.CodeCancelled)
		}
	}
	for _, r := range unserved {
		if r.End.Group-r.Start.Group > maxFetchedGroups {
			tooOld := media.Range{Start: r.Start, End: media.Position{Group: r.End.Group - maxFetchedGroups}}
			f.reportUnavailable(tooOld, media.Unavailable{})
			r.Start = tooOld.End
		}
		for ; !r.IsEmpty() && len(f.fetches) < maxFetchCount; r.Start = r.Start.GetNextGroup() {
			if !slices.ContainsFunc(f.fetches, func(fetch *groupReader) bool { return fetch.next.Group == r.Start.Group }) {
				f.sendFetch(r.Start)
			}
		}
	}
}

// sendFetch gives the reader an upstream of its own, so that it delays no end of the subscription.
func (f *feed) sendFetch(start media.Position) {
	s := f.session
	if s.config.Version == v1.Lite05 { // It has only whole groups.
		start.Index = 0
	}
	reader := &groupReader{upstream: &upstream{feed: f}, stream: s.host.OpenStream(), next: start, isFetch: true}
	f.fetches = append(f.fetches, reader)
	s.host.SetReader(reader.stream, reader.readGroup)
	reader.stream.Write(s.config.Version.AppendFetch([]byte{v1.StreamFetch}, v1.Fetch{
		TrackRequest: f.makeTrackRequest(), Priority: f.request.priority, Sequence: start.Group, StartFrame: start.Index,
	}))
}

func (f *feed) makeTrackRequest() v1.TrackRequest {
	relativeName, _ := v1.CutPrefix(f.track.Broadcast, f.session.config.Root)
	return v1.TrackRequest{Broadcast: relativeName, Track: f.track.Name}
}
