package qmux

import (
	"context"
	"fmt"
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport"
)

func requireClosedWithCode(t *testing.T, session *Session, expected transport.ErrorCode) {
	t.Helper()
	var actual *transport.Error
	require.ErrorAs(t, context.Cause(session.Context()), &actual)
	require.Equal(t, expected, actual.Code)
}

func TestSenderWaitsForEachKindOfCredit(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		session, client := startSession(t, parameters{maxData: 5, maxStreamDataUni: 3})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := session.OpenSendStream(ctx)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		client.sendFrames(frame{frameType: typeMaxStreamsUni, value: 1})
		group, err := session.OpenSendStream(t.Context())
		require.NoError(t, err)
		require.NoError(t, group.SetWriteDeadline(time.Now().Add(time.Second)))
		byteCount, err := group.Write([]byte("abcd"))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		assert.Equal(t, 3, byteCount)
		assert.Equal(t, frame{frameType: typeStream, streamID: 3, data: []byte("abc")}, client.readFrame())

		require.NoError(t, group.SetWriteDeadline(time.Time{}))
		go func() {
			_, err := group.Write([]byte("defg"))
			assert.NoError(t, err)
			assert.NoError(t, group.Close())
		}()
		client.sendFrames(frame{frameType: typeMaxStreamData, streamID: 3, value: 100})
		assert.Equal(t, frame{frameType: typeStream, streamID: 3, value: 3, data: []byte("de")}, client.readFrame())
		client.sendFrames(frame{frameType: typeMaxData, value: 100})
		assert.Equal(t, frame{frameType: typeStream, streamID: 3, value: 5, data: []byte("fg")}, client.readFrame())
		assert.Equal(t, frame{frameType: typeStream, streamID: 3, value: 7, data: []byte{}, isFin: true}, client.readFrame())
	})
}

func TestUrgentStreamIsSentFirst(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		session, client := startSession(t, parameters{maxStreamDataUni: 100, maxStreamsUni: 3})
		for _, priority := range []transport.Priority{transport.PriorityMedia, transport.PriorityAnnounce, transport.PriorityDefault} {
			group, err := session.OpenSendStream(t.Context())
			require.NoError(t, err)
			group.SetPriority(priority)
			go func() {
				_, err := group.Write([]byte{byte(priority)})
				assert.NoError(t, err)
			}()
			synctest.Wait()
		}
		client.sendFrames(frame{frameType: typeMaxData, value: 100})
		for _, expected := range []transport.Priority{transport.PriorityAnnounce, transport.PriorityDefault, transport.PriorityMedia} {
			assert.Equal(t, []byte{byte(expected)}, client.readFrame().data)
		}
	})
}

func TestFramesShareAMessageExceptInDraft00(t *testing.T) {
	for _, subprotocol := range Subprotocols {
		bubble.RunTest(t, func(t *testing.T) {
			_, client := connectScriptedClient(t, subprotocol)
			client.sendFrames(frame{frameType: typeParameters})
			client.sendFrames(frame{frameType: typePingRequest, value: 7}, frame{frameType: typePingRequest, value: 8})
			assert.Equal(t, frame{frameType: typePingResponse, value: 7}, client.readFrame())
			assert.Equal(t, subprotocol == singleFrameSubprotocol, len(client.unread) == 0)
			assert.Equal(t, frame{frameType: typePingResponse, value: 8}, client.readFrame())
		})
	}
}

func TestAbandonedStreamsReturnAllCreditAndState(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		session, client := startSession(t, unlimitedParameters)
		for index := range uint64(20) { // Far beyond the initial credit of 4 streams and 1500 bytes.
			streamID := index<<2 | streamIDUniBit
			client.sendFrames(buildStreamFrame(streamID, 400))
			group, err := session.AcceptReceiveStream(t.Context())
			require.NoError(t, err)
			group.CancelRead(transport.CodeGroupTooOld)
			assert.Equal(t, frame{frameType: typeStopSending, streamID: streamID, code: 2}, client.readFrame())
			client.sendFrames(buildStreamFrame(streamID, 300), frame{frameType: typeResetStream, streamID: streamID, value: 1000})
			var maxData uint64
			incoming := client.readFrame()
			for ; incoming.frameType == typeMaxData; incoming = client.readFrame() {
				maxData = incoming.value
			}
			assert.Equal(t, (index+1)*1000+1500, maxData)
			assert.Equal(t, frame{frameType: typeMaxStreamsUni, value: index + 5}, incoming)
		}
		assert.Empty(t, session.streams)
	})
}

func TestResetAfterFinKeepsTheData(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		session, client := startSession(t, unlimitedParameters)
		client.sendFrames(frame{frameType: typeStream, streamID: 2, data: []byte("last"), isFin: true}, frame{frameType: typeResetStream, streamID: 2, value: 4})
		group, err := session.AcceptReceiveStream(t.Context())
		require.NoError(t, err)
		content, err := io.ReadAll(group)
		require.NoError(t, err)
		assert.Equal(t, "last", string(content))
	})
}

func TestProtocolViolationClosesTheSession(t *testing.T) {
	for expectedReason, frames := range map[string][]frame{
		"stream 2 has 1001 bytes":        {buildStreamFrame(2, 1001)},
		"the session has 1600 bytes":     {buildStreamFrame(2, 800), buildStreamFrame(6, 800)},
		"stream 2 has 5000 bytes":        {{frameType: typeResetStream, streamID: 2, value: 5000}},
		"exceeds the limit of 4 streams": {buildStreamFrame(16, 1)},
		"stream 1 has not been opened":   {buildStreamFrame(1, 1)},
		"wrong direction for stream 3":   {buildStreamFrame(3, 1)},
		"wrong direction for stream 2":   {{frameType: typeStopSending, streamID: 2}},
		"sent once":                      {{frameType: typeParameters}},
		"unknown frame type 0x30":        {{frameType: 0x30}},
	} {
		bubble.RunTest(t, func(t *testing.T) {
			session, client := startSession(t, unlimitedParameters)
			client.sendFrames(frames...)
			incoming := client.readFrame()
			assert.Equal(t, typeApplicationClose, incoming.frameType)
			assert.Contains(t, string(incoming.data), expectedReason)
			requireClosedWithCode(t, session, transport.CodeProtocolViolation)
			<-session.Done()
		})
	}
}

func TestOversizedMessageClosesTheWebSocket(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		session, client := startSession(t, unlimitedParameters)
		go func() {
			_ = client.conn.Write(context.Background(), websocket.MessageBinary, make([]byte, maxReceivedMessageBytes+1))
		}()
		<-session.Done()
		assert.ErrorIs(t, context.Cause(session.Context()), websocket.ErrMessageTooBig)
	})
}

func TestWebSocketCloseIsANormalClose(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		session, client := startSession(t, unlimitedParameters)
		require.NoError(t, client.conn.Close(websocket.StatusGoingAway, ""))
		<-session.Done()
		requireClosedWithCode(t, session, transport.CodeCancelled)
	})
}

func TestClientThatNeverReadsIsClosed(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		session, client := startSession(t, unlimitedParameters)
		pings := make([]frame, 1000)
		for index := range pings {
			pings[index].frameType = typePingRequest
		}
		for range maxQueuedControlFrames/len(pings) + 5 {
			client.sendFrames(pings...)
		}
		<-session.Done()
		requireClosedWithCode(t, session, transport.CodeReaderTooSlow)
	})
}

func TestSilentClientFailsPingAndTimesOut(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		start := time.Now()
		session, client := startSession(t, unlimitedParameters)
		synctest.Wait()
		go func() { // Takes the bytes off the pipe, as a kernel would, and answers nothing.
			_, _ = io.Copy(io.Discard, client.pipe)
		}()
		ctx, cancel := context.WithTimeout(t.Context(), 1250*time.Millisecond)
		defer cancel()
		_, err := session.Ping(ctx)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		_, err = session.Ping(t.Context())
		require.ErrorIs(t, err, errIdleTimeout)
		assert.Equal(t, testConfig.IdleTimeout, time.Since(start))
	})
}

func TestPongsKeepAnIdleSessionOpen(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		session, client := startSession(t, unlimitedParameters)
		client.conn.CloseRead(t.Context())
		time.Sleep(10 * testConfig.IdleTimeout)
		_, err := session.Ping(t.Context())
		require.NoError(t, err)
	})
}

func TestPingIgnoresMessagesThatWaitedSinceBeforeTheCall(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		session, client := startSession(t, unlimitedParameters)
		synctest.Wait()
		go func() { _, _ = io.Copy(io.Discard, client.pipe) }() // The client has left, and answers nothing.
		time.Sleep(3 * time.Second)
		time.AfterFunc(time.Millisecond, func() { client.sendFrames(frame{frameType: typeMaxData}) })
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := session.Ping(ctx)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestClientThatOnlySendsReceivesAFrameWithinItsIdleTimeout(t *testing.T) {
	const idleTimeout = 12 * time.Second
	for _, subprotocol := range Subprotocols {
		bubble.RunTest(t, func(t *testing.T) {
			_, client := connectScriptedClient(t, subprotocol)
			client.sendFrames(frame{frameType: typeParameters, data: []byte{idleTimeoutParameterID, 2, 0x6e, 0xe0}}) // 12,000 ms.
			arrivalTimes := make(chan time.Time, 100)
			go func() {
				defer close(arrivalTimes)
				for {
					if _, _, err := client.conn.Read(context.Background()); err != nil {
						return
					}
					arrivalTimes <- time.Now()
				}
			}()
			previousTime := time.Now()
			for range 60 {
				time.Sleep(time.Second)
				client.sendFrames(buildStreamFrame(2, 1))
			}
			synctest.Wait()
			require.NoError(t, client.conn.CloseNow())
			for arrivalTime := range arrivalTimes {
				require.Equal(t, idleTimeout/4, arrivalTime.Sub(previousTime))
				previousTime = arrivalTime
			}
			require.Less(t, time.Since(previousTime), idleTimeout/4)
		})
	}
}

func TestClientThatGrantsNoConnectionCreditIsClosed(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		limited := unlimitedParameters
		limited.maxData = 10
		session, client := startSession(t, limited)
		go func() { // Reading answers the pings.
			for err := error(nil); err == nil; {
				_, _, err = client.conn.Read(context.Background())
			}
		}()
		opened, err := session.OpenSendStream(t.Context())
		require.NoError(t, err)
		go func() { _, _ = opened.Write(make([]byte, 100)) }()
		for _, limit := range []uint64{20, 20} { // Only the first raises it.
			time.Sleep(testConfig.IdleTimeout - time.Second)
			client.sendFrames(frame{frameType: typeMaxData, value: limit})
		}
		require.NoError(t, session.Context().Err())
		time.Sleep(2 * time.Second)
		require.Error(t, session.Context().Err())
		requireClosedWithCode(t, session, transport.CodeReaderTooSlow)
	})
}

func TestErrorCodeBeyond32BitsIsNotTakenForAKnownOne(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		session, client := startSession(t, unlimitedParameters)
		client.sendFrames(frame{frameType: typeApplicationClose, code: 1<<32 + uint64(transport.CodeUnauthorized)})
		<-session.Done()
		requireClosedWithCode(t, session, 1<<32-1)
	})
}

func FuzzSession(f *testing.F) {
	for _, example := range loadVectors(f) {
		f.Add(decodeHex(f, example.Hex), appendFrame(nil, buildStreamFrame(4, 10)))
	}
	f.Fuzz(func(t *testing.T, firstMessage, secondMessage []byte) {
		bubble.RunTest(t, func(t *testing.T) {
			session, client := startSession(t, unlimitedParameters)
			go func() { _, _ = io.Copy(io.Discard, client.pipe) }()
			go func() {
				for {
					accepted, err := session.AcceptStream(t.Context())
					if err != nil {
						return
					}
					go func() {
						_, _ = io.Copy(accepted, accepted)
						accepted.Close()
					}()
				}
			}()
			for _, message := range [][]byte{firstMessage, secondMessage} {
				_ = client.conn.Write(context.Background(), websocket.MessageBinary, message) // Fails once the session has closed.
				synctest.Wait()
			}
			session.mutex.Lock()
			defer session.mutex.Unlock()
			var bufferedBytes uint64
			for _, openStream := range session.streams {
				bufferedBytes += uint64(openStream.buffer.Len())
			}
			require.LessOrEqual(t, len(session.streams), 2*int(testConfig.MaxIncomingStreams))
			require.LessOrEqual(t, bufferedBytes, testConfig.ConnectionWindowBytes)
			if session.closeErr == nil {
				require.Equal(t, session.receivedBytes-session.receiveCredit.consumed, bufferedBytes, "connection credit has leaked")
			}
		})
	})
}

func TestStreamThatArrivesWithAClientsCloseCanBeRead(t *testing.T) {
	var violation error
	bubble.RunTest(t, func(t *testing.T) {
		session, client := startSession(t, unlimitedParameters)
		client.sendFrames(frame{frameType: typeStream, streamID: 2, data: []byte("group"), isFin: true}, frame{frameType: typeApplicationClose})
		<-session.Context().Done()
		var closure *transport.Error
		require.ErrorAs(t, context.Cause(session.Context()), &closure)
		require.True(t, closure.IsRemote)
		stream, err := session.AcceptReceiveStream(t.Context())
		if err != nil {
			violation = fmt.Errorf("the session discards a complete stream that has preceded the client's close: %w", err)
			return
		}
		data, err := io.ReadAll(stream)
		require.NoError(t, err)
		require.Equal(t, "group", string(data))
	})
	testsupport.ExpectFailure(t, violation)
}
