package relay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/forward"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/link"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
	v2 "github.com/relaymesh/relaymesh/internal/wire/v2"
)

const (
	// controlSubscribeID is the ID of a v1 link's subscription to the control track.
	controlSubscribeID = 0

	maxPeerPendingHeaders = 1024

	// The idle buffers of a link's readers. The first holds one packet.
	idleAnnounceBytes = 1536
	idleControlBytes  = 512
)

// peer is one session with another relay, and its link in the core.
type peer struct {
	endpoint
	peerSession transport.PeerSession
	id          uint64
	writer      linkWriter

	// Each is set by the first stream of its kind. A second one is refused.
	hasAnnounceInput, hasControlInput, hasControlSubscriber atomic.Bool

	// The fields below are guarded by Relay.mutex.
	link             *link.Link // Nil unless this session is the peer's current one.
	startTime        time.Duration
	lastControlInput time.Duration
	synchronization  synchronization
	sentBytes        uint64
	receivedBytes    uint64
}

func (r *Relay) newPeer(session transport.PeerSession) *peer {
	p := &peer{
		endpoint: endpoint{
			relay:   r,
			session: session,
			media: forward.NewSession(session, forward.SessionConfig{
				IsRelay: true, IsPeer: true, FirstSubscribeID: controlSubscribeID + 1,
			}),
			peerName:       session.GetPeerName(),
			pendingHeaders: make(chan struct{}, maxPeerPendingHeaders),
		},
		peerSession: session,
		id:          identity.DeriveRelayID(session.GetPeerName()),
	}
	p.writer.attachPeer(p)
	go r.enforcePeerCertificates(session)
	return p
}

func (p *peer) isV1() bool { return p.session.GetProtocol() == transport.ProtocolV1 }

// serveLink runs the link until its session ends. firstStream and firstReceiveStream
// are streams that have been accepted already, or nil.
func (p *peer) serveLink(firstStream transport.Stream, firstReceiveStream transport.ReceiveStream) {
	go p.acceptStreams(p, firstStream)
	go p.acceptReceiveStreams(p, firstReceiveStream)
	openStreams := p.openV2Streams
	if p.isV1() {
		openStreams = p.openV1Streams
	}
	err := openStreams()
	if err == nil {
		err = p.writer.writeUntilClosed()
	}
	p.closeWithError(err)
}

// openStream opens a bidirectional stream and writes its type and first message.
func (e *endpoint) openStream(header []byte, priority transport.Priority) (transport.Stream, error) {
	stream, err := e.session.OpenStream(e.session.Context())
	if err != nil {
		return nil, err
	}
	return stream, writeHeader(stream, header, priority)
}

func (e *endpoint) openSendStream(header []byte, priority transport.Priority) (transport.SendStream, error) {
	stream, err := e.session.OpenSendStream(e.session.Context())
	if err != nil {
		return nil, err
	}
	return stream, writeHeader(stream, header, priority)
}

func writeHeader(stream transport.SendStream, header []byte, priority transport.Priority) error {
	stream.SetPriority(priority)
	_, err := stream.Write(header)
	return err
}

func (p *peer) openV2Streams() error {
	control, err := p.openSendStream(v1.AppendVarint(nil, v2.StreamTypeControl), transport.PriorityControl)
	if err != nil {
		return err
	}
	announce, err := p.openSendStream(v1.AppendVarint(nil, v2.StreamTypeAnnounce), transport.PriorityAnnounce)
	if err != nil {
		return err
	}
	p.writer.control = control
	p.writer.announceOutput <- announce
	return nil
}

// openV1Streams sends both requests at once, and waits for the peer's subscription to the control track.
func (p *peer) openV1Streams() error {
	subscription, err := p.openStream(v1.AppendSubscribe([]byte{v1.StreamSubscribe}, v1.Subscribe{
		ID: controlSubscribeID, Broadcast: link.ControlBroadcast, Track: link.ControlTrack,
	}), transport.PriorityControl)
	if err != nil {
		return err
	}
	announcements, err := p.openStream(v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce},
		v1.AnnounceRequest{ExcludeHop: p.relay.id}), transport.PriorityControl)
	if err != nil {
		return err
	}
	go p.readV1Responses(subscription, announcements)
	select {
	case p.writer.control = <-p.writer.controlOutput:
		return nil
	case <-p.session.Context().Done():
		return context.Cause(p.session.Context())
	}
}

// readV1Responses passes announcements to the link once the peer is known to be one of ours.
func (p *peer) readV1Responses(subscription, announcements transport.Stream) {
	_, err := v1.ReadSubscribeResponse(subscription)
	reset, isReset := errors.AsType[*transport.Error](err)
	switch {
	case errors.Is(err, io.EOF), isReset && !reset.IsSession:
		p.handleExternalRelay()
	case err != nil:
		p.closeWithError(fmt.Errorf("subscribing to the control track: %w", err))
	default:
		p.readAnnounceStream(announcements)
	}
}

// handleExternalRelay is called for a v1 peer that refuses the control track: a
// relay of another implementation, which sends no heartbeats, ends or proofs.
func (p *peer) handleExternalRelay() {
	const reason = "the peer refused the control track; an external relay must be listed in external-peer, and must be the dialer"
	p.relay.logLimited("closing the session of an external relay", "peer", p.peerName, "reason", reason)
	p.session.Close(transport.CodeProtocolViolation, reason)
}

func (p *peer) handleAnnounceRequest(stream transport.Stream, request v1.AnnounceRequest) {
	if p.isV1() && request.Prefix == "" && !p.writer.hasAnnounceRequest.Swap(true) {
		stream.SetPriority(transport.PriorityAnnounce)
		p.writer.announceOutput <- stream
		return
	}
	transport.ResetStream(stream, transport.CodeCancelled)
}

func (p *peer) handleSubscribe(stream transport.Stream, request v1.Subscribe) {
	switch {
	case request.Broadcast != link.ControlBroadcast:
		p.relay.forwarder.HandleSubscribe(p.media, stream, request, request.Broadcast)
	case p.isV1() && request.Track == link.ControlTrack && !p.hasControlSubscriber.Swap(true):
		go p.acceptControlSubscription(stream, request.ID)
	default:
		transport.ResetStream(stream, transport.CodeNotFound)
	}
}

func (p *peer) acceptControlSubscription(subscription transport.Stream, subscribeID uint64) {
	var control transport.SendStream
	err := writeHeader(subscription, v1.AppendSubscribeOK(nil, v1.Options{}), transport.PriorityControl)
	if err == nil {
		control, err = p.openSendStream(v1.AppendGroup([]byte{v1.StreamGroup}, v1.Group{SubscribeID: subscribeID}), transport.PriorityControl)
	}
	if err != nil {
		p.closeWithError(fmt.Errorf("serving the control track: %w", err))
		return
	}
	p.writer.controlOutput <- control
}

func (p *peer) readReceiveStream(stream transport.ReceiveStream, streamType uint64) func() {
	isControl := !p.isV1() && streamType == v2.StreamTypeControl
	if streamType == v1.StreamGroup {
		header, readGroup := p.readGroupHeader(stream)
		if isControl = p.isV1() && header.SubscribeID == controlSubscribeID; readGroup == nil || !isControl {
			return readGroup
		}
	}
	switch {
	case isControl && !p.hasControlInput.Swap(true):
		return func() { p.readControlStream(stream) }
	case !p.isV1() && streamType == v2.StreamTypeAnnounce && !p.hasAnnounceInput.Swap(true):
		p.writer.confirmSession()
		return func() { p.readAnnounceStream(stream) }
	}
	return nil
}

func (p *peer) readControlStream(stream transport.ReceiveStream) {
	p.readLinkStream("control", stream, idleControlBytes, func(data []byte, now time.Duration) (int, error) {
		p.lastControlInput = now
		p.synchronization.hasHeartbeat = true
		return p.link.HandleControlBytes(data)
	})
}

func (p *peer) readAnnounceStream(stream transport.ReceiveStream) {
	p.readLinkStream("announce", stream, idleAnnounceBytes, func(data []byte, _ time.Duration) (int, error) {
		consumedBytes, err := p.link.HandleAnnounceBytes(data)
		p.relay.bulkDetector.tickBytes += consumedBytes
		p.synchronization.tickBytes += consumedBytes
		return consumedBytes, err
	})
}

var errLinkRemoved = errors.New("the link was removed")

// readLinkStream closes the session when the stream ends, since a link needs both of its inputs.
func (p *peer) readLinkStream(
	streamName string, stream transport.ReceiveStream, idleBufferBytes int,
	handleLocked func(data []byte, now time.Duration) (int, error),
) {
	err := readMessages(stream, idleBufferBytes, func(data []byte) (int, error) {
		now := p.relay.lockAfterOverdueEnds()
		defer p.relay.mutex.Unlock()
		if p.link == nil {
			return 0, errLinkRemoved
		}
		consumedBytes, err := handleLocked(data, now)
		p.receivedBytes += uint64(consumedBytes)
		return consumedBytes, err
	})
	if !errors.Is(err, errLinkRemoved) { // The caller of removeLinkLocked closes the session with its own reason.
		p.closeWithError(fmt.Errorf("%s stream: %w", streamName, err))
	}
}

func (p *peer) getLastAcknowledgement() time.Duration {
	return p.peerSession.GetLastAcknowledgement().Sub(p.relay.startTime)
}

// getSilenceLocked returns for how long one of the session's two directions has delivered nothing.
func (p *peer) getSilenceLocked(now time.Duration) time.Duration {
	return now - min(p.getLastAcknowledgement(), p.lastControlInput)
}
