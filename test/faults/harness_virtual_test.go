//go:build linux

package faults_test

import (
	"flag"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
)

var usesProcesses = flag.Bool("processes", false, "run the tests of runInVirtualTime on real processes instead, which needs an idle host")

// runInVirtualTime is for a test whose outcome depends on a deadline. Its relays, paths and clients are the same code in this process.
// It cannot use commands, other builds, WebSocket, SIGSTOP or SIGHUP. It keeps cores busy, so its caller must not call t.Parallel.
func runInVirtualTime(t *testing.T, run func(t *testing.T)) {
	t.Helper()
	if *usesProcesses {
		run(t)
	} else {
		virtualnet.RunTest(t, run)
	}
}

func runVirtualSubtest(t *testing.T, name string, run func(t *testing.T)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		runInVirtualTime(t, run)
	})
}

// virtualRelay stands for one process of a relay.
type virtualRelay struct {
	*relay.Relay
	t       *testing.T
	sockets []net.PacketConn
	exited  chan struct{}
	exit    func()
}

func startVirtualRelay(t *testing.T, arguments []string, log *testsupport.OutputBuffer) *virtualRelay {
	t.Helper()
	var commandLine struct {
		Relay struct{ config.Flags } `cmd:""`
	}
	_, err := kong.Must(&commandLine).Parse(arguments)
	require.NoError(t, err)
	options := relay.Options{Logger: slog.New(slog.NewTextHandler(log, nil))}
	options.Settings, err = commandLine.Relay.LoadSettings()
	require.NoError(t, err)
	options.PeerSocket, err = virtualnet.Listen(options.Settings.PeerListen)
	require.NoError(t, err)
	options.ClientSockets, err = virtualnet.ListenShards(options.Settings.Listen, 2)
	require.NoError(t, err)
	r := &virtualRelay{t: t, sockets: append(slices.Clone(options.ClientSockets), options.PeerSocket), exited: make(chan struct{})}
	r.Relay, err = relay.Start(options)
	require.NoError(t, err)
	r.exit = sync.OnceFunc(func() {
		for _, socket := range r.sockets {
			_ = socket.Close() // So Close tells nobody.
		}
		close(r.exited)
		go func() { _ = r.Close() }()
	})
	t.Cleanup(func() {
		if r.exit(); t.Failed() {
			t.Logf("log of %q:\n%s", arguments, log.GetTail())
		}
	})
	return r
}

func (r *virtualRelay) handleSignal(signal os.Signal) {
	switch signal {
	case syscall.SIGKILL:
		r.exit()
	case syscall.SIGTERM:
		go func() {
			defer r.exit()
			_ = r.Drain() // It fails only after a kill.
		}()
	case syscall.SIGUSR1:
		assert.NoError(r.t, r.SetCordoned(true))
	default:
		assert.Failf(r.t, "unsupported signal", "a relay in virtual time cannot handle %v", signal)
	}
}

// virtualPath applies the model of package netem to each source address.
type virtualPath struct {
	mutex      sync.Mutex // Guards properties and each virtualQueue.
	properties [2]netem.Properties
}

// virtualQueue is one direction of a flow.
type virtualQueue struct {
	direction              int
	busyUntil, lastDueTime time.Time
}

// startVirtualPath returns a path that binds each new source to the address that selectBackend returns.
func startVirtualPath(t *testing.T, selectBackend func() string) *emulatedPath {
	openSocket := func() net.PacketConn {
		socket, err := virtualnet.OpenSocket()
		assert.NoError(t, err)
		return socket
	}
	p, frontend, forwarders := &virtualPath{}, openSocket(), map[string]func([]byte){}
	t.Cleanup(func() { _ = frontend.Close() })
	var flows []net.PacketConn
	go func() {
		readPackets(frontend, func(packet []byte, source net.Addr) {
			if forwarders[source.String()] == nil {
				flow, backend := openSocket(), net.UDPAddrFromAddrPort(netip.MustParseAddrPort(selectBackend()))
				uplink, downlink := &virtualQueue{direction: towardsRelay}, &virtualQueue{direction: fromRelay}
				flows, forwarders[source.String()] = append(flows, flow), func(packet []byte) { p.sendPacket(uplink, flow, packet, backend) }
				go readPackets(flow, func(packet []byte, _ net.Addr) { p.sendPacket(downlink, frontend, packet, source) })
			}
			forwarders[source.String()](packet)
		})
		for _, flow := range flows {
			_ = flow.Close()
		}
	}()
	path := &emulatedPath{address: frontend.LocalAddr().String(), virtual: p}
	path.setProperties(netem.Properties{})
	return path
}

// readPackets returns once socket is closed.
func readPackets(socket net.PacketConn, handlePacket func(packet []byte, source net.Addr)) {
	for buffer := make([]byte, netem.MaxPayloadBytes); ; {
		byteCount, source, err := socket.ReadFrom(buffer)
		if err != nil {
			return
		}
		handlePacket(slices.Clone(buffer[:byteCount]), source)
	}
}

func (p *virtualPath) setDirection(direction int, properties netem.Properties) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.properties[direction] = properties
}

func (p *virtualPath) sendPacket(queue *virtualQueue, socket net.PacketConn, packet []byte, destination net.Addr) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	properties, queueDelay := p.properties[queue.direction], max(0, time.Until(queue.busyUntil))
	if properties.IsCut || queueDelay > netem.MaxQueueDelay {
		return
	}
	queue.busyUntil = time.Now().Add(queueDelay + properties.GetSerializationTime(len(packet)))
	if rand.Float64() < properties.Loss {
		return
	}
	// Timers of one instant fire in random order, so each packet has an instant of its own.
	delay := max(time.Until(queue.busyUntil)+properties.Delay+rand.N(properties.Jitter+1), time.Until(queue.lastDueTime)+1)
	queue.lastDueTime = time.Now().Add(delay)
	time.AfterFunc(delay, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if !p.properties[queue.direction].IsCut {
			_, _ = socket.WriteTo(packet, destination) // It fails only after the test.
		}
	})
}
