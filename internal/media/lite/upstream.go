package lite

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// maxOpenGroupCount limits the group streams of one subscription that are being read.
	maxOpenGroupCount = 2048
	// requestedLatencyMilliseconds asks the remote side to skip no group that a cache would keep.
	requestedLatencyMilliseconds = uint64(media.Retention / time.Millisecond)
)

// upstream is one subscription that this side holds.
type upstream struct {
	feed                        *feed
	id                          uint64
	stream                      Stream // Nil if the session had none for it.
	guard                       Guard
	options                     v1.Options
	requestTime, activationTime timing.Time
	// err is how the subscribe stream has ended: io.EOF after FIN. It is nil until then.
	err error

	// At most one of report and tunnel is set.
	report *receivedReport
	tunnel *tunnelState
	track  *upstreamTrack // Nil in moq-lite-04.

	hasOK, isConfirmed bool
	isAfterEnd         bool // The publication had ended at the request.
	isActive           bool // Its groups are passed on.
	hasDatagrams       bool
	isSuperseded       bool // Its further groups would be those of another publication.

	served     media.RangeSet // The positions that it delivers.
	readers    []*groupReader
	groupCount uint64
	sequences  media.RangeSet // The latest groups that have begun.
	// firstSequence is the lowest sequence of its groups, and endSequence the highest plus 1.
	firstSequence, endSequence uint64
	newestGroupTime            timing.Time
	gapMark                    gapMark
	cutFrameEnd                media.Position // Follows the latest frame that a reset has cut, or is the zero value.
}

// openUpstream subscribes to the track itself. The response shows whether the dialect is plain or has a report.
func (f *feed) openUpstream() *upstream {
	request := v1.Subscribe{Broadcast: f.track.Broadcast, Track: f.track.Name, Options: v1.Options{
		Priority: f.request.priority, Ordered: f.session.config.Remote == RemoteRelay,
		MaxLatencyMilliseconds: requestedLatencyMilliseconds, StartGroup: f.getStartGroup(),
	}}
	if f.session.config.Version == v1.Lite04 {
		f.requestReport(&request.Options)
	} else if f.session.config.Version >= v1.Lite06 && request.Options.StartGroup == 0 {
		request.Options.MaxLatencyMilliseconds = initialMaxAgeMilliseconds
	}
	u := f.sendSubscribe(request)
	if u.stream != nil {
		u.guard.ConfirmSubscription()
	}
	return u
}

func (f *feed) sendSubscribe(request v1.Subscribe) *upstream {
	s := f.session
	u := &upstream{feed: f, options: request.Options, requestTime: f.getTime(), isAfterEnd: !f.isLive()}
	guard, isAdmitted := s.host.NewGuard(f.track, f.publication.ID, u.handleVerdict)
	if !isAdmitted {
		u.err = errStreamLimit
		return u
	}
	u.id, u.guard, u.stream = s.takeSubscribeID(), guard, s.host.OpenStream()
	s.upstreams[u.id], request.ID = u, u.id
	request.Broadcast, _ = v1.CutPrefix(request.Broadcast, s.config.Root)
	if s.config.Version == v1.Lite04 {
		s.host.SetReader(u.stream, u.readResponses)
	} else {
		u.requestTrack()
	}
	if s.hasRanges() {
		u.stream.Write(appendRangeSubscribe([]byte{v1.StreamSubscribe}, request))
	} else {
		u.stream.Write(s.config.Version.AppendSubscribe([]byte{v1.StreamSubscribe}, request))
	}
	return u
}

func (u *upstream) isPlain() bool    { return u.report == nil && u.tunnel == nil }
func (u *upstream) isAccepted() bool { return u.hasOK && u.isConfirmed }
func (u *upstream) hasFIN() bool     { return u.hasOK && errors.Is(u.err, io.EOF) }

// hasFailed is false while the Guard may yet confirm groups that have arrived.
func (u *upstream) hasFailed() bool {
	return u.err != nil && !u.hasFIN() && (u.groupCount == 0 || !u.hasOK || u.isConfirmed)
}

func (u *upstream) hasPartialFrame() bool {
	return slices.ContainsFunc(u.readers, func(reader *groupReader) bool { return reader.hasPartialFrame })
}

func (u *upstream) servesRanges(ranges media.RangeSet) bool {
	return !slices.ContainsFunc(ranges, func(r media.Range) bool { return !u.served.Covers(r) })
}

// continuesLog reports whether u, which is accepted, delivers the log that its feed has or expects.
func (u *upstream) continuesLog() bool {
	if u.report != nil {
		return u.continuesReportedLog()
	}
	return u.feed.log.isEmpty() && u.feed.log.info.IsUnverified
}

// checkStreamCredit fails a subscription that has waited for a stream for too long. u may be nil.
func (u *upstream) checkStreamCredit() {
	if u != nil && u.err == nil && u.feed.getTime()-u.requestTime >= streamCreditTimeout &&
		(u.stream.IsWaitingForCredit() || u.hasTrackStream() && u.track.stream.IsWaitingForCredit()) {
		u.err = errStreamLimit
	}
}

func (u *upstream) handleVerdict(verdict Verdict) {
	f := u.feed
	switch verdict {
	case VerdictConfirmed:
		if u.isConfirmed = true; !u.hasOK {
			return
		}
	case VerdictRevoked:
		u.closeUpstream(false)
		if u.err = errStreamLimit; u == f.active && f.request.id != 0 {
			notifyTrack(f.session.config.OnStreamLimit, f.track)
			f.session.sendToNode(media.Reset{Subscription: f.request.id, Code: uint64(transport.CodeLimitExceeded)})
			f.closeFeed()
		}
	case VerdictStaleGroup, VerdictOtherPublication:
		// A single stale group is requested again as the newest.
		if verdict == VerdictStaleGroup && u.options.StartGroup == 0 && u.endSequence > u.firstSequence+1 {
			f.retry.staleGroup, f.retry.startGroup = u.firstSequence+1, min(u.firstSequence+2, v1.MaxVarint)
		}
		if u.isSuperseded = true; !u.isActive {
			u.hasOK, u.err = false, errNoRoute
		}
	}
	f.handleTimer()
}

func (u *upstream) readResponses() {
	u.feed.session.takeMessages()
	data, readErr := u.stream.Peek()
	for u.err == nil {
		byteCount, err := u.readResponse(data)
		if errors.Is(err, v1.ErrIncomplete) {
			break
		} else if err != nil {
			u.err = errMalformed
			break
		}
		data = data[byteCount:]
		u.stream.Discard(byteCount)
	}
	if u.err = cmp.Or(u.err, readErr); u.err != nil {
		u.stream.CancelRead(transport.CodeCancelled)
	}
	u.feed.reviewFeed()
}

// readResponse applies the response at the start of data. Its error is that of the parser.
func (u *upstream) readResponse(data []byte) (byteCount int, err error) {
	if u.feed.session.hasRanges() {
		return u.readRangeResponse(data)
	}
	var response v1.SubscribeResponse
	if byteCount, err = u.feed.session.config.Version.ParseSubscribeResponse(data, &response); err == nil {
		u.err = u.applyResponse(response)
	}
	return byteCount, err
}

// applyResponse ignores what follows SUBSCRIBE_OK outside a delivery report. A dropped group is a gap like any other.
func (u *upstream) applyResponse(response v1.SubscribeResponse) error {
	switch {
	case u.track != nil:
		return u.applyTrackResponse(response)
	case u.report != nil && response.Type == v1.ResponseDrop:
		return u.applyReport(response.Drop)
	case u.hasOK || u.tunnel != nil:
		return nil
	case response.Type != v1.ResponseOK || u.report != nil:
		return &transport.Error{Code: transport.CodeProtocolViolation}
	}
	return u.applyOK(response.Options)
}

func (u *upstream) updatePriority(priority uint8) {
	if u.options.Priority == priority || u.err != nil {
		return
	}
	u.options.Priority = priority
	u.sendUpdate()
}

func (u *upstream) sendUpdate() {
	if u.feed.session.hasRanges() {
		u.sendRangeUpdate(v1.RangeUpdate{})
		return
	}
	update := v1.Options{
		Priority: u.options.Priority, Ordered: u.feed.session.config.Remote == RemoteRelay,
		MaxLatencyMilliseconds: requestedLatencyMilliseconds, StartGroup: u.options.StartGroup,
	}
	if u.feed.session.config.Version == v1.Lite06 {
		update.MaxLatencyMilliseconds, update.StartGroup = u.options.MaxLatencyMilliseconds, max(u.options.StartGroup, u.track.startGroup)
	}
	u.stream.Write(u.feed.session.config.Version.AppendSubscribeUpdate(nil, update))
}

func (u *upstream) addGroup(stream Stream, sequence uint64) {
	f := u.feed
	if u.isActive && u.isPlain() && u.sequences.Contains(media.Position{Group: sequence}) {
		if stream.Reset(transport.CodeDuplicate); !u.hasDatagrams { // A datagram may also have a stream.
			f.abandonLog() // The source has reused a number, so it has begun another log.
		}
		return
	}
	u.recordGroup(sequence)
	reader := &groupReader{upstream: u, stream: stream, next: media.Position{Group: sequence}}
	if u.readers = append(u.readers, reader); len(u.readers) > maxOpenGroupCount {
		reader.failGroup(transport.CodeReaderTooSlow)
		return
	}
	// A group can overtake the SUBSCRIBE_OK that identifies its log.
	stream.SetPaused(u.tunnel == nil)
	f.session.host.SetReader(stream, reader.readGroup)
	if u.isActive {
		reader.confirmGroup()
	}
	f.reviewFeed()
}

// recordGroup follows the first bytes of a group.
func (u *upstream) recordGroup(sequence uint64) {
	f, group := u.feed, makeGroupRange(sequence, sequence)
	u.sequences.Add(group)
	u.sequences = keepNewestRanges(u.sequences)
	f.recordData()
	if u.groupCount++; u.groupCount == 1 || sequence < u.firstSequence {
		u.firstSequence = sequence
	}
	if sequence >= u.endSequence {
		u.endSequence, u.newestGroupTime = sequence+1, f.getTime()
	} else if sequence < u.gapMark.endSequence {
		u.gapMark.time = f.getTime() // A backlog is arriving.
	}
	if f.log.assumed.Contains(group.Start) && u.tunnel == nil {
		f.log.assumed.Remove(group)
		f.log.covered.Remove(group)
	}
}

// closeUpstream ends the subscription: with FIN if no viewer will resume it, and otherwise with a reset. u may be nil.
func (u *upstream) closeUpstream(isDeparture bool) {
	if u == nil || u.stream == nil || u.feed.session.upstreams[u.id] != u {
		return
	}
	delete(u.feed.session.upstreams, u.id)
	if u.guard.Close(); u.tunnel != nil {
		u.tunnel.joined.closeUpstream(false)
	} else if u.hasTrackStream() {
		u.track.stream.Reset(transport.CodeCancelled)
	}
	for len(u.readers) > 0 {
		u.readers[len(u.readers)-1].closeReader(transport.CodeCancelled)
	}
	if isDeparture && u.isActive && !u.feed.session.hasRanges() { // There FIN does not cancel.
		u.sendTakeoverNotice()
		u.stream.Finish()
		u.stream.CancelRead(transport.CodeCancelled)
	} else {
		u.stream.Reset(transport.CodeCancelled)
	}
}
