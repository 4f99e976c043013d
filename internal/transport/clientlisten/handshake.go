package clientlisten

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
)

// journal/reconnect-herd.md has the measurements.
const (
	// maxPendingPerCore bounds the connections of each of UDP and TCP that have no session yet.
	// One core completes that many in a second. One host may have half of them.
	maxPendingPerCore = 1024
	// A relay with fewer than minSessionsPerCore is not busy because of its sessions, so it
	// admits guaranteedHandshakeRate a second even without CPU time to spare.
	minSessionsPerCore       = 256
	guaranteedHandshakeRate  = 50
	guaranteedHandshakeBurst = 100
	// retryIntervalPerCore is about the CPU time of a new session.
	retryIntervalPerCore = 700 * time.Microsecond
)

var errShortOfCPU = &quota.Refusal{Reason: quota.ReasonHandshakes, Description: "the relay has no CPU time for a new session"}

// pendingSet counts the connections that have no session yet.
type pendingSet struct {
	mutex      sync.Mutex
	count      int
	hostCounts map[string]int
}

func getPendingLimit() int { return maxPendingPerCore * runtime.GOMAXPROCS(0) }

func (p *pendingSet) checkRoom(host string) *quota.Refusal {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.checkRoomLocked(host)
}

func (p *pendingSet) checkRoomLocked(host string) *quota.Refusal {
	if limit := getPendingLimit(); p.count >= limit || p.hostCounts[host] >= limit/2 {
		description := fmt.Sprintf("the limit is %d connections without a session, and half as many from one host", limit)
		return &quota.Refusal{Reason: quota.ReasonHandshakes, Description: description}
	}
	return nil
}

// addConnection returns the function that removes the connection, which may be called repeatedly.
func (p *pendingSet) addConnection(host string) (remove func(), refusal *quota.Refusal) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if refusal := p.checkRoomLocked(host); refusal != nil {
		return nil, refusal
	}
	if p.hostCounts == nil {
		p.hostCounts = map[string]int{}
	}
	p.count++
	p.hostCounts[host]++
	return sync.OnceFunc(func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.count--
		if p.hostCounts[host]--; p.hostCounts[host] == 0 {
			delete(p.hostCounts, host)
		}
	}), nil
}

// needsAddressValidation makes QUIC clients prove their address once a quarter of the set is
// used, so that packets with forged addresses cannot occupy the rest.
func (p *pendingSet) needsAddressValidation() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.count >= getPendingLimit()/4
}

// retrySchedule gives each refused client a time of its own to return. A herd then returns as
// fast as it can be served, and its refusals do not take the CPU time that its handshakes need.
type retrySchedule struct {
	mutex    sync.Mutex
	lastTime time.Time
}

func (s *retrySchedule) reserveDelay(now time.Time) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delay := max(s.lastTime.Sub(now), 0) + retryIntervalPerCore/time.Duration(runtime.GOMAXPROCS(0))
	if delay > clientquic.MaxRetryDelay {
		return clientquic.MaxRetryDelay - rand.N(clientquic.MaxRetryDelay/2)
	}
	s.lastTime = now.Add(delay)
	return delay
}

// SetFull records whether the leases of established sessions need all the CPU time that they may take. Handshakes are refused meanwhile.
func (l *Listener) SetFull(isFull bool) { l.isFull.Store(isFull) }

// checkCapacity returns nil if the relay can afford one more handshake.
func (l *Listener) checkCapacity(isOnLoop bool) *quota.Refusal {
	if l.memoryGuard.IsShortOfMemory() {
		return errShortOfMemory
	}
	if l.isFull.Load() {
		return errShortOfCPU
	}
	sessionCount, loopSessionCount := l.countSessions(), int(l.loopSessionCount.Load())
	if l.cpuBudget.hasSpareCPU(sessionCount-loopSessionCount+loopSessionCount/loopSessionsPerReserve) || isOnLoop && l.cpuBudget.takeSharedHandshake() ||
		sessionCount < minSessionsPerCore*runtime.GOMAXPROCS(0) && l.guaranteedHandshakes.Allow() {
		return nil
	}
	return errShortOfCPU
}

// admitHandshake decides on a new TCP connection before any TLS work. After a nil error
// the caller calls finish once the connection has a session or has closed.
func (l *Listener) admitHandshake(remoteAddress string) (finish func(), err error) {
	// Every runnable goroutine gets its turn between two handshakes, so a herd does not lengthen the run queue.
	runtime.Gosched()
	refusal := l.checkCapacity(false)
	if refusal == nil {
		finish, refusal = l.pendingTCP.addConnection(identifyHost(remoteAddress))
	}
	if refusal != nil {
		l.recordRefusal(remoteAddress, refusal.Reason, refusal)
		return nil, refusal
	}
	return finish, nil
}

func (l *Listener) countSessions() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.sessions)
}

// admittingListener closes the TCP connections that admitHandshake refuses.
type admittingListener struct {
	net.Listener
	owner *Listener
}

// pendingConn is pending until finish or Close.
type pendingConn struct {
	net.Conn
	finish  func()
	monitor *tcpMonitor
}

type pendingConnKey struct{}

func (a admittingListener) Accept() (net.Conn, error) {
	for {
		conn, err := a.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if finish, err := a.owner.admitHandshake(conn.RemoteAddr().String()); err == nil {
			if err := limitUnsentData(conn.(*net.TCPConn)); err != nil {
				a.owner.options.Logger.Debug("cannot set TCP_NOTSENT_LOWAT", "address", conn.RemoteAddr(), "error", err)
			}
			return pendingConn{conn, finish, &tcpMonitor{conn: conn.(*net.TCPConn)}}, nil
		}
		conn.Close()
	}
}

func (c pendingConn) Close() error {
	c.finish()
	c.monitor.readStatistics()
	return c.Conn.Close()
}

// storePendingConn is an http.Server's ConnContext.
func storePendingConn(ctx context.Context, conn net.Conn) context.Context {
	if tlsConn, isTLS := conn.(*tls.Conn); isTLS {
		conn = tlsConn.NetConn()
	}
	return context.WithValue(ctx, pendingConnKey{}, conn)
}
