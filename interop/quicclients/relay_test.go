//go:build interop

// Package quicclients tests the project's QUIC and WebTransport with other implementations as clients, over
// paths that lose, duplicate and reorder packets, and change the client's port. Package js has Chromium.
package quicclients

import (
	"bytes"
	"context"
	"crypto/tls"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	testTimeout       = 90 * time.Second
	minRebindingCount = 2
)

var binaryPath string

func TestMain(m *testing.M) { testsupport.RunWithBinary(m, &binaryPath) }

// startRelay returns a function that waits for the start of a broadcast.
func startRelay(t *testing.T) (publisherPath, viewerPath *testsupport.LossyPath, waitForStart func()) {
	relay := exec.Command(binaryPath, "relay", "--dev", "--name", "relay",
		"--listen", "127.0.0.1:0", "--peer-listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0")
	address, _, _ := testsupport.StartProcess(t, relay, nil).WaitForRelayAddresses(t)
	return testsupport.StartLossyPath(t, address), testsupport.StartLossyPath(t, address), func() {
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		_ = openSession(t, address, nil).Watch(ctx, "", func(batch []v1.Announce) {
			if len(batch) > 0 {
				cancel()
			}
		})
		require.ErrorIs(t, ctx.Err(), context.Canceled)
	}
}

func openSession(t *testing.T, address string, publisher *moqclient.Publisher) *moqclient.Session {
	connection, err := clientquic.Dial(t.Context(), address, clientquic.DialOptions{TLS: &tls.Config{InsecureSkipVerify: true}})
	require.NoError(t, err)
	session := moqclient.NewSession(connection, moqclient.Options{Publisher: publisher})
	t.Cleanup(session.Close)
	return session
}

func runForEachScheme(t *testing.T, runTest func(t *testing.T, scheme string)) {
	for _, scheme := range []string{"moql", "https"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			runTest(t, scheme+"://")
		})
	}
}

func TestQUICGoReceivesEveryFrame(t *testing.T) {
	const frameCount = 200
	buildPayload := func(group uint64) []byte { return bytes.Repeat([]byte{byte(group), 1, 2}, 4000) }
	runForEachScheme(t, func(t *testing.T, scheme string) {
		publisherPath, viewerPath, waitForStart := startRelay(t)
		publisher := moqclient.NewPublisher()
		openSession(t, scheme+publisherPath.Address, publisher)
		require.NoError(t, publisher.Publish(func(ctx context.Context, track *moqclient.TrackWriter) error {
			for group := range uint64(frameCount) {
				time.Sleep(20 * time.Millisecond)
				assert.NoError(t, track.WriteFrame(buildPayload(group)))
				track.FinishGroup()
			}
			<-ctx.Done()
			return nil
		}, "show"))
		waitForStart()
		var receivedCount atomic.Int64
		isReceived := map[byte]bool{}
		_, err := openSession(t, scheme+viewerPath.Address, nil).Subscribe("show", "video", moqclient.Handler{OnFrame: func(frame moqclient.Frame) {
			index := frame.Payload[0]
			assert.True(t, !isReceived[index] && bytes.Equal(buildPayload(uint64(index)), frame.Payload), "frame %d", index)
			isReceived[index] = true
			receivedCount.Add(1)
		}})
		require.NoError(t, err)
		require.EventuallyWithT(t, func(c *assert.CollectT) { assert.EqualValues(c, frameCount, receivedCount.Load()) }, testTimeout, 50*time.Millisecond)
		assert.GreaterOrEqual(t, min(publisherPath.RebindingCount.Load(), viewerPath.RebindingCount.Load()), int64(minRebindingCount))
	})
}

func TestMoqCLIExportsDecodableVideo(t *testing.T) {
	const minFrameCount, exportedBytes = 150, 2_000_000
	runForEachScheme(t, func(t *testing.T, scheme string) {
		publisherPath, viewerPath, waitForStart := startRelay(t)
		buildCommand := func(path *testsupport.LossyPath, verb string) *exec.Cmd {
			return exec.Command("moq", "--connect", scheme+path.Address, "--connect-bind", "127.0.0.1:0", "--connect-tls-insecure", "--connect-once",
				"--connect-websocket-enabled=false", "--broadcast", "show.hang", verb, "ts")
		}
		encoder := exec.Command("ffmpeg", strings.Fields("-v error -re -f lavfi -i testsrc2=size=320x240:rate=30 -c:v libx264 -preset ultrafast -g 30 -b:v 2M -f mpegts -")...)
		importer, exporter := buildCommand(publisherPath, "import"), buildCommand(viewerPath, "export")
		var err error
		importer.Stdin, err = encoder.StdoutPipe()
		require.NoError(t, err)
		testsupport.StartProcess(t, encoder, nil)
		testsupport.StartProcess(t, importer, nil)
		waitForStart()
		var video testsupport.OutputBuffer
		exporter.Stdout = &video
		testsupport.StartProcess(t, exporter, nil)
		require.Eventually(t, func() bool { return len(video.String()) > exportedBytes }, testTimeout, 200*time.Millisecond)

		decoder := exec.Command("ffmpeg", "-v", "error", "-xerror", "-i", "-", "-frames:v", strconv.Itoa(minFrameCount), "-fps_mode", "passthrough", "-f", "framecrc", "-")
		decoder.Stdin = strings.NewReader(video.String())
		assert.Equal(t, minFrameCount, strings.Count(testsupport.RunCommand(t, decoder, 0), "\n0,"))
		assert.GreaterOrEqual(t, min(publisherPath.RebindingCount.Load(), viewerPath.RebindingCount.Load()), int64(minRebindingCount))
	})
}
