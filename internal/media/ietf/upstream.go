package ietf

import (
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// reorderTimeout is the silence after which nothing further of a group, or of the numbers before it, is taken to be in flight.
	reorderTimeout = 500 * time.Millisecond
	// drainTimeout is the silence after which that holds for a track that has ended, for a fill, and for the message that names a track alias.
	drainTimeout = 2 * time.Second
)

// upstream copies one track of the client, which the relay has subscribed to or the client has sent PUBLISH for.
type upstream struct {
	session     *Session
	broadcast   *Broadcast
	track       media.Track
	stream      *driver.Stream
	streamState StreamState
	requestID   uint64 // Of the SUBSCRIBE.
	// onClose is nil except for a PUBLISH, which has stopObserving until it is answered, and may have begun with isPaused.
	onClose, stopObserving func()
	// releaseName is set until the first sign of the end of a PUBLISH. precedesNameEnd means that its name had not ended by then.
	releaseName     func()
	precedesNameEnd bool
	isPaused        bool
	timer           *driver.Timer
	deadline        time.Duration // That of timer.

	trackAlias      uint64
	defaultPriority uint8
	logWriter
	readers    []*objectReader
	fill       fill
	backfill   *backfill // Nil while none is running.
	canRefetch bool
	// fetchesSingleGroups is set once the client has refused a FETCH of several groups.
	fetchesSingleGroups bool
	move                move
	heldBytes           int // Its part of the session's.

	done        *moqt.Message // The PUBLISH_DONE, or nil.
	streamCount uint64        // Of the data streams that have begun.
	// startTime is that of the SUBSCRIBE, inputTime that of the last bytes, and drainTime that of the first sign of an end, or 0.
	startTime, inputTime, drainTime time.Duration
	isClosed                        bool
}

// fill is the request for the objects of the newest group from before the subscription, without which a decoder cannot start.
type fill struct {
	isPending         bool
	group             *group
	requestID         uint64
	stream            *driver.Stream // That of a joining FETCH, or nil.
	inputTime         time.Duration
	largest           moqt.Location // As the publisher's answer has stated it.
	hasReachedLargest bool
}

func (b *Broadcast) addUpstream(trackName string, stream *driver.Stream) *upstream {
	s := b.session
	u := &upstream{session: s, broadcast: b, track: media.Track{Broadcast: b.name, Name: trackName}, stream: stream, deadline: driver.Never}
	u.startTime, u.timer, b.upstreams[trackName] = s.loop.GetTime(), s.loop.NewTimer(u.handleDeadline), u
	stream.SetReader(u)
	return u
}

func (b *Broadcast) subscribeToTrack(demand media.Demand) {
	s := b.session
	u := b.addUpstream(demand.TrackName, s.driver.OpenStream(transport.PriorityDefault, nil))
	if path, _ := u.splitName(); v1.NormalizePath(path) != path || v1.CheckPathLimits([]byte(path)) != nil { // A viewer of another version can choose any track name.
		u.failTrack(transport.CodeNotFound)
		return
	}
	u.move = makeMove(demand)
	u.requestID = s.config.TakeRequestID()
	message := u.describeTrack(moqt.TypeSubscribe, u.requestID)
	message.Parameters.SetNumber(moqt.ParameterPriority, uint64(invertPriority(demand.Priority)))
	// Without a filter some publishers begin with the newest group, also those that cannot fill it. The log takes each object once.
	if s.config.Draft.HasFill {
		message.Parameters.Fill, u.fill.requestID, s.fills[u.requestID] = &moqt.Parameters{Filter: newestGroupFilter}, u.requestID, u
	}
	s.sendMessage(u.stream, message)
	s.early.unansweredCount++
	u.scheduleReview(u.startTime + lite.StreamCreditTimeout)
}

// splitName returns the namespace and the name of the track in the client's session.
func (u *upstream) splitName() (path, trackName string) {
	suffix, trackName := media.SplitTrackName(u.track.Name)
	relativeName, _ := v1.CutPrefix(u.track.Broadcast, u.session.config.Root)
	return v1.JoinPath(relativeName, suffix), trackName
}

func (u *upstream) describeTrack(messageType moqt.MessageType, requestID uint64) moqt.Message {
	path, trackName := u.splitName()
	return moqt.Message{Type: messageType, RequestID: requestID, Namespace: moqt.SplitPath(path), TrackName: trackName}
}

var newestGroupFilter = &moqt.Filter{Kind: moqt.FilterRelative, GroupCount: 1}

func (u *upstream) getTime() time.Duration { return u.session.loop.GetTime() }

func (u *upstream) logProblem(message string, err error) {
	u.session.config.LogProblem(message, "name", u.track.Broadcast, "track", u.track.Name, "error", err)
}

// HandleReadable implements driver.Reader for the request's stream.
func (u *upstream) HandleReadable(stream *driver.Stream) {
	switch err := u.session.readMessages(stream, &u.streamState, u.handleMessage); {
	case err == nil || u.done != nil || isSessionError(err):
	case u.header == nil:
		u.failTrack(transport.CodeCancelled)
	default: // The end of the name or the session may follow, and explain it.
		u.startDrain()
	}
}

func isSessionError(err error) bool {
	reset, hasCode := errors.AsType[*transport.Error](err)
	return !errors.Is(err, io.EOF) && (!hasCode || reset.IsSession)
}

func (u *upstream) handleMessage(message *moqt.Message) (isOpen bool) {
	switch isPending := u.header == nil; {
	case isPending && message.Type == moqt.TypeSubscribeOK:
		if refusal, isRefused := checkTrack(message); isRefused {
			u.logProblem("refused a track", errors.New(refusal.Reason))
			u.failTrack(convertError(&refusal))
		} else {
			u.session.early.unansweredCount--
			u.startLog(message)
		}
	case isPending && (message.Type == moqt.TypeRequestError || message.Type == moqt.TypePublishDone):
		u.failTrack(convertError(message))
	case message.Type == moqt.TypePublishDone && u.done == nil:
		u.done = message
		u.startDrain()
		u.reviewTrack()
	case message.Type == moqt.TypeRequestUpdate && u.onClose != nil && u.stream.GetUnsentBytes() < maxResponseBytes:
		u.startTime = -maxGateWait // The answers keep the order of the requests.
		u.reviewAcceptance()
		u.session.sendMessage(u.stream, moqt.Message{Type: moqt.TypeRequestOK})
	case message.Type == moqt.TypeRequestError:
		u.logProblem("a publisher has refused to forward its track", errors.New(message.Reason))
	case message.Type != moqt.TypeRequestOK && message.Type != moqt.TypeStateNotify && message.Type != moqt.TypeGoaway:
		u.session.failUnexpected(message)
	}
	return !u.isClosed
}

// startLog follows a SUBSCRIBE_OK or a PUBLISH.
func (u *upstream) startLog(message *moqt.Message) {
	s, largest := u.session, message.Parameters.Largest
	header := media.LogHeader{ID: lite.MakeUnverifiedLogID(rand.Uint64()), IsUnverified: true, Properties: encodeProperties(message.Properties)}
	if largest != nil {
		header.FirstGroup, header.IsPartial = largest.Group, true
		header.PreviousHead = media.Position{Group: largest.Group, Index: min(largest.Object, media.MaxNumber) + 1}
	}
	u.logWriter = logWriter{header: &header, timescale: header.Properties.Timescale, firstGroup: header.FirstGroup, settledEnd: header.FirstGroup, groups: map[uint64]*group{}}
	u.answerTime, u.canRefetch = u.getTime(), u.onClose == nil || u.broadcast.HasNamespace.Load()
	if previous := s.aliases[message.TrackAlias]; previous != nil && previous.drainTime != 0 {
		previous.finishLog(true)
	} else if previous != nil {
		s.failSession(moqt.CloseDuplicateTrackAlias, errors.New("two tracks have the same track alias"))
		return
	}
	u.trackAlias, u.defaultPriority, s.aliases[message.TrackAlias] = message.TrackAlias, getDefaultPriority(message.Properties), u
	if largest != nil {
		g := u.openGroup(largest.Group)
		if g.lacksStart = true; u.onClose == nil {
			u.requestFill(g, *largest)
		}
	}
	u.reviewMove()
	s.reviewEarlyInputs()
}

func (u *upstream) requestFill(g *group, largest moqt.Location) {
	s, f := u.session, &u.fill
	f.isPending, f.group, f.largest, f.inputTime = true, g, largest, u.getTime()
	if g.openCount++; !s.config.Draft.HasFill {
		f.requestID, f.stream = s.config.TakeRequestID(), s.driver.OpenStream(transport.PriorityDefault, driver.ReaderFunc(u.readFetchResponse))
		s.fills[f.requestID] = u
		s.sendMessage(f.stream, moqt.Message{
			Type: moqt.TypeFetch, RequestID: f.requestID, IsJoining: true, JoinedRequestID: u.requestID, Parameters: moqt.Parameters{Filter: newestGroupFilter},
		})
	}
	u.scheduleReview(f.inputTime + drainTimeout)
}

// awaitsFill reports whether the start of the log waits for the publisher's largest object, since viewers learn that from the head.
func (u *upstream) awaitsFill() bool {
	f := &u.fill
	return u.move.query.ResumeGroup == 0 && f.isPending && !f.hasReachedLargest && !u.isDue(u.answerTime+drainTimeout)
}

func (u *upstream) readFetchResponse(stream *driver.Stream) {
	_ = u.session.readMessages(stream, new(StreamState), func(message *moqt.Message) (isOpen bool) { // drainTimeout covers a stream that ends without a message.
		if message.Type != moqt.TypeFetchOK {
			u.endFill()
		}
		stream.SetReader(driver.ReaderFunc(discardInput))
		return false
	})
}

// endFill lets the group's other streams be read.
func (u *upstream) endFill() {
	if !u.fill.isPending {
		return
	}
	if u.fill.isPending = false; u.fill.stream != nil {
		finishStream(u.fill.stream)
	}
	for _, r := range u.readers {
		r.stream.SetPaused(false)
	}
	u.fill.group.openCount--
	u.fill.group.inputTime = u.getTime()
	u.reviewGroup(u.fill.group)
	u.reviewMove()
}

func (u *upstream) startDrain() {
	if u.drainTime == 0 {
		u.drainTime = u.getTime()
		u.scheduleReview(u.drainTime)
	}
	if u.releaseName != nil { // An echo must not confirm the name while the last objects are awaited.
		u.releaseName()
		u.releaseName, u.precedesNameEnd = nil, !u.broadcast.hasEnded
	}
}

// isEnding asks the directory too, because a viewer can learn of the name's end before Broadcast.End.
func (u *upstream) isEnding() bool {
	_, state := u.session.config.Directory.FindPublication(u.track.Broadcast, u.broadcast.publicationID)
	return u.drainTime != 0 || state == lite.StateLeft
}

func (u *upstream) scheduleReview(deadline time.Duration) {
	if deadline < u.deadline && (!u.isClosed || u.backfill != nil) {
		u.deadline = deadline
		u.timer.SetDeadline(deadline)
	}
}

// isDue reports whether deadline has been reached. If not, it schedules a review for then.
func (u *upstream) isDue(deadline time.Duration) bool {
	if deadline > u.getTime() {
		u.scheduleReview(deadline)
	}
	return deadline <= u.getTime()
}

func (u *upstream) handleDeadline() {
	if u.deadline = driver.Never; u.header != nil && !u.isClosed {
		if u.fill.isPending && u.isDue(u.fill.inputTime+drainTimeout) {
			u.endFill()
		}
		u.reviewGroups()
	}
	u.reviewTrack()
}

// reviewTrack ends the track if that is due.
func (u *upstream) reviewTrack() {
	lastTime := max(u.inputTime, u.drainTime)
	switch u.reviewAcceptance(); {
	case u.isClosed:
		u.reviewBackfill()
	case u.header == nil:
		if u.isDue(u.startTime+lite.StreamCreditTimeout) && u.stream.IsWaitingForCredit() {
			u.session.config.OnStreamLimit(u.track)
			u.failTrack(transport.CodeLimitExceeded)
		} else if u.isDue(u.startTime+media.SettleTimeout) || u.drainTime != 0 && u.isDue(lastTime+drainTimeout) {
			u.failTrack(transport.CodeTimeout)
		}
	case u.drainTime == 0:
		if u.reviewMove(); u.writer != nil && u.onClose == nil && !u.writer.HasDemand() {
			u.stopLog()
		} else if u.writer != nil {
			u.reviewBackfill()
		}
	case u.hasAllStreams():
		// Datagrams are not counted, and can be overtaken.
		if !u.hasDatagram && u.streamCount > 0 || u.isDue(lastTime+reorderTimeout) {
			u.finishLog(true)
		}
	case u.isDue(u.drainTime + media.SettleTimeout - media.RetryInterval): // Viewers give up a second later.
		u.finishLog(false)
	case !u.awaitsKnownInput() && u.isDue(lastTime+drainTimeout):
		u.finishLog(true)
	}
}

func (u *upstream) hasAllStreams() bool {
	return u.done != nil && len(u.readers) == 0 && u.streamCount >= u.done.StreamCount
}

// awaitsKnownInput reports whether the publisher has counted a stream that has not ended, or begun an object.
func (u *upstream) awaitsKnownInput() bool {
	for _, r := range u.readers {
		if r.hasPartialObject || u.done != nil {
			return true
		}
	}
	return u.done != nil && u.streamCount < u.done.StreamCount && u.done.StreamCount < 1<<62-1
}

// finishLog ends the log after what has arrived. Unless isQuiet is set, further objects may have existed.
func (u *upstream) finishLog(isQuiet bool) {
	if u.header == nil {
		u.failTrack(transport.CodeNoRoute)
		return
	}
	reason, code, hasLeft := media.EndLeft, transport.CodeCancelled, u.broadcast.hasEnded && !u.precedesNameEnd
	switch {
	case u.done == nil && hasLeft:
	case u.done == nil:
		reason = media.EndFailed
	case u.done.Code == moqt.DoneTrackEnded || u.done.Code == moqt.DoneSubscriptionEnded:
		reason = media.EndCompleted
	case u.done.Code != moqt.DoneGoingAway && !hasLeft:
		reason, code = media.EndFailed, convertError(u.done)
	}
	lacksGroup := reason == media.EndCompleted && u.lacksConsecutiveGroup()
	u.settleLog(u.hasAllStreams() || isQuiet && !u.awaitsKnownInput() && !lacksGroup, u.hasAllStreams(), reason == media.EndLeft)
	u.openLog().End(reason, uint64(code))
	u.closeUpstream()
	u.reviewBackfill()
}

// stopLog ends a log that another can follow.
func (u *upstream) stopLog() {
	if u.header != nil {
		u.settleGaps()
		u.openLog().End(media.EndStopped, 0)
	}
	u.closeUpstream()
}

func (u *upstream) failTrack(code transport.ErrorCode) {
	if u.header == nil {
		u.broadcast.source.RefuseTrack(u.track.Name, uint64(code))
	} else {
		u.settleGaps()
		u.openLog().End(media.EndFailed, uint64(code))
	}
	u.closeUpstream()
}

func (u *upstream) closeUpstream() {
	s := u.session
	u.addHeldBytes(-u.heldBytes)
	if u.isClosed = true; u.header == nil && u.requestID != 0 {
		s.early.unansweredCount--
	}
	u.deadline = driver.Never
	u.timer.SetDeadline(driver.Never)
	u.reviewAcceptance()
	u.startDrain()
	for _, r := range u.readers {
		r.stream.Reset(transport.CodeCancelled)
	}
	if u.fill.isPending && u.fill.stream != nil {
		u.fill.stream.Reset(transport.CodeCancelled)
	}
	if u.groups, u.finished = nil, nil; u.backfill != nil && !u.writer.CanRefetch() {
		u.backfill.closeBackfill()
	}
	if u.done != nil {
		finishStream(u.stream)
	} else {
		u.stream.Reset(transport.CodeCancelled)
	}
	if s.aliases[u.trackAlias] == u {
		delete(s.aliases, u.trackAlias)
	}
	delete(s.fills, u.fill.requestID)
	if delete(u.broadcast.upstreams, u.track.Name); u.onClose != nil {
		u.onClose()
	}
	u.broadcast.closeIfEnded()
}
