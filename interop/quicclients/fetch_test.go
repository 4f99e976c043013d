//go:build interop

package quicclients

import (
	"encoding/json"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// startMixedPath returns the client addresses of three relays, which have one v1 link and one v2 link.
func startMixedPath(t *testing.T) (addresses []string) {
	var peerFlags []string
	for index, protocol := range []string{"v1", "v2", "v2"} {
		flags := strings.Fields("relay --dev --listen 127.0.0.1:0 --peer-listen 127.0.0.1:0 --admin-listen 127.0.0.1:0 --protocol " + protocol + " --name " + "abc"[index:index+1])
		address, peerAddress, _ := testsupport.StartProcess(t, exec.Command(binaryPath, append(flags, peerFlags...)...), nil).WaitForRelayAddresses(t)
		addresses, peerFlags = append(addresses, address), []string{"--peer", peerAddress}
	}
	return addresses
}

// Nothing subscribes to the video, so each of its groups is fetched from the publisher.
func TestMoqCLIServesHLSAndFetchesAGroup(t *testing.T) {
	runForEachScheme(t, func(t *testing.T, scheme string) {
		addresses := startMixedPath(t)
		buildCommand := func(address, arguments string) *exec.Cmd {
			flags := " --connect-bind 127.0.0.1:0 --connect-tls-insecure --connect-websocket-enabled=false --broadcast show.hang "
			return exec.Command("moq", strings.Fields("--connect "+scheme+address+flags+arguments)...)
		}
		encoder := exec.Command("ffmpeg", strings.Fields("-v error -re -f lavfi -i testsrc2=size=160x120:rate=30 -c:v libx264 -preset ultrafast -g 30 -f mpegts -")...)
		importer := buildCommand(addresses[0], "import ts")
		var err error
		importer.Stdin, err = encoder.StdoutPipe()
		require.NoError(t, err)
		testsupport.StartProcess(t, encoder, nil)
		testsupport.StartProcess(t, importer, nil)

		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		require.NoError(t, listener.Close())
		testsupport.StartProcess(t, buildCommand(addresses[2], "export hls --listen "+listener.Addr().String()), nil)
		playlistURL := "http://" + listener.Addr().String() + "/show.hang/master.m3u8"
		require.Eventually(t, func() bool {
			response, err := http.Get(playlistURL) //nolint:gosec,noctx // The address is that of this test's process.
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		}, testTimeout, 200*time.Millisecond)
		player := exec.Command("ffmpeg", "-v", "error", "-xerror", "-i", playlistURL, "-frames:v", "120", "-fps_mode", "passthrough", "-f", "framecrc", "-")
		assert.Equal(t, 120, strings.Count(testsupport.RunCommand(t, player, 0), "\n0,"))

		// Each payload begins with its time in microseconds, and a group lasts for one second.
		fetchTimestamp := func(group string) uint64 {
			output, err := buildCommand(addresses[2], "fetch 0.avc3 --json --group "+group).Output()
			require.NoError(t, err)
			var frame struct{ Payload []byte }
			require.GreaterOrEqual(t, strings.Count(string(output), `"group":`+group+","), 30)
			require.NoError(t, json.NewDecoder(strings.NewReader(string(output))).Decode(&frame))
			timestamp, _, err := v1.ParseVarint(frame.Payload)
			require.NoError(t, err)
			return timestamp
		}
		assert.InDelta(t, 2e6, fetchTimestamp("3")-fetchTimestamp("1"), 1000)
	})
}
