package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const thirdID = secondID + 1

// returnAfterTakeover follows the end of firstID. It lets another publisher hold the name for a second, and accepts the next subscription to publicationID.
func (r *scriptedRelay) returnAfterTakeover(frames *recorder[Frame], announcements transport.Stream, publicationID, productionID, startGroup uint64) transport.Stream {
	const otherPublishersProduction = 1 << 20
	r.send(announcements, encodeActive("", secondID))
	subscription, request := acceptRequest(r, v1.StreamSubscribe, v1.ParseSubscribe)
	r.confirmReport(subscription, secondID, otherPublishersProduction)
	require.NoError(r.t, r.sendGroup(request, 0, "other").Close())
	advanceTime(time.Second)
	require.Len(r.t, frames.takeItems(), 1)
	r.send(announcements, encodeEnded("", secondID))
	r.send(subscription, v1.AppendSubscribeDrop(nil, v1.SubscribeDrop{FirstGroup: 1, LastGroup: 1, ErrorCode: v1.ReportPublisherLeft}))
	require.NoError(r.t, subscription.Close())
	advanceTime(time.Second)
	r.send(announcements, encodeActive("", publicationID))
	subscription, _ = acceptRequest(r, v1.StreamSubscribe, v1.ParseSubscribe)
	options := v1.Options{Ordered: true, MaxLatencyMilliseconds: v1.MarkerReportConfirmation, StartGroup: startGroup, EndGroup: publicationID}
	r.send(subscription, v1.AppendSubscribeOK(nil, options), v1.AppendSubscribeDrop(nil, v1.SubscribeDrop{LastGroup: productionID, ErrorCode: v1.ReportProduction}))
	return subscription
}

func TestPublicationIsResumedAfterAShortTakeover(t *testing.T) {
	runWithReportedSubscription(t, func(t *testing.T, relay *scriptedRelay, frames *recorder[Frame], announcements, _ transport.Stream) {
		relay.send(announcements, encodeEnded(""))
		relay.returnAfterTakeover(frames, announcements, firstID, 1, 3)
		stream, request := acceptRequest(relay, v1.StreamSubscribe, v1.ParseSubscribe)
		require.EqualValues(t, 1, request.Options.StartGroup)
		relay.confirmReport(stream, firstID, 1)
		relay.sendGroup(request, 0, "first", "missed")
		require.Equal(t, []Frame{{firstID, 0, 0, []byte("first"), true, false}, {firstID, 0, 1, []byte("missed"), false, false}}, frames.takeItems())
	})
}

func TestProductionIsResumedInANewPublicationAfterATakeover(t *testing.T) {
	for _, isDepartureAnnounced := range []bool{false, true} {
		runWithReportedSubscription(t, func(t *testing.T, relay *scriptedRelay, frames *recorder[Frame], announcements, subscription transport.Stream) {
			if isDepartureAnnounced { // As after a restart of the origin.
				relay.endWithoutReport(announcements, subscription)
				advanceTime(media.SettleTimeout / 2)
			} else {
				relay.send(announcements, encodeEnded(""))
			}
			relay.returnAfterTakeover(frames, announcements, thirdID, 1, 3)
			stream, request := acceptRequest(relay, v1.StreamSubscribe, v1.ParseSubscribe)
			require.EqualValues(t, 1, request.Options.StartGroup)
			relay.confirmReport(stream, thirdID, 1)
			relay.sendGroup(request, 0, "first", "missed")
			require.Equal(t, []Frame{{thirdID, 0, 0, []byte("first"), true, false}, {thirdID, 0, 1, []byte("missed"), false, false}}, frames.takeItems())
		})
	}
}

func TestProductionThatContinuesAfterADepartureIsResumedInItsLastGroup(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		relay.startSubscribe("a")
		announcements := relay.acceptAnnounceStream("a")
		relay.send(announcements, encodeActive("", firstID))
		subscription, request := acceptRequest(relay, v1.StreamSubscribe, v1.ParseSubscribe)
		relay.confirmReport(subscription, firstID, 1)
		require.NoError(t, relay.sendGroup(request, 0, "first").Close()) // The origin has completed the open group.
		relay.reportDeparture(announcements, subscription, firstID)
		advanceTime(time.Second)
		relay.send(announcements, encodeActive("", secondID))
		subscription, _ = acceptRequest(relay, v1.StreamSubscribe, v1.ParseSubscribe)
		options := v1.Options{Ordered: true, MaxLatencyMilliseconds: v1.MarkerReportConfirmation, StartGroup: 4, EndGroup: secondID}
		relay.send(subscription, v1.AppendSubscribeOK(nil, options), v1.AppendSubscribeDrop(nil, v1.SubscribeDrop{LastGroup: 1, ErrorCode: v1.ReportProduction}))
		_, request = acceptRequest(relay, v1.StreamSubscribe, v1.ParseSubscribe)
		require.EqualValues(t, 1, request.Options.StartGroup)
	})
}

func TestViewerThatLeavesDuringATakeoverDoesNotFailTheWriterAfterAFailback(t *testing.T) {
	for _, closesClient := range []bool{false, true} {
		runWithRecordRelay(t, func(t *testing.T, relay *recordRelay) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var payloads recorder[string]
			go func() {
				_ = relay.client.Subscribe(ctx, "a", "data", func(frame Frame) { payloads.addItems(string(frame.Payload)) })
			}()
			relay.acceptViewer()
			first := relay.startLog(media.LogHeader{ID: firstID})
			first.writeGroup("first")
			relay.send(relay.announcements, encodeEnded("", firstID))
			relay.startLog(media.LogHeader{ID: firstID + 1<<20}).writeGroup("second") // The higher bits identify another publisher.
			advanceTime(time.Second)
			first.writeGroup("withheld")
			require.Equal(t, []string{"first", "second"}, payloads.takeItems())
			if closesClient {
				relay.client.Close()
			} else {
				cancel()
				advanceTime(time.Second)
			}
			relay.loop.Call(func() {
				returned := relay.node.AddViewer(media.ViewerConfig{Track: media.Track{Broadcast: "a", Name: "data"}})
				returned.SetAnnounced(media.Publication{ID: firstID, Origin: relayID})
			})
			advanceTime(time.Second)
			first.endLog(media.EndLeft, 0)
			var result media.Result
			relay.loop.Call(func() { result = first.writer.GetResult() })
			require.Equal(t, media.ResultComplete, result, "closesClient is %t", closesClient)
		})
	}
}

// The previous relay has announced a winner. The next one has yet to learn of it, and announces the standby.
func TestSubscribeKeepsTheWinnerWhileItsNextRelayLacksTheTakeover(t *testing.T) {
	const winnerID = firstID + 1<<20
	encodeStart := func(publicationID, run uint64) []byte {
		return v1.AppendAnnounce(nil, true, nil, []uint64{publicationID, relayID, run})
	}
	for outcome, expected := range map[string]string{"is announced": "winner", "leaves": "standby", "stays absent": "standby"} {
		runWithRecordRelay(t, func(t *testing.T, relay *recordRelay) {
			frames := relay.startSubscribe("a")
			acceptSession := func() transport.Stream {
				relay.serveRecords()
				stream, _ := acceptRequest(relay.scriptedRelay, v1.StreamLeasedAnnounce, v1.ParseAnnounceRequest)
				return stream
			}
			takePayloads := func() (payloads []string) {
				for _, frame := range frames.takeItems() {
					payloads = append(payloads, string(frame.Payload))
				}
				return payloads
			}
			standby, winner := relay.addLog(media.LogHeader{ID: firstID}), relay.addLog(media.LogHeader{ID: winnerID})
			previousStream, previous := acceptSession(), *relay.scriptedRelay
			relay.send(previousStream, encodeStart(winnerID, unrankedRun))
			winner.writeGroup("first")
			relay.start()
			previous.sendGoaway()
			stream := acceptSession()
			relay.send(stream, encodeStart(firstID, otherUnrankedRun))
			advanceTime(500 * time.Millisecond)
			standby.writeGroup("hidden")
			winner.writeGroup("last")
			require.Equal(t, []string{"first", "last"}, takePayloads())

			switch outcome {
			case "is announced":
				relay.send(stream, encodeEnded(""), encodeStart(winnerID, unrankedRun))
			case "leaves":
				winner.endLog(media.EndLeft, 0)
				relay.send(previousStream, encodeEnded("", winnerID))
			}
			advanceTime(reconnectGrace + time.Second)
			frames.takeItems()
			if standby.writeGroup("standby"); outcome != "leaves" {
				winner.writeGroup("winner")
			}
			require.Equal(t, []string{expected}, takePayloads(), "the winner %s", outcome)
		})
	}
}
