package relay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/ietf"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// maxEarlyStreams may overtake a client's SETUP.
const maxEarlyStreams = 64

// moqtProtocol is the clientProtocol of IETF MoQT.
type moqtProtocol struct {
	*client
	draft         *moqt.Draft
	controlStream transport.SendStream
	hopID         uint64
	// isStarted is closed once controlStream has had the SETUP.
	isStarted    chan struct{}
	requestCount atomic.Uint64 // Of the relay's requests.
	rules        ietf.SessionRules
	adapter      *ietf.Session // It belongs to the media loop.

	names moqtNames
}

// moqtSetup is the start of a client's session.
type moqtSetup struct {
	moqt.Setup
	controlStream transport.ReceiveStream
	earlyStreams  map[transport.ReceiveStream]uint64 // With their types.
}

func newMoQTProtocol(c *client, draft *moqt.Draft) *moqtProtocol {
	p := &moqtProtocol{client: c, draft: draft, rules: ietf.SessionRules{Draft: draft}, isStarted: make(chan struct{})}
	p.names.namePublisher = namePublisher{client: c, requestTime: time.Now(), reportRefusal: p.refuseNameLocked}
	p.names.entries = map[string]*moqtName{}
	return p
}

// readMoQTSetup is readClientSetup for MoQT. It closes the session after an error.
func readMoQTSetup(ctx context.Context, session transport.Session, draft *moqt.Draft) (target string, setup *moqtSetup, err error) {
	setup = &moqtSetup{earlyStreams: map[transport.ReceiveStream]uint64{}}
	if err = setup.readSetup(ctx, session, draft); err != nil {
		err = fmt.Errorf("cannot read the SETUP of %s: %w", draft.Protocol, err)
		session.Close(getErrorCode(err), err.Error())
		return "", nil, err
	}
	return appendSetupToken(setup.Path, setup.Token), setup, nil
}

func (s *moqtSetup) readSetup(ctx context.Context, session transport.Session, draft *moqt.Draft) error {
	deadline, _ := ctx.Deadline()
	for len(s.earlyStreams) <= maxEarlyStreams {
		stream, err := session.AcceptReceiveStream(ctx)
		if err != nil {
			return err
		}
		_ = stream.SetReadDeadline(deadline)
		streamType, err := moqt.ReadVarint(stream)
		switch {
		case isTimeout(err):
			return err
		case err != nil:
			stream.CancelRead(transport.CodeCancelled) // The client may reset a data stream at any time.
			continue
		case streamType != uint64(moqt.TypeSetup):
			clearReadDeadline(stream)
			s.earlyStreams[stream] = streamType
			continue
		}
		message, err := draft.ReadMessage(stream, moqt.TypeSetup)
		if clearReadDeadline(stream); err == nil {
			s.Setup, err = moqt.ParseSetup(message.Properties)
		}
		s.controlStream = stream
		return err
	}
	return fmt.Errorf("over %d unidirectional streams precede it", maxEarlyStreams)
}

func (p *moqtProtocol) startSession() bool {
	ctx, cancel := context.WithTimeout(p.session.Context(), p.relay.stallTimeout)
	defer cancel()
	context.AfterFunc(p.session.Context(), func() { p.callOnLoop(p.closePublisherLocked) })
	var err error
	if p.controlStream, err = p.session.OpenSendStream(ctx); err == nil {
		options := moqt.MakePairs(moqt.Pair{Type: moqt.OptionImplementation, Bytes: []byte("relaymesh")})
		err = writeHeader(p.controlStream, p.draft.AppendMessage(nil, moqt.Message{Type: moqt.TypeSetup, Properties: options}), transport.PriorityControl)
	}
	setup, hasSetup := p.listenerSession.Setup.(*moqtSetup)
	if err == nil && !hasSetup {
		_, setup, err = readMoQTSetup(ctx, p.session, p.draft)
	}
	if err != nil {
		p.logRefusal("closing a client session", "error", err)
		p.closeWithError(err)
		return false
	}
	if !hasSetup && setup.HasPath {
		p.failSession(moqt.CloseInvalidPath, errPathInSetup)
		return false
	} else if !hasSetup && setup.HasAuthority {
		p.failSession(moqt.CloseInvalidAuthority, errors.New("SETUP has an authority, although the session has a URL"))
		return false
	}
	p.hopID = setup.HopID
	close(p.isStarted)
	p.callOnLoop(func() {
		p.observeStreamLocked(setup.controlStream).isControl = true
		for stream, streamType := range setup.earlyStreams {
			p.attachMediaOnceLocked()
			p.media.ServeReceiveStream(stream, func(early *driver.Stream) {
				early.SetReader(ietf.HeaderReader{Prefix: moqt.AppendVarint(nil, streamType)})
			})
		}
	})
	return true
}

func (p *moqtProtocol) takeRequestID() uint64 { return 2*p.requestCount.Add(1) - 1 }

func (p *moqtProtocol) serveRequest(stream transport.Stream) {
	var message moqt.Message
	messageType, err := moqt.ReadVarint(stream)
	if err == nil {
		message, err = p.draft.ReadMessage(stream, moqt.MessageType(messageType))
	}
	switch clearReadDeadline(stream); {
	case errors.Is(err, moqt.ErrMalformed):
		p.closeSession(err)
	case err != nil:
		transport.ResetStream(stream, getErrorCode(err))
	default:
		if violation := p.rules.CheckRequest(&message); violation != nil {
			p.failSession(violation.Code, violation.Err)
		} else {
			p.dispatchRequest(stream, &message)
		}
	}
}

func (p *moqtProtocol) failSession(code uint32, err error) {
	p.logRefusal("closing a client session", "error", err)
	p.session.Close(transport.MakeNativeCode(code), err.Error())
}

func (p *moqtProtocol) dispatchRequest(stream transport.Stream, message *moqt.Message) {
	name, err := message.Namespace.JoinPath()
	if err == nil {
		err = errors.Join(v1.CheckPath(v1.JoinPath(p.grant.Root, name)), ietf.CheckTrackName(message.TrackName))
	}
	refusal, isRefused := ietf.CheckParameters(&message.Parameters)
	switch {
	case isRefused:
		p.refuseUnsupported(stream, refusal)
	case err != nil:
		p.refuseUnsupported(stream, ietf.MakeRefusal(moqt.ErrorNotSupported, err.Error()))
	case v1.HasPrefix(name, moqtSessionNamespace):
		p.refuseWithMessage(stream, ietf.MakeRequestError(transport.CodeNotFound))
	case message.IsJoining:
		p.callOnLoop(p.attachMediaOnceLocked)
		p.media.AddRequest(stream, func(adopted *driver.Stream) { p.adapter.HandleJoiningFetch(adopted, *message) })
	case message.Type == moqt.TypeSubscribe, message.Type == moqt.TypeFetch, message.Type == moqt.TypeTrackStatus:
		p.serveTrackRequest(stream, message, name)
	case message.Type == moqt.TypeSubscribeNamespace:
		p.serveWatch(stream, name)
	case message.Type == moqt.TypePublishNamespace:
		p.servePublishNamespace(stream, name)
	case message.Type == moqt.TypePublish:
		p.servePublish(stream, message, name)
	case message.Type == moqt.TypeSubscribeTracks:
		p.refuseUnsupported(stream, ietf.MakeRefusal(moqt.ErrorNotSupported, "SUBSCRIBE_TRACKS is not supported: the mesh announces namespaces, and no tracks"))
	default:
		p.closeSession(fmt.Errorf("message type %#x cannot begin a request stream", uint64(message.Type)))
	}
}

func (p *moqtProtocol) serveTrackRequest(stream transport.Stream, message *moqt.Message, relativeName string) {
	code, isAdmitted := p.admitSubscription(stream, relativeName, message.TrackName, func(name string) {
		p.media.AddRequest(stream, func(adopted *driver.Stream) {
			p.adapter.HandleRequest(adopted, *message, media.Track{Broadcast: name, Name: message.TrackName})
		})
	})
	if !isAdmitted {
		p.refuseWithMessage(stream, ietf.MakeRequestError(code))
	}
}

// refuseUnsupported also counts and logs the refusal.
func (p *moqtProtocol) refuseUnsupported(stream transport.Stream, refusal moqt.Message) {
	p.recordRequestRefusal(quota.Refusal{Reason: quota.ReasonInvalid, Description: refusal.Reason})
	p.refuseWithMessage(stream, refusal)
}

func (p *moqtProtocol) attachMediaLocked() {
	p.headerReader, p.reservingSession = ietf.HeaderReader{}, newReservingSession(p.listenerSession)
	config := ietf.Config{
		Config: lite.Config{Root: p.grant.Root}, Draft: p.draft, Rules: &p.rules, Datagrams: p.conn, TakeRequestID: p.takeRequestID,
		AllowsName: p.allowsName, IsStarting: p.relay.isStarting, FindBroadcast: p.findBroadcast, LogProblem: p.logRefusal,
	}
	session := p.reservingSession.addEventMethods(p.conn)
	p.media = p.relay.media.findHub(p.client).attachSession(session, p.client, func(s *mediaSession, attached *driver.Session) neighborProtocol {
		s.configureAdapter(p.client, &config.Config)
		p.adapter = ietf.NewSession(s.hub.node, s.hub.adapter, attached, config)
		return p.adapter
	})
	p.startGroupInput()
}

func (p *moqtProtocol) allowsName(name string) bool {
	relativeName, isWithinRoot := v1.CutPrefix(name, p.grant.Root)
	return isWithinRoot && p.grant.AllowsGet(relativeName)
}

// isStarting reports whether name has a publication with a route. The caller has found that none is announced.
func (r *Relay) isStarting(name string) bool {
	r.lockAndAdvance()
	defer r.mutex.Unlock()
	for id := range r.node.Announcer.IteratePublications([]byte(name)) {
		if known := r.node.Announcer.FindPublication([]byte(name), id); known.Owner != nil && !known.IsEnded {
			return true
		}
	}
	return false
}

// sendGoaway names no other relay, because a URI would have to repeat the client's path and token. The client dials its own again.
func (p *moqtProtocol) sendGoaway(func() string) io.Reader {
	select {
	case <-p.isStarted:
		_, _ = p.controlStream.Write(p.draft.AppendMessage(nil, moqt.Message{Type: moqt.TypeGoaway, RequestID: p.rules.GetRequestEnd()}))
	case <-p.session.Context().Done():
	}
	return nil
}
