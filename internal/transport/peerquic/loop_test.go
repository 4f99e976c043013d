package peerquic

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// loopPair is a session whose two endpoints run their loops with an idle handler.
type loopPair struct {
	path             *simulatedPath
	sender, receiver transport.PeerSession
}

func runLoopPair(t *testing.T, properties pathProperties, test func(*testing.T, loopPair)) {
	bubble.RunTest(t, func(t *testing.T) {
		pair := loopPair{path: startPath(t, 0, properties)}
		dialer, listener := pair.path.startEndpoint(t, "192.0.2.1"), pair.path.startEndpoint(t, "198.51.100.1")
		for _, endpoint := range []*Endpoint{dialer, listener} {
			go endpoint.RunLoop(func() time.Time { return time.Time{} })
		}
		pair.sender, pair.receiver = connectEndpoints(t, dialer, listener)
		test(t, pair)
	})
}

func TestHandlerRunsAtItsTimeAndAfterWake(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		endpoint := startPath(t, 0, pathProperties{}).startEndpoint(t, "192.0.2.1")
		startTime, callTimes := time.Now(), make(chan time.Duration, 8)
		go endpoint.RunLoop(func() time.Time {
			callTimes <- time.Since(startTime)
			if time.Since(startTime) < time.Second {
				return startTime.Add(time.Second)
			}
			return time.Time{}
		})
		time.AfterFunc(5*time.Second, endpoint.Wake)
		for _, expected := range []time.Duration{0, time.Second, 5 * time.Second} {
			require.Equal(t, expected, receiveWithTimeout(t, callTimes))
		}
	})
}

func TestQueuedBytesReachPolledStreamInOrder(t *testing.T) {
	runLoopPair(t, pathProperties{roundTrip: 20 * millisecond, loss: 0.05}, func(t *testing.T, pair loopPair) {
		expected := bytes.Repeat([]byte("0123456"), 300_000)
		sendStream, err := pair.sender.OpenSendStream(t.Context())
		require.NoError(t, err)
		writable := make(chan struct{}, 1)
		queued := pair.sender.QueueStream(sendStream, 1, func() { writable <- struct{}{} })
		require.NoError(t, queued.Queue(expected))
		require.Positive(t, queued.GetUnsentBytes())

		receiveStream, err := pair.receiver.AcceptReceiveStream(t.Context())
		require.NoError(t, err)
		var actual []byte
		polledStreams, readErrors := make(chan transport.PolledStream, 1), make(chan error, 1)
		polledStreams <- pair.receiver.PollStream(receiveStream, func() {
			polled := <-polledStreams
			data, err := polled.Peek()
			actual = append(actual, data...)
			polled.Discard(len(data))
			polledStreams <- polled
			if err != nil && len(readErrors) == 0 {
				readErrors <- err
			}
		})
		receiveWithTimeout(t, writable)
		require.Zero(t, queued.GetUnsentBytes())
		require.NoError(t, sendStream.Close())
		require.ErrorIs(t, receiveWithTimeout(t, readErrors), io.EOF)
		require.True(t, bytes.Equal(expected, actual))
		require.EqualValues(t, len(expected), (<-polledStreams).GetReceivedBytes())
	})
}

func TestMessagesAreDivertedByPrefix(t *testing.T) {
	runLoopPair(t, pathProperties{roundTrip: 20 * millisecond, loss: 0.05}, func(t *testing.T, pair loopPair) {
		const messageCount = 100
		message := append([]byte("ab"), make([]byte, 5000)...)
		for range messageCount {
			require.NoError(t, pair.sender.SendMessage(message))
		}
		require.NoError(t, pair.sender.SendMessage([]byte("ac")))
		require.Error(t, pair.sender.SendMessage(make([]byte, transport.MaxMessageBytes+1)))
		time.Sleep(11 * millisecond) // Most of them arrive before the prefix is set.

		var intactCount atomic.Int64
		pair.receiver.SetMessagePrefix([]byte("ab"), func(data []byte) {
			if bytes.Equal(message, data) {
				intactCount.Add(1)
			}
		})
		stream, err := pair.receiver.AcceptReceiveStream(t.Context())
		require.NoError(t, err)
		content, err := io.ReadAll(stream)
		require.NoError(t, err)
		require.Equal(t, "ac", string(content))
		time.Sleep(time.Second)
		require.EqualValues(t, messageCount, intactCount.Load())
	})
}

func TestDeferredHandshakeCompletesAfterTheDeferral(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		path := startPath(t, 0, pathProperties{})
		dialer, listener := path.startEndpoint(t, "192.0.2.1"), path.startEndpoint(t, "198.51.100.1")
		endTime := time.Now().Add(time.Second)
		go listener.RunLoop(func() (next time.Time) {
			if listener.DeferHandshakes(time.Now().Before(endTime)); time.Now().Before(endTime) {
				next = endTime
			}
			return next
		})
		synctest.Wait()
		connectEndpoints(t, dialer, listener)
		require.WithinDuration(t, endTime, time.Now(), 50*millisecond)
	})
}
