package client

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func (r *scriptedRelay) sendGoaway() {
	stream, err := r.session.OpenStream(r.t.Context())
	require.NoError(r.t, err)
	r.send(stream, v1.AppendGoaway([]byte{v1.StreamGoaway}, v1.Goaway{}))
}

func TestClientTriesTheDestinationOfAGoawayBeforeItsOwnAddresses(t *testing.T) {
	for _, testCase := range []struct {
		url, downAddresses string
		expected           []string
	}{
		{"//named:1", "", []string{"first", "named:1"}},
		{"http://user@named:1/other?jwt=x", "", []string{"first", "named:1"}},
		{"//named:1", "named:1", []string{"first", "fallback"}},
		{"//named:1?or=other%3A2", "named:1", []string{"first", "fallback"}},
		{"//named:1?or=other%3A2&or=%5B%3A%3A1%5D%3A3", "named:1 fallback first other:2", []string{"first", "[::1]:3"}},
		{"::", "", []string{"first", "fallback"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { advanceTime(time.Minute) })
			var connected recorder[string]
			var sessions recorder[transport.Session]
			var hasConnected atomic.Bool
			newScriptedDialer := func(_ int, address string) dialer {
				return func(context.Context, time.Duration, acceptor) (transport.Session, error) {
					if hasConnected.Swap(true) && strings.Contains(testCase.downAddresses, address) {
						return nil, errors.New("relay is down")
					}
					link := transporttest.NewLink(t, transporttest.Options{})
					connected.addItems(address)
					sessions.addItems(link.Listener)
					return link.Dialer, nil
				}
			}
			dialers := []dialer{newScriptedDialer(0, "first"), newScriptedDialer(1, "fallback")}
			c, err := startClient(t.Context(), dialers, newScriptedDialer, nil)
			require.NoError(t, err)
			defer c.Close()
			stream, err := sessions.takeItems()[0].OpenStream(t.Context())
			require.NoError(t, err)
			_, err = stream.Write(v1.AppendGoaway([]byte{v1.StreamGoaway}, v1.Goaway{URL: testCase.url}))
			require.NoError(t, err)
			advanceTime(time.Second)
			assert.Equal(t, testCase.expected, connected.takeItems(), "URL %q", testCase.url)
		})
	}
}

func TestGoawayKeepsTheSessionUntilTheNextHasTakenOver(t *testing.T) {
	runWithRecordRelay(t, func(t *testing.T, relay *recordRelay) {
		log := relay.addLog(media.LogHeader{ID: firstID, FirstGroup: 7})
		relay.serveRecords()
		events := relay.startWatch("")
		relay.send(relay.acceptLeasedStream(time.Time{}), encodeActive("a", firstID))
		frames := relay.startSubscribe("a")
		log.writeGroup("first")
		previous := relay.session

		relay.sendGoaway()
		advanceTime(time.Minute)
		require.NoError(t, context.Cause(previous.Context()), "no other relay is up")

		relay.start()
		relay.send(relay.acceptLeasedStream(time.Time{}), encodeActive("a", firstID))
		relay.serveRecords()
		relay.loop.Call(func() { assert.NoError(t, log.writer.AppendObject(&media.Object{Payload: []byte("second")})) })
		require.NoError(t, context.Cause(previous.Context()))
		advanceTime(sessionOverlap)
		require.Error(t, previous.Context().Err())
		assert.Equal(t, []Frame{{firstID, 7, 0, []byte("first"), false, false}, {firstID, 7, 1, []byte("second"), false, false}}, frames.takeItems())
		assert.Equal(t, []Event{{"a", true, firstID}}, events.takeItems())
	})
}

func TestWatchKeepsATakeoverThatTheNextRelayHasYetToSee(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		relay.send(relay.acceptLeasedStream(time.Time{}), encodeActive("a", firstID), encodeEnded("a"), encodeActive("a", secondID))
		require.Len(t, events.takeItems(), 3)

		previous := *relay
		relay.start()
		previous.sendGoaway()
		stream := relay.acceptLeasedStream(time.Time{})
		relay.send(stream, encodeActive("a", firstID))
		relay.send(stream, encodeEnded("a"), encodeActive("a", secondID))
		advanceTime(time.Minute)
		assert.Empty(t, events.takeItems())
	})
}

func TestRetiringSessionGetsEndsButNoNewStarts(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		require.NoError(t, relay.client.Publish(nil, "old"))
		stream, err := relay.session.OpenStream(t.Context())
		require.NoError(t, err)
		relay.send(stream, v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{}))
		previous := *relay
		relay.start()
		previous.sendGoaway()
		advanceTime(dialTimeout + time.Second)
		require.NoError(t, relay.client.Publish(nil, "new"))
		advanceTime(time.Second)
		relay.client.Unpublish("new", "old")
		for _, isActive := range []bool{true, false} {
			message, err := v1.ReadMessage(stream, v1.ParseAnnounce)
			require.NoError(t, err)
			assert.Equal(t, "old", string(message.Suffix))
			assert.Equal(t, isActive, message.Active)
		}
	})
}

// distantDelay is the one-way delay of the draining relay in startMoveToNearerRelay.
const distantDelay = 150 * time.Millisecond

// startMoveToNearerRelay publishes "live" as a cut of cutDuration to the draining relay begins, and completes
// the move publicationAge later. It returns the announce streams of both relays.
func startMoveToNearerRelay(t *testing.T, publicationAge, cutDuration time.Duration) (client *Client, previous, next transport.Stream) {
	t.Cleanup(func() { advanceTime(time.Minute) })
	distant := transporttest.NewLink(t, transporttest.Options{Delay: distantDelay})
	near := transporttest.NewLink(t, transporttest.Options{Delay: time.Millisecond})
	dialed := make(chan transport.Session, 1)
	dialed <- distant.Dialer
	client, err := startClient(t.Context(), []dialer{func(context.Context, time.Duration, acceptor) (transport.Session, error) { return <-dialed, nil }}, nil, nil)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	requestAnnouncements := func(link *transporttest.Link) transport.Stream {
		stream, err := link.Listener.OpenStream(t.Context())
		require.NoError(t, err)
		(&scriptedRelay{t: t}).send(stream, v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{}))
		return stream
	}
	previous, next = requestAnnouncements(distant), requestAnnouncements(near)
	(&scriptedRelay{t: t, session: distant.Listener}).sendGoaway()
	advanceTime(time.Second)
	if cutDuration > 0 {
		distant.Cut()
		time.AfterFunc(cutDuration, distant.Heal)
	}
	require.NoError(t, client.Publish(nil, "live"))
	advanceTime(publicationAge)
	dialed <- near.Dialer
	return client, previous, next
}

// waitForStart returns the time at which the start of expectedName arrives as the next message.
func waitForStart(t *testing.T, stream transport.Stream, expectedName string) time.Time {
	message, err := v1.ReadMessage(stream, v1.ParseAnnounce)
	require.NoError(t, err)
	require.True(t, message.Active)
	require.Equal(t, expectedName, string(message.Suffix))
	return time.Now()
}

// The relay that gets a start last assigns the higher publication ID.
func TestStartJustBeforeAMoveReachesTheDrainingRelayFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, previous, next := startMoveToNearerRelay(t, 0, 0)
		previousTime := waitForStart(t, previous, "live")
		delay := waitForStart(t, next, "live").Sub(previousTime)
		assert.Positive(t, delay)
		assert.Less(t, delay, 4*distantDelay)
	})
}

func TestMoveDelaysStartsUntilAtMostASecondAfterTheLatestPublish(t *testing.T) {
	for _, publicationAge := range []time.Duration{0, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			_, _, next := startMoveToNearerRelay(t, publicationAge, 5*time.Second)
			deadline := time.Now().Add(time.Second - publicationAge)
			assert.Less(t, waitForStart(t, next, "live").Sub(deadline), 10*time.Millisecond)
		})
	}
}

func TestNameThatEndsWhileAMoveDelaysItsStartIsNotAnnounced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _, next := startMoveToNearerRelay(t, 0, 0)
		advanceTime(distantDelay)
		client.Unpublish("live")
		require.NoError(t, client.Publish(nil, "other"))
		waitForStart(t, next, "other")
	})
}

// The second relay would assign the highest publication ID, and it is draining too.
func TestSessionThatIsReplacedWhileItDelaysItsStartsAnnouncesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, previous, second := startMoveToNearerRelay(t, 0, 0)
		advanceTime(10 * time.Millisecond)
		link := transporttest.NewLink(t, transporttest.Options{Delay: time.Millisecond})
		client.startSession(link.Dialer)
		third, err := link.Listener.OpenStream(t.Context())
		require.NoError(t, err)
		_, err = third.Write(v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{}))
		require.NoError(t, err)
		previousTime := waitForStart(t, previous, "live")
		assert.Positive(t, waitForStart(t, third, "live").Sub(previousTime))
		time.AfterFunc(time.Second, func() { second.CancelRead(transport.CodeCancelled) })
		_, err = v1.ReadMessage(second, v1.ParseAnnounce)
		assert.Error(t, err)
	})
}

func TestRetransmittedStartReachesTheDrainingRelayFirst(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		_, previous, next := startMoveToNearerRelay(t, 0, time.Second)
		if previousTime := waitForStart(t, previous, "live"); !waitForStart(t, next, "live").After(previousTime) {
			violation = errors.New("the next relay had the start before the draining one")
		}
	})
	testsupport.ExpectFailure(t, violation)
}

func TestWatchThatMovesInTheGapOfATakeoverStartsOnlyTheWinner(t *testing.T) {
	runWithProtocol(t, transport.ProtocolClient, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		previousStream, previous := relay.acceptLeasedStream(time.Time{}), *relay
		relay.send(previousStream, encodeRunActive(firstID, otherUnrankedRun), encodeEnded("live"))
		require.Len(t, events.takeItems(), 2)
		relay.start()
		previous.sendGoaway()
		stream := relay.acceptLeasedStream(time.Time{})
		relay.send(previousStream, encodeRunActive(secondID, unrankedRun))
		relay.send(stream, encodeRunActive(firstID, otherUnrankedRun))
		advanceTime(2 * time.Second)
		relay.send(stream, encodeEnded("live"), encodeRunActive(secondID, unrankedRun))
		advanceTime(time.Minute)
		assert.Equal(t, []Event{{"live", true, secondID}}, events.takeItems())
	})
}

func TestWatchKeepsADrainingRelayForANameThatReachesTheNextOneLate(t *testing.T) {
	runWithProtocol(t, transport.ProtocolClient, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		previous := *relay
		relay.send(relay.acceptLeasedStream(time.Time{}), encodeRunActive(firstID, unrankedRun))
		relay.start()
		previous.sendGoaway()
		stream := relay.acceptLeasedStream(time.Time{})
		advanceTime(20 * time.Second)
		relay.send(stream, encodeRunActive(firstID, unrankedRun))
		advanceTime(sessionOverlap)
		assert.Error(t, previous.session.Context().Err())
		assert.Equal(t, []Event{{"live", true, firstID}}, events.takeItems())
	})
}

func TestClientReleasesADrainingRelayOnceTheNextHasFailed(t *testing.T) {
	runWithProtocol(t, transport.ProtocolClient, func(t *testing.T, relay *scriptedRelay) {
		relay.startWatch("")
		relay.send(relay.acceptLeasedStream(time.Time{}), encodeRunActive(firstID, unrankedRun))
		goaway, err := relay.session.OpenStream(t.Context())
		require.NoError(t, err)
		relay.start()
		relay.send(goaway, v1.AppendGoaway([]byte{v1.StreamGoaway}, v1.Goaway{}))
		moveEnd := make(chan struct{})
		go func() {
			_, _ = io.Copy(io.Discard, goaway)
			close(moveEnd)
		}()
		relay.acceptLeasedStream(time.Time{})
		advanceTime(time.Second)
		relay.session.Close(transport.CodeClosed, "")
		closeTime := time.Now()
		select {
		case <-moveEnd:
		case <-time.After(time.Second):
		}
		assert.InDelta(t, 25*time.Millisecond, time.Since(closeTime), float64(24*time.Millisecond))
	})
}
