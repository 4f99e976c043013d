package clientlisten

import (
	"bytes"
	"context"
	"encoding/hex"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	quicpacket "github.com/relaymesh/relaymesh/internal/transport/quic"
)

// journal/client-limits.md has the measurements.
const (
	// freeStreamsPerPacket is more than a packet of real requests or groups opens. Further streams count against streamRate.
	freeStreamsPerPacket = 32
	// The rate, per second, and its burst are multiples of a session's stream limit, which follows the relay's memory.
	streamRateFactor  = 16
	streamBurstFactor = 3
	// maxStreamRatePerCore takes a quarter of a core for the allocation, and more for the garbage collection.
	maxStreamRatePerCore = 100_000
	// A connection's requests, which are its bidirectional streams, count against the relay's
	// maxRequestRatePerCore only beyond freeRequestBurst and freeRequestRate. The rates are per second.
	maxRequestRatePerCore = 5000
	freeRequestRate       = 4
	freeRequestBurst      = 16
	// maxEmergencyInputBytes lets acknowledgements and single announcements pass while memory is exhausted.
	maxEmergencyInputBytes = 256
	// maxFailedTrialRate, per second, bounds the work for packets that belong to none of the connections at their address.
	maxFailedTrialRate = 100_000
)

func newStreamRateLimiter(streamLimit int64) *rate.Limiter {
	streamRate := min(streamRateFactor*streamLimit, maxStreamRatePerCore*int64(runtime.GOMAXPROCS(0)))
	return rate.NewLimiter(rate.Limit(streamRate), int(streamBurstFactor*streamLimit))
}

// streamGate limits the rate at which the clients of one socket open streams. quic-go allocates all streams below the
// highest ID in a packet without interruption, and cannot change a connection's limit. So the gate decrypts each
// packet first, and drops one that the relay cannot afford. The client sends its frames again, as after any loss.
type streamGate struct {
	owner *Listener

	mutex        sync.Mutex // Guards the fields below.
	byAddress    map[netip.AddrPort][]*gatedConnection
	byID         map[connectionID]*gatedConnection
	failedTrials *rate.Limiter
	buffer       []byte
}

type connectionID [connectionIDBytes]byte

type gatedConnection struct {
	inspector    *quicpacket.Inspector
	streamCounts quicpacket.StreamCounts // Of the packets that have passed.
	freeRequests *rate.Limiter
	// ids are the latest connection IDs that the client has used, the newest last.
	ids     [4]connectionID
	address netip.AddrPort
}

func newStreamGate(owner *Listener) *streamGate {
	return &streamGate{
		owner: owner, byAddress: map[netip.AddrPort][]*gatedConnection{}, byID: map[connectionID]*gatedConnection{},
		failedTrials: rate.NewLimiter(maxFailedTrialRate, maxFailedTrialRate),
	}
}

// secretWriter is the tls.Config.KeyLogWriter of one connection. It stores nothing but the client's 1-RTT keys, in the gate.
type secretWriter struct {
	gate    *streamGate
	ctx     context.Context // That of the connection.
	address netip.AddrPort
}

func (w secretWriter) Write(line []byte) (int, error) {
	if !bytes.HasPrefix(line, []byte("CLIENT_TRAFFIC_SECRET_0 ")) {
		return len(line), nil
	}
	secret, err := hex.AppendDecode(nil, bytes.Fields(line)[2])
	if err != nil {
		return 0, err
	}
	g, conn := w.gate, &gatedConnection{inspector: quicpacket.NewInspector(secret), freeRequests: rate.NewLimiter(freeRequestRate, freeRequestBurst)}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.setAddressLocked(conn, w.address)
	context.AfterFunc(w.ctx, func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.setAddressLocked(conn, netip.AddrPort{})
		for _, id := range conn.ids {
			delete(g.byID, id)
		}
	})
	return len(line), nil
}

// setAddressLocked removes conn from byAddress if address is zero.
func (g *streamGate) setAddressLocked(conn *gatedConnection, address netip.AddrPort) {
	if index := slices.Index(g.byAddress[conn.address], conn); index >= 0 {
		if g.byAddress[conn.address] = slices.Delete(g.byAddress[conn.address], index, index+1); len(g.byAddress[conn.address]) == 0 {
			delete(g.byAddress, conn.address)
		}
	}
	if conn.address = address; address.IsValid() {
		g.byAddress[address] = append(g.byAddress[address], conn)
	}
}

// admitPacket reports whether quic-go may handle packet, which has a short header. One that the gate cannot attribute
// passes: it may need a stateless reset, or be of a client that has changed its address and connection ID together.
func (g *streamGate) admitPacket(packet []byte, address netip.AddrPort) bool {
	// The guard is asked last: it reads the runtime's metrics, which an acknowledgement must not pay for.
	if len(packet) > maxEmergencyInputBytes && g.owner.memoryGuard.IsInEmergency() {
		return false
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	conn, counts := g.inspectPacketLocked(packet, address)
	if conn == nil {
		return true
	}
	var newCounts [len(counts)]int
	for direction, previous := range conn.streamCounts {
		counts[direction] = max(counts[direction], previous)
		newCounts[direction] = int(min(counts[direction]-previous, g.owner.options.getStreamLimit()))
	}
	requestCount := newCounts[quicpacket.Bidirectional]
	if requestCount > 0 && !conn.freeRequests.AllowN(time.Now(), requestCount) && !g.owner.requestRate.AllowN(time.Now(), requestCount) {
		return false
	}
	newCount := requestCount + newCounts[quicpacket.Unidirectional]
	if newCount > freeStreamsPerPacket && (g.owner.memoryGuard.IsInEmergency() || !g.owner.streamRate.AllowN(time.Now(), newCount-freeStreamsPerPacket)) {
		return false
	}
	conn.streamCounts = counts
	return true
}

// inspectPacketLocked finds the connection of a new ID by trying the keys of those at address, the newest first.
func (g *streamGate) inspectPacketLocked(packet []byte, address netip.AddrPort) (*gatedConnection, quicpacket.StreamCounts) {
	if len(packet) <= connectionIDBytes {
		return nil, quicpacket.StreamCounts{}
	}
	id := connectionID(packet[1:])
	if conn := g.byID[id]; conn != nil {
		counts, isAuthentic := conn.inspector.InspectPacket(packet, connectionIDBytes, &g.buffer)
		if isAuthentic && conn.address != address {
			g.setAddressLocked(conn, address)
		}
		return conn, counts
	}
	if candidates := g.byAddress[address]; len(candidates) > 0 && g.failedTrials.Tokens() > 0 {
		for _, conn := range slices.Backward(candidates) {
			if counts, isAuthentic := conn.inspector.InspectPacket(packet, connectionIDBytes, &g.buffer); isAuthentic {
				delete(g.byID, conn.ids[0])
				copy(conn.ids[:], conn.ids[1:])
				conn.ids[len(conn.ids)-1], g.byID[id] = id, conn
				return conn, counts
			}
		}
		g.failedTrials.ReserveN(time.Now(), min(len(candidates), maxFailedTrialRate))
	}
	return nil, quicpacket.StreamCounts{}
}
