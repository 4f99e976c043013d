//go:build interop

package moqt

import (
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

const draft18, draft22, lite04, lite06 = "moq-transport-18", "moq-transport-22", "moq-lite-04", "moq-lite-06"

var videoFrame = regexp.MustCompile(`(?m)^0, *(-?\d+),`)

// TestVideo sends H.264 and AAC from one moq-cli to another at the other end of the mesh, and decodes them.
func TestVideo(t *testing.T) {
	for transit, transitPath := range map[string]string{"current": binaryPath, testsupport.PreviousRelease: testsupport.BuildRelease(t)} {
		for _, pair := range [][2]string{
			{draft18, lite04}, {draft22, lite04}, {lite04, draft18}, {lite04, draft22}, {draft18, draft22}, {draft22, draft18}, {draft22, lite06}, {lite06, draft18},
		} {
			t.Run(fmt.Sprintf("%s to %s through %s", pair[0], pair[1], transit), func(t *testing.T) {
				t.Parallel()
				first, _, last := startMesh(t, transitPath)
				startPublisher(t, first.address, pair[0])
				for range 2 { // The second viewer joins a track that is under way.
					waitForFrames(t, startViewer(t, last.address, pair[1]), 75)
				}
			})
		}
	}
}

// TestPublisherMove drains the relay of a publisher, whose next session reaches the other end of the mesh.
func TestPublisherMove(t *testing.T) {
	for _, pair := range [][2]string{{draft18, draft22}, {draft22, lite04}} {
		t.Run(pair[0]+" to "+pair[1], func(t *testing.T) {
			t.Parallel()
			first, transit, last := startMesh(t, binaryPath)
			startPublisher(t, startBalancer(t, first, last), pair[0])
			viewer := startViewer(t, transit.address, pair[1])
			waitForFrames(t, viewer, 50)
			require.NoError(t, first.Signal(syscall.SIGTERM))
			first.WaitForLog(t, `drained`)
			timestamps := waitForFrames(t, viewer, len(waitForFrames(t, viewer, 50))+50)
			for index := range timestamps {
				require.Equal(t, timestamps[0]+index, timestamps[index], "a frame is missing or repeated")
			}
		})
	}
}

func startPublisher(t *testing.T, address, version string) {
	encoder := exec.Command("ffmpeg", "-v", "error", "-re", "-f", "lavfi", "-i", "testsrc=size=320x180:rate=25", "-re", "-f", "lavfi", "-i", "sine",
		"-c:v", "libx264", "-preset", "ultrafast", "-tune", "zerolatency", "-pix_fmt", "yuv420p", "-g", "25", "-c:a", "aac", "-f", "mpegts", "-")
	startPipeline(t, encoder, newClient(address, version, "import"))
}

func startViewer(t *testing.T, address, version string) testsupport.Process {
	decoder := exec.Command("ffmpeg", "-nostats", "-v", "error", "-probesize", "50000", "-f", "mpegts", "-i", "-",
		"-fps_mode", "passthrough", "-enc_time_base:v", "1/25", "-flush_packets", "1", "-f", "framecrc", "-")
	return startPipeline(t, newClient(address, version, "export"), decoder)
}

// waitForFrames returns the timestamps of all decoded video frames, in units of a frame.
func waitForFrames(t *testing.T, viewer testsupport.Process, minCount int) (timestamps []int) {
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		assert.GreaterOrEqual(c, len(videoFrame.FindAllString(viewer.GetLog(), -1)), minCount)
	}, time.Minute, 100*time.Millisecond)
	output := viewer.GetLog()
	assert.Regexp(t, `(?m)^1,`, output, "audio frames")
	assert.NotContains(t, output, "[h264", "errors of the decoder")
	for _, match := range videoFrame.FindAllStringSubmatch(output, -1) {
		timestamp, _ := strconv.Atoi(match[1])
		timestamps = append(timestamps, timestamp)
	}
	return timestamps
}

func newClient(address, version, direction string) *exec.Cmd {
	return exec.Command("moq", "--connect", "https://"+address+"/", "--connect-bind", "127.0.0.1:0", "--connect-tls-insecure",
		"--connect-version", version, "--broadcast", "live/show.hang", direction, "ts")
}

// startPipeline returns the process of sink, which reads the output of source.
func startPipeline(t *testing.T, source, sink *exec.Cmd) testsupport.Process {
	output, err := source.StdoutPipe()
	require.NoError(t, err)
	sink.Stdin = output
	testsupport.StartProcess(t, source, nil)
	return testsupport.StartProcess(t, sink, nil)
}
