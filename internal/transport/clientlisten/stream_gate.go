package clientlisten

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	quicpacket "github.com/relaymesh/relaymesh/internal/transport/quic"
)

// journal/client-limits.md has the measurements.
const (
	// freeStreamsPerPacket is more than a packet of real groups opens. Further streams count against streamRate.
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
	// maxRequestOverdraft is the number of the smallest requests that fit a packet.
	maxRequestOverdraft = 80
	// maxEmergencyInputBytes lets acknowledgements and single announcements pass while memory is exhausted.
	maxEmergencyInputBytes = 256
	// maxFailedTrialRate, per second, bounds the work for packets that belong to none of the connections at their address.
	maxFailedTrialRate = 100_000
	// The connections of an address that has at most maxFreeTrialCount are always tried.
	maxFreeTrialCount = 8
	// unknownIDLifetime is how long a connection ID that has matched no connection is not searched for again.
	unknownIDLifetime = time.Second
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

	mutex     sync.Mutex // Guards the fields below.
	byAddress map[netip.AddrPort][]*gatedConnection
	byID      map[connectionID]*gatedConnection
	// addressTrials limits the search among the connections of one address, and migrationTrials that among all.
	addressTrials, migrationTrials *rate.Limiter
	unknownIDs                     recentSet
	buffer                         []byte
}

type connectionID [connectionIDBytes]byte

type gatedConnection struct {
	inspector    *quicpacket.Inspector
	streamCounts quicpacket.StreamCounts // Of the packets that have passed.
	freeRequests *rate.Limiter
	packetLog    *clientquic.PacketLog // Of those that have passed.
	session      *atomic.Pointer[Session]
	// ids are the latest connection IDs that the client has used, the newest last.
	ids     [4]connectionID
	address netip.AddrPort
}

func newStreamGate(owner *Listener) *streamGate {
	return &streamGate{
		owner: owner, byAddress: map[netip.AddrPort][]*gatedConnection{}, byID: map[connectionID]*gatedConnection{},
		addressTrials: rate.NewLimiter(maxFailedTrialRate, maxFailedTrialRate), migrationTrials: rate.NewLimiter(maxFailedTrialRate, maxFailedTrialRate),
		unknownIDs: recentSet{lifetime: unknownIDLifetime},
	}
}

// secretWriter is the tls.Config.KeyLogWriter of one connection. It stores nothing but the client's 1-RTT keys, in the gate.
type secretWriter struct {
	gate    *streamGate
	ctx     context.Context // That of the connection.
	address netip.AddrPort
	session *atomic.Pointer[Session] // Set once the connection has one.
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
	conn.packetLog, conn.session = clientquic.GetPacketLog(w.ctx), w.session
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.setAddressLocked(conn, w.address)
	context.AfterFunc(w.ctx, func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.setAddressLocked(conn, netip.AddrPort{})
		for _, id := range conn.ids {
			delete(g.byID, id)
			g.unknownIDs.addKey(binary.BigEndian.Uint64(id[:]), time.Now()) // Its last packets must not use up the trials.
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

// admitPacket returns the size with which quic-go may handle packet, which has a short header, or 0. One that the gate cannot decrypt
// passes with a changed packet number: it can then get a stateless reset or a CONNECTION_CLOSE, but open no stream.
func (g *streamGate) admitPacket(packet []byte, address netip.AddrPort) (packetBytes int) {
	const numberOffset = 1 + connectionIDBytes
	if len(packet) <= numberOffset {
		return 0
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	conn, summary := g.inspectPacketLocked(packet, address)
	if conn == nil {
		packet[numberOffset] ^= 1
		return len(packet)
	}
	if g.owner.mustWaitForMemory(conn.session.Load(), len(packet)) {
		return 0
	}
	counts := summary.StreamCounts
	var newCounts [len(counts)]int
	for direction, previous := range conn.streamCounts {
		counts[direction] = max(counts[direction], previous)
		newCounts[direction] = int(min(counts[direction]-previous, g.owner.options.getStreamLimit()))
	}
	requestCount := newCounts[quicpacket.Bidirectional]
	if allowRequests(conn.freeRequests, requestCount) {
		requestCount = 0 // No limit that other sessions can exhaust applies to these.
	} else if !allowRequests(g.owner.requestRate, requestCount) {
		return 0
	}
	newCount := requestCount + newCounts[quicpacket.Unidirectional]
	if newCount > freeStreamsPerPacket && (g.owner.memoryGuard.IsInEmergency() || !g.owner.streamRate.AllowN(time.Now(), newCount-freeStreamsPerPacket)) {
		return 0
	}
	conn.streamCounts = counts
	if conn.packetLog.RecordPacket(clientquic.ReceivedPacket{
		Number: summary.Number, ByteCount: len(packet), HasStreamData: summary.HasStreamData, IsAckEliciting: summary.IsAckEliciting,
		AckStart: summary.AckStart, AckEnd: summary.AckEnd,
	}) {
		// quic-go has no call that sends an ACK. Without one, the client repeats nothing until its probe timeout, which an outage has doubled many times.
		packet = conn.inspector.AppendPing(packet, summary, g.buffer)
	}
	return len(packet)
}

// allowRequests takes the tokens for one packet, which passes whole or not at all. One token suffices, and the
// rest is owed. Otherwise a full packet would exceed a session's burst, and lose every shared token to single requests.
func allowRequests(limiter *rate.Limiter, requestCount int) bool {
	if requestCount == 0 {
		return true
	}
	now := time.Now()
	if limiter.AllowN(now, requestCount) {
		return true
	}
	if tokenCount := int(limiter.TokensAt(now)); tokenCount < 1 || requestCount > tokenCount+maxRequestOverdraft {
		return false
	}
	for range requestCount { // ReserveN refuses more than the burst.
		limiter.ReserveN(now, 1)
	}
	return true
}

// inspectPacketLocked returns nil unless packet is authentic. It finds the connection of a new ID by trying the keys of
// those at address, and then those of all others, since a client can change its address and its ID together.
func (g *streamGate) inspectPacketLocked(packet []byte, address netip.AddrPort) (conn *gatedConnection, summary quicpacket.PacketSummary) {
	id := connectionID(packet[1:])
	if known := g.byID[id]; known != nil {
		return g.tryConnectionsLocked(packet, address, []*gatedConnection{known})
	}
	now, key, candidates := time.Now(), binary.BigEndian.Uint64(id[:]), g.byAddress[address]
	isLimited, isUnknown := len(candidates) > maxFreeTrialCount, !id.isIssued() || g.unknownIDs.hasKey(key, now)
	if isLimited && (isUnknown || g.addressTrials.TokensAt(now) <= 0) {
		return nil, summary
	}
	if conn, summary = g.tryConnectionsLocked(packet, address, candidates); conn != nil {
		return conn, summary
	}
	if isLimited {
		g.addressTrials.ReserveN(now, min(len(candidates), maxFailedTrialRate))
	}
	if isUnknown || g.migrationTrials.TokensAt(now) <= 0 {
		return nil, summary
	}
	for otherAddress, candidates := range g.byAddress {
		if otherAddress != address {
			g.migrationTrials.ReserveN(now, min(len(candidates), maxFailedTrialRate))
			if conn, summary = g.tryConnectionsLocked(packet, address, candidates); conn != nil {
				return conn, summary
			}
		}
	}
	g.unknownIDs.addKey(key, now)
	return nil, summary
}

// tryConnectionsLocked tries the newest candidate first, and records the ID and the address of the one that matches.
func (g *streamGate) tryConnectionsLocked(packet []byte, address netip.AddrPort, candidates []*gatedConnection) (*gatedConnection, quicpacket.PacketSummary) {
	for _, conn := range slices.Backward(candidates) {
		summary, isAuthentic := conn.inspector.InspectPacket(packet, connectionIDBytes, &g.buffer)
		if !isAuthentic {
			continue
		}
		if id := connectionID(packet[1:]); !slices.Contains(conn.ids[:], id) {
			delete(g.byID, conn.ids[0])
			copy(conn.ids[:], conn.ids[1:])
			conn.ids[len(conn.ids)-1], g.byID[id] = id, conn
		}
		if conn.address != address {
			g.setAddressLocked(conn, address)
		}
		return conn, summary
	}
	return nil, quicpacket.PacketSummary{}
}
