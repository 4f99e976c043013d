//go:build interop && linux

package js

import (
	"context"
	"crypto/tls"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	goclient "github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// finiteFrameCount is the number of frames of the track "finite" in client.ts.
const finiteFrameCount = 5

var unverifiedTLS = &tls.Config{InsecureSkipVerify: true} //nolint:gosec // The relay's certificate is a throw-away one.

// goSubscriber is a running Subscribe call of the Go package.
type goSubscriber struct {
	frameCount atomic.Int64
	result     chan error
}

// startGoSubscriber returns after the first frame.
func startGoSubscriber(t *testing.T, url, name, trackName string) *goSubscriber {
	connection, err := goclient.Dial(t.Context(), url, goclient.Options{TLS: unverifiedTLS})
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	s := &goSubscriber{result: make(chan error, 1)}
	go func() {
		defer cancel()
		s.result <- connection.Subscribe(ctx, name, trackName, func(goclient.Frame) { s.frameCount.Add(1) })
	}()
	waitUntil(t, func(c *assert.CollectT) { assert.Positive(c, s.frameCount.Load()) })
	return s
}

func (s *goSubscriber) requireCompletion(t *testing.T) {
	require.NoError(t, <-s.result)
	require.EqualValues(t, finiteFrameCount, s.frameCount.Load())
}

func TestCleanEndOfAForeignPublisherCompletesSubscribe(t *testing.T) {
	for name, commands := range map[string][]string{"track": {"complete"}, "broadcast": {"complete", "unpublish"}} {
		for _, kind := range clientKinds {
			t.Run(name+"/"+kind.getName(), func(t *testing.T) {
				t.Parallel()
				m := newMesh(t, false)
				origin := m.startRelay("origin", "v2")
				url := m.buildURL(origin, "--put", "", "--get", "")
				publisher := m.startClient(kind, "publisher", origin, url)
				startGoSubscriber(t, url, kind.getName(), "video")
				finite := startGoSubscriber(t, url, kind.getName(), "finite")
				publisher.sendCommand(strings.Join(commands, "\n"))
				finite.requireCompletion(t)
				assert.Empty(t, publisher.getHistory().errors)
			})
		}
	}
}

// Without timestamps=1 there is no such request: serveFiniteTrack in client.ts would throw.
func TestPublisherThatRequestsTimestampsGetsATrackRequest(t *testing.T) {
	for _, kind := range []clientKind{clientKinds[0], clientKinds[2]} {
		t.Run(kind.getName(), func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, false)
			origin := m.startRelay("origin", "v2")
			url := m.buildURL(origin, "--put", "", "--get", "")
			publisher := m.startClient(kind, "publisher", origin, url+"&timestamps=1")
			startGoSubscriber(t, url, kind.getName(), "video")
			waitUntil(t, func(c *assert.CollectT) { assert.GreaterOrEqual(c, len(publisher.getHistory().requests), 2) })
		})
	}
}

// startBurst subscribes to the track "burst" with a higher priority than that of the Go package, and returns when its first group has begun.
// The script then keeps a processor busy for 3 s, and answers no ping for the first 0.5 s of those. So its tests do not run beside the starts of the browsers.
func startBurst(t *testing.T, url, name string) {
	session, err := clientquic.Dial(t.Context(), url, clientquic.DialOptions{TLS: unverifiedTLS, IdleTimeout: waitTimeout})
	require.NoError(t, err)
	t.Cleanup(func() { session.Close(0, "") })
	stream, err := session.OpenStream(t.Context())
	require.NoError(t, err)
	_, err = stream.Write(v1.AppendSubscribe([]byte{v1.StreamSubscribe}, v1.Subscribe{Broadcast: name, Track: "burst", Options: v1.Options{Priority: 1}}))
	require.NoError(t, err)
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	require.NoError(t, stream.SetReadDeadline(time.Now().Add(waitTimeout)))
	go func() {
		_, err := io.ReadAll(stream)
		cancel(err)
	}()
	_, err = session.AcceptReceiveStream(ctx)
	require.NoError(t, err, "the subscription has ended with: %v", context.Cause(ctx))
}

// FIN passes the burst in the publisher's queue, and the last groups follow it.
func TestCompletionWaitsForGroupsBehindSmallFramesOnWebSocket(t *testing.T) {
	const mbitPerSecond = 3
	m, kind := newMesh(t, false), clientKinds[0]
	origin := m.startRelay("origin", "v2")
	url := m.buildURL(origin, "--put", "", "--get", "")
	publisher := m.startClient(kind, "publisher", origin, strings.Replace(url, origin.clientAddress, startSlowUplink(t, kind, origin, mbitPerSecond), 1))
	finite := startGoSubscriber(t, url, kind.getName(), "finite")
	hostStalls.WaitForRun(time.Second) // The relay's first ping must not wait behind the burst.
	startBurst(t, url, kind.getName())
	publisher.sendCommand("complete")
	finite.requireCompletion(t)
}

// startFiniteTrack returns after the first frame of the track "finite".
func startFiniteTrack(t *testing.T, kind clientKind) (url string, publisher *client, finite *goSubscriber) {
	m := newMesh(t, false)
	origin := m.startRelay("origin", "v2")
	url = m.buildURL(origin, "--put", "", "--get", "")
	publisher = m.startClient(kind, "publisher", origin, url)
	return url, publisher, startGoSubscriber(t, url, kind.getName(), "finite")
}

func TestCompletionWaitsForTheGroupsOfABlockedPage(t *testing.T) {
	t.Parallel()
	_, publisher, finite := startFiniteTrack(t, clientKinds[2])
	publisher.sendCommand("complete-and-block")
	finite.requireCompletion(t)
}

// The burst waits for CPU time in the script's own queue, so it delays no pong.
func TestCompletionWaitsForGroupsBehindSmallFramesOnAFastWebSocket(t *testing.T) {
	url, publisher, finite := startFiniteTrack(t, clientKinds[0])
	startBurst(t, url, publisher.kind.getName())
	publisher.sendCommand("complete")
	finite.requireCompletion(t)
}
