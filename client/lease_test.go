package client

import (
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const otherOriginID = relayID + 1

// leasedStream reports twice a second. Each publisher of otherOriginID is heard all the time, and those of relayID until silenceTime.
type leasedStream struct {
	transport.Stream
	silenceTime atomic.Pointer[time.Time]
	isStalled   atomic.Bool
	// firstSilenceTime, unless nil, is the lease of the publication firstID of relayID.
	firstSilenceTime atomic.Pointer[time.Time]
}

// acceptLeasedStream returns after the first report. silenceTime is zero for none.
func (r *scriptedRelay) acceptLeasedStream(silenceTime time.Time) *leasedStream {
	stream, _ := acceptRequest(r, v1.StreamLeasedAnnounce, v1.ParseAnnounceRequest)
	s := &leasedStream{Stream: stream}
	s.silenceTime.Store(&silenceTime)
	go func() {
		reading, err := v1.ReadVarint(stream)
		for clockStart := time.Now().Add(-time.Duration(reading) * time.Millisecond); err == nil && r.t.Context().Err() == nil; time.Sleep(500 * time.Millisecond) {
			report := v1.LeaseReport{ClientMilliseconds: uint64(time.Since(clockStart).Milliseconds()), Leases: []v1.Lease{{OriginID: relayID}, {OriginID: otherOriginID}}}
			if silenceTime := *s.silenceTime.Load(); !silenceTime.IsZero() {
				report.Leases[0].AgeMilliseconds = uint64(time.Since(silenceTime).Milliseconds())
			}
			if silenceTime := s.firstSilenceTime.Load(); silenceTime != nil {
				report.Leases = slices.Insert(report.Leases, 0, v1.Lease{
					OriginID: relayID, PublicationID: firstID, AgeMilliseconds: uint64(time.Since(*silenceTime).Milliseconds()),
				})
			}
			if !s.isStalled.Load() {
				_, err = stream.Write(v1.AppendLeaseReport(nil, report))
			}
		}
	}()
	advanceTime(10 * time.Millisecond)
	return s
}

// encodeLiveActive returns the start of "live" from otherOriginID.
func encodeLiveActive() []byte {
	return v1.AppendAnnounce(nil, true, []byte("live"), []uint64{firstID, otherOriginID})
}

func TestWatchIsNeverStaleWhenItsRelayFailsBeforeTheEnd(t *testing.T) {
	for failureDelay := time.Duration(0); failureDelay <= 4500*time.Millisecond; failureDelay += 300 * time.Millisecond {
		runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
			events := relay.startWatch("")
			stream := relay.acceptLeasedStream(time.Time{})
			relay.send(stream, encodeActive("left", firstID))
			advanceTime(time.Minute)
			departureTime := time.Now()
			stream.silenceTime.Store(&departureTime)
			advanceTime(failureDelay)
			stream.isStalled.Store(true)
			assert.Equal(t, []Event{{"left", true, firstID}}, events.takeItems())
			advanceTime(time.Until(departureTime.Add(staleLimit)))
			assert.Equal(t, []Event{{"left", false, firstID}}, events.takeItems(), "failure after %v", failureDelay)
		})
	}
}

func TestWatchEndsOnlyTheOriginWhoseLeaseHasEnded(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		departureTime := time.Now()
		relay.send(relay.acceptLeasedStream(departureTime), encodeActive("left", firstID), encodeLiveActive())
		require.Len(t, events.takeItems(), 2)
		advanceTime(4400 * time.Millisecond)
		relay.restartAfter(time.Second)
		// The next relay is stale, but the client has ended the name already.
		relay.send(relay.acceptLeasedStream(departureTime.Add(time.Millisecond)), encodeActive("left", firstID), encodeLiveActive())
		advanceTime(time.Minute)
		assert.Equal(t, []Event{{"left", false, firstID}}, events.takeItems())
	})
}

func TestWatchStartsALostPublicationOnceItsPublisherIsHeardAtTheNextRelay(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		stream := relay.acceptLeasedStream(time.Time{})
		relay.send(stream, encodeActive("left", firstID), encodeLiveActive())
		departureTime := time.Now()
		relay.send(stream, encodeEnded("left"), encodeEnded("live"))
		require.Len(t, events.takeItems(), 4)

		relay.restartAfter(0)
		stream = relay.acceptLeasedStream(departureTime)
		relay.send(stream, encodeActive("left", firstID), encodeLiveActive())
		advanceTime(500 * time.Millisecond)
		assert.Equal(t, []Event{{"live", true, firstID}}, events.takeItems())
		advanceTime(time.Minute)
		assert.Empty(t, events.takeItems())
	})
}

func TestWatchStartsAgainAfterAStallLongerThanTheLease(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		stream := relay.acceptLeasedStream(time.Time{})
		relay.send(stream, encodeLiveActive())
		stream.isStalled.Store(true)
		advanceTime(6 * time.Second)
		stream.isStalled.Store(false)
		advanceTime(time.Second)
		assert.Equal(t, []Event{{"live", true, firstID}, {"live", false, firstID}, {"live", true, firstID}}, events.takeItems())
	})
}

func TestWatchEndsOnlyThePublicationWhoseOwnLeaseHasEnded(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		stream := relay.acceptLeasedStream(time.Time{})
		relay.send(stream, encodeActive("silent", firstID), encodeActive("live", secondID))
		require.Len(t, events.takeItems(), 2)
		stream.firstSilenceTime.Store(new(time.Now()))
		advanceTime(staleLimit + inputPause)
		assert.Equal(t, []Event{{"silent", false, firstID}}, events.takeItems())
		advanceTime(time.Minute)
		assert.Empty(t, events.takeItems())
		stream.firstSilenceTime.Store(nil)
		advanceTime(time.Second)
		assert.Equal(t, []Event{{"silent", true, firstID}}, events.takeItems())
	})
}

// With one call per report, a handler that is slower than the reports would never catch up.
func TestBacklogOfLeaseReportsCausesFewWatchHandlerCalls(t *testing.T) {
	const reportCount = 100
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		var callCount, eventCount atomic.Int64
		go func() {
			_ = relay.client.Watch(t.Context(), "", func(events []Event) {
				callCount.Add(1)
				eventCount.Add(int64(len(events)))
			})
		}()
		var backlog []byte
		for index := range reportCount {
			backlog = v1.AppendLeaseReport(append(backlog, encodeActive(strconv.Itoa(index), firstID)...), v1.LeaseReport{Leases: []v1.Lease{{OriginID: relayID}}})
		}
		relay.send(relay.acceptLeasedStream(time.Time{}), backlog)
		assert.EqualValues(t, reportCount, eventCount.Load())
		assert.Less(t, callCount.Load(), int64(reportCount/10))
	})
}

// The next relay has missed the takeover, and its standby crashes while the client still shows the winner.
func TestWatchStartsNoHeldPublicationOnEvidenceFromBeforeALaterEnd(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		relay.send(relay.acceptLeasedStream(time.Time{}), encodeActive("a", firstID), encodeEnded("a"), encodeActive("a", secondID))
		require.Len(t, events.takeItems(), 3)
		advanceTime(2 * time.Second)

		relay.restartAfter(0)
		stream := relay.acceptLeasedStream(time.Now())
		stream.isStalled.Store(true)
		relay.send(stream, encodeActive("a", firstID))
		for len(events.takeItems()) == 0 {
			advanceTime(100 * time.Millisecond)
		}
		stream.isStalled.Store(false)
		advanceTime(time.Minute)
		assert.Empty(t, events.takeItems())
	})
}

// The next relay announces another publication, so the client itself ends the name.
func TestWatchReplacesAPublicationOnlyOnEvidenceFromAfterItsEnd(t *testing.T) {
	for hasPublisherLeft, expected := range map[bool][]Event{false: {{"a", false, firstID}, {"a", true, secondID}}, true: {{"a", false, firstID}}} {
		runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
			events := relay.startWatch("")
			relay.send(relay.acceptLeasedStream(time.Time{}), encodeActive("a", firstID))
			require.Len(t, events.takeItems(), 1)

			relay.restartAfter(0)
			var silenceTime time.Time
			if hasPublisherLeft {
				silenceTime = time.Now()
			}
			relay.send(relay.acceptLeasedStream(silenceTime), encodeActive("a", secondID))
			advanceTime(time.Second)
			assert.Equal(t, expected, events.takeItems())
		})
	}
}

// encodeRunActive returns the start of "live" on a stream that states runs.
func encodeRunActive(publicationID, run uint64) []byte {
	return v1.AppendAnnounce(nil, true, []byte("live"), []uint64{publicationID, relayID, run})
}

// The runs of two publishers, as the mark of a first start and of a continuation.
const (
	unrankedRun, continuedRun           = 4, 5
	otherUnrankedRun, otherContinuedRun = 8, 9
)

// The publisher has moved and then left. The next relay lacks that end, and falls back to the publication from before the move.
func TestWatchStartsNoEarlierPublicationAfterAnEndThatOnlyThePreviousRelayHad(t *testing.T) {
	runWithProtocol(t, transport.ProtocolClient, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		previousStream, previous := relay.acceptLeasedStream(time.Time{}), *relay
		relay.send(previousStream, encodeRunActive(firstID, unrankedRun))
		relay.start()
		previous.sendGoaway()
		stream := relay.acceptLeasedStream(time.Now())
		relay.send(stream, encodeRunActive(firstID, unrankedRun))
		relay.send(previousStream, encodeEnded("live", secondID))
		relay.send(stream, encodeRunActive(secondID, continuedRun), encodeRunActive(firstID, unrankedRun))
		advanceTime(time.Minute)
		assert.Equal(t, []Event{{"live", true, firstID}, {"live", false, firstID}}, events.takeItems())
	})
}

func TestWatchWaitsForTheWinnerAfterARestartedRelayHasRestoredTheRankOfAStandby(t *testing.T) {
	runWithProtocol(t, transport.ProtocolClient, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		relay.send(relay.acceptLeasedStream(time.Time{}), encodeRunActive(secondID, unrankedRun))
		relay.restartAfter(0)
		stream := relay.acceptLeasedStream(time.Time{})
		relay.send(stream, encodeRunActive(secondID+1, otherUnrankedRun), encodeRunActive(firstID, otherContinuedRun))
		advanceTime(time.Second)
		relay.send(stream, encodeEnded("live"), encodeRunActive(secondID, unrankedRun))
		advanceTime(time.Minute)
		assert.Equal(t, []Event{{"live", true, secondID}}, events.takeItems())
	})
}

func TestWatchKeepsTheWinnerWhileItsNextRelayLacksTheTakeover(t *testing.T) {
	for hasWinnerLeft, expected := range map[bool][]Event{false: nil, true: {{"live", false, secondID}, {"live", true, firstID}}} {
		runWithProtocol(t, transport.ProtocolClient, func(t *testing.T, relay *scriptedRelay) {
			events := relay.startWatch("")
			previousStream, previous := relay.acceptLeasedStream(time.Time{}), *relay
			relay.send(previousStream, encodeRunActive(secondID, unrankedRun))
			require.Len(t, events.takeItems(), 1)
			relay.start()
			previous.sendGoaway()
			stream := relay.acceptLeasedStream(time.Time{})
			relay.send(stream, encodeRunActive(firstID, otherUnrankedRun))
			advanceTime(time.Second)
			if hasWinnerLeft {
				relay.send(previousStream, encodeEnded("live", secondID))
			} else {
				relay.send(stream, encodeEnded("live"), encodeRunActive(secondID, unrankedRun))
			}
			advanceTime(time.Second)
			assert.Equal(t, expected, events.takeItems())
		})
	}
}
