package ietf

import (
	"errors"
	"io"
	"strings"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// maxRendezvous limits how long a SUBSCRIBE can ask to wait for a publisher.
	maxRendezvous = time.Minute
	// maxGateWait is how long any request waits for a publication that has yet to pass its gate.
	maxGateWait = 3 * time.Second
	// maxResponseBytes is the backlog at which a client is taken not to read its responses.
	maxResponseBytes = 64 << 10
	// eventOverheadBytes is charged for each event of a turn, so that empty objects cannot make it endless.
	eventOverheadBytes = 8
)

// requestOwner is a subscription or a fetch.
type requestOwner interface {
	// openViewer follows the choice of trackRequest.served. It calls replaceViewer.
	openViewer()
	handleEvent(event *media.Event)
	// handleIdle is called when the viewer has no further event, and after each change of the route.
	handleIdle()
	handleTimer()
	applyUpdate(update *moqt.Message)
	// endWithError ends a request that has been answered.
	endWithError(done moqt.Message)
	handleClose()
}

// trackRequest is the client's request for a track. It finds the publication, and reads a viewer in the turns of a flow.
type trackRequest struct {
	session     *Session
	owner       requestOwner
	stream      *driver.Stream // Nil for the fill of a subscription.
	streamState StreamState
	id          uint64
	// requested is the track as the client names it, and track as the log does, whose broadcast may be a prefix of the namespace.
	requested, track media.Track
	served           lite.Served // The zero value while it waits for a publisher.
	preferences      media.Preferences
	omitsProperties  bool

	viewer        *media.Viewer
	flow          *driver.Flow
	timer         *driver.Timer
	stopObserving func()

	startTime, rendezvous            time.Duration
	isAdmitted, isAnswered, isClosed bool
}

func (r *trackRequest) startRequest(s *Session, owner requestOwner, stream *driver.Stream, id uint64, parameters *moqt.Parameters) {
	r.session, r.owner, r.stream, r.id, r.startTime, r.timer = s, owner, stream, id, s.loop.GetTime(), s.loop.NewTimer(r.handleDeadline)
	r.rendezvous = convertMilliseconds(parameters.GetNumber(moqt.ParameterRendezvousTimeout, 0), maxRendezvous)
	r.omitsProperties = parameters.GetNumber(moqt.ParameterIncludeProperties, 1) == 0
	if s.requests[r] = struct{}{}; stream != nil {
		stream.SetReader(r)
		stream.SetWriteObserver(driver.WriteObserverFunc(func(*driver.Stream, error) { r.cancelRequest() }))
	}
}

func (r *trackRequest) openFlow() {
	r.flow = r.session.driver.NewFlow(driver.FlowConfig{
		Broadcast: r.requested.Broadcast, Namespace: r.requested.Broadcast, OnTurn: r.handleTurn,
		OnBlock: func() { r.failRequest(transport.CodeUnauthorized) },
		OnStall: func() { r.failRequest(transport.CodeReaderTooSlow) },
		OnShed: func() {
			r.session.config.OnShed(r.requested)
			r.failRequest(transport.CodeOverloaded)
		},
	})
	r.applyPreferences()
}

func (r *trackRequest) readPriority(parameters *moqt.Parameters) {
	r.preferences.Priority = invertPriority(uint8(parameters.GetNumber(moqt.ParameterPriority, uint64(invertPriority(r.preferences.Priority)))))
}

func (r *trackRequest) applyPreferences() {
	options := driver.FlowOptions{Priority: r.preferences.Priority, MaxLatency: r.preferences.MaxLatency}
	if r.preferences.IsOrdered {
		options.Order = driver.OrderOldestFirst
	}
	if r.flow != nil {
		r.flow.SetOptions(options)
	}
	if r.viewer != nil {
		r.viewer.SetPreferences(r.preferences)
	}
}

// findPublisher selects the longest announced prefix of the namespace that the client may read.
func (r *trackRequest) findPublisher() {
	config := &r.session.config
	for name := r.requested.Broadcast; config.AllowsName(name); name = name[:max(strings.LastIndexByte(name, '/'), 0)] {
		suffix, _ := v1.CutPrefix(r.requested.Broadcast, name)
		r.track = media.Track{Broadcast: name, Name: media.NestTrackName(suffix, r.requested.Name)}
		if len(r.track.Name) > v1.MaxNameBytes {
			break
		}
		if r.served = config.Directory.FindServed(name); r.served.Publication.ID != 0 {
			r.timer.SetDeadline(r.getTime() + media.SettleTimeout)
			r.owner.openViewer()
			return
		}
		if config.IsStarting(name) && r.awaitPublisher(max(r.rendezvous, maxGateWait)) {
			return
		}
		if name == config.Root {
			break
		}
	}
	r.track = media.Track{Broadcast: r.requested.Broadcast, Name: media.NestTrackName("", r.requested.Name)}
	r.awaitOrFail(transport.CodeNoRoute)
}

// awaitOrFail follows the lack of a publisher, or its refusal with code.
func (r *trackRequest) awaitOrFail(code transport.ErrorCode) {
	switch {
	case r.isAnswered || r.rendezvous == 0 || code != transport.CodeNoRoute && code != transport.CodeNotFound:
		r.failRequest(code)
	case !r.awaitPublisher(r.rendezvous):
		r.failRequest(transport.CodeTimeout)
	}
}

// awaitPublisher reports false once timeout has passed since the request. A viewer without
// an announcement makes the changes of r.track's route be reported. The timer finds those of other prefixes.
func (r *trackRequest) awaitPublisher(timeout time.Duration) bool {
	if r.getTime() >= r.startTime+timeout {
		return false
	}
	r.served = lite.Served{}
	r.replaceViewer(media.ViewerConfig{})
	r.timer.SetDeadline(min(r.startTime+timeout, r.getTime()+media.RetryInterval))
	return true
}

func (r *trackRequest) replaceViewer(config media.ViewerConfig) {
	config.Track, config.Preferences, config.OnReady = r.track, r.preferences, r.flow.RequestTurn
	viewer := r.session.node.AddViewer(config)
	r.closeViewer(false)
	r.viewer, r.stopObserving = viewer, r.session.adapter.Observe(r.track.Broadcast, r.handleRouteChange)
	viewer.SetAnnounced(r.served.Publication)
}

func (r *trackRequest) closeViewer(isInterrupted bool) {
	switch {
	case r.viewer == nil:
		return
	case isInterrupted:
		r.viewer.CloseInterrupted()
	default:
		r.viewer.Close()
	}
	r.stopObserving()
	r.viewer = nil
}

func (r *trackRequest) getTime() time.Duration { return r.session.loop.GetTime() }

func (r *trackRequest) handleRouteChange() {
	if r.served.Publication.ID == 0 {
		r.findPublisher()
	} else if d, isSubscription := r.owner.(*subscription); isSubscription {
		d.followRoute()
	}
}

func (r *trackRequest) handleDeadline() {
	if r.served.Publication.ID == 0 && r.viewer != nil {
		r.findPublisher()
	} else {
		r.owner.handleTimer()
	}
}

func (r *trackRequest) handleTurn(maxBytes int) {
	for ; maxBytes > 0; maxBytes -= eventOverheadBytes {
		if r.viewer == nil || r.served.Publication.ID == 0 {
			return
		}
		event, isFound := r.viewer.TakeEvent()
		switch {
		case !isFound:
			r.owner.handleIdle()
			return
		case event.Kind == media.EventRefusal:
			r.awaitOrFail(transport.DecodeStreamCode(transport.ConvertErrorCode(event.Code)))
			continue
		case event.Kind == media.EventObject:
			maxBytes -= len(event.Object.Payload)
		}
		r.session.event = event // A pointer to a local variable would make it escape.
		r.owner.handleEvent(&r.session.event)
	}
	r.flow.RequestTurn()
}

// HandleReadable implements driver.Reader for the request's stream.
func (r *trackRequest) HandleReadable(stream *driver.Stream) {
	err := r.session.readMessages(stream, &r.streamState, r.handleMessage)
	if err != nil && !errors.Is(err, io.EOF) { // FIN only says that no update follows.
		r.cancelRequest()
	}
}

func (r *trackRequest) handleMessage(message *moqt.Message) (isOpen bool) {
	refusal, isRefused := CheckParameters(&message.Parameters)
	switch {
	case message.Type == moqt.TypeGoaway:
	case message.Type != moqt.TypeRequestUpdate:
		r.session.failUnexpected(message)
	case r.stream.GetUnsentBytes() > maxResponseBytes:
		r.failRequest(transport.CodeReaderTooSlow)
	case isRefused:
		r.session.config.LogProblem("refused a request", "error", refusal.Reason)
		if r.isAnswered {
			r.session.sendMessage(r.stream, refusal)
		}
		r.endRequest(refusal, moqt.DoneUpdateFailed)
	default:
		r.readPriority(&message.Parameters)
		r.owner.applyUpdate(message)
	}
	return !r.isClosed
}

// answerRequest sends the message that accepts the request.
func (r *trackRequest) answerRequest(answer moqt.Message, info *media.LogInfo) {
	if !r.omitsProperties {
		answer.Properties = decodeProperties(&info.Properties)
	}
	r.session.sendMessage(r.stream, answer)
	r.isAnswered = true
}

func (r *trackRequest) failRequest(code transport.ErrorCode) {
	r.endRequest(MakeRequestError(code), findFailure(code).done)
}

// endRequest sends refusal, or its reason with doneCode if the request has been answered.
func (r *trackRequest) endRequest(refusal moqt.Message, doneCode uint64) {
	switch {
	case r.isClosed:
	case r.isAnswered:
		r.owner.endWithError(moqt.Message{Type: moqt.TypePublishDone, Code: doneCode, Reason: refusal.Reason})
	default:
		r.session.Refuse(r.stream, refusal)
		r.closeRequest(false)
	}
}

func (r *trackRequest) cancelRequest() {
	r.stream.Reset(transport.CodeCancelled)
	r.closeRequest(false)
}

// closeRequest keeps the publisher's writer running if isInterrupted is set, because the client may resume.
func (r *trackRequest) closeRequest(isInterrupted bool) {
	if r.isClosed {
		return
	}
	r.isClosed = true
	r.timer.SetDeadline(driver.Never)
	if r.closeViewer(isInterrupted); r.flow != nil {
		r.flow.Close(transport.CodeCancelled)
	}
	if delete(r.session.requests, r); r.isAdmitted {
		r.session.config.Release(r.requested)
	}
	r.owner.handleClose()
}
