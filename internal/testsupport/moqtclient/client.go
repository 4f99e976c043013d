// Package moqtclient is a client of IETF MoQT over raw QUIC for tests and benchmarks. It frames messages and objects, and its caller is the protocol.
package moqtclient

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// Options configure Dial. The handlers run in a goroutine for each stream. They may be nil.
type Options struct {
	Draft *moqt.Draft
	Setup []moqt.Pair
	// OnRequest gets the relay's requests but its echoes.
	OnRequest func(request *Request)
	// OnEcho is called before an echo is answered.
	OnEcho     func()
	OnDelivery func(delivery Delivery)
	// BeforeSetup is called before the control stream is opened.
	BeforeSetup func(connection *quic.Conn)
	// WrapSocket can add faults.
	WrapSocket func(socket net.PacketConn) net.PacketConn
}

// Delivery is an object, whose bytes are valid during the call, or the end of a data stream.
type Delivery struct {
	moqt.Object
	Key       uint64 // The track alias, or the request ID of a fetch stream.
	IsFetched bool
	RangeKind moqt.RangeKind
	End       error // io.EOF after FIN. The Object then has only the Group and the Subgroup of the stream.
}

// Session is one connection.
type Session struct {
	*quic.Conn
	// Goaway gets the relay's GOAWAY.
	Goaway chan moqt.Message
	// IsDescending is the group order of the next fetch stream.
	IsDescending atomic.Bool

	options      Options
	socket       net.PacketConn
	requestCount atomic.Uint64
}

// Request is a request stream. Message is its first message.
type Request struct {
	*quic.Stream
	Message moqt.Message
	Session *Session
}

// Dial does not verify the relay, and does not wait for its SETUP.
func Dial(ctx context.Context, address string, options Options) (*Session, error) {
	remote, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, err
	}
	s := &Session{options: options, Goaway: make(chan moqt.Message, 1)}
	if s.socket, err = virtualnet.OpenSocket(); err != nil {
		return nil, err
	}
	if options.WrapSocket != nil {
		s.socket = options.WrapSocket(s.socket)
	}
	s.Conn, err = quic.Dial(ctx, s.socket, remote, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{options.Draft.Protocol}},
		&quic.Config{EnableDatagrams: true, MaxIncomingUniStreams: 1000, KeepAlivePeriod: 5 * time.Second, HandshakeIdleTimeout: 30 * time.Second})
	var control *quic.SendStream
	if err == nil {
		if options.BeforeSetup != nil {
			options.BeforeSetup(s.Conn)
		}
		control, err = s.OpenUniStream()
	}
	if err == nil {
		_, err = control.Write(options.Draft.AppendMessage(nil, moqt.Message{Type: moqt.TypeSetup, Properties: moqt.MakePairs(options.Setup...)}))
	}
	if err != nil {
		s.Kill()
		return nil, err
	}
	go acceptEach(s.AcceptStream, s.serveRequest)
	go acceptEach(s.AcceptUniStream, s.readStream)
	go s.readDatagrams()
	return s, nil
}

func acceptEach[Stream any](accept func(context.Context) (Stream, error), serve func(Stream)) {
	for stream, err := accept(context.Background()); err == nil; stream, err = accept(context.Background()) {
		go serve(stream)
	}
}

// Kill ends the session without notice.
func (s *Session) Kill() { _ = s.socket.Close() }

// Close ends the session with NO_ERROR.
func (s *Session) Close() {
	_ = s.CloseWithError(0, "")
	s.Kill()
}

// TakeRequestID returns the next ID.
func (s *Session) TakeRequestID() uint64 { return 2 * (s.requestCount.Add(1) - 1) }

// SendRequest gives message the next request ID.
func (s *Session) SendRequest(message moqt.Message) (*Request, error) {
	stream, err := s.OpenStreamSync(s.Context())
	if err != nil {
		return nil, err
	}
	message.RequestID = s.TakeRequestID()
	r := &Request{stream, message, s}
	return r, r.SendMessage(message)
}

// SendMessage writes a further message.
func (r *Request) SendMessage(message moqt.Message) error {
	_, err := r.Write(r.Session.options.Draft.AppendMessage(nil, message))
	return err
}

// ReadMessage reads the next message.
func (r *Request) ReadMessage() (moqt.Message, error) { return r.Session.readMessage(r) }

// Cancel resets both directions.
func (r *Request) Cancel() {
	r.CancelRead(1)
	r.CancelWrite(1)
}

func (s *Session) readMessage(stream io.Reader) (moqt.Message, error) {
	messageType, err := moqt.ReadVarint(stream)
	if err != nil {
		return moqt.Message{}, err
	}
	return s.options.Draft.ReadMessage(stream, moqt.MessageType(messageType))
}

func (s *Session) serveRequest(stream *quic.Stream) {
	message, err := s.readMessage(stream)
	switch r := (&Request{stream, message, s}); {
	case err != nil:
	case message.Type != moqt.TypeSubscribeNamespace && s.options.OnRequest != nil:
		s.options.OnRequest(r)
	default:
		if s.options.OnEcho != nil {
			s.options.OnEcho()
		}
		r.Refuse(moqt.ErrorDoesNotExist)
	}
}

// Refuse answers with REQUEST_ERROR and FIN.
func (r *Request) Refuse(code uint64) {
	_ = r.SendMessage(moqt.Message{Type: moqt.TypeRequestError, Code: code})
	_ = r.Close()
	_, _ = io.Copy(io.Discard, r)
}
