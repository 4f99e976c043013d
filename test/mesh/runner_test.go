//go:build linux

package mesh_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/report"
)

// writePairTrace returns a trace of two relays, whose events start on line 4.
func writePairTrace(t *testing.T, events ...string) string {
	return writeTrace(t, append([]string{
		`{"type":"relay","name":"a","region":"eu","version":2}`,
		`{"type":"relay","name":"b","region":"us","version":1}`,
		`{"type":"link","a":"a","b":"b","delay_ms":40}`,
	}, events...)...)
}

func describeObservations(observations []history.Observation) string {
	var descriptions []string
	for _, observation := range observations {
		if len(observation.Broadcasts) == 0 {
			descriptions = append(descriptions, observation.Type.String())
		}
		for _, broadcast := range observation.Broadcasts {
			descriptions = append(descriptions, fmt.Sprint(observation.Type, " ", broadcast))
		}
	}
	return strings.Join(descriptions, ", ")
}

func TestEveryEventTypeIsAppliedAndObserved(t *testing.T) {
	t.Parallel()
	lab := startLab(t, writeTrace(t,
		"\ufeff"+`{"type":"relay","name":"../Zürich 1","region":"eu","version":2}`,
		`{"type":"relay","name":"b","region":"us","version":1}`+"\r",
		``,
		`{"type":"link","a":"../Zürich 1","b":"b","delay_ms":5,"jitter_ms":1}`,
		`{"type":"publish","time_ms":-1,"relay":"../Zürich 1","name":"/live//a"}`,
		`{"type":"subscribe","time_ms":-1,"relay":"b","name":"/live//a","count":3}`,
		`{"type":"impair","time_ms":0,"a":"b","b":"../Zürich 1","delay_ms":100}`,
		`{"type":"publish","time_ms":100,"relay":"../Zürich 1","name":"live/a"}`,
		`{"type":"pause","time_ms":1000,"relay":"b"}`,
		`{"type":"resume","time_ms":1100,"relay":"b"}`,
		`{"type":"cut","time_ms":1500,"a":"b","b":"../Zürich 1","one_way":true}`,
		`{"type":"heal","time_ms":1600,"a":"b","b":"../Zürich 1"}`,
		`{"type":"mark","time_ms":2000,"label":"silent"}`,
		`{"type":"unpublish","time_ms":2000,"relay":"../Zürich 1","name":"live/a","silent":true}`,
		`{"type":"kill","time_ms":7500,"relay":"b"}`,
		`{"type":"start","time_ms":7500,"relay":"b","version":2}`,
		`{"type":"stop","time_ms":11000,"relay":"../Zürich 1"}`,
		`{"type":"start","time_ms":11000,"relay":"../Zürich 1","version":1}`,
		`{"type":"end","time_ms":17000}`,
	), "--frame-interval", "100ms")
	lab.requireSuccess(t)

	workload, recorded, measurements := lab.readResults(t)
	appliedTimes := map[int]time.Duration{}
	for _, applied := range recorded.Applied {
		appliedTimes[applied.Line] = applied.Time
	}
	require.Len(t, recorded.Applied, len(workload.Events))
	for _, event := range workload.Events {
		require.Contains(t, appliedTimes, event.Line)
		require.Equal(t, event.Time < 0, appliedTimes[event.Line] < 0, "line %d", event.Line)
	}
	atSubscriber := recorded.Observations[1]
	require.Equal(t, "connected, active 0, active 1, ended 1, disconnected, connected, active 0, ended 0", describeObservations(atSubscriber))
	require.GreaterOrEqual(t, atSubscriber[2].Time, appliedTimes[8]+100*time.Millisecond, "the impaired delay")
	require.GreaterOrEqual(t, atSubscriber[3].Time, appliedTimes[14]+time.Second, "only a timeout reveals a silent leave")

	require.Equal(t, 3, measurements.Runs[0].SubscriptionCount)
	frames := measurements.Frames[0]
	require.Greater(t, frames.Received, int64(3*80), "frames resume after the restart at 7.5 s")
	require.Zero(t, frames.Duplicated)
	for _, name := range []string{"report.json", "report.html", "overhead.json"} {
		require.FileExists(t, lab.getPath(name))
	}
}

// It is not parallel, because its busy process would compete with the relays of other tests.
func TestNoProcessOutlivesTheLab(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGINT} {
		lab := startLab(t, writePairTrace(t, `{"type":"pause","time_ms":0,"relay":"a"}`, `{"type":"end","time_ms":600000}`),
			"--cpu-load", "1", "--relay-nice", "1") // A positive value selects the scheduling policy of the default.
		lab.waitForApplied(t, 4)
		children := lab.listChildren(t)
		require.Len(t, children, 4, "two relays, the link emulator and the CPU load")
		require.NoError(t, lab.command.Process.Signal(signal))
		require.Error(t, lab.command.Wait())
		for processID, commandLine := range children {
			require.Eventually(t, func() bool {
				state, _ := readProcessState(processID)
				return state == "" || state == "Z"
			}, waitTimeout, 20*time.Millisecond, "%s survives %v", commandLine, signal)
		}
	}
}

func TestCrashedRelayFailsTheRunAndShowsItsLog(t *testing.T) {
	t.Parallel()
	lab := startLab(t, writePairTrace(t, `{"type":"mark","time_ms":0,"label":"running"}`, `{"type":"end","time_ms":600000}`))
	lab.waitForApplied(t, 4)
	for processID, commandLine := range lab.listChildren(t) {
		if strings.Contains(commandLine, "--name b ") {
			require.NoError(t, syscall.Kill(processID, syscall.SIGABRT))
		}
	}
	lab.requireFailure(t, `relay "b" exited by itself`)
	require.Contains(t, lab.output.String(), "SIGABRT")
}

func TestViolatedPromiseFailsTheRun(t *testing.T) {
	t.Parallel()
	// The link works by the format's definition, but 100 bit/s cannot carry the announcement within 3 s.
	lab := startLab(t, writePairTrace(t,
		`{"type":"impair","time_ms":0,"a":"a","b":"b","mbit_s":0.0001}`,
		`{"type":"publish","time_ms":100,"relay":"a","name":"live/undelivered"}`,
		`{"type":"end","time_ms":4000}`,
	))
	lab.requireFailure(t, "live/undelivered")
}

func TestV1BinaryRunsOnlyV1Relays(t *testing.T) {
	t.Parallel()
	otherBinary := filepath.Join(t.TempDir(), "other-build")
	require.NoError(t, os.Symlink(binaryPath, otherBinary))
	// This run does not end by itself, so its children exist however long listing them takes.
	lab := startLab(t, writePairTrace(t, `{"type":"mark","time_ms":0,"label":"running"}`, `{"type":"end","time_ms":600000}`), "--v1-binary", otherBinary)
	lab.waitForApplied(t, 4)
	children := lab.listChildren(t)
	require.Len(t, children, 3)
	for _, commandLine := range children {
		require.Equal(t, strings.Contains(commandLine, "--name b "), strings.HasPrefix(commandLine, otherBinary), commandLine)
	}
	require.NoError(t, lab.command.Process.Signal(syscall.SIGINT))
	require.Error(t, lab.command.Wait())

	lab = startLab(t, writePairTrace(t, `{"type":"mark","time_ms":0,"label":"running"}`, `{"type":"end","time_ms":3000}`),
		"--v1-binary", otherBinary, "--profile", "a")
	lab.requireSuccess(t)
	require.FileExists(t, lab.getPath("a.cpu.pprof"))
}

func TestBadInputIsRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	startLab(t, writePairTrace(t, `{"type":"kill","time_ms":0,"relay":"c"}`)).requireFailure(t, "line 4")
	startLab(t, "demo", "--subscribe-sample", "2").requireFailure(t, "--subscribe-sample is 2")
	startLab(t, "demo", "--hosts", "127.0.0.2,127.0.0.3").requireFailure(t, "--ca-directory")
	startLab(t, writePairTrace(t,
		`{"type":"subscribe","time_ms":0,"relay":"a","name":"live/a","count":2000000000}`, `{"type":"end","time_ms":1}`,
	), "--subscribe-sample", "1").requireFailure(t, "does not fit this machine")
	var relayLines []string
	for index := range 100*runtime.NumCPU() + 1 {
		relayLines = append(relayLines, fmt.Sprintf(`{"type":"relay","name":"r%d","version":2}`, index))
	}
	startLab(t, writeTrace(t, append(relayLines, `{"type":"end","time_ms":1}`)...)).requireFailure(t, "cores, but")
}

// startHosts runs one lab per source, as the hosts of one run on loopback addresses.
func startHosts(t *testing.T, sources ...string) []*labRun {
	return startHostsWithFlags(t, func(int) []string { return nil }, sources...)
}

func startHostsWithFlags(t *testing.T, getFlags func(hostIndex int) []string, sources ...string) []*labRun {
	authorityDirectory := t.TempDir()
	require.NoError(t, exec.Command(binaryPath, "cert", "ca", "--out", authorityDirectory).Run())
	var hosts []string
	network := fmt.Sprintf("127.%d.%d", 1+rand.IntN(63), rand.IntN(256)) // Labs reserve 127.64.0.0 and above.
	for index := range sources {
		hosts = append(hosts, fmt.Sprintf("%s.%d", network, index+1))
	}
	var labs []*labRun
	for index, source := range sources {
		flags := append(getFlags(index), "--hosts", strings.Join(hosts, ","), "--host-index", fmt.Sprint(index), "--ca-directory", authorityDirectory)
		labs = append(labs, startLab(t, source, flags...))
	}
	return labs
}

func TestHistoriesOfThreeHostsPassTogether(t *testing.T) {
	t.Parallel()
	labs := startHosts(t, "demo", "demo", "demo")
	arguments := []string{"lab", "check", labs[0].getPath("trace.jsonl")}
	for index, lab := range labs {
		lab.requireSuccess(t)
		arguments = append(arguments, lab.getPath(history.FileName))
		_, _, measurements := lab.readResults(t)
		require.Equal(t, index, measurements.Runs[0].HostIndex)
		require.Positive(t, measurements.Runs[0].ClockErrorMicroseconds)
	}
	output, err := exec.Command(binaryPath, arguments...).CombinedOutput()
	require.NoError(t, err, string(output))
	summary, err := os.ReadFile(labs[0].getPath(report.SummaryFileName))
	require.NoError(t, err)
	require.Equal(t, string(output), string(summary), "the first host must check the histories of all")
}

func TestHostsWithDifferentTracesRefuseToStart(t *testing.T) {
	t.Parallel()
	for _, lab := range startHosts(t, "mixed-ring", "lone-v1") {
		lab.requireFailure(t, "has another trace")
	}
}

func TestSubscribersOfOneTrackStayWithinTheLimitOfASession(t *testing.T) {
	t.Parallel()
	lab := startLab(t, writeTrace(t,
		`{"type":"relay","name":"a","version":2}`,
		`{"type":"publish","time_ms":-1,"relay":"a","name":"live/a"}`,
		`{"type":"subscribe","time_ms":-1,"relay":"a","name":"live/a","count":1100}`,
		`{"type":"end","time_ms":1}`,
	))
	lab.requireSuccess(t)
	_, _, measurements := lab.readResults(t)
	require.Equal(t, []int{1100, 2}, []int{measurements.Runs[0].SubscriptionCount, measurements.Runs[0].SubscriberSessionCount})
}
