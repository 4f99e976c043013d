package lite

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/media"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// The log of a publisher of moq-lite-07 has each group's start as its number. The range 0 of its subscription
// follows the track, and further ranges replace FETCH for the groups before that.

// maxHistoryRanges is the number of those at a time.
const maxHistoryRanges = 8

// upstreamRanges is what an upstreamTrack has in moq-lite-07.
type upstreamRanges struct {
	history []historyRange
	lastID  uint64
	// absent and lost are the groups that responses have named, until they are passed on.
	absent, lost media.RangeSet
	hasFIN       bool // This side's, after which the publisher sends its own.
	isCompressed bool
}

type historyRange struct {
	id     uint64
	groups media.Range
}

func (s *Session) hasRanges() bool { return s.config.Version == v1.Lite07 }

func appendRangeSubscribe(buffer []byte, request v1.Subscribe) []byte {
	start := v1.Anchor{Type: v1.AnchorLive, MaxAgeMilliseconds: request.Options.MaxLatencyMilliseconds}
	if request.Options.StartGroup > 0 {
		start = v1.Anchor{Type: v1.AnchorPosition, Group: request.Options.StartGroup - 1}
	}
	return v1.AppendRangeSubscribe(buffer, v1.RangeSubscribe{
		ID: request.ID, Target: v1.Target{TrackRequest: v1.TrackRequest{Broadcast: request.Broadcast, Track: request.Track}},
		Ranges: []v1.Range{{Priority: request.Options.Priority, Start: start}},
	})
}

func (u *upstream) sendRangeUpdate(update v1.RangeUpdate) {
	retuned := v1.Range{Priority: u.options.Priority, Start: v1.Anchor{MaxAgeMilliseconds: u.options.MaxLatencyMilliseconds}}
	if u.options.StartGroup > 0 {
		retuned.Start.MaxAgeMilliseconds = v1.Unlimited
	}
	if update.Retuned = []v1.Range{retuned}; !u.track.hasFIN {
		u.stream.Write(v1.AppendRangeUpdate(nil, update))
	}
}

// readRangeResponse applies the response at the start of data.
func (u *upstream) readRangeResponse(data []byte) (byteCount int, err error) {
	var response v1.RangeResponse
	if byteCount, err = v1.ParseRangeResponse(data, &response); err != nil {
		return 0, err
	}
	t, span := u.track, media.Range{Start: media.Position{Group: response.Start}, End: media.Position{Group: response.End}}
	switch {
	case response.Type == v1.RangeEnd:
		if !t.hasFIN {
			t.hasFIN = true
			u.stream.Finish()
		}
		u.err = u.applyTrackResponse(v1.SubscribeResponse{Type: v1.ResponseEnd, Options: v1.Options{EndGroup: response.End}})
	case response.Type != v1.RangeStart:
		if t.droppedEnd = max(t.droppedEnd, response.End); response.Type != v1.RangeSkip && response.End < t.startGroup {
			t.lost.Add(span)
		} else {
			t.absent.Add(span) // As in the other versions, a group that its publisher gives up is no loss of the mesh.
		}
	case response.RangeID == 0:
		if first := max(u.options.StartGroup, 1) - 1; response.Start != v1.Unlimited && first < response.Start {
			t.absent.Add(makeGroupRange(first, response.Start-1))
		}
		u.err = u.applyTrackResponse(v1.SubscribeResponse{Type: v1.ResponseOK, Options: v1.Options{StartGroup: response.Start + 1}})
	default:
		for _, requested := range t.history {
			if prefix := requested.groups.Intersect(media.Range{End: span.Start}); requested.id == response.RangeID && !prefix.IsEmpty() {
				t.lost.Add(prefix)
			}
		}
	}
	t.absent, t.lost = keepNewestRanges(t.absent), keepNewestRanges(t.lost)
	return byteCount, nil
}

// reviewRanges passes on what responses have named, and requests the pending groups before the start.
func (f *feed) reviewRanges() {
	u, t := f.active, f.active.track
	if len(t.absent)+len(t.lost) > 0 {
		gaps := f.findGaps(media.Position{Group: media.MaxNumber})
		for _, gap := range gaps.Intersect(t.lost) {
			f.reportUnavailable(gap, media.Unavailable{})
		}
		for _, gap := range gaps.Subtract(t.lost).Intersect(t.absent) {
			if gap.Start.Index == 0 {
				f.assumeUnused(gap)
			}
		}
		t.absent, t.lost = nil, nil
	}
	if t.hasFIN || u.servesRanges(f.request.pending) {
		return
	}
	var update v1.RangeUpdate
	t.history = slices.DeleteFunc(t.history, func(requested historyRange) bool {
		isDone := f.log.covered.Covers(requested.groups)
		if isDone {
			update.RemovedIDs = append(update.RemovedIDs, requested.id)
		}
		return isDone
	})
	for _, groups := range f.request.pending.Subtract(u.served) {
		if groups.Start.Index = 0; groups.End.Index > 0 {
			groups.End = groups.End.GetNextGroup()
		}
		if len(t.history) < maxHistoryRanges {
			t.lastID++
			t.history = append(t.history, historyRange{t.lastID, groups})
			u.served.Add(groups)
			update.Added = append(update.Added, v1.Range{
				Priority: f.request.priority, IsOrdered: true,
				Start: v1.Anchor{Type: v1.AnchorPosition, Group: groups.Start.Group}, End: v1.Anchor{Type: v1.AnchorPosition, Group: groups.End.Group},
			})
		}
	}
	if len(update.Added)+len(update.RemovedIDs) > 0 {
		u.sendRangeUpdate(update)
	}
}
