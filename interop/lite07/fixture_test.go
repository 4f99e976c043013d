//go:build interop

// Package lite07 tests relays against the unmodified crate moq-net. The script run builds its client and starts these tests.
package lite07

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// These are the constants of client/src/main.rs.
const frameIntervalMilliseconds, framesPerGroup = 20, 5

var binaryPath string

func TestMain(m *testing.M) { testsupport.RunWithBinary(m, &binaryPath) }

type relay struct {
	testsupport.Process
	address, peerAddress string
}

func startRelay(t *testing.T, path, name string, flags ...string) (r relay) {
	const anyPort = "127.0.0.1:0"
	command := exec.Command(path, "relay", "--dev", "--name", name, "--listen", anyPort, "--peer-listen", anyPort, "--admin-listen", anyPort)
	command.Args, command.Env = append(command.Args, flags...), append(os.Environ(), "GOMAXPROCS=2")
	r.Process = testsupport.StartProcess(t, command, nil)
	r.address, r.peerAddress, _ = r.WaitForRelayAddresses(t)
	return r
}

// startMesh starts three relays in a line, of which the first link is v1 and the second v2.
func startMesh(t *testing.T) (origin, transit, edge relay) {
	transit = startRelay(t, binaryPath, "transit")
	return startRelay(t, binaryPath, "origin", "--peer", transit.peerAddress, "--protocol", "v1"), transit, startRelay(t, binaryPath, "edge", "--peer", transit.peerAddress)
}

type client struct {
	t      *testing.T
	input  io.Writer
	output testsupport.OutputBuffer
}

// connectClient takes the version as its two digits.
func connectClient(t *testing.T, version string, target relay, token string) *client {
	c, command := &client{t: t}, exec.Command("lite07-client", "moq-lite-"+version)
	command.Stdout = &c.output
	var err error
	c.input, err = command.StdinPipe()
	require.NoError(t, err)
	testsupport.StartProcess(t, command, nil)
	if token != "" {
		token = " " + token
	}
	c.sendCommand("connect " + target.address + " /" + token)
	return c
}

// sendCommand returns command, with which the events of its task begin.
func (c *client) sendCommand(command string) string {
	_, err := fmt.Fprintln(c.input, command)
	require.NoError(c.t, err)
	return command
}

func (c *client) findEvents(pattern string) [][]string {
	return regexp.MustCompile("(?m)^"+pattern+"\n").FindAllStringSubmatch(c.output.String(), -1)
}

// waitForEvent returns the submatches of the first line that matches pattern.
func (c *client) waitForEvent(pattern string) []string {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(collect *assert.CollectT) {
		output := c.output.String()
		assert.NotEmpty(collect, c.findEvents(pattern), "expected %q after:\n%s", pattern, output[max(len(output)-600, 0):])
	}, 30*time.Second, 20*time.Millisecond)
	return c.findEvents(pattern)[0][1:]
}

// listFrames returns the numbers of a task's frames in ascending order, and checks their timestamps.
func (c *client) listFrames(task string, hasTimestamps bool) (numbers []int) {
	for _, event := range c.findEvents(task + ` frame (\d+) at (\w+)`) {
		number, _ := strconv.Atoi(event[1])
		if numbers = append(numbers, number); hasTimestamps {
			require.Equal(c.t, strconv.Itoa(number*frameIntervalMilliseconds), event[2], task)
		}
	}
	slices.Sort(numbers)
	return numbers
}

func (c *client) waitForFurtherFrames(task string, frameCount int) {
	c.t.Helper()
	expected := len(c.listFrames(task, false)) + frameCount
	require.EventuallyWithT(c.t, func(collect *assert.CollectT) {
		assert.GreaterOrEqual(collect, len(c.listFrames(task, false)), expected, "%s: %q", task, c.findEvents(`.*(error|closed|done).*`))
	}, 30*time.Second, 20*time.Millisecond)
}

// requireWholeTrack expects a clean end, and each frame once from the viewer's first group on. It returns the first frame.
func (c *client) requireWholeTrack(task string, publisher *client, trackName string, hasTimestamps bool) int {
	c.t.Helper()
	frameCount, _ := strconv.Atoi(publisher.waitForEvent("produced " + trackName + ` (\d+)`)[0])
	require.Equal(c.t, "done", c.waitForEvent(task + " (done|error.*)")[0], task)
	actual := c.listFrames(task, hasTimestamps)
	require.NotEmpty(c.t, actual, task)
	require.Equal(c.t, listNumbers(actual[0]-actual[0]%framesPerGroup, frameCount), actual, task)
	return actual[0]
}

func listNumbers(first, end int) (numbers []int) {
	for number := first; number < end; number++ {
		numbers = append(numbers, number)
	}
	return numbers
}
