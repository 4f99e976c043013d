package qmux

import (
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// countingObserver is guarded by the session's mutex.
type countingObserver struct{ readableCount, writableCount int }

func (o *countingObserver) NotifyReadable() { o.readableCount++ }
func (o *countingObserver) NotifyWritable() { o.writableCount++ }

// observeRequest returns stream 0 of a client whose window for it is windowBytes, and a function that takes the notifications.
func observeRequest(t *testing.T, windowBytes uint64) (*Session, *scriptedClient, transport.ControlStream, func() countingObserver) {
	limited, observer := unlimitedParameters, &countingObserver{}
	limited.maxStreamDataBidiLocal = windowBytes
	session, client := startSession(t, limited)
	go client.handleFrames(func(frame) {})
	client.sendFrames(buildStreamFrame(0, 0))
	accepted, err := session.AcceptStream(t.Context())
	require.NoError(t, err)
	return session, client, session.ObserveControlStream(accepted, observer), func() (counts countingObserver) {
		synctest.Wait()
		session.mutex.Lock()
		defer session.mutex.Unlock()
		counts, *observer = *observer, counts
		return counts
	}
}

func TestObservedStreamPassesItsInputAndThenItsEnd(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		_, client, observed, takeCounts := observeRequest(t, 0)
		client.sendFrames(frame{frameType: typeStream, data: []byte("abc"), isFin: true})
		require.Equal(t, countingObserver{readableCount: 1}, takeCounts())
		data, err := observed.Receive([]byte(">"), 2)
		require.NoError(t, err)
		data, err = observed.Receive(data, 2)
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, ">abc", string(data))
	})
}

func TestTrackedOutputIsReportedOnceItHasBeenSentOrHasFailed(t *testing.T) {
	for name, releaseOutput := range map[string]func(*Session, *scriptedClient){
		"credit": func(_ *Session, c *scriptedClient) { c.sendFrames(frame{frameType: typeMaxStreamData, value: 6}) },
		"stop":   func(_ *Session, c *scriptedClient) { c.sendFrames(frame{frameType: typeStopSending}) },
		"close":  func(s *Session, _ *scriptedClient) { s.Close(transport.CodeCancelled, "") },
	} {
		bubble.RunTest(t, func(t *testing.T) {
			session, client, observed, takeCounts := observeRequest(t, 5)
			require.NoError(t, observed.QueueOutput([]byte("abc"), false))
			require.NoError(t, observed.QueueOutput([]byte("def"), true))
			require.Zero(t, takeCounts().writableCount, name)
			releaseOutput(session, client)
			require.Equal(t, 1, takeCounts().writableCount, name)
		})
	}
}
