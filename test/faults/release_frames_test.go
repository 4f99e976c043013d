//go:build linux

package faults_test

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// frameBuild holds the executables of one version. The client is testdata/frameclient.
type frameBuild struct{ name, relayPath, clientPath string }

// buildBothVersions must precede t.Parallel, because the compiler would starve the relays of parallel tests.
func buildBothVersions(t *testing.T) (previous, current frameBuild) {
	sourcePath, err := filepath.Abs("testdata/frameclient/main.go")
	require.NoError(t, err)
	buildClient := func(moduleDirectory string) string {
		clientPath := filepath.Join(t.TempDir(), "frameclient")
		command := exec.Command("go", "build", "-trimpath", "-buildvcs=false", "-o", clientPath, sourcePath)
		command.Dir = moduleDirectory
		testsupport.RunCommand(t, command, 0)
		return clientPath
	}
	releasePath := testsupport.BuildRelease(t, "7e914c8")
	return frameBuild{"old", releasePath, buildClient(filepath.Dir(releasePath))}, frameBuild{"new", binaryPath, buildClient(".")}
}

func (b frameBuild) startRelay(t *testing.T, name string, peerAddresses ...string) *relayProcess {
	t.Helper()
	r := newRelay(name)
	for _, address := range peerAddresses {
		r.arguments = append(r.arguments, "--peer", address)
	}
	r.executablePath = b.relayPath
	r.startProcess(t)
	return r
}

// frameTransfer is a publisher and a viewer of numbered frames, 50 a second.
type frameTransfer struct {
	publisher, viewer             testsupport.Process
	publisherInput                io.Closer
	publisherOutput, viewerOutput testsupport.OutputBuffer
	completesTrack                bool
}

func (f *frameTransfer) startPublisher(t *testing.T, build frameBuild, addresses ...string) {
	t.Helper()
	command := exec.Command(build.clientPath, append([]string{"leave"}, addresses...)...)
	if f.completesTrack {
		command.Args[1] = "complete"
	}
	input, err := command.StdinPipe()
	require.NoError(t, err)
	command.Stdout = &f.publisherOutput
	f.publisher, f.publisherInput = testsupport.StartProcess(t, command, nil), input
}

func (f *frameTransfer) startViewer(t *testing.T, build frameBuild, addresses ...string) {
	t.Helper()
	command := exec.Command(build.clientPath, append([]string{"subscribe"}, addresses...)...)
	command.Stdout = &f.viewerOutput
	f.viewer = testsupport.StartProcess(t, command, nil)
}

func (f *frameTransfer) countFrames() int { return strings.Count(f.viewerOutput.String(), "\n") }

func (f *frameTransfer) waitForFurtherFrames(t *testing.T, frameCount int) {
	t.Helper()
	expectedCount := f.countFrames() + frameCount
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.GreaterOrEqual(collect, f.countFrames(), expectedCount)
	}, setupTimeout, 5*pollInterval)
}

// requireExactDelivery ends the track, and requires each frame once and the success of both clients.
func (f *frameTransfer) requireExactDelivery(t *testing.T) {
	t.Helper()
	require.NoError(t, f.publisherInput.Close())
	requireSuccessfulExit(t, f.publisher.Process, "publisher")
	frameCount, err := strconv.Atoi(strings.TrimSpace(f.publisherOutput.String()))
	require.NoError(t, err)
	if f.completesTrack {
		requireSuccessfulExit(t, f.viewer.Process, "viewer")
	}
	expected := make([]string, frameCount)
	for index := range expected {
		expected[index] = strconv.Itoa(index)
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.ElementsMatch(collect, expected, strings.Fields(f.viewerOutput.String()))
	}, setupTimeout, 10*pollInterval)
}

func requireSuccessfulExit(t *testing.T, process *os.Process, role string) {
	t.Helper()
	defer time.AfterFunc(setupTimeout, func() { _ = process.Kill() }).Stop()
	state, err := process.Wait()
	require.NoError(t, err)
	require.Zero(t, state.ExitCode(), "exit code of the %s, which is -1 after a timeout of %s", role, setupTimeout)
}

// buildMix is the version of each process on a path.
type buildMix struct{ publisher, origin, transit, edge, viewer frameBuild }

// mixedMesh has two origins and two transit relays. The second of each is a fallback, 50 ms further from the edge.
type mixedMesh struct {
	frameTransfer
	origin, transit, edge *relayProcess
}

func startMixedMesh(t *testing.T, mix buildMix, completesTrack bool) *mixedMesh {
	m := &mixedMesh{frameTransfer: frameTransfer{completesTrack: completesTrack}}
	m.transit = mix.transit.startRelay(t, "transit")
	detour := mix.origin.startRelay(t, "detour")
	startEdge := func(name string) *relayProcess {
		path := startPath(t, detour.peerAddress, netem.Properties{Delay: 50 * time.Millisecond})
		return mix.edge.startRelay(t, name, m.transit.peerAddress, path.address)
	}
	m.origin, m.edge = mix.origin.startRelay(t, "origin", m.transit.peerAddress, detour.peerAddress), startEdge("edge")
	fallbackOrigin := mix.transit.startRelay(t, "fallback-origin", m.transit.peerAddress, detour.peerAddress)
	for _, r := range []*relayProcess{m.origin, fallbackOrigin, m.edge} {
		r.waitForLinks(t, 2)
	}
	m.startViewer(t, mix.viewer, m.edge.clientAddress, m.transit.clientAddress)
	m.startPublisher(t, mix.publisher, m.origin.clientAddress, fallbackOrigin.clientAddress)
	m.waitForFurtherFrames(t, 30)
	return m
}

// The fallback of each relay has the version of a neighbor, so the events also cross from one version to the other.
func TestFramesArriveExactlyInEachMixWithThePreviousRelease(t *testing.T) {
	previous, current := buildBothVersions(t)
	t.Parallel()
	events := map[string]func(m *mixedMesh) error{
		"completion":     nil,
		"departure":      nil,
		"publisher move": func(m *mixedMesh) error { return m.origin.Signal(syscall.SIGTERM) },
		"viewer move":    func(m *mixedMesh) error { return m.edge.Signal(syscall.SIGTERM) },
		"failover":       func(m *mixedMesh) error { return m.transit.Signal(syscall.SIGKILL) },
	}
	for mask := range 1 << 5 {
		selectBuild := func(bit int) frameBuild { return []frameBuild{previous, current}[mask>>bit&1] }
		mix := buildMix{selectBuild(4), selectBuild(3), selectBuild(2), selectBuild(1), selectBuild(0)}
		mixName := strings.Join([]string{mix.publisher.name, mix.origin.name, mix.transit.name, mix.edge.name, mix.viewer.name}, "-")
		for eventName, causeEvent := range events {
			t.Run(eventName+"/"+mixName, func(t *testing.T) {
				t.Parallel()
				m := startMixedMesh(t, mix, eventName != "departure")
				if causeEvent != nil {
					require.NoError(t, causeEvent(m))
					m.waitForFurtherFrames(t, 200) // They outlast a drain.
				}
				m.requireExactDelivery(t)
			})
		}
	}
}

// Both clients move to the relay that is replaced next.
func TestFramesArriveExactlyDuringARollingUpgradeAndRollback(t *testing.T) {
	previous, current := buildBothVersions(t)
	t.Parallel()
	for _, clients := range [][2]frameBuild{{previous, previous}, {previous, current}, {current, previous}, {current, current}} {
		t.Run(clients[0].name+" publisher, "+clients[1].name+" viewer", func(t *testing.T) {
			t.Parallel()
			a := previous.startRelay(t, "a")
			b := previous.startRelay(t, "b", a.peerAddress)
			c := previous.startRelay(t, "c", b.peerAddress)
			ring := []*relayProcess{a, b, c, previous.startRelay(t, "d", c.peerAddress, a.peerAddress)}
			var addresses []string
			for _, r := range ring {
				r.waitForLinks(t, 2)
				addresses = append(addresses, r.clientAddress)
			}
			transfer := &frameTransfer{completesTrack: true}
			transfer.startViewer(t, clients[1], slices.Concat(addresses[2:], addresses[:2])...)
			transfer.startPublisher(t, clients[0], addresses...)
			transfer.waitForFurtherFrames(t, 30)
			for _, build := range []frameBuild{current, previous} {
				for _, r := range ring {
					r.stopProcess(t, syscall.SIGTERM)
					r.executablePath = build.relayPath
					r.startProcess(t)
					r.waitForLinks(t, 2)
					transfer.waitForFurtherFrames(t, 50)
				}
			}
			transfer.requireExactDelivery(t)
		})
	}
}
