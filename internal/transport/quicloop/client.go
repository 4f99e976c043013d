package quicloop

import (
	"context"
	"crypto/x509"
	"net/http"
	"net/netip"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/liveness"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
	"github.com/relaymesh/relaymesh/internal/transport/webtransport"
)

// maxTLSJobs of an endpoint run before it starts another handshake. On one core the loop waits for all of them.
const maxTLSJobs = 8

// ClientConn is the relay's side of a client's connection. It implements transport.ClientSession.
type ClientConn struct {
	*Conn
	liveness.Pinger
}

// Backlog is the input of a connection that its owner has not taken.
type Backlog interface {
	// GetBacklog returns the streams that wait to be accepted, and the received data that has not been read.
	GetBacklog() (streamCount int, unreadBytes int64)
}

// InputFilter reports whether a datagram of byteCount bytes must be dropped. It is called under the loop's lock.
type InputFilter func(byteCount int, backlog Backlog) bool

type dialerAddressKey struct{}

// GetDialerAddress returns the client's address, given the context of its tls.ClientHelloInfo.
func GetDialerAddress(ctx context.Context) netip.AddrPort {
	return ctx.Value(dialerAddressKey{}).(netip.AddrPort)
}

// startTLSJobLocked runs the next step of a client's handshake in a goroutine, if one is due.
func (c *Conn) startTLSJobLocked() {
	job := c.connection.TakeTLSJob()
	if job == nil {
		return
	}
	c.endpoint.listener.tlsJobCount++
	ctx := context.WithValue(context.Background(), dialerAddressKey{}, c.connection.GetRemoteAddress())
	go func() {
		job.Run(ctx)
		c.loop.mutex.Lock()
		defer c.loop.mutex.Unlock()
		defer c.recoverPanicLocked()
		c.endpoint.listener.tlsJobCount--
		c.markChangedLocked()
		c.loop.interruptLoop() // A handshake may be waiting, also if c has been removed.
		c.connection.FinishTLSJob(c.loop.readClock(), job)
	}()
}

// WrapAsClient is for an established connection of an endpoint that has a quic.ClientProfile.
func (c *Conn) WrapAsClient() *ClientConn {
	return &ClientConn{Conn: c, Pinger: liveness.Pinger{SessionContext: c.ctx, SendProbe: c.sendPing, GetMeasurement: c.getMeasurement}}
}

// TakeCertificates returns the chain that the client has presented, and releases it.
func (c *ClientConn) TakeCertificates() (chain []*x509.Certificate) {
	chain, c.certificates = c.certificates, nil
	return chain
}

func (c *Conn) sendPing() {
	defer c.lockLoop().unlockLoop(nil)
	c.connection.SendPing()
	c.activateLocked()
}

func (c *Conn) getMeasurement() liveness.Measurement {
	defer c.lockLoop().unlockLoop(nil)
	roundTrips, sendTime := c.connection.GetRoundTrips(), c.connection.GetAcknowledgedSendTime()
	return liveness.Measurement{
		InputCount: c.connection.CountReceivedPackets(), Delivery: c.connection.GetDelivery(),
		SampleID: int64(sendTime), SampleSendTime: c.loop.startTime.Add(sendTime),
		LatestRoundTrip: roundTrips.Latest, ExpectedRoundTrip: roundTrips.Smoothed + 2*roundTrips.Variation,
	}
}

// WaitForRetransmissions implements transport.ClientSession.
func (c *ClientConn) WaitForRetransmissions(ctx context.Context) error {
	return c.WaitForRoundTrips(ctx, transport.RetransmissionRoundTripCount)
}

// GetBacklog implements Backlog.
func (c *ClientConn) GetBacklog() (streamCount int, unreadBytes int64) {
	defer c.lockLoop().unlockLoop(nil)
	return c.connection.GetBacklog()
}

// GetHeldOutput is that of quic.Connection.
func (c *ClientConn) GetHeldOutput() (streamCount int, byteCount int64) {
	defer c.lockLoop().unlockLoop(nil)
	return c.connection.GetHeldOutput()
}

// Done is closed once the connection has ended, which with HTTP/3 can be a second after its session.
func (c *ClientConn) Done() <-chan struct{} {
	defer c.lockLoop().unlockLoop(nil)
	defer c.publishStateLocked()
	return c.hasConnectionEnded.getChannel()
}

// AdmitClient raises the limits of a client that has been authenticated, and applies filter to its further input.
func (c *ClientConn) AdmitClient(limits quic.Limits, filter InputFilter) {
	c.updateConnection(func() {
		c.connection.RaiseLimits(limits)
		c.inputFilter = filter
	})
}

func (c *Conn) updateConnection(update func()) {
	defer c.lockLoop().unlockLoop(nil)
	c.markChangedLocked()
	update()
	c.publishStateLocked()
}

// StartHTTP3 makes the connection's streams those of the WebTransport session that AcceptRequest starts.
func (c *ClientConn) StartHTTP3(maxHeaderBytes int) {
	c.updateConnection(func() {
		c.http3 = webtransport.NewSession(c.connection, maxHeaderBytes)
		c.streams = c.http3
	})
}

// WaitForRequest returns the next HTTP/3 request, or nil once ctx is done or the
// connection has ended. The caller answers it with AcceptRequest or RefuseRequest.
func (c *ClientConn) WaitForRequest(ctx context.Context) *http.Request {
	defer c.lockLoop().unlockLoop(nil)
	for {
		if request := c.http3.TakeRequest(); request != nil || c.hasEnded || c.loop.waitLocked(ctx, &c.hasNewState) != nil {
			return request
		}
	}
}

// AcceptRequest starts a WebTransport session. Its limits accompany the response, since a browser fails to open a stream
// without credit. It must precede any concurrent call of GetProtocol. After an error the request has no answer yet.
func (c *ClientConn) AcceptRequest(protocol string, limits quic.Limits) (err error) {
	c.updateConnection(func() {
		if c.protocol, err = protocol, c.http3.Accept(protocol); err == nil {
			c.connection.RaiseLimits(limits)
		}
	})
	return err
}

// RefuseRequest answers as http.Error does.
func (c *ClientConn) RefuseRequest(status int, text string) {
	c.updateConnection(func() { c.http3.Refuse(status, text) })
}

// Abort closes the connection of a client that the relay cannot afford. Unlike Close, it frees the unread input and the memory of HTTP/3 at once.
func (c *ClientConn) Abort(reason string) {
	c.updateConnection(func() {
		c.connection.DiscardInput(transport.CodeLimitExceeded)
		if c.http3 != nil {
			c.http3.Abort(reason)
		} else {
			c.closeLocked(transport.CodeLimitExceeded, reason)
		}
	})
}

// ObserveControlStream is ObserveStream for a transport.ControlStream.
func (c *ClientConn) ObserveControlStream(observed transport.ReceiveStream, observer transport.StreamObserver) transport.ControlStream {
	return c.ObserveStream(observed, observer).(*eventStream)
}

// QueueOutput implements transport.ControlStream.
func (s *eventStream) QueueOutput(data []byte, isTracked bool) (err error) {
	defer s.conn.lockLoop().unlockLoop(&err)
	if s.state.SetLowWatermark(0); isTracked {
		s.state.SetLowWatermark(1)
	}
	s.conn.activateLocked()
	return s.state.Queue(data)
}
