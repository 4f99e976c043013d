package forward

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// streamCreditTimeout is how long a subscription waits for the upstream session to allow another stream.
	streamCreditTimeout = time.Second
	// startAtOldestGroup is the start group option for sequence 0.
	startAtOldestGroup = 1
	// minNamedPublicationID is the lowest maximum latency that a peer's SUBSCRIBE uses as a publication ID.
	// The message has no field for one, and a relay that reads it as a latency finds it unlimited.
	minNamedPublicationID = 1 << 52
)

// upstream is one subscription that this process holds on a session.
type upstream struct {
	track      *track
	session    *Session
	id         uint64
	startGroup uint64
	endGroup   uint64
	ctx        context.Context // Cancelled by releaseSubscription.
	cancel     context.CancelCauseFunc
	accepted   chan struct{} // Closed after acceptTime is set.
	acceptTime time.Time
	// mayLag is set if the route was lost after acceptTime, so that the newest group may still be upstream.
	mayLag bool
	// hasLargeReads is set once a read of a group has filled firstReadBytes.
	hasLargeReads atomic.Bool
	// firstGroupConfirmation runs the query of confirmFirstGroup.
	firstGroupConfirmation sync.Once
	// generation is the result of ExternalLink.WatchRestart, or nil. It is set before accepted is closed.
	generation context.Context

	isReported       bool   // SUBSCRIBE_OK has confirmed the delivery report.
	isUntagged       bool   // SUBSCRIBE_OK is that of a relay of another implementation. See getPublicationTag.
	isAfterEnd       bool   // The route was absent at the request.
	resumeOffset     int    // In the start group. It applies if isReported is set.
	knownEndSequence uint64 // That of the cache at the request. Lower groups may be duplicates.
	publisherMarker  uint64 // That of a request to a publisher. See also Session.addUpstream.
	activeCount      uint64 // That of the route at the request.
	publicationHash  uint64 // That of a client's request without a start group, or 0.
	readBytes        int
	streamCount      uint64 // Of the group streams that have arrived.
	arrivals         groupArrivals
	hasRefusedGroup  bool
	resumption       resumption
	end              upstreamEnd
	orderedRequest   *orderedRequest // Nil unless an earlier release sends the oldest group first.
	takeoverNotice   []byte          // It precedes FIN, and is set before ctx is cancelled.
}

// errUnsubscribed is the cause of upstream.ctx if no subscriber will resume the track.
var errUnsubscribed = errors.New("track has no subscribers")

func (t *track) startUpstreamLocked(session *Session) *upstream {
	u := &upstream{track: t, session: session, accepted: make(chan struct{}), activeCount: t.getRouteLocked().ActiveCount}
	u.ctx, u.cancel = context.WithCancelCause(context.Background())
	if u.isAfterEnd = t.isRouteAbsent; t.lastFrames.acceptedSession == nil {
		t.lastFrames.isResumable = session.config.IsRelay && !session.config.IsExternal
	}
	// Any other publisher has no group that its origin relay lacks, and might wait for a future one.
	if !session.config.IsRelay && t.production.isReplayable(t.cache.startGroup) {
		u.startGroup = t.cache.startGroup
	}
	if session.config.IsRelay {
		u.startGroup, u.knownEndSequence = t.cache.getResumeOption(), t.cache.getEndSequence()
		if g := t.cache.findGroup(u.startGroup - 1); g != nil {
			u.resumeOffset = g.lastFrameOffset
		}
	}
	if u.startGroup == 0 && t.getRouteLocked().AcceptsPublicationHash {
		u.publicationHash = v1.HashPublicationID(t.key.publicationID)
	}
	if session.config.IsPeer {
		u.endGroup = v1.EncodePeerResumeOffset(u.startGroup, uint64(u.resumeOffset))
		u.resumeOffset = int(v1.DecodePeerResumeOffset(u.endGroup))
	}
	if u.publisherMarker = v1.MarkerReportRequest; slices.ContainsFunc(t.downstreams, (*downstream).mayLeadToExternalRelay) {
		u.publisherMarker = v1.MarkerExternalRequest
	}
	u.requestSubscription()
	return u
}

func (u *upstream) requestSubscription() {
	u.arrivals.requestTime = time.Now()
	u.session.addUpstream(u)
	u.track.broadcast.forwarder.executor.submitTask(func() {
		if stream, err := u.sendSubscribe(); err != nil {
			u.reportEnd(err)
		} else {
			go u.readResponses(stream)
		}
	})
}

// isAcceptedLocked reports whether SUBSCRIBE_OK has arrived. u may be nil.
func (u *upstream) isAcceptedLocked() bool {
	return u != nil && !u.acceptTime.IsZero()
}

// releaseSubscription resets the subscription and its group streams. A reset tells the
// remote relay that the track may be resumed on another route. u may be nil.
func (u *upstream) releaseSubscription() {
	if u != nil {
		u.cancel(nil)
		u.session.removeUpstream(u)
		u.track.cancelReadersLocked(func(reader *groupReader) bool { return reader.upstream == u })
	}
}

// markDeparture makes an accepted subscription end with FIN instead. It must precede releaseSubscription. u may be nil.
func (u *upstream) markDeparture() {
	if u.isAcceptedLocked() && u.ctx.Err() == nil {
		u.takeoverNotice = u.encodeTakeoverNoticeLocked()
		u.cancel(errUnsubscribed)
	}
}

func (u *upstream) closeStream(stream transport.Stream) {
	if errors.Is(context.Cause(u.ctx), errUnsubscribed) {
		if u.takeoverNotice != nil {
			_, _ = stream.Write(u.takeoverNotice)
		}
		_ = stream.Close() // It fails only if the remote side has ended the subscription.
	} else {
		stream.CancelWrite(transport.CodeCancelled)
	}
	stream.CancelRead(transport.CodeCancelled)
}

func (u *upstream) sendSubscribe() (transport.Stream, error) {
	t := u.track
	path, isUnderRoot := v1.CutPrefix(t.broadcast.name, u.session.config.Root)
	if !isUnderRoot {
		return nil, fmt.Errorf("broadcast %q is outside the upstream session's root %q", t.broadcast.name, u.session.config.Root)
	}
	if link := u.session.config.ExternalLink; link != nil && !link.ReserveStream(u.ctx, func() { u.reportEnd(u.recordStreamLimit()) }) {
		return nil, u.recordStreamLimit()
	}
	ctx, cancel := context.WithTimeout(u.ctx, streamCreditTimeout)
	defer cancel()
	stream, err := u.session.transport.OpenStream(ctx)
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return nil, u.recordStreamLimit()
	} else if err != nil {
		return nil, err
	}
	context.AfterFunc(u.ctx, func() { u.closeStream(stream) })
	request := v1.Subscribe{ID: u.id, Broadcast: path, Track: u.getTrackName(), Options: u.getRequestOptions()}
	// If the write fails, the read returns the remote side's reason.
	_, _ = stream.Write(v1.AppendSubscribe([]byte{v1.StreamSubscribe}, request))
	return stream, nil
}

// getRequestOptions returns the options of SUBSCRIBE.
func (u *upstream) getRequestOptions() v1.Options {
	t := u.track
	options := v1.Options{
		Priority:               t.priority,
		Ordered:                t.key.subscription != nil,
		MaxLatencyMilliseconds: uint64(cacheDuration / time.Millisecond),
		StartGroup:             u.startGroup,
	}
	switch config := u.session.config; {
	case config.IsPeer:
		options.Ordered = true // It requests the delivery report.
		options.EndGroup = u.endGroup
		if t.key.publicationID >= minNamedPublicationID {
			options.MaxLatencyMilliseconds = t.key.publicationID
		}
	case !config.IsRelay:
		options.MaxLatencyMilliseconds = v1.EncodeMarker(u.publisherMarker, u.activeCount)
	case config.IsExternal:
		options.EndGroup = u.endGroup
	case u.isAfterEnd:
		options.MaxLatencyMilliseconds, options.EndGroup = v1.EncodeMarker(v1.MarkerResumeRequest, uint64(u.resumeOffset)), t.key.publicationID
	default:
		options.MaxLatencyMilliseconds = v1.EncodeMarker(v1.MarkerReportRequest, cmp.Or(u.publicationHash, uint64(u.resumeOffset)))
	}
	return options
}

// recordStreamLimit returns the error of a subscription for which the upstream session has no stream.
func (u *upstream) recordStreamLimit() error {
	b := u.track.broadcast
	return &transport.Error{Code: b.forwarder.recordRefusal(refusalUpstreamLimit, b.name)}
}

// getStartOffset returns the offset in g at which u's stream of it begins. u is accepted.
func (u *upstream) getStartOffset(g *group) int {
	if u.isReported && g.sequence+1 == u.startGroup {
		return u.resumeOffset
	}
	return 0
}

// readResponses runs until either side ends the subscription.
func (u *upstream) readResponses(stream transport.Stream) {
	err := u.readAcceptance(stream)
	if err == nil {
		if err = u.readReport(stream); errors.Is(err, io.EOF) {
			err = nil
		}
	}
	u.reportEnd(u.classifyExternalRefusal(err))
}

// readReport reads the responses after SUBSCRIBE_OK. Those outside a delivery report change nothing: a dropped group expires like any incomplete one.
func (u *upstream) readReport(stream transport.Stream) (err error) {
	for discarded := make([]byte, 16); err == nil && !u.isReported; {
		_, err = stream.Read(discarded)
	}
	for mutex := &u.track.broadcast.mutex; err == nil; {
		var response v1.SubscribeResponse
		if response, err = v1.ReadSubscribeResponse(stream); err == nil && response.Type == v1.ResponseDrop {
			mutex.Lock()
			err = u.applyReportLocked(response.Drop)
			mutex.Unlock()
		}
	}
	return err
}

// readAcceptance waits for SUBSCRIBE_OK.
func (u *upstream) readAcceptance(stream transport.Stream) error {
	t := u.track
	if err := u.confirmSubscription(); err != nil {
		return err
	}
	response, err := v1.ReadSubscribeResponse(stream)
	if err != nil {
		return fmt.Errorf("subscribing to track %q: %w", t.key.name, err)
	}
	if response.Type != v1.ResponseOK {
		return fmt.Errorf("first response is not SUBSCRIBE_OK: %w", &transport.Error{Code: transport.CodeProtocolViolation})
	}
	if tag := response.Options.EndGroup; u.session.config.IsRelay && tag != 0 && tag != getPublicationTag(t.key.publicationID) {
		return fmt.Errorf("upstream serves publication %d, expected %d", tag, t.key.publicationID)
	}
	var ordered *orderedRequest
	if !u.session.config.IsRelay && t.key.subscription == nil && response.Options.EndGroup != 0 && response.Options.MaxLatencyMilliseconds == 0 {
		// Only the Go publisher of earlier releases answers like this.
		ordered = &orderedRequest{stream, v1.Options{Priority: t.priority, Ordered: true, MaxLatencyMilliseconds: uint64(cacheDuration / time.Millisecond)}}
		_, _ = stream.Write(v1.AppendSubscribeUpdate(nil, ordered.options)) // The next read returns the reason of a failure.
	}
	var newestGroup uint64
	if !u.session.config.IsRelay {
		newestGroup = startAtOldestGroup // No subscriber has missed a group that a publisher has yet to send.
	} else if response.Options.EndGroup != 0 { // Without the tag, the start group may be a copy of the request's.
		newestGroup = response.Options.StartGroup
		if t.key.subscription != nil {
			newestGroup = max(newestGroup, startAtOldestGroup) // A client is told 0 if the track has no group yet.
		}
	}
	activeNumber, isReported := response.Options.DecodeMarker(v1.MarkerReportConfirmation)
	if u.isAfterEnd && !isReported {
		return fmt.Errorf("the relay cannot resume the ended publication %d", t.key.publicationID)
	}
	var production v1.SubscribeResponse
	if isReported && response.Options.Ordered {
		if production, err = v1.ReadSubscribeResponse(stream); err != nil {
			return fmt.Errorf("reading the production of track %q: %w", t.key.name, err)
		}
	}
	t.broadcast.mutex.Lock()
	defer t.broadcast.mutex.Unlock()
	if u.ctx.Err() != nil {
		return u.ctx.Err()
	}
	if production.Drop.ErrorCode == v1.ReportRetainedProduction && t.separateProductionLocked(u, production.Drop.FirstGroup) {
		return errEarlierProduction
	}
	if t.applyProductionLocked(production.Drop); !u.session.config.IsRelay && t.lastFrames.acceptedSession == nil {
		t.recordFirstProductionLocked(u.session)
	}
	t.lastFrames.isResumable, t.lastFrames.acceptedSession = isReported && u.session.config.IsRelay, u.session
	if u.session.config.IsPeer && !isReported {
		ordered = &orderedRequest{stream, u.getRequestOptions()}
	}
	u.orderedRequest, u.isUntagged = ordered, u.session.config.IsRelay && response.Options.EndGroup == 0
	if u.isReported = isReported; !u.session.config.IsRelay && t.key.subscription == nil {
		if u.servesLaterPublicationLocked(activeNumber) {
			return fmt.Errorf("the publisher has replaced publication %d", t.key.publicationID)
		}
		if isReported { // It states its first group, so a subscriber that resumes at an earlier one has missed frames.
			newestGroup = max(response.Options.StartGroup, startAtOldestGroup)
			t.production.requestedSequence = cmp.Or(u.startGroup, newestGroup) - 1
		}
	}
	t.handleUpstreamAcceptedLocked(u, newestGroup)
	close(u.accepted)
	if subscription := t.key.subscription; subscription != nil {
		subscription.requestMissedGroupsLocked()
	}
	return nil
}

// servesLaterPublicationLocked reports whether the publisher may have published the name again before SUBSCRIBE,
// which names no publication, reached it. activeNumber is that of its SUBSCRIBE_OK, or 0 if that states none.
func (u *upstream) servesLaterPublicationLocked(activeNumber uint64) bool {
	t, b := u.track, u.track.broadcast
	if activeNumber > 0 && u.activeCount > 0 {
		return activeNumber > u.activeCount
	}
	if b.isReleased {
		return false
	}
	route := b.forwarder.router.ResolveRoute(b.name)
	return route.Upstream == u.session && route.PublicationID != t.key.publicationID
}

// getPublicationTag returns the end group option of a SUBSCRIBE_OK. A SUBSCRIBE
// that names no publication can race with a change of publisher, and without the
// tag would continue one publication with the groups of another.
// Other implementations ignore the field and answer with 0.
func getPublicationTag(publicationID uint64) uint64 {
	return publicationID & v1.MaxPortableID
}

func (u *upstream) reportEnd(err error) {
	u.track.broadcast.mutex.Lock()
	defer u.track.broadcast.mutex.Unlock()
	if u == u.track.current && !u.isAcceptedLocked() {
		u.track.lastFrames.refusingSession = u.session
	}
	u.track.handleUpstreamEndLocked(u, err)
}
