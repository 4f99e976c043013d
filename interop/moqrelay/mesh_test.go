//go:build interop

// Package moqrelay tests meshes of relaymesh and moq-relay processes.
package moqrelay

import (
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

const waitTimeout = 30 * time.Second

var (
	binaryPath string
	// These arguments of moq-relay 0.17 differ in 0.22.
	keepAliveFlag     = "--quic-keep-alive"
	externalArguments = []string{"--auth-public=**", "--connect-bind=127.0.0.1:0"}
	// restartsOnRouteChange is set for moq-relay 0.22, which does that to its own subscribers.
	restartsOnRouteChange bool
)

func TestMain(m *testing.M) {
	help, err := exec.Command(os.Getenv("MOQ_RELAY"), "--help").Output()
	if err != nil {
		panic(fmt.Sprintf("MOQ_RELAY is not the path of moq-relay; use interop/moqrelay/run: %v", err))
	}
	if strings.Contains(string(help), "--quic-ping-interval") {
		keepAliveFlag, externalArguments = "--quic-ping-interval", []string{"--auth-public="}
		restartsOnRouteChange = true
	}
	testsupport.RunWithBinary(m, &binaryPath)
}

func waitUntil(t *testing.T, check func(c *assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, waitTimeout, 20*time.Millisecond)
}

type meshOptions struct {
	// usesDefaultTimeouts leaves moq-relay its idle timeout of 10 s or more, not the one in docs/external-relays.md.
	usesDefaultTimeouts bool
	// oneWayDelay and lossRate apply to every link.
	oneWayDelay time.Duration
	lossRate    float64
	// bitsPerSecond, unless 0, limits each direction of every link.
	bitsPerSecond int
}

// mesh is a set of processes with mutual TLS. An upper-case name is a moq-relay,
// and a lower-case one a relaymesh relay, of which "v" runs v1.
type mesh struct {
	t         *testing.T
	options   meshOptions
	directory string
	relays    map[string]*relay
	links     map[string]*link // By "DIALER-ACCEPTOR".
}

type relay struct {
	name                       string
	binaryPath                 string // Of the next start of a relaymesh relay.
	neighbors                  []string
	dialedLinks                []*link
	process                    *os.Process
	clientAddress, peerAddress string
	admin                      admin.Client
}

func isExternal(name string) bool { return name == strings.ToUpper(name) }

// startMesh starts the relays of paths such as "a-B-c", and waits for their links.
func startMesh(t *testing.T, options meshOptions, paths ...string) *mesh {
	m := newMesh(t, options, paths...)
	m.startRelays(slices.Sorted(maps.Keys(m.relays))...)
	m.waitForLinks()
	return m
}

func newMesh(t *testing.T, options meshOptions, paths ...string) *mesh {
	m := &mesh{t: t, options: options, directory: t.TempDir(), relays: map[string]*relay{}, links: map[string]*link{}}
	m.runCommand("cert", "ca")
	for _, path := range paths {
		names := strings.Split(path, "-")
		for index, name := range names[1:] {
			dialer, acceptor := m.addRelay(name), m.addRelay(names[index])
			if isExternal(acceptor.name) && !isExternal(dialer.name) {
				dialer, acceptor = acceptor, dialer
			}
			l := startLink(t, options)
			l.acceptor, m.links[dialer.name+"-"+acceptor.name] = acceptor, l
			dialer.dialedLinks = append(dialer.dialedLinks, l)
			dialer.neighbors, acceptor.neighbors = append(dialer.neighbors, acceptor.name), append(acceptor.neighbors, dialer.name)
		}
	}
	return m
}

func (m *mesh) addRelay(name string) *relay {
	if m.relays[name] == nil {
		m.relays[name] = &relay{name: name, binaryPath: binaryPath}
		if *measuresRelease {
			m.relays[name].binaryPath = testsupport.BuildRelease(m.t)
		}
		m.runCommand("cert", "relay", name, "--host", "127.0.0.1")
	}
	return m.relays[name]
}

func (m *mesh) runCommand(arguments ...string) {
	command := exec.Command(binaryPath, arguments...)
	command.Dir = m.directory
	testsupport.RunCommand(m.t, command, 0)
}

// startRelays starts or restarts relays, on new ports, since another process may have taken the old ones.
// The moq-relay processes go last, since they back off after a failed dial.
func (m *mesh) startRelays(names ...string) {
	for _, name := range names {
		if !isExternal(name) {
			m.startMeshRelay(m.relays[name])
		}
	}
	for _, name := range names {
		if isExternal(name) {
			m.startExternalRelay(m.relays[name])
		}
	}
}

func (m *mesh) startMeshRelay(r *relay) {
	arguments := []string{
		"relay", "--name", r.name, "--listen", "127.0.0.1:0", "--peer-listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0",
		"--tls-ca", "ca.crt", "--tls-cert", r.name + ".crt", "--tls-key", r.name + ".key", "--anonymous-get=", "--anonymous-put=",
	}
	if r.name == "v" {
		arguments = append(arguments, "--protocol", "v1")
	}
	for _, name := range r.neighbors {
		if isExternal(name) {
			arguments = append(arguments, "--external-peer", name)
		}
	}
	for _, l := range r.dialedLinks {
		arguments = append(arguments, "--peer", l.getAddress())
	}
	r.clientAddress, r.peerAddress, r.admin.Address = m.startProcess(r, exec.Command(r.binaryPath, arguments...)).WaitForRelayAddresses(m.t)
	m.redirectLinks(r)
}

func (m *mesh) startExternalRelay(r *relay) {
	arguments := []string{
		"--listen", "127.0.0.1:0", "--log-level", "info", "--drain-timeout", "1s",
		"--listen-tls-cert", r.name + ".crt", "--listen-tls-key", r.name + ".key",
		"--connect-tls-root", "ca.crt", "--connect-tls-cert", r.name + ".crt", "--connect-tls-key", r.name + ".key",
	}
	if !m.options.usesDefaultTimeouts {
		arguments = append(arguments, "--quic-idle-timeout", "1500ms", keepAliveFlag, "250ms")
	}
	for _, l := range r.dialedLinks {
		arguments = append(arguments, "--cluster-connect", "moql://"+l.getAddress())
	}
	command := exec.Command(os.Getenv("MOQ_RELAY"), append(arguments, externalArguments...)...)
	command.Env = []string{"NO_COLOR=1", "TOKIO_WORKER_THREADS=2", "RUST_LOG=info,moq_net=error"}
	r.peerAddress = m.startProcess(r, command).WaitForLog(m.t, `listening.* addr=(\S+)\s`)[0]
	r.clientAddress = r.peerAddress
	m.redirectLinks(r)
}

func (m *mesh) startProcess(r *relay, command *exec.Cmd) testsupport.Process {
	command.Dir = m.directory
	started := testsupport.StartProcess(m.t, command, nil)
	r.process = started.Process
	return started
}

// redirectLinks makes the links that r accepts deliver to its current address.
func (m *mesh) redirectLinks(r *relay) {
	address, err := net.ResolveUDPAddr("udp", r.peerAddress)
	require.NoError(m.t, err)
	for _, l := range m.links {
		if l.acceptor == r {
			l.acceptorAddress.Store(address)
		}
	}
}

// waitForLinks waits until every link that is not cut, between relays that have been started, is up.
func (m *mesh) waitForLinks() {
	m.t.Helper()
	waitUntil(m.t, func(c *assert.CollectT) {
		for key, l := range m.links {
			dialerName, _, _ := strings.Cut(key, "-")
			switch dialer := m.relays[dialerName]; {
			case l.isCut.Load() || dialer.process == nil || l.acceptor.process == nil:
			case isExternal(l.acceptor.name):
				assert.True(c, l.hasDeliveredReply.Load(), "link %s has no traffic", key)
			default:
				assert.Equal(c, admin.PeerUp, m.getPeer(c, l.acceptor.name, dialerName).State, "link %s", key)
			}
		}
	})
}

// getPeer returns the zero value if the relay has no such peer.
func (m *mesh) getPeer(c require.TestingT, relayName, peerName string) admin.Peer {
	peers, err := m.relays[relayName].admin.ListPeers(m.t.Context())
	require.NoError(c, err)
	for _, peer := range peers {
		if peer.Name == peerName {
			return peer
		}
	}
	return admin.Peer{}
}

func (m *mesh) getRoute(c require.TestingT, relayName, name string) admin.RouteDetail {
	route, err := m.relays[relayName].admin.GetRoute(m.t.Context(), name)
	require.NoError(c, err)
	return route
}

func (m *mesh) getSelectedClaim(relayName, name string) admin.Claim {
	m.t.Helper()
	route := m.getRoute(m.t, relayName, name)
	require.NotNil(m.t, route.Selected, "%s has no route to %s", relayName, name)
	return *route.Selected
}

// sendSignal returns the time just before the signal.
func (m *mesh) sendSignal(relayName string, signal syscall.Signal) time.Time {
	now := time.Now()
	require.NoError(m.t, m.relays[relayName].process.Signal(signal))
	return now
}

// measureLoad returns a function that logs each process's CPU use since this call, on Linux.
func (m *mesh) measureLoad() (stop func()) {
	readCPUSeconds := func(r *relay) (seconds float64) {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", r.process.Pid))
		if fields := strings.Fields(string(text)); len(fields) > 14 {
			userTicks, _ := strconv.ParseFloat(fields[13], 64)
			systemTicks, _ := strconv.ParseFloat(fields[14], 64)
			seconds = (userTicks + systemTicks) / 100
		}
		return seconds
	}
	startTime, initialSeconds := time.Now(), map[string]float64{}
	for name, r := range m.relays {
		initialSeconds[name] = readCPUSeconds(r)
	}
	return func() {
		var loads []string
		for _, name := range slices.Sorted(maps.Keys(m.relays)) {
			loads = append(loads, fmt.Sprintf("%s %.2f", name, (readCPUSeconds(m.relays[name])-initialSeconds[name])/time.Since(startTime).Seconds()))
		}
		m.t.Logf("cpu cores: %s", strings.Join(loads, ", "))
	}
}
