//go:build interop

package moqt

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// TestVideo sends H.264 and AAC from one moq-cli to another at the other end of the mesh, and decodes them.
func TestVideo(t *testing.T) {
	const draft18, draft22, lite04, lite06 = "moq-transport-18", "moq-transport-22", "moq-lite-04", "moq-lite-06"
	for transit, transitPath := range map[string]string{"current": binaryPath, testsupport.PreviousRelease: testsupport.BuildRelease(t)} {
		for _, pair := range [][2]string{
			{draft18, lite04}, {draft22, lite04}, {lite04, draft18}, {lite04, draft22}, {draft18, draft22}, {draft22, draft18}, {draft22, lite06}, {lite06, draft18},
		} {
			t.Run(fmt.Sprintf("%s to %s through %s", pair[0], pair[1], transit), func(t *testing.T) {
				t.Parallel()
				ends := startMesh(t, transitPath)
				encoder := exec.Command("ffmpeg", "-v", "error", "-re", "-f", "lavfi", "-i", "testsrc=size=320x180:rate=25", "-re", "-f", "lavfi", "-i", "sine",
					"-c:v", "libx264", "-preset", "ultrafast", "-tune", "zerolatency", "-pix_fmt", "yuv420p", "-g", "25", "-c:a", "aac", "-f", "mpegts", "-")
				startPipeline(t, encoder, newClient(ends[0], pair[0], "import"))
				for range 2 { // The second viewer joins a track that is under way.
					const frameCount = 75
					decoder := exec.Command("ffmpeg", "-nostats", "-v", "error", "-probesize", "50000", "-f", "mpegts", "-i", "-", "-frames:v", fmt.Sprint(frameCount), "-f", "framecrc", "-")
					process := startPipeline(t, newClient(ends[1], pair[1], "export"), decoder)
					process.WaitForLog(t, fmt.Sprintf(`(?m)(^0,(.*\n)+?){%d}`, frameCount))
					assert.Regexp(t, `(?m)^1,`, process.GetLog(), "audio frames")
					assert.NotContains(t, process.GetLog(), "[h264", "errors of the decoder")
				}
			})
		}
	}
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
