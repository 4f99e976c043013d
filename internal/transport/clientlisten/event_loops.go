package clientlisten

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"time"

	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
	"github.com/relaymesh/relaymesh/internal/transport/webtransport"
)

// maxQueuedHandshakes of one loop wait for about a tenth of a second.
const maxQueuedHandshakes = 128

// GetLoopCount returns the length that Options.Loops should have: one per core, where the system can share a port.
func GetLoopCount() int { return min(runtime.GOMAXPROCS(0), maxShardCount) }

// startEndpoints serves one shard of the UDP port on each of Options.Loops.
func (l *Listener) startEndpoints(sockets []net.PacketConn) (err error) {
	l.address = sockets[0].LocalAddr()
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return l.selectTLSConfig(hello, quicloop.GetDialerAddress(hello.Context())), nil
	}}
	for index, socket := range sockets {
		admitter := &dialAdmitter{Listener: l}
		endpoint, addErr := l.options.Loops[index].AddEndpoint(socket, quicloop.Options{
			Config:    quic.Config{TLS: tlsConfig, ResetKey: l.options.StatelessResetKey, Clients: quic.NewClientProfile(index, len(sockets))},
			AdmitDial: admitter.admitDial, LoopIndex: index,
		})
		if err = errors.Join(err, addErr); addErr == nil {
			l.endpoints = append(l.endpoints, endpoint)
		}
	}
	if err != nil {
		return errors.Join(err, quicloop.AbortEndpoints(l.endpoints))
	}
	quicloop.JoinShards(l.endpoints)
	return nil
}

// SetResetKey replaces Options.StatelessResetKey, for established sessions too.
func (l *Listener) SetResetKey(key [32]byte) {
	for _, endpoint := range l.endpoints {
		endpoint.SetResetKey(key)
	}
}

// dialAdmitter decides on the dials of one shard. It belongs to that shard's loop.
type dialAdmitter struct {
	*Listener
	refused refusedDials
}

func (a *dialAdmitter) admitDial(dial quicloop.IncomingDial) quicloop.Admission {
	now := time.Now()
	if refused := a.refused.findDial(dial.DestinationID, now); refused != nil {
		return quicloop.Admission{Refusal: refused.formatAnswer(now)}
	}
	refuseDial := func(refused *refusedDial) quicloop.Admission {
		a.refused.addDial(dial.DestinationID, refused)
		return quicloop.Admission{Refusal: refused.formatAnswer(now)}
	}
	address := dial.Source.String()
	if err := cmp.Or(a.checkShutdown(), a.checkCordon(address)); err != nil {
		return refuseDial(&refusedDial{cause: err.Error()})
	}
	host, refusal := identifyHost(address), errShortOfCPU
	if dial.WaitingCount < maxQueuedHandshakes {
		refusal = cmp.Or(a.pendingQUIC.checkRoom(host), a.checkCapacity(true))
	}
	if refusal == nil && !dial.IsValidated && a.pendingQUIC.needsAddressValidation() {
		return quicloop.Admission{NeedsRetry: true}
	}
	var finishHandshake func()
	if refusal == nil {
		finishHandshake, refusal = a.pendingQUIC.addConnection(host)
	}
	if refusal != nil {
		a.recordRefusal(address, refusal.Reason, refusal)
		return refuseDial(&refusedDial{cause: refusal.Description, retryTime: now.Add(a.retrySchedule.reserveDelay(now))})
	}
	return quicloop.Admission{HandleResult: func(conn *quicloop.Conn) {
		if conn == nil || !conn.IsEstablished() {
			finishHandshake()
		} else {
			go a.authenticateConnection(conn.WrapAsClient(), finishHandshake)
		}
	}}
}

// authenticateConnection returns when conn has a session or is closed.
func (l *Listener) authenticateConnection(conn *quicloop.ClientConn, finishHandshake func()) {
	session := &Session{Transport: conn, Conn: conn, IsWebTransport: conn.GetProtocol() == webtransport.ALPN}
	var grant auth.Grant
	switch {
	case session.IsWebTransport:
		grant, session.Quota = l.waitForWebTransport(session)
	case transport.HasSetup(conn.GetProtocol()):
		grant, session.Quota = l.waitForSetup(session)
	default:
		grant, session.Quota = l.admitCertificate(conn, conn.TakeCertificates())
	}
	if finishHandshake(); session.Quota == nil {
		return
	}
	conn.AdmitClient(l.getSessionLimits(), func(byteCount int, backlog quicloop.Backlog) bool {
		return l.exceedsMemory(session.Quota, backlog, byteCount)
	})
	l.deliverSession(session, grant)
}

// waitForWebTransport answers the requests of session.Conn until it admits one. Otherwise it closes that, and returns a nil account.
func (l *Listener) waitForWebTransport(session *Session) (grant auth.Grant, account *quota.Session) {
	conn := session.Conn
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	conn.StartHTTP3(maxHeaderBytes)
	l.setWithoutSession(conn, true)
	defer l.setWithoutSession(conn, false)
	for account == nil {
		request := conn.WaitForRequest(ctx)
		if request == nil {
			conn.Close(transport.CodeTimeout, "")
			break
		}
		accept := func(protocol string) error { return conn.AcceptRequest(protocol, l.getSessionLimits()) }
		grant, account = l.admitWebTransport(request, accept, conn.RefuseRequest)
		session.RequestsTimestamps = account != nil && requestsTimestamps(request)
	}
	return grant, account
}

func (l *Listener) getSessionLimits() quic.Limits {
	return quic.Limits{StreamCount: l.options.getStreamLimit(), StreamWindowBytes: maxStreamWindowBytes, ConnectionWindowBytes: maxConnectionWindowBytes}
}
