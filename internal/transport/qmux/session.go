// Package qmux implements transport.Session over a WebSocket with QMux (drafts
// 00, 01 and 02), which carries QUIC's stream and flow control frames.
//
// A session buffers no outgoing stream data: Write blocks until its bytes are in
// the message being sent. Incoming data is bounded by the connection window.
package qmux

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/liveness"
)

// Subprotocols are the WebSocket subprotocols of transport.ProtocolV1, the preferred one first.
var Subprotocols = []string{"qmux-02." + transport.ProtocolV1, "qmux-01." + transport.ProtocolV1, singleFrameSubprotocol}

// ExtendedSubprotocol is the WebSocket subprotocol of transport.ProtocolClient.
const ExtendedSubprotocol = "qmux-02." + transport.ProtocolClient

// AcceptedSubprotocols are all subprotocols that Accept selects, the preferred one first.
var AcceptedSubprotocols = listAcceptedSubprotocols()

func listAcceptedSubprotocols() (subprotocols []string) {
	for _, protocol := range transport.ClientProtocols {
		if !transport.IsMoQT(protocol) {
			subprotocols = append(subprotocols, "qmux-02."+protocol, "qmux-01."+protocol)
		}
	}
	return append(subprotocols, singleFrameSubprotocol)
}

// singleFrameSubprotocol allows only one frame per message.
const singleFrameSubprotocol = "qmux-00." + transport.ProtocolV1

const (
	maxSentMessageBytes     = 16382
	maxReceivedMessageBytes = 16384
	maxReasonBytes          = 1024
	// closeTimeout is how long the remote side has to read the close frame.
	closeTimeout  = time.Second
	priorityCount = 8

	streamIDServerBit = 0x01
	streamIDUniBit    = 0x02
)

// errIdleTimeout is the cause of a session that received nothing for Config.IdleTimeout.
var errIdleTimeout = fmt.Errorf("qmux: idle timeout: %w", context.DeadlineExceeded)

// Config holds a session's role and limits. Every number must be positive.
type Config struct {
	IsServer      bool
	RemoteAddress net.Addr
	// StreamWindowBytes and ConnectionWindowBytes bound received data that has not been read.
	StreamWindowBytes, ConnectionWindowBytes uint64
	// MaxIncomingStreams bounds the remote side's concurrent streams of each kind.
	MaxIncomingStreams uint64
	// IdleTimeout ends a silent session, and one that grants no credit for waiting
	// data. A ping is sent after half of it.
	IdleTimeout time.Duration
	// BeforeMessage, if not nil, is called with the session's context before a received message is handled. It may block.
	BeforeMessage func(ctx context.Context, byteCount int)

	output *bufferedConn // Nil unless Accept has made the session.
}

// streamSpace is the state of either the bidirectional or the unidirectional streams.
type streamSpace struct {
	uniBit         uint64
	maxStreamsType frameType

	openedCount, openLimit uint64
	openCondition          sync.Cond

	// An incoming stream is allocated by its first frame or when it is accepted, so one frame cannot allocate many.
	incomingCount, acceptedCount uint64
	incomingCredit               receiveCredit
	acceptCondition              sync.Cond
}

// Session is a QMux session. It implements transport.ClientSession.
type Session struct {
	conn   *websocket.Conn
	config Config
	ctx    context.Context
	cancel context.CancelCauseFunc
	done   chan struct{}
	pinger liveness.Pinger

	// mutex guards the fields below and every field of the session's streams.
	mutex            sync.Mutex
	closeErr         error
	remoteParameters *parameters
	streams          map[uint64]*stream
	bidi, uni        streamSpace

	receivedBytes uint64
	receiveCredit receiveCredit

	sentBytes, sendLimit uint64
	controlQueue         []frame
	readyStreams         [priorityCount]list.List // Of *stream that has data and stream credit.
	isWriterRunning      bool
	lastSendTime         time.Time
	ignored              ignoredBytes
	creditTimer          *time.Timer // Non-nil from when data first waits for sendLimit until that rises.

	lastReceiveTime time.Time
	measurement     liveness.Measurement
	pingTimes       []time.Time // Of the pings after the last one that was answered, oldest first.
	minRoundTrip    time.Duration
	scriptProbe     scriptProbe
	idleTimer       *time.Timer

	answeredPingTime time.Time // When the WebSocket ping of the last pong was sent.
	answerCondition  sync.Cond // Signals the answer to a ping of either kind.
}

// NewSession starts a session on conn, which it owns and which has negotiated one of Subprotocols.
func NewSession(conn *websocket.Conn, config Config) *Session {
	s := &Session{
		conn: conn, config: config, done: make(chan struct{}), streams: map[uint64]*stream{},
		bidi:          streamSpace{maxStreamsType: typeMaxStreamsBidi},
		uni:           streamSpace{maxStreamsType: typeMaxStreamsUni, uniBit: streamIDUniBit},
		receiveCredit: newReceiveCredit(config.ConnectionWindowBytes), lastReceiveTime: time.Now(), minRoundTrip: liveness.MaxInputDelay,
	}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	s.pinger = liveness.Pinger{SessionContext: s.ctx, SendProbe: s.sendProbe, GetMeasurement: s.getMeasurement, IsOrdered: true}
	s.answerCondition.L = &s.mutex
	for _, space := range []*streamSpace{&s.bidi, &s.uni} {
		space.openCondition.L, space.acceptCondition.L = &s.mutex, &s.mutex
		space.incomingCredit = newReceiveCredit(config.MaxIncomingStreams)
	}
	conn.SetReadLimit(maxReceivedMessageBytes)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.idleTimer = time.AfterFunc(config.IdleTimeout/2, s.checkIdleTimeout)
	s.queueFrameLocked(frame{frameType: typeParameters, data: encodeParameters(parameters{
		maxData:                config.ConnectionWindowBytes,
		maxStreamDataBidiLocal: config.StreamWindowBytes, maxStreamDataBidiRemote: config.StreamWindowBytes,
		maxStreamDataUni: config.StreamWindowBytes,
		maxStreamsBidi:   config.MaxIncomingStreams, maxStreamsUni: config.MaxIncomingStreams,
	})})
	go s.runReader()
	return s
}

// GetProtocol implements transport.Session.
func (s *Session) GetProtocol() string {
	_, protocol, _ := strings.Cut(s.conn.Subprotocol(), ".")
	return protocol
}

// GetRemoteAddress implements transport.Session.
func (s *Session) GetRemoteAddress() net.Addr { return s.config.RemoteAddress }

// Context implements transport.Session.
func (s *Session) Context() context.Context { return s.ctx }

// Done is closed once the WebSocket is closed, at most a second after the session has ended.
func (s *Session) Done() <-chan struct{} { return s.done }

// GetBacklog returns the streams that wait to be accepted, and the size of the unread data and the unsent replies.
func (s *Session) GetBacklog() (streamCount int, unreadBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	streamCount = min(len(s.streams), int(s.bidi.incomingCount-s.bidi.acceptedCount+s.uni.incomingCount-s.uni.acceptedCount))
	return streamCount, int64(s.receivedBytes-s.receiveCredit.consumed) + int64(len(s.controlQueue))*queuedFrameBytes
}

// OpenStream implements transport.Session.
func (s *Session) OpenStream(ctx context.Context) (transport.Stream, error) {
	return s.openStream(ctx, &s.bidi)
}

// OpenSendStream implements transport.Session.
func (s *Session) OpenSendStream(ctx context.Context) (transport.SendStream, error) {
	return s.openStream(ctx, &s.uni)
}

// AcceptStream implements transport.Session.
func (s *Session) AcceptStream(ctx context.Context) (transport.Stream, error) {
	return s.acceptStream(ctx, &s.bidi)
}

// AcceptReceiveStream implements transport.Session.
func (s *Session) AcceptReceiveStream(ctx context.Context) (transport.ReceiveStream, error) {
	return s.acceptStream(ctx, &s.uni)
}

func (s *Session) openStream(ctx context.Context, space *streamSpace) (transport.Stream, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.waitUntilReadyLocked(ctx, &space.openCondition, func() bool { return space.openedCount < space.openLimit }); err != nil {
		return nil, err
	}
	space.openedCount++
	return s.addStreamLocked((space.openedCount-1)<<2 | space.uniBit | s.getLocalBit()), nil
}

func (s *Session) acceptStream(ctx context.Context, space *streamSpace) (transport.Stream, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.waitUntilReadyLocked(ctx, &space.acceptCondition, func() bool { return space.acceptedCount < space.incomingCount }); err != nil {
		return nil, err
	}
	streamID := space.acceptedCount<<2 | space.uniBit | (s.getLocalBit() ^ streamIDServerBit)
	accepted := s.streams[streamID]
	if accepted == nil {
		accepted = s.addStreamLocked(streamID)
	}
	space.acceptedCount++
	accepted.removeIfCompleteLocked()
	return accepted, nil
}

func (s *Session) waitUntilReadyLocked(ctx context.Context, condition *sync.Cond, isReady func() bool) error {
	if !isReady() {
		defer context.AfterFunc(ctx, func() { broadcastWithLock(condition) })()
	}
	for s.closeErr == nil && !isReady() {
		if err := ctx.Err(); err != nil {
			return err
		}
		condition.Wait()
	}
	return s.closeErr
}

func broadcastWithLock(condition *sync.Cond) {
	condition.L.Lock()
	defer condition.L.Unlock()
	condition.Broadcast()
}

func (s *Session) getLocalBit() uint64 {
	if s.config.IsServer {
		return streamIDServerBit
	}
	return 0
}

func (s *Session) isLocal(streamID uint64) bool { return streamID&streamIDServerBit == s.getLocalBit() }

func (s *Session) getSpace(streamID uint64) *streamSpace {
	if streamID&streamIDUniBit != 0 {
		return &s.uni
	}
	return &s.bidi
}

// Close implements transport.Session. It does not wait for the network; see Done.
func (s *Session) Close(code transport.ErrorCode, reason string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeWithCodeLocked(code, reason)
}

func (s *Session) closeWithCodeLocked(code transport.ErrorCode, reason string) {
	if s.closeErr != nil {
		return
	}
	reason = strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "")
	s.controlQueue = append(s.controlQueue, frame{frameType: typeApplicationClose, code: uint64(transport.ConvertSessionCode(s.GetProtocol(), code)), data: []byte(reason)})
	s.startWriterLocked()
	s.endSessionLocked(&transport.Error{Code: code, Reason: reason, IsSession: true})
	// The remote side closes the WebSocket when it has read the frame. Closing it
	// here at once could reset the TCP connection and discard the frame.
	time.AfterFunc(closeTimeout, func() { _ = s.conn.CloseNow() })
}

// abortSession ends the session without a close frame.
func (s *Session) abortSession(cause error) {
	if errors.Is(cause, io.EOF) { // Streams return the cause, and their readers would take it for FIN.
		cause = errors.New("qmux: the TCP connection ended without a close frame")
	}
	s.mutex.Lock()
	s.endSessionLocked(cause)
	s.mutex.Unlock()
	_ = s.conn.CloseNow() // Fails only if it is closed already.
}

func (s *Session) endSessionLocked(cause error) {
	if s.closeErr != nil {
		return
	}
	s.closeErr = cause
	s.cancel(cause)
	s.idleTimer.Stop()
	s.stopCreditTimerLocked()
	for _, space := range []*streamSpace{&s.bidi, &s.uni} {
		space.openCondition.Broadcast()
		space.acceptCondition.Broadcast()
	}
	for _, openStream := range s.streams {
		openStream.reportChangeLocked()
	}
	s.streams = nil // Frees the unread data now, while the WebSocket may stay open for closeTimeout.
}
