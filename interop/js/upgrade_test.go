//go:build interop && linux

package js

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

const (
	rehearsalRelayCount = 4
	// maxFreeze is the longest drain, after which a client has certainly been told to reconnect.
	maxFreeze = 5 * time.Second
)

// rehearsal is a shell that runs the blocks of docs/upgrade.md.
type rehearsal struct {
	t                        *testing.T
	directory, host, runbook string
	shell                    testsupport.Process
	input                    io.WriteCloser
}

func startRehearsal(t *testing.T) *rehearsal {
	runbook, err := os.ReadFile("../../docs/upgrade.md")
	require.NoError(t, err)
	r := &rehearsal{t: t, directory: t.TempDir(), host: fmt.Sprint("127.0.0.", 2+rand.N(250)), runbook: string(runbook)}
	oldPath := os.Getenv("RELAYMESH_OLD_BINARY")
	if oldPath == "" {
		oldPath = testsupport.BuildRelease(t)
	}
	require.NoError(t, os.Symlink(oldPath, filepath.Join(r.directory, "relaymesh-old")))
	require.NoError(t, os.Symlink(binaryPath, filepath.Join(r.directory, "relaymesh-new")))
	command := exec.Command("bash", "-e")
	command.Dir, command.Env = r.directory, append(os.Environ(), "REHEARSAL_HOST="+r.host)
	r.input, err = command.StdinPipe()
	require.NoError(t, err)
	r.shell = testsupport.StartProcess(t, command, r.input.Close)
	_, err = fmt.Fprintln(r.input, `trap 'kill -KILL $(cat r?.pid)' EXIT`)
	require.NoError(t, err)
	r.runSection("Rehearsal")
	return r
}

// runSection runs the first Bash block after the heading, and returns its output.
func (r *rehearsal) runSection(heading string) string {
	block := regexp.MustCompile("(?s)\n## " + regexp.QuoteMeta(heading) + ".*?```bash\n(.*?)```").FindStringSubmatch(r.runbook)
	require.NotNil(r.t, block, heading)
	offset := len(r.shell.GetLog())
	_, err := fmt.Fprintf(r.input, "%secho 'finished %s'\n", block[1], heading)
	require.NoError(r.t, err)
	r.shell.WaitForLog(r.t, "finished "+regexp.QuoteMeta(heading))
	return r.shell.GetLog()[offset:]
}

// requireBinary checks the executable of each relay's process, since both builds can report the same version.
func (r *rehearsal) requireBinary(binary string) {
	expected, err := os.Stat(filepath.Join(r.directory, binary))
	require.NoError(r.t, err)
	for number := 1; number <= rehearsalRelayCount; number++ {
		processID, err := os.ReadFile(filepath.Join(r.directory, fmt.Sprintf("r%d.pid", number)))
		require.NoError(r.t, err)
		actual, err := os.Stat(filepath.Join("/proc", strings.TrimSpace(string(processID)), "exe"))
		require.NoError(r.t, err)
		assert.True(r.t, os.SameFile(expected, actual), "r%d does not run %s", number, binary)
	}
}

// listRelays returns the address and certificate of each relay, in upgrade order from firstIndex, which counts from 0.
func (r *rehearsal) listRelays(firstIndex int) (addresses []string, certificates []*x509.Certificate) {
	for offset := range rehearsalRelayCount {
		number := (firstIndex+offset)%rehearsalRelayCount + 1
		addresses = append(addresses, fmt.Sprintf("%s:2443%d", r.host, number))
		certificates = append(certificates, readCertificate(r.t, filepath.Join(r.directory, fmt.Sprintf("r%d.crt", number))))
	}
	return addresses, certificates
}

// startCommand starts a client command of binary, and returns its standard output.
func (r *rehearsal) startCommand(binary string, firstIndex int, arguments ...string) *testsupport.OutputBuffer {
	output, command := &testsupport.OutputBuffer{}, exec.Command("./"+binary, append(arguments, "--track", "video", "--ca", "ca.crt")...)
	addresses, _ := r.listRelays(firstIndex)
	for _, address := range addresses {
		command.Args = append(command.Args, "--relay", address)
	}
	command.Dir, command.Stdout = r.directory, output
	testsupport.StartProcess(r.t, command, nil)
	return output
}

// startBrowser starts a viewer of every broadcast in Chromium, and returns its events.
func (r *rehearsal) startBrowser(transport string, firstIndex int) *testsupport.OutputBuffer {
	var relays []map[string]any
	var keyHashes []string
	addresses, certificates := r.listRelays(firstIndex)
	for index, certificate := range certificates {
		relays = append(relays, map[string]any{"url": "https://" + addresses[index], "certificateHash": fmt.Sprintf("%x", sha256.Sum256(certificate.Raw))})
		keyHash := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
		keyHashes = append(keyHashes, base64.StdEncoding.EncodeToString(keyHash[:]))
	}
	options := relays[0]
	options["role"], options["transport"], options["fallbacks"] = "viewer", transport, relays[1:]
	encodedOptions, err := json.Marshal(options)
	require.NoError(r.t, err)
	browserPath, err := exec.LookPath("chromium")
	require.NoError(r.t, err)
	output := &testsupport.OutputBuffer{}
	command := exec.Command("node", "dist/chromium.js", string(encodedOptions), browserPath, "--ignore-certificate-errors-spki-list="+strings.Join(keyHashes, ","))
	command.Stdout = output
	input, err := command.StdinPipe()
	require.NoError(r.t, err)
	testsupport.StartProcess(r.t, command, input.Close)
	_, err = fmt.Fprintln(input, options["url"])
	require.NoError(r.t, err)
	return output
}

// playback is one viewer's reception of one broadcast.
type playback struct {
	description string
	output      *testsupport.OutputBuffer
	path        string // Empty for `relaymesh subscribe`, which prints only frames of one broadcast.
}

// listFrameTimes returns when the frames after startTime arrived.
func (p playback) listFrameTimes(startTime time.Time) (times []time.Time) {
	for line := range strings.Lines(p.output.String()) {
		var event struct {
			Type, Path string
			Time       time.Time
		}
		if json.Unmarshal([]byte(line), &event) == nil && event.Path == p.path && (p.path == "" || event.Type == "frame") && event.Time.After(startTime) {
			times = append(times, event.Time)
		}
	}
	return times
}

// measureFreeze waits for frames that arrive after the call, and returns the longest time without one since startTime.
func (p playback) measureFreeze(t *testing.T, startTime time.Time) (longest time.Duration) {
	callTime := time.Now()
	waitUntil(t, func(c *assert.CollectT) { assert.Greater(c, len(p.listFrameTimes(callTime)), 5, p.description) })
	for _, frameTime := range p.listFrameTimes(startTime) {
		longest, startTime = max(longest, hostStalls.MeasureRunTime(startTime, frameTime)), frameTime
	}
	return longest
}

// A client moves to the relay that is replaced next, so one that starts at the first relay is disturbed by every step.
func TestViewersStayOnAirThroughTheRunbook(t *testing.T) {
	t.Parallel()
	r := startRehearsal(t)
	var playbacks []playback
	webTransport, webSocket := r.startBrowser("webtransport", 0), r.startBrowser("websocket", 2)
	for _, build := range []string{"old", "new"} {
		r.startCommand("relaymesh-"+build, 0, "publish", build, "--synthetic", "--frame-interval=40ms", "--frame-bytes=4000", "--group-frames=25")
		playbacks = append(playbacks,
			playback{"Chromium over WebTransport, " + build + " publisher", webTransport, build},
			playback{"Chromium over WebSocket, " + build + " publisher", webSocket, build},
			playback{build + " Go viewer, " + build + " publisher", r.startCommand("relaymesh-"+build, 1, "subscribe", build, "--json"), ""})
	}
	for _, p := range playbacks {
		p.measureFreeze(t, time.Now())
	}

	for command, expected := range map[string]string{"status": `state +ready`, "peers": `r2 .* up `, "routes": `new +live`} {
		query := exec.Command(binaryPath, command, "--admin", r.host+":24451")
		assert.Regexp(t, expected, testsupport.RunCommand(t, query, 0), "this build's %s at an old relay", command)
	}

	for _, phase := range []struct {
		name, binary, protocols, links string
		headings                       []string
	}{
		{"upgrade", "relaymesh-new", `4 with \S+ v2`, "4 v2", []string{"2.", "3."}},
		{"rollback", "relaymesh-old", `2 with \S+ v1, 2 with \S+ v2`, "3 v1, 1 v2", []string{"4."}},
	} {
		startTime, output := time.Now(), ""
		for _, heading := range phase.headings {
			output += r.runSection(heading)
		}
		assert.Regexp(t, "4 relays replaced, 0 remaining; the fleet has 4 relays: "+phase.protocols+"\n", output)
		r.requireBinary(phase.binary)
		waitUntil(t, func(c *assert.CollectT) { // A link can be suspended while the host stalls.
			report, _ := exec.Command(binaryPath, "mesh", "--fleet", filepath.Join(r.directory, "fleet.txt")).CombinedOutput()
			assert.Regexp(c, `links +`+phase.links+`\n(?s:.*)verdict +safe\n`, string(report))
		})
		for _, p := range playbacks {
			freeze := p.measureFreeze(t, startTime)
			t.Logf("%s: longest freeze %4d ms: %s", phase.name, freeze.Milliseconds(), p.description)
			assert.Less(t, freeze, maxFreeze, "%s: %s", phase.name, p.description)
		}
	}
}
