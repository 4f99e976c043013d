package relay_test

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
)

// waitTimeout is generous. A test that asserts a time runs in virtualnet.RunTest or runVirtualCases, as does any test that needs no real socket.
const waitTimeout = 20 * time.Second

// maxProcessorCount sizes the relays, of which this process runs many at once. Each opens a socket per processor,
// and on a virtual machine the page faults of 32 threads that allocate their buffers stall the process for seconds.
// A test that keeps a processor busy must not call t.Parallel: it would delay the leases of the other tests.
const maxProcessorCount = 4

// Each relay has a loopback address of its own, so its ports stay free while it restarts.
const clientPort, peerPort = "14443", "14444"

// clientLoopCount applies in virtual time.
const clientLoopCount = 2

func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxProcessorCount))
	m.Run()
}

var unverifiedTLS = &tls.Config{InsecureSkipVerify: true}

// waitUntilEqual reports the last value of getActual if it does not become expected.
func waitUntilEqual[Value any](t *testing.T, expected Value, getActual func() Value) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.Equal(collect, expected, getActual())
	}, waitTimeout, 5*time.Millisecond)
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, waitTimeout, 5*time.Millisecond, description)
}

func runCases[Case any](t *testing.T, cases map[string]Case, run func(t *testing.T, testCase Case)) {
	t.Parallel()
	runSubtests(t, cases, run)
}

// runVirtualCases runs each case in a virtualnet.RunTest of its own.
func runVirtualCases[Case any](t *testing.T, cases map[string]Case, run func(t *testing.T, testCase Case)) {
	runSubtests(t, cases, func(t *testing.T, testCase Case) {
		virtualnet.RunTest(t, func(t *testing.T) { run(t, testCase) })
	})
}

// runSubtests runs the cases at once whatever -parallel is, since they mostly wait for timers.
func runSubtests[Case any](t *testing.T, cases map[string]Case, run func(t *testing.T, testCase Case)) {
	var group sync.WaitGroup
	for name, testCase := range cases {
		group.Go(func() { t.Run(name, func(t *testing.T) { run(t, testCase) }) })
	}
	group.Wait()
}

// versionMix lists the protocols of successive relays. It repeats.
type versionMix []string

var versionMixes = map[string]versionMix{"v1": {"v1"}, "v2": {"v2"}, "alternating": {"v2", "v1"}}

// startRelays starts one unlinked relay for each name.
func (mix versionMix) startRelays(t *testing.T, names ...string) []*testRelay {
	relays := make([]*testRelay, len(names))
	for index, name := range names {
		relays[index] = startRelay(t, name, withProtocol(mix[index%len(mix)]))
	}
	return relays
}

// faultySocket drops or delays the packets that it sends.
type faultySocket struct {
	net.PacketConn
	mutex        sync.Mutex
	cutAddresses map[string]bool
	isSilent     bool
	delay        time.Duration
	// bitsPerSecond, unless 0, is the rate of a bottleneck with a queue of maxQueueDelay. It is busy until idleTime.
	bitsPerSecond int
	idleTime      time.Time
	lastDelay     time.Duration
	lastDueTime   time.Time
}

const maxQueueDelay = 100 * time.Millisecond

func (s *faultySocket) WriteTo(packet []byte, address net.Addr) (int, error) {
	s.mutex.Lock()
	isDropped, delay := s.isSilent || s.cutAddresses[address.String()], s.delay
	if s.bitsPerSecond != 0 {
		queueDelay := max(0, time.Until(s.idleTime))
		if isDropped, delay = isDropped || queueDelay > maxQueueDelay, delay+queueDelay; !isDropped {
			s.idleTime = time.Now().Add(queueDelay + time.Duration(8*len(packet))*time.Second/time.Duration(s.bitsPerSecond))
		}
	}
	dueTime := time.Now().Add(delay)
	if delay == s.lastDelay && !dueTime.After(s.lastDueTime) { // Virtual timers of one instant fire in random order.
		dueTime = s.lastDueTime.Add(1)
	}
	s.lastDelay, s.lastDueTime = delay, dueTime
	s.mutex.Unlock()
	switch {
	case isDropped:
	case delay == 0:
		return s.PacketConn.WriteTo(packet, address)
	default:
		packet := slices.Clone(packet)
		time.AfterFunc(time.Until(dueTime), func() { _, _ = s.PacketConn.WriteTo(packet, address) })
	}
	return len(packet), nil
}

// SetReadBuffer and SetWriteBuffer keep quic-go from warning.
func (s *faultySocket) SetReadBuffer(byteCount int) error {
	return s.PacketConn.(interface{ SetReadBuffer(int) error }).SetReadBuffer(byteCount)
}

func (s *faultySocket) SetWriteBuffer(byteCount int) error {
	return s.PacketConn.(interface{ SetWriteBuffer(int) error }).SetWriteBuffer(byteCount)
}

func (s *faultySocket) applyChange(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

type testRelay struct {
	*relay.Relay
	t        *testing.T
	settings config.Settings
	socket   *faultySocket
	log      *testsupport.OutputBuffer
}

func withProtocol(protocol string) func(*relay.Options) {
	return func(options *relay.Options) { options.Settings.Protocol = protocol }
}

// listenPacket uses the virtual network in virtual time.
func listenPacket(address string) (net.PacketConn, error) {
	if virtualnet.IsActive() {
		return virtualnet.Listen(address)
	}
	return net.ListenPacket("udp", address)
}

// listenOnNewHost returns a socket that the caller must close.
func listenOnNewHost(t *testing.T) net.PacketConn {
	socket, err := listenPacket(virtualnet.AllocateHost() + ":" + peerPort)
	require.NoError(t, err)
	return socket
}

func isAddressFree(address string) bool {
	socket, err := listenPacket(address)
	return err == nil && socket.Close() == nil
}

func startRelay(t *testing.T, name string, changes ...func(*relay.Options)) *testRelay {
	t.Helper()
	options := relay.Options{Settings: config.NewSettings()}
	options.Settings.Name, options.Settings.Dev = name, true
	host := virtualnet.AllocateHost()
	options.Settings.Listen, options.Settings.PeerListen = host+":"+clientPort, host+":"+peerPort
	for _, change := range changes {
		change(&options)
	}
	socket, err := listenPacket(options.Settings.PeerListen)
	require.NoError(t, err)
	if virtualnet.IsActive() {
		options.ClientSockets, err = virtualnet.ListenShards(options.Settings.Listen, clientLoopCount)
		require.NoError(t, err)
	}
	r := &testRelay{
		t: t, settings: options.Settings, log: &testsupport.OutputBuffer{},
		socket: &faultySocket{PacketConn: socket, cutAddresses: map[string]bool{}},
	}
	options.PeerSocket, options.Logger = r.socket, slog.New(slog.NewTextHandler(r.log, nil))
	r.Relay, err = relay.Start(options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("log of relay %s:\n%s", name, r.log)
		}
		assert.NoError(t, r.Close())
	})
	return r
}

func (r *testRelay) dialPeers(peers ...*testRelay) {
	for _, peer := range peers {
		r.settings.Peers = append(r.settings.Peers, peer.GetPeerAddress())
	}
	require.NoError(r.t, r.Reload(r.settings))
}

// linkPath makes each relay dial the next, and waits for the links.
func linkPath(t *testing.T, relays ...*testRelay) {
	t.Helper()
	for index, next := range relays[1:] {
		relays[index].dialPeers(next)
	}
	for index, next := range relays[1:] {
		relays[index].waitForPeerState(next.settings.Name, admin.PeerUp)
		next.waitForPeerState(relays[index].settings.Name, admin.PeerUp)
	}
}

// setCut drops, or delivers again, the packets from r to destination.
func (r *testRelay) setCut(destination *testRelay, isCut bool) {
	r.socket.applyChange(func() { r.socket.cutAddresses[destination.GetPeerAddress()] = isCut })
}

// killRelay stops r without a packet to its peers.
func (r *testRelay) killRelay() {
	r.socket.applyChange(func() { r.socket.isSilent = true })
	require.NoError(r.t, r.Close())
}

// getPeer returns the zero value for an unknown name.
func (r *testRelay) getPeer(name string) admin.Peer {
	peers, err := r.ListPeers(r.t.Context())
	assert.NoError(r.t, err)
	for _, peer := range peers {
		if peer.Name == name {
			return peer
		}
	}
	return admin.Peer{}
}

func (r *testRelay) waitForPeerState(name string, expected admin.PeerState) {
	r.t.Helper()
	waitUntilEqual(r.t, expected, func() admin.PeerState { return r.getPeer(name).State })
}

func (r *testRelay) getStatus() admin.Status {
	status, err := r.GetStatus(r.t.Context())
	assert.NoError(r.t, err)
	return status
}

func (r *testRelay) getRoute(name string) admin.RouteDetail {
	route, err := r.GetRoute(r.t.Context(), name)
	assert.NoError(r.t, err)
	return route
}

// countLinks returns how many sessions with the named peer have become links.
func (r *testRelay) countLinks(peerName string) int {
	return strings.Count(r.log.String(), fmt.Sprintf(`msg="peer linked" peer=%s `, peerName))
}

func (r *testRelay) waitForLog(text string) {
	r.t.Helper()
	waitUntil(r.t, "the log contains "+text, func() bool { return strings.Contains(r.log.String(), text) })
}

func generateNames(prefix string, nameCount int) []string {
	names := make([]string, nameCount)
	for index := range names {
		names[index] = fmt.Sprintf("%s%06d", prefix, index)
	}
	return names
}
