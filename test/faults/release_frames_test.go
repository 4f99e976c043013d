//go:build linux

package faults_test

import (
	"flag"
	"io"
	"math/bits"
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

var runsAllMixes = flag.Bool("all-mixes", false, "test all 32 mixes with each release instead of 16")

// frameBuild holds the executables of one version. The client is testdata/frameclient.
type frameBuild struct{ name, relayPath, clientPath string }

// runWithEachFrameBuild runs beside no other test, because the compiler would starve their relays, as would the many processes of run.
func runWithEachFrameBuild(t *testing.T, run func(t *testing.T, previous, current frameBuild)) {
	testsupport.RunWithEachRelease(t, false, func(t *testing.T, releasePath string) {
		previous, current := buildBothVersions(t, releasePath)
		run(t, previous, current)
	})
}

func buildBothVersions(t *testing.T, releasePath string) (previous, current frameBuild) {
	sourcePath, err := filepath.Abs("testdata/frameclient/main.go")
	require.NoError(t, err)
	buildClient := func(moduleDirectory string) string {
		clientPath := filepath.Join(t.TempDir(), "frameclient")
		command := exec.Command("go", "build", "-trimpath", "-buildvcs=false", "-o", clientPath, sourcePath)
		command.Dir = moduleDirectory
		testsupport.RunCommand(t, command, 0)
		return clientPath
	}
	return frameBuild{filepath.Base(t.Name()), releasePath, buildClient(filepath.Dir(releasePath))}, frameBuild{"new", binaryPath, buildClient(".")}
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
	publisher, viewer                testsupport.Process
	publisherInput                   io.Closer
	publisherOutput, viewerOutput    testsupport.OutputBuffer
	completesTrack, mayPublisherFail bool
	publisherStartTime               time.Time
	isPublisherRelease03             bool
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
	f.publisherStartTime, f.isPublisherRelease03 = time.Now(), build.name == "0.3"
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
	if exitCode := waitForExitCode(t, f.publisher.Process); exitCode == 1 && f.isPublisherRelease03 && !f.mayPublisherFail && hostStalls.HasStalledSince(f.publisherStartTime) {
		// Its session times out after 2 s, and its Shutdown then fails although the frames arrive, also among relays of its own release.
		f.publisher.WaitForLog(t, "the subscription ended before the relay acknowledged its frames")
	} else if !f.mayPublisherFail {
		require.Zero(t, exitCode, "exit code of the publisher")
	}
	// A goroutine copies the output, and can do so after the exit.
	require.Eventually(t, func() bool { return f.publisherOutput.String() != "" }, setupTimeout, pollInterval)
	frameCount, err := strconv.Atoi(strings.TrimSpace(f.publisherOutput.String()))
	require.NoError(t, err)
	if f.completesTrack {
		require.Zero(t, waitForExitCode(t, f.viewer.Process), "exit code of the viewer")
	}
	expected := make([]string, frameCount)
	for index := range expected {
		expected[index] = strconv.Itoa(index)
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.ElementsMatch(collect, expected, strings.Fields(f.viewerOutput.String()))
	}, setupTimeout, 10*pollInterval)
}

// waitForExitCode returns -1 after setupTimeout.
func waitForExitCode(t *testing.T, process *os.Process) int {
	t.Helper()
	defer time.AfterFunc(setupTimeout, func() { _ = process.Kill() }).Stop()
	state, err := process.Wait()
	require.NoError(t, err)
	return state.ExitCode()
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
	runWithEachFrameBuild(t, checkFramesInEachMix)
}

func checkFramesInEachMix(t *testing.T, previous, current frameBuild) {
	runInEachMix(t, previous, current, map[string]func(*testing.T, *mixedMesh){
		"completion":     func(*testing.T, *mixedMesh) {},
		"departure":      func(*testing.T, *mixedMesh) {},
		"publisher move": func(t *testing.T, m *mixedMesh) { m.stopRelayAndContinue(t, m.origin, syscall.SIGTERM) },
		"viewer move":    func(t *testing.T, m *mixedMesh) { m.stopRelayAndContinue(t, m.edge, syscall.SIGTERM) },
		"failover":       func(t *testing.T, m *mixedMesh) { m.stopRelayAndContinue(t, m.transit, syscall.SIGKILL) },
		"edge crash":     func(t *testing.T, m *mixedMesh) { m.stopRelayAndContinue(t, m.edge, syscall.SIGKILL) },
		"origin crash": func(t *testing.T, m *mixedMesh) {
			m.stopRelayAndContinue(t, m.origin, syscall.SIGKILL)
			m.mayPublisherFail = m.isPublisherRelease03 // Its Shutdown fails after any lost session.
		},
		"departure during a failover": func(t *testing.T, m *mixedMesh) {
			m.transit.stopProcess(t, syscall.SIGKILL)
			time.Sleep(500 * time.Millisecond)
		},
	})
}

func (m *mixedMesh) stopRelayAndContinue(t *testing.T, relay *relayProcess, signal syscall.Signal) {
	require.NoError(t, relay.Signal(signal))
	m.waitForFurtherFrames(t, 200) // They outlast a drain.
}

// runInEachMix ends the track after each event: with the departure of the publisher if the event's name says so.
func runInEachMix(t *testing.T, previous, current frameBuild, events map[string]func(*testing.T, *mixedMesh)) {
	for mask := range uint(1 << 5) {
		if bits.OnesCount(mask)%2 == 0 && !*runsAllMixes {
			continue // The other half has each combination of any four roles.
		}
		selectBuild := func(bit int) frameBuild { return []frameBuild{previous, current}[mask>>bit&1] }
		mix := buildMix{selectBuild(4), selectBuild(3), selectBuild(2), selectBuild(1), selectBuild(0)}
		mixName := strings.Join([]string{mix.publisher.name, mix.origin.name, mix.transit.name, mix.edge.name, mix.viewer.name}, "-")
		for eventName, causeEvent := range events {
			t.Run(eventName+"/"+mixName, func(t *testing.T) {
				t.Parallel()
				m := startMixedMesh(t, mix, !strings.HasPrefix(eventName, "departure"))
				causeEvent(t, m)
				m.requireExactDelivery(t)
			})
		}
	}
}

// Both clients move to the relay that is replaced next.
func TestFramesArriveExactlyDuringARollingUpgradeAndRollback(t *testing.T) {
	runWithEachFrameBuild(t, checkFramesDuringARollingUpgrade)
}

func checkFramesDuringARollingUpgrade(t *testing.T, previous, current frameBuild) {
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
