//go:build linux

package mesh_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

func TestDeployMovesAGoPublisherAndFinishEndsTheRun(t *testing.T) {
	t.Parallel()
	directory, err := os.MkdirTemp("", "lab") //nolint:usetesting // The path of a socket has at most 107 bytes.
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	controlPath := filepath.Join(directory, "control")
	lab := startLab(t, writeTrace(t,
		`{"type":"relay","name":"a","version":1}`,
		`{"type":"relay","name":"b","version":1}`,
		`{"type":"link","a":"a","b":"b"}`,
		`{"type":"publish","time_ms":-1,"relay":"a","name":"live/a"}`,
		`{"type":"mark","time_ms":0,"label":"steady"}`,
		`{"type":"end","time_ms":3600000,"clients":"go"}`,
	), "--control", controlPath)
	lab.waitForApplied(t, 5)
	runCommand := func(arguments ...string) (output string, exitCode int) {
		command := exec.Command(binaryPath, append(append([]string{"lab"}, arguments...), "--control", controlPath)...)
		content, _ := command.CombinedOutput()
		return string(content), command.ProcessState.ExitCode()
	}
	for expectedMessage, arguments := range map[string][]string{`no relay "c"`: {"deploy", "c"}, "--old-binary": {"deploy", "--build=old", "a"}} {
		output, exitCode := runCommand(arguments...)
		require.Contains(t, output, expectedMessage)
		require.Equal(t, 1, exitCode)
	}
	for _, arguments := range [][]string{{"deploy", "--protocol=v2", "a"}, {"deploy", "b"}, {"finish"}} {
		output, exitCode := runCommand(arguments...)
		require.Zero(t, exitCode, output)
	}
	lab.requireSuccess(t)
	_, recorded, _ := lab.readResults(t)
	counts := map[trace.EventType]int{}
	for _, event := range recorded.Events {
		counts[event.Type]++
	}
	require.Positive(t, counts[trace.Move])
	delete(counts, trace.Move)
	require.Equal(t, map[trace.EventType]int{trace.Stop: 2, trace.Start: 2, trace.End: 1}, counts)
}

func TestOneHostDeploysToAnotherAndFinishesBoth(t *testing.T) {
	t.Parallel()
	directory, err := os.MkdirTemp("", "lab") //nolint:usetesting // The path of a socket has at most 107 bytes.
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	getFlags := func(hostIndex int) []string {
		return []string{"--control", filepath.Join(directory, fmt.Sprint(hostIndex))}
	}
	source := writeTrace(t,
		`{"type":"relay","name":"a","version":1}`,
		`{"type":"relay","name":"b","version":1}`,
		`{"type":"link","a":"a","b":"b"}`,
		`{"type":"mark","time_ms":0,"label":"steady"}`,
		`{"type":"end","time_ms":3600000,"clients":"go"}`,
	)
	labs := startHostsWithFlags(t, getFlags, source, source)
	for _, lab := range labs {
		lab.waitForApplied(t, 4)
	}
	fleet, err := os.ReadFile(labs[0].getPath("fleet.txt"))
	require.NoError(t, err)
	require.Len(t, strings.Fields(string(fleet)), 2)
	for _, arguments := range [][]string{append([]string{"lab", "deploy", "b"}, getFlags(0)...), append([]string{"lab", "finish"}, getFlags(0)...)} {
		output, err := exec.Command(binaryPath, arguments...).CombinedOutput()
		require.NoError(t, err, string(output))
	}
	for _, lab := range labs {
		lab.requireSuccess(t)
	}
	_, recorded, _ := labs[1].readResults(t)
	require.True(t, slices.ContainsFunc(recorded.Events, func(event trace.Event) bool { return event.Type == trace.Start && event.Relay == 1 }))
}

func TestDedicatedClientsHaveAConnectionEachAndViewersLeave(t *testing.T) {
	t.Parallel()
	lab := startLab(t, writeTrace(t,
		`{"type":"relay","name":"a","version":2}`,
		`{"type":"publish","time_ms":-1,"relay":"a","name":"live/a"}`,
		`{"type":"publish","time_ms":-1,"relay":"a","name":"live/b"}`,
		`{"type":"subscribe","time_ms":-1,"relay":"a","name":"live/a","count":4,"duration_ms":1}`,
		`{"type":"subscribe","time_ms":-1,"relay":"a","name":"live/a","count":4}`,
		`{"type":"end","time_ms":1000}`,
	), "--dedicated-publishers", "--dedicated-subscribers=0.5", "--frame-interval=50ms")
	lab.requireSuccess(t)
	_, _, measurements := lab.readResults(t)
	run := measurements.Runs[0]
	require.Equal(t, []int{2, 4, 5}, []int{run.DedicatedPublisherCount, run.DedicatedSubscriberCount, run.SubscriberSessionCount})
	require.Less(t, measurements.Frames[0].Received, measurements.Frames[1].Received)
}

// The checker counts a publisher as live from the time of its event, so that must not precede the wait for its dial.
func TestPreloadIssuesDedicatedPublishersAtTheRateOfItsDials(t *testing.T) {
	t.Parallel()
	const dialBurst, dialsPerCoreSecond, expectedDuration = 102, 100, 100 * time.Millisecond
	lines := []string{`{"type":"relay","name":"a","version":2}`}
	for index := range dialBurst + dialsPerCoreSecond*runtime.NumCPU()/int(time.Second/expectedDuration) {
		lines = append(lines, fmt.Sprintf(`{"type":"publish","time_ms":-1,"relay":"a","name":"live/%d"}`, index))
	}
	lab := startLab(t, writeTrace(t, append(lines, `{"type":"end","time_ms":100}`)...), "--dedicated-publishers")
	lab.requireSuccess(t)
	_, recorded, _ := lab.readResults(t)
	var times []time.Duration
	for _, applied := range recorded.Applied {
		if applied.Line <= len(lines) {
			times = append(times, applied.Time)
		}
	}
	require.Greater(t, slices.Max(times)-slices.Min(times), expectedDuration/2)
}
