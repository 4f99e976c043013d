package qmux

import (
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
)

const clientWindowBytes = 1 << 20

// cancellingClient cancels each stream at its first frame.
type cancellingClient struct {
	// ignoresCancelledStreams is what @moq/qmux does: it neither counts their further data nor returns credit for it.
	ignoresCancelledStreams       bool
	isReaderStalled, isScriptBusy atomic.Bool
}

func (c *cancellingClient) startSession(t *testing.T) *Session {
	limited := unlimitedParameters
	limited.maxData = clientWindowBytes
	var receivedBytes uint64
	session, client := acceptScriptedClient(t, limited, nil)
	go client.handleFrames(func(incoming frame) {
		if incoming.frameType == typePingRequest && !c.isScriptBusy.Load() {
			client.sendFrames(frame{frameType: typePingResponse, value: incoming.value})
		}
		isReading := !c.isReaderStalled.Load() && !c.isScriptBusy.Load()
		if incoming.frameType != typeStream || incoming.value > 0 && c.ignoresCancelledStreams && isReading {
			return
		}
		receivedBytes += uint64(len(incoming.data))
		if assert.LessOrEqual(t, receivedBytes, limited.maxData); !isReading {
			return
		}
		if limited.maxData-receivedBytes <= clientWindowBytes/2 {
			limited.maxData = receivedBytes + clientWindowBytes
			client.sendFrames(frame{frameType: typeMaxData, value: limited.maxData})
		}
		if incoming.value == 0 {
			time.Sleep(10 * time.Millisecond)
			client.sendFrames(frame{frameType: typeStopSending, streamID: incoming.streamID})
		}
	})
	return session
}

func sendCancelledGroups(t *testing.T, session *Session, groupCount int) {
	for index := range groupCount {
		group, err := session.OpenSendStream(t.Context())
		require.NoError(t, err, "after %d cancelled groups", index)
		_, _ = group.Write(make([]byte, 100_000)) // The client cancels it.
	}
}

func TestClientThatCancelsGroupsKeepsItsSession(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		sendCancelledGroups(t, (&cancellingClient{ignoresCancelledStreams: true}).startSession(t), 200)
		time.Sleep(time.Second)
	})
}

func TestCancelledGroupsDoNotRaiseTheLimitOfAClientThatStopsReading(t *testing.T) {
	for _, isScriptBusy := range []bool{false, true} {
		for groupCount := 20; groupCount < 32; groupCount++ {
			bubble.RunTest(t, func(t *testing.T) {
				client := &cancellingClient{ignoresCancelledStreams: isScriptBusy}
				session := client.startSession(t)
				for range groupCount {
					sendCancelledGroups(t, session, 1)
					time.Sleep(100 * time.Millisecond)
				}
				client.isReaderStalled.Store(true)
				client.isScriptBusy.Store(isScriptBusy)
				group, err := session.OpenSendStream(t.Context())
				require.NoError(t, err)
				require.NoError(t, group.SetWriteDeadline(time.Now().Add(10*time.Second)))
				_, err = group.Write(make([]byte, 2*clientWindowBytes))
				require.Error(t, err)
			})
		}
	}
}

// countBytesWithoutCredit returns how much a client receives that cancels each stream, answers pings and sends no MAX_DATA.
// It stands both for @moq/qmux, which has ignored those bytes, and for a client that enforces its limit.
func countBytesWithoutCredit(t *testing.T, subprotocol string) int64 {
	var byteCount atomic.Int64
	bubble.RunTest(t, func(t *testing.T) {
		limited := unlimitedParameters
		limited.maxData = clientWindowBytes
		session, client := connectScriptedClient(t, subprotocol)
		client.sendFrames(frame{frameType: typeParameters, data: encodeParameters(limited)})
		go client.handleFrames(func(incoming frame) {
			if incoming.frameType == typePingRequest {
				client.sendFrames(frame{frameType: typePingResponse, value: incoming.value})
			}
			if incoming.frameType == typeStream {
				byteCount.Add(int64(len(incoming.data)))
				client.sendFrames(frame{frameType: typeStopSending, streamID: incoming.streamID})
			}
		})
		for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline) && byteCount.Load() <= clientWindowBytes; {
			group, err := session.OpenSendStream(t.Context())
			require.NoError(t, err)
			require.NoError(t, group.SetWriteDeadline(deadline))
			_, _ = group.Write(make([]byte, 100_000)) // The client cancels it, or the deadline passes.
		}
		synctest.Wait() // For the client's last STOP_SENDING.
	})
	require.GreaterOrEqual(t, byteCount.Load(), int64(clientWindowBytes))
	return byteCount.Load()
}

func TestClientThatCancelsHalfAWindowGetsNoMoreThanItsLimit(t *testing.T) {
	var violation error
	if byteCount := countBytesWithoutCredit(t, Subprotocols[0]); byteCount > clientWindowBytes {
		violation = fmt.Errorf("the client has received %d bytes, and its limit is %d", byteCount, clientWindowBytes)
	}
	testsupport.ExpectFailure(t, violation)
}

func TestClientOfAnEarlierDraftGetsNoMoreThanItsLimit(t *testing.T) {
	for _, subprotocol := range Subprotocols[1:] {
		assert.EqualValues(t, clientWindowBytes, countBytesWithoutCredit(t, subprotocol), subprotocol)
	}
}

func TestEndOfTheConnectionIsNoEndOfAStream(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		session, client := startSession(t, unlimitedParameters)
		client.sendFrames(buildStreamFrame(0, 1))
		stream, err := session.AcceptStream(t.Context())
		require.NoError(t, err)
		require.NoError(t, client.pipe.Close())
		_, err = io.ReadAll(stream)
		require.Error(t, err)
		require.NotErrorIs(t, err, io.EOF)
	})
}
