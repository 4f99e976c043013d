package peerquic

import (
	"context"
	"crypto/x509"
	"net"
	"time"

	"github.com/apernet/quic-go"

	"github.com/relaymesh/relaymesh/internal/congestion"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// session implements transport.PeerSession.
type session struct {
	connection *quic.Conn
	peerName   string
	isDialer   bool
	loop       *eventLoop
	// otherStreams delivers the unidirectional streams that are not messages. It is nil without a message prefix.
	otherStreams chan *quic.ReceiveStream

	protocol   string
	controller *congestion.Controller
	probes     probeSchedule
	ctx        context.Context
	cancel     context.CancelCauseFunc
}

// startControl installs the congestion controller and the session's context.
func (s *session) startControl() {
	s.protocol = s.connection.ConnectionState().TLS.NegotiatedProtocol
	s.controller = congestion.NewController()
	s.connection.SetCongestionControl(s.controller)
	s.probes.startTime = time.Now()
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	context.AfterFunc(s.connection.Context(), s.cancelContext)
}

func (s *session) cancelContext() { s.cancel(convertError(context.Cause(s.connection.Context()))) }

func (s *session) OpenStream(ctx context.Context) (transport.Stream, error) {
	return s.wrapStream(s.connection.OpenStreamSync(ctx))
}

func (s *session) AcceptStream(ctx context.Context) (transport.Stream, error) {
	return s.wrapStream(s.connection.AcceptStream(ctx))
}

func (s *session) OpenSendStream(ctx context.Context) (transport.SendStream, error) {
	stream, err := s.connection.OpenUniStreamSync(ctx)
	if err != nil {
		return nil, convertError(err)
	}
	return &sendStream{quicSendStream: stream, session: s}, nil
}

func (s *session) AcceptReceiveStream(ctx context.Context) (transport.ReceiveStream, error) {
	if s.otherStreams != nil {
		select {
		case stream := <-s.otherStreams:
			return receiveStream{stream}, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-s.ctx.Done():
			return nil, context.Cause(s.ctx)
		}
	}
	stream, err := s.connection.AcceptUniStream(ctx)
	if err != nil {
		return nil, convertError(err)
	}
	return receiveStream{stream}, nil
}

func (s *session) GetProtocol() string               { return s.protocol }
func (s *session) GetRemoteAddress() net.Addr        { return s.connection.RemoteAddr() }
func (s *session) Context() context.Context          { return s.ctx }
func (s *session) GetPeerName() string               { return s.peerName }
func (s *session) IsDialer() bool                    { return s.isDialer }
func (s *session) GetLastAcknowledgement() time.Time { return s.controller.GetLastAcknowledgement() }

func (s *session) GetPeerCertificates() []*x509.Certificate {
	return s.connection.ConnectionState().TLS.PeerCertificates
}

func (s *session) GetMinRoundTrip() time.Duration { return s.connection.ConnectionStats().MinRTT }

func (s *session) Close(code transport.ErrorCode, reason string) {
	closeConnection(s.connection, code, reason)
	s.cancelContext()
}

// closeConnection returns once the connection's context is done.
func closeConnection(connection *quic.Conn, code transport.ErrorCode, reason string) {
	_ = connection.CloseWithError(quic.ApplicationErrorCode(code), reason) // It always returns nil.
}

func (s *session) GetStatistics() transport.Statistics {
	statistics := s.connection.ConnectionStats()
	return transport.Statistics{
		SmoothedRoundTrip: statistics.SmoothedRTT,
		MinRoundTrip:      statistics.MinRTT,
		BytesSent:         statistics.BytesSent + s.controller.GetRedundancy().GetDuplicatedBytes(),
		BytesReceived:     statistics.BytesReceived,
		PacketsSent:       statistics.PacketsSent,
		PacketsReceived:   statistics.PacketsReceived,
		PacketsLost:       statistics.PacketsLost + s.controller.GetLostPacketCount(),
	}
}
