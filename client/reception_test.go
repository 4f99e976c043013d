package client

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/outcome"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// firstRequest is the first subscription to a track. It follows the tunnel that the relay refuses.
var firstRequest = v1.Subscribe{ID: 1}

// serveReportedGroup accepts a subscription with a delivery report, and sends payloads as the unfinished group 0.
func (r *scriptedRelay) serveReportedGroup(publicationID, productionID uint64, payloads ...string) transport.Stream {
	stream, request := acceptRequest(r, v1.StreamSubscribe, v1.ParseSubscribe)
	r.confirmReport(stream, publicationID, productionID)
	if len(payloads) > 0 {
		r.sendGroup(request, 0, payloads...)
	}
	return stream
}

func (r *scriptedRelay) confirmReport(stream transport.Stream, publicationID, productionID uint64) {
	options := v1.Options{Ordered: true, MaxLatencyMilliseconds: v1.MarkerReportConfirmation, StartGroup: 1, EndGroup: publicationID}
	r.send(stream, v1.AppendSubscribeOK(nil, options), v1.AppendSubscribeDrop(nil, v1.SubscribeDrop{LastGroup: productionID, ErrorCode: v1.ReportProduction}))
}

// endWithoutReport ends the publication firstID, and refuses each resumption.
func (r *scriptedRelay) endWithoutReport(announcements, subscription transport.Stream) {
	r.send(announcements, encodeEnded("", firstID))
	transport.ResetStream(subscription, transport.CodeNoRoute)
	r.acceptsResumptions = true
	defer func() { r.acceptsResumptions = false }()
	for range 4 {
		stream, request := acceptRequest(r, v1.StreamSubscribe, v1.ParseSubscribe)
		require.EqualValues(r.t, firstID, request.Options.EndGroup)
		transport.ResetStream(stream, transport.CodeNoRoute)
	}
}

// reportDeparture ends a subscription that has had no group, and its publication.
func (r *scriptedRelay) reportDeparture(announcements, subscription transport.Stream, publicationID uint64) {
	r.send(announcements, encodeEnded("", publicationID))
	r.send(subscription, v1.AppendSubscribeDrop(nil, v1.SubscribeDrop{ErrorCode: v1.ReportPublisherLeft}))
	require.NoError(r.t, subscription.Close())
}

func runWithReportedSubscription(t *testing.T, test func(t *testing.T, relay *scriptedRelay, frames *recorder[Frame], announcements, subscription transport.Stream)) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		frames := relay.startSubscribe("a")
		announcements := relay.acceptAnnounceStream("a")
		relay.send(announcements, encodeActive("", firstID))
		subscription := relay.serveReportedGroup(firstID, 1, "first")
		require.Len(t, frames.takeItems(), 1)
		test(t, relay, frames, announcements, subscription)
	})
}

func TestSubscribeFailsIfNoPublicationFollowsAnUnconfirmedEnd(t *testing.T) {
	runWithReportedSubscription(t, func(t *testing.T, relay *scriptedRelay, frames *recorder[Frame], announcements, subscription transport.Stream) {
		relay.endWithoutReport(announcements, subscription)
		advanceTime(media.SettleTimeout)
		require.Len(t, frames.result, 1)
		require.ErrorIs(t, <-frames.result, ErrFramesMissing)
	})
}

// The origin has version 0.3, and is paused while its publisher crashes. It then reports the timeout of that session as a departure.
func TestSubscribeFailsIfThePreviousReleaseReportsALostPublisherAsDeparted(t *testing.T) {
	var violation error
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		frames := relay.startSubscribe("a")
		announcements := relay.acceptAnnounceStream("a")
		relay.send(announcements, encodeActive("", firstID))
		subscription := relay.serveReportedGroup(firstID, 1)
		group := relay.sendGroup(firstRequest, 0, "first")
		relay.send(announcements, encodeEnded("")) // The lease has expired.
		advanceTime(2 * time.Second)
		require.NoError(t, group.Close())
		relay.send(subscription, v1.AppendSubscribeDrop(nil, v1.SubscribeDrop{FirstGroup: 1, LastGroup: 1, ErrorCode: v1.ReportPublisherLeft}))
		require.NoError(t, subscription.Close())
		require.Len(t, frames.takeItems(), 1)
		if advanceTime(time.Minute); len(frames.result) == 0 {
			violation = errors.New("the call has no result a minute after the loss of its publisher")
		}
	})
	testsupport.ExpectFailure(t, violation)
}

func TestSubscribeFollowsARestartAfterAnUnconfirmedEndButReportsNoSuccess(t *testing.T) {
	runWithReportedSubscription(t, func(t *testing.T, relay *scriptedRelay, frames *recorder[Frame], announcements, subscription transport.Stream) {
		relay.endWithoutReport(announcements, subscription)
		advanceTime(media.SettleTimeout / 2)
		relay.send(announcements, encodeActive("", secondID))
		stream, request := acceptRequest(relay, v1.StreamSubscribe, v1.ParseSubscribe)
		relay.send(stream, v1.AppendSubscribeOK(nil, v1.Options{StartGroup: 1, EndGroup: secondID}))
		relay.sendGroup(request, 0, "second")
		advanceTime(time.Minute)
		require.Len(t, frames.takeItems(), 1)
		require.Empty(t, frames.result)
		require.NoError(t, stream.Close())
		require.ErrorContains(t, <-frames.result, "lost before a restart")
	})
}

func TestSubscribeFailsIfThePublicationThatTookOverEndsBeforeItsAcceptance(t *testing.T) {
	runWithReportedSubscription(t, func(t *testing.T, relay *scriptedRelay, frames *recorder[Frame], announcements, _ transport.Stream) {
		relay.send(announcements, encodeEnded(""), encodeActive("", secondID), encodeEnded("", secondID))
		advanceTime(media.SettleTimeout)
		require.Len(t, frames.result, 1)
		require.ErrorIs(t, <-frames.result, ErrFramesMissing)
	})
}

func TestSubscribeKeepsWaitingAfterAReportedDeparture(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		frames := relay.startSubscribe("a")
		announcements := relay.acceptAnnounceStream("a")
		relay.send(announcements, encodeActive("", firstID))
		relay.reportDeparture(announcements, relay.serveReportedGroup(firstID, 1), firstID)
		advanceTime(time.Hour)
		require.Empty(t, frames.result)
	})
}

func TestFrameIsRepeatedOnlyWithinOneProduction(t *testing.T) {
	for productionID, isRepeated := range map[uint64]bool{1: true, 1 << 20: false} {
		runWithReportedSubscription(t, func(t *testing.T, relay *scriptedRelay, frames *recorder[Frame], announcements, _ transport.Stream) {
			relay.send(announcements, encodeEnded(""), encodeActive("", secondID))
			relay.serveReportedGroup(secondID, productionID, "first", "second")
			advanceTime(media.UnansweredSuccessorDelay)
			require.Equal(t, []Frame{{secondID, 0, 0, []byte("first"), isRepeated, false}, {secondID, 0, 1, []byte("second"), false, false}}, frames.takeItems())
		})
	}
}

func TestRefusalAtALimitIsRetriedOnlyJustAfterARestart(t *testing.T) {
	for _, code := range []transport.ErrorCode{transport.CodeOverloaded, transport.CodeLimitExceeded} {
		runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
			frames := relay.startSubscribe("a")
			announcements := relay.acceptAnnounceStream("a")
			relay.send(announcements, encodeActive("", firstID))
			relay.acceptSubscription(0)
			relay.send(announcements, encodeEnded("", firstID), encodeActive("", secondID))
			restartTime := time.Now()
			for len(frames.result) == 0 {
				stream, _ := acceptRequest(relay, v1.StreamSubscribe, v1.ParseSubscribe)
				stream.CancelWrite(code)
				advanceTime(50 * time.Millisecond)
			}
			require.InDelta(t, outcome.OverlapTimeout, time.Since(restartTime), float64(time.Second))
		})
	}
}

func TestNextRelayIsAskedForTheLastFramesOfAPublicationThatItHasReplaced(t *testing.T) {
	runWithReportedSubscription(t, func(t *testing.T, relay *scriptedRelay, frames *recorder[Frame], _, _ transport.Stream) {
		relay.restartAfter(500 * time.Millisecond)
		relay.send(relay.acceptAnnounceStream("a"), encodeActive("", secondID))
		relay.acceptsResumptions = true
		var namedIDs []uint64
		for len(namedIDs) < 8 && !slices.Contains(namedIDs, firstID) {
			stream, request := acceptRequest(relay, v1.StreamSubscribe, v1.ParseSubscribe)
			relay.confirmReport(stream, secondID, 2)
			namedIDs = append(namedIDs, request.Options.EndGroup)
		}
		require.Subset(t, namedIDs, []uint64{0, firstID})
		require.Empty(t, frames.result)
	})
}

func TestFramesAfterATakeoverFillTheGapBeforeTheNextSubscriptionToTheirProduction(t *testing.T) {
	runWithReportedSubscription(t, func(t *testing.T, relay *scriptedRelay, frames *recorder[Frame], announcements, _ transport.Stream) {
		relay.send(announcements, encodeEnded(""), encodeActive("", secondID))
		relay.sendGroup(firstRequest, 1, "held")
		stream, request := acceptRequest(relay, v1.StreamSubscribe, v1.ParseSubscribe)
		relay.confirmReport(stream, secondID, 1)
		relay.sendGroup(request, 2, "next")
		actual := slices.DeleteFunc(frames.takeItems(), func(frame Frame) bool { return frame.IsRepeated })
		require.Equal(t, []Frame{{firstID, 1, 0, []byte("held"), false, false}, {secondID, 2, 0, []byte("next"), false, false}}, actual)
	})
}

func TestLaterProductionOfTheSamePublisherShowsThatTheReplacedTrackHasEnded(t *testing.T) {
	runWithReportedSubscription(t, func(t *testing.T, relay *scriptedRelay, frames *recorder[Frame], announcements, _ transport.Stream) {
		relay.send(announcements, encodeEnded(""), encodeActive("", secondID))
		relay.serveReportedGroup(secondID, 2, "next")
		relay.sendGroup(firstRequest, 1, "last")
		require.Equal(t, []Frame{{firstID, 1, 0, []byte("last"), false, false}}, frames.takeItems())
	})
}

// completeTrack sends the only group of a subscription, and the report of a completion.
func (r *scriptedRelay) completeTrack(subscription transport.Stream, request v1.Subscribe, sequence uint64) {
	require.NoError(r.t, r.sendGroup(request, sequence, "first").Close())
	r.send(subscription, v1.AppendSubscribeDrop(nil, v1.SubscribeDrop{FirstGroup: sequence, LastGroup: sequence, ErrorCode: v1.ReportSent}))
	r.send(subscription, v1.AppendSubscribeDrop(nil, v1.SubscribeDrop{FirstGroup: 1, LastGroup: sequence + 1, ErrorCode: v1.ReportCompleted}))
	_ = subscription.Close() // The viewer may have returned.
}

func TestOutageBeforeTheFirstFrameFailsSubscribeOnlyIfItSkippedGroups(t *testing.T) {
	for resumedSequence, expectedError := range map[uint64]error{0: nil, 1: ErrFramesMissing} {
		runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
			frames := relay.startSubscribe("a")
			announcements := relay.acceptAnnounceStream("a")
			relay.send(announcements, encodeActive("", firstID))
			subscription := relay.serveReportedGroup(firstID, 1)
			relay.send(announcements, encodeEnded(""))
			transport.ResetStream(subscription, transport.CodeNoRoute)
			advanceTime(10 * time.Second)
			relay.send(announcements, encodeActive("", firstID))
			stream, request := acceptRequest(relay, v1.StreamSubscribe, v1.ParseSubscribe)
			require.EqualValues(t, 0+1, request.Options.StartGroup)
			if relay.confirmReport(stream, firstID, 1); resumedSequence > 0 {
				relay.send(stream, v1.AppendSubscribeDrop(nil, v1.SubscribeDrop{ErrorCode: v1.ReportLost}))
			}
			relay.completeTrack(stream, request, resumedSequence)
			require.ErrorIs(t, <-frames.result, expectedError)
		})
	}
}

func TestCompletionFailsAfterAnInterruptedProduction(t *testing.T) {
	for productionID, expectedError := range map[uint64]error{1: nil, 2: ErrDeliveryUnknown} {
		runWithReportedSubscription(t, func(t *testing.T, relay *scriptedRelay, frames *recorder[Frame], announcements, subscription transport.Stream) {
			relay.send(announcements, encodeEnded(""))
			transport.ResetStream(subscription, transport.CodeNoRoute)
			advanceTime(3 * time.Second)
			relay.send(announcements, encodeActive("", secondID))
			stream, request := acceptRequest(relay, v1.StreamSubscribe, v1.ParseSubscribe)
			relay.confirmReport(stream, secondID, productionID)
			relay.completeTrack(stream, request, 0)
			require.ErrorIs(t, <-frames.result, expectedError, "production %d", productionID)
		})
	}
}

func TestReturningPublicationIsResumedAtItsFirstIncompleteGroup(t *testing.T) {
	for _, outage := range []time.Duration{0, 6 * time.Second} {
		runWithReportedSubscription(t, func(t *testing.T, relay *scriptedRelay, frames *recorder[Frame], announcements, subscription transport.Stream) {
			relay.sendGroup(firstRequest, 1, "overtaking")
			require.Len(t, frames.takeItems(), 1)
			relay.send(announcements, encodeEnded(""))
			transport.ResetStream(subscription, transport.CodeNoRoute)
			advanceTime(outage)
			relay.send(announcements, encodeActive("", firstID))
			stream, request := acceptRequest(relay, v1.StreamSubscribe, v1.ParseSubscribe)
			require.EqualValues(t, 1, request.Options.StartGroup)
			relay.confirmReport(stream, firstID, 1)
			relay.sendGroup(request, 0, "first", "missed")
			relay.sendGroup(request, 1, "overtaking")
			require.Equal(t, []Frame{{firstID, 0, 1, []byte("missed"), false, false}}, frames.takeItems())
		})
	}
}

func TestRestartAtAnotherImplementationIsNoLoss(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		frames := relay.startSubscribe("a")
		announcements := relay.acceptAnnounceStream("a")
		relay.send(announcements, encodeActive("", firstID))
		relay.serveGroup(0, "first")
		relay.send(announcements, encodeEnded(""), encodeActive("", secondID))
		stream, _ := relay.serveGroup(5, "second")
		require.NoError(t, stream.Close())
		require.NoError(t, <-frames.result)
	})
}

// acceptUnreportedSubscription answers like an earlier release, with the start group option startGroup.
func (r *scriptedRelay) acceptUnreportedSubscription(publicationID, startGroup uint64) (transport.Stream, v1.Subscribe) {
	stream, request := acceptRequest(r, v1.StreamSubscribe, v1.ParseSubscribe)
	r.send(stream, v1.AppendSubscribeOK(nil, v1.Options{StartGroup: startGroup, EndGroup: publicationID}))
	return stream, request
}
