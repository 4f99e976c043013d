//go:build linux

// Package mesh_test runs the relaymesh binary's lab on real relay processes.
package mesh_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 100 * time.Millisecond
)

var binaryPath string

func TestMain(m *testing.M) {
	testsupport.LimitParallelTests(5) // Each lab has up to 20 relays, and real limits of 3 and 5 s.
	testsupport.RunWithBinary(m, &binaryPath)
}

// labRun is one `relaymesh lab run`.
type labRun struct {
	command   *exec.Cmd
	directory string
	output    bytes.Buffer // Complete once command has been waited for.
}

// startLab runs the relays at the test's own nice value, unless flags set another. At the lab's default, the
// clients and emulators of parallel labs, and any other busy process, starve them. See journal/design-review.md.
func startLab(t *testing.T, source string, flags ...string) *labRun {
	lab := &labRun{directory: t.TempDir()}
	lab.command = exec.CommandContext(t.Context(), binaryPath, append([]string{"lab", "run", source, "--out", lab.directory, "--relay-nice", "0"}, flags...)...)
	lab.command.Stdout, lab.command.Stderr = &lab.output, &lab.output
	require.NoError(t, lab.command.Start())
	return lab
}

func (l *labRun) requireSuccess(t *testing.T) {
	t.Helper()
	err := l.command.Wait()
	require.NoError(t, err, l.output.String())
}

func (l *labRun) requireFailure(t *testing.T, expectedMessage string) {
	t.Helper()
	err := l.command.Wait()
	require.Error(t, err, l.output.String())
	require.Contains(t, l.output.String(), expectedMessage)
}

func (l *labRun) getPath(name string) string { return filepath.Join(l.directory, name) }

func (l *labRun) readResults(t *testing.T) (*trace.Trace, *history.History, *history.Measurements) {
	workload, err := trace.ReadFile(l.getPath("trace.jsonl"))
	require.NoError(t, err)
	recorded, err := history.ReadFiles(workload, l.getPath(history.FileName))
	require.NoError(t, err)
	measurements, err := history.ReadMeasurementFiles(l.getPath(history.MeasurementsFileName))
	require.NoError(t, err)
	return workload, recorded, measurements
}

// waitForApplied returns once the event on a trace line has been issued.
func (l *labRun) waitForApplied(t *testing.T, line int) {
	require.Eventually(t, func() bool {
		content, _ := os.ReadFile(l.getPath(history.FileName))
		return bytes.Contains(content, fmt.Appendf(nil, `"line":%d}`, line))
	}, waitTimeout, 20*time.Millisecond)
}

// listChildren returns the command line of each of the lab's children, by process ID.
func (l *labRun) listChildren(t *testing.T) map[int]string {
	children := map[int]string{}
	entries, err := os.ReadDir("/proc")
	require.NoError(t, err)
	for _, entry := range entries {
		processID, _ := strconv.Atoi(entry.Name())
		if _, parentID := readProcessState(processID); parentID == l.command.Process.Pid {
			commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", processID))
			children[processID] = strings.ReplaceAll(string(commandLine), "\x00", " ")
		}
	}
	return children
}

// readProcessState returns an empty state for a process that does not exist.
func readProcessState(processID int) (state string, parentID int) {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
	_, _ = fmt.Sscan(string(content[bytes.LastIndexByte(content, ')')+1:]), &state, &parentID)
	return state, parentID
}

func writeTrace(t *testing.T, lines ...string) string {
	path := filepath.Join(t.TempDir(), "input.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o644))
	return path
}
