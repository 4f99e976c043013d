package media

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

const (
	handoverObjectCount = 100
	handoverObjectBytes = 1000
)

// handover is a publisher, an origin with one or two event loops, an edge and a viewer. The publisher exits as soon as it has a result.
type handover struct {
	*testPath
	relays []*testNode // From the publisher to the viewer.
}

func newHandover(t *testing.T, loopCount int, isOrdered bool, preferences Preferences) *handover {
	h := &handover{testPath: &testPath{testMesh: &testMesh{TB: t}}}
	h.origin = h.addRelay()
	if h.relays = []*testNode{h.origin}; loopCount > 1 {
		h.relays = append(h.relays, h.origin.addLoop())
	}
	h.edge = h.addRelay()
	h.peerLink, h.publisher = h.edge.routeThrough(h.relays[loopCount-1]), h.addPublisher(h.origin, 1)
	h.relays, h.publisher.header.Properties.IsOrdered = append(h.relays, h.edge), isOrdered
	h.viewer = h.addEdgeViewer(ViewerConfig{Preferences: preferences})
	return h
}

func (h *handover) limitLogBytes(maxLogBytes int) {
	for _, n := range h.relays {
		n.config.MaxLogBytes = maxLogBytes
	}
}

func (h *handover) writeTrack() {
	h.publisher.writeGroups(handoverObjectCount/2, handoverObjectBytes)
	h.publisher.End(EndCompleted, 0)
	h.publisher.source.Close()
	h.advanceAndExit(0)
}

func (h *handover) advanceAndExit(duration time.Duration) {
	for endTime := h.now + duration; ; h.now += testStep {
		if h.runUntilIdle(); h.publisher.GetResult() != ResultPending && !h.publisher.link.isClosed {
			h.publisher.link.closeLink(false)
			h.origin.routes[h.publisher.publication.ID] = Route{HasEnded: true}
		}
		if h.now >= endTime {
			return
		}
	}
}

// sendSlowly lets sender, which holds its records, send one per interval until the viewer has a result.
func (h *handover) sendSlowly(sender *linkEnd, interval time.Duration) {
	for range 3 * handoverObjectCount {
		for id := range sender.lastSubscriptionID {
			if delivery, isFound := sender.TakeDelivery(id + 1); isFound {
				require.NoError(h, sender.remote.HandleRecord(delivery.Subscription, delivery.Record))
			}
		}
		if h.advanceAndExit(interval); len(h.viewer.listEvents(EventResult)) > 0 {
			return
		}
	}
}

func (h *handover) requireDelivery() {
	h.advanceAndExit(RetryInterval)
	require.Equal(h, makeReception(handoverObjectCount, ResultComplete), h.viewer.getReception())
	require.Equal(h, ResultComplete, h.publisher.GetResult())
}

// runForEachBottleneck runs test with a sender that holds its records: that of the peer link, or of the viewer's link.
func runForEachBottleneck(t *testing.T, test func(h *handover, sender *linkEnd)) {
	for _, loopCount := range []int{1, 2} {
		for _, isOrdered := range []bool{false, true} {
			for index, link := range []string{"peer", "viewer"} {
				t.Run(fmt.Sprintf("loops=%d,ordered=%t,link=%s", loopCount, isOrdered, link), func(t *testing.T) {
					h := newHandover(t, loopCount, isOrdered, Preferences{})
					sender := []*linkEnd{h.peerLink.remote, h.viewer.link.remote}[index]
					sender.holdsRecords = true
					test(h, sender)
				})
			}
		}
	}
}

// With an interval of a second, the viewer reads one refetched window for longer than SettleTimeout.
func TestPublisherStaysWhileAViewerFetchesWhatTheOriginHasEvicted(t *testing.T) {
	for _, interval := range []time.Duration{testStep, time.Second} {
		runForEachBottleneck(t, func(h *handover, sender *linkEnd) {
			h.limitLogBytes(40 * handoverObjectBytes)
			h.writeTrack()
			h.sendSlowly(sender, interval)
			h.requireDelivery()
		})
	}
}

func TestPublisherFailsIfAStalledViewerNeedsWhatTheOriginHasEvicted(t *testing.T) {
	runForEachBottleneck(t, func(h *handover, _ *linkEnd) {
		h.limitLogBytes(10 * handoverObjectBytes)
		h.writeTrack()
		h.advanceAndExit(SettleTimeout + 3*RetryInterval)
		require.Equal(h, ResultUnknown, h.publisher.GetResult())
	})
}

// The origin has the same input if a viewer still waits behind the silent relay, and then loses the evicted objects.
func TestOrderedLogIsConfirmedLongAfterAViewerHasLeftItsCrashedRelay(t *testing.T) {
	h := newHandover(t, 1, true, Preferences{})
	h.addViewer(h.origin, h.publisher.publication, ViewerConfig{})
	h.peerLink.isBlocked, h.peerLink.remote.isBlocked = true, true
	h.viewer.Close()
	h.limitLogBytes(10 * handoverObjectBytes)
	h.publisher.writeGroups(int(2*Retention/testStep), handoverObjectBytes)
	h.peerLink.closeLink(true)
	h.advanceTime(Retention)
	h.writeTrack()
	h.advanceAndExit(SettleTimeout)
	var violation error
	if result := h.publisher.GetResult(); result != ResultComplete {
		violation = fmt.Errorf("the result of the writer is %v, although its only viewer has every object", result)
	}
	testsupport.ExpectFailure(t, violation)
}

func TestOriginKeepsAnAcknowledgedLogWhileItIsBeingRead(t *testing.T) {
	runForEachBottleneck(t, func(h *handover, sender *linkEnd) {
		h.writeTrack()
		require.Equal(h, ResultComplete, h.publisher.GetResult())
		h.advanceAndExit(RetryInterval)
		for _, n := range h.relays {
			n.SetMaxBytes(10 * handoverObjectBytes)
		}
		h.sendSlowly(sender, 4*testStep)
		h.requireDelivery()
		require.LessOrEqual(h, h.origin.GetStatistics().CachedBytes, 10*handoverObjectBytes)
	})
}

func TestOriginWithAFullCacheKeepsThePublisher(t *testing.T) {
	runForEachBottleneck(t, func(h *handover, sender *linkEnd) {
		h.origin.SetMaxBytes(2 * handoverObjectCount * handoverObjectBytes)
		h.writeTrack()
		require.Equal(h, ResultPending, h.publisher.GetResult())
		h.sendSlowly(sender, testStep)
		h.requireDelivery()
	})
}

func TestDrainingOriginKeepsThePublisherForASlowSubscriber(t *testing.T) {
	runForEachBottleneck(t, func(h *handover, sender *linkEnd) {
		h.origin.SetDraining()
		h.writeTrack()
		h.advanceAndExit(2 * maxAcknowledgementDelay)
		require.Equal(h, ResultPending, h.publisher.GetResult())
		h.sendSlowly(sender, testStep)
		h.requireDelivery()
	})
}

func TestPublisherStaysWhileAViewerOfATrimmedLogChangesItsRoute(t *testing.T) {
	for _, outage := range []time.Duration{0, 10 * time.Second} {
		h := newHandover(t, 2, true, Preferences{})
		sender := h.viewer.link.remote
		sender.holdsRecords = true
		h.limitLogBytes(40 * handoverObjectBytes)
		h.writeTrack()
		if h.advanceAndExit(RetryInterval); outage > 0 {
			h.peerLink.closeLink(true)
		}
		h.advanceAndExit(outage)
		h.edge.routeThrough(h.relays[1])
		h.sendSlowly(sender, time.Second)
		h.requireDelivery()
	}
}

func TestStalledViewerWithAMaximumLatencyDoesNotFailThePublisher(t *testing.T) {
	h := newHandover(t, 2, false, Preferences{MaxLatency: MaxSuccessorDelay})
	h.viewer.link.remote.holdsRecords = true
	h.limitLogBytes(10 * handoverObjectBytes)
	h.writeTrack()
	h.advanceAndExit(maxAcknowledgementDelay + RetryInterval)
	require.Equal(t, ResultComplete, h.publisher.GetResult())
}

func TestStalledConsumerOfAnOrderedLogLosesNothingAndDelaysNoPublisher(t *testing.T) {
	h := newHandover(t, 2, true, Preferences{})
	h.viewer.isStalled = true
	h.limitLogBytes(10 * handoverObjectBytes)
	h.publisher.writeGroups(10, handoverObjectBytes)
	h.advanceTime(2 * maxBacklogAge)
	h.writeTrack()
	h.advanceAndExit(RetryInterval)
	require.Equal(t, ResultComplete, h.publisher.GetResult())
	h.advanceTime(2 * maxBacklogAge)
	h.viewer.isStalled = false
	h.runUntilIdle()
	require.Equal(t, makeReception(20+handoverObjectCount, ResultComplete), h.viewer.getReception())
}

func TestPublisherFailsIfAViewerOfAnOrderedLogFallsBehindItsRetention(t *testing.T) {
	h := newHandover(t, 2, true, Preferences{})
	h.viewer.link.remote.holdsRecords = true
	h.limitLogBytes(10 * handoverObjectBytes)
	h.publisher.writeGroups(20, handoverObjectBytes)
	h.advanceTime(Retention + 2*RetryInterval)
	h.viewer.link.remote.holdsRecords = false
	h.writeTrack()
	h.advanceAndExit(RetryInterval)
	require.True(t, slices.Contains(h.viewer.getReception().results, ResultMissing))
	require.Equal(t, ResultMissing, h.publisher.GetResult())
}

func TestOriginDoesNotMakeRoomForAnOfferedLogByExpiringIt(t *testing.T) {
	h := newHandover(t, 2, false, Preferences{})
	sender := h.viewer.link.remote
	sender.holdsRecords = true
	h.origin.SetMaxBytes(2 * handoverObjectCount * handoverObjectBytes)
	h.edge.config.MaxLogBytes, h.relays[1].config.MaxLogBytes = 10*handoverObjectBytes, 10*handoverObjectBytes
	h.writeTrack()
	h.sendSlowly(sender, time.Second)
	h.requireDelivery()
}

func TestPublisherOfAnOrderedLogStaysUntilNoViewerCanNeedItsExpiredGroups(t *testing.T) {
	h := newHandover(t, 2, true, Preferences{})
	h.viewer.link.remote.holdsRecords = true
	h.publisher.writeGroups(2, handoverObjectBytes)
	h.advanceTime(Retention + 2*steadyReviewInterval)
	h.writeTrack()
	h.edge.SetMaxBytes(10 * handoverObjectBytes)
	h.viewer.link.remote.holdsRecords = false
	h.advanceAndExit(2 * RetryInterval)
	require.Less(t, h.viewer.getReception().objectCount, 4+handoverObjectCount)
	require.Equal(t, ResultMissing, h.publisher.GetResult())
}

func TestViewerThatIsFarBehindOnAnOrderedLogDelaysThePublisherUntilItCatchesUp(t *testing.T) {
	runForEachBottleneck(t, func(h *handover, sender *linkEnd) {
		if !h.publisher.header.Properties.IsOrdered {
			return
		}
		h.publisher.writeGroups(2, handoverObjectBytes)
		h.advanceTime(Retention + 2*steadyReviewInterval)
		h.writeTrack()
		require.Equal(h, ResultPending, h.publisher.GetResult())
		h.sendSlowly(sender, 4*testStep)
		h.advanceAndExit(RetryInterval)
		require.Equal(h, makeReception(4+handoverObjectCount, ResultComplete), h.viewer.getReception())
		require.Equal(h, ResultComplete, h.publisher.GetResult())
	})
}

func TestViewerThatKeepsUpWithALongOrderedLogDelaysNoPublisher(t *testing.T) {
	h := newHandover(t, 2, true, Preferences{})
	h.publisher.writeGroups(int(2*Retention/testStep), 1)
	h.viewer.link.remote.holdsRecords = true
	h.writeTrack()
	require.Equal(t, ResultComplete, h.publisher.GetResult())
}

func TestSubscriberThatHasTakenATrimmedLogAndReportsNothingDoesNotFailThePublisher(t *testing.T) {
	for index := range 3 {
		h := newHandover(t, 2, true, Preferences{})
		h.limitLogBytes(10 * handoverObjectBytes)
		link := h.addNode(Config{}).linkTo(h.relays[index])
		link.isBlocked = true // Like version 0.4, it neither reports progress nor leaves.
		request := Request{Subscription: 1, Track: testTrack, Log: h.lastLogID, Publication: h.publisher.publication, Ranges: RangeSet{allPositions}}
		require.NoError(t, link.remote.HandleMessage(request))
		h.writeTrack()
		h.advanceAndExit(maxAcknowledgementDelay + RetryInterval)
		h.requireDelivery()
	}
}

func TestViewerThatFinishesATrimmedLogOnAnotherRouteDoesNotFailThePublisher(t *testing.T) {
	h := newHandover(t, 1, true, Preferences{})
	h.peerLink.remote.holdsRecords = true
	h.limitLogBytes(90 * handoverObjectBytes)
	h.writeTrack()
	h.advanceAndExit(RetryInterval)
	h.edge.routeThrough(h.origin)
	h.advanceAndExit(RetryInterval)
	h.peerLink.closeLink(true)
	h.advanceAndExit(Retention + RetryInterval)
	h.requireDelivery()
}

func TestRequestForAnExpiredStartDoesNotFailThePublisher(t *testing.T) {
	h := newHandover(t, 2, true, Preferences{})
	h.publisher.writeGroups(2, handoverObjectBytes)
	h.advanceTime(Retention + 2*steadyReviewInterval)
	later := h.addEdgeViewer(ViewerConfig{HasStart: true, Preferences: Preferences{MaxLatency: MaxSuccessorDelay}})
	h.writeTrack()
	require.NotEmpty(t, later.listEvents(EventLoss))
	require.Equal(t, makeReception(4+handoverObjectCount, ResultComplete), h.viewer.getReception())
	require.Equal(t, ResultComplete, h.publisher.GetResult())
}

// A change of route counts as an interruption, for which a draining origin waits longer than a default drain lasts.
func TestDrainingOriginDoesNotWaitForAViewerThatHasChangedItsRoute(t *testing.T) {
	const drainTimeout = 1500 * time.Millisecond
	p := newTestPath(t, ViewerConfig{})
	p.edge.routeThrough(p.origin)
	p.publisher.writeGroups(2, 10)
	p.origin.SetDraining()
	p.publisher.End(EndLeft, 0)
	p.advanceTime(drainTimeout)
	require.Equal(t, makeReception(4, ResultComplete), p.viewer.getReception())
	var violation error
	if p.publisher.GetResult() == ResultPending {
		violation = errors.New("the origin has not acknowledged the log, although its only viewer has all of it")
	}
	testsupport.ExpectFailure(t, violation)
}

// The peer link delays the first messages of the viewer.
func TestOriginWithATrimmedLogAwaitsAFirstRequest(t *testing.T) {
	runViewer := func(delay time.Duration) *handover {
		h := newHandover(t, 1, true, Preferences{})
		h.limitLogBytes(10 * handoverObjectBytes)
		h.publisher.writeGroups(handoverObjectCount/2, handoverObjectBytes)
		h.viewer.Close()
		h.runUntilIdle()
		h.peerLink.isBlocked = true
		h.viewer = h.addEdgeViewer(ViewerConfig{HasStart: true})
		h.publisher.End(EndCompleted, 0)
		h.advanceAndExit(delay)
		h.peerLink.isBlocked = false
		h.advanceAndExit(SettleTimeout)
		require.Equal(t, ResultComplete, h.publisher.GetResult())
		return h
	}
	complete := makeReception(handoverObjectCount, ResultComplete)
	require.Equal(t, complete, runViewer(RetryInterval/2).viewer.getReception())
	var violation error
	if late := runViewer(2 * RetryInterval).viewer.getReception(); late.objectCount < complete.objectCount {
		violation = fmt.Errorf("the result of the writer is complete, although a viewer whose first request took 2 s has %d objects", late.objectCount)
	}
	testsupport.ExpectFailure(t, violation)
}

// The origin holds the whole log, so it acknowledges at once, although no peer can reach it.
func TestOriginThatIsCutOffConfirmsNoLostObject(t *testing.T) {
	h := newHandover(t, 1, true, Preferences{})
	h.publisher.writeGroups(1, handoverObjectBytes)
	h.peerLink.isBlocked, h.peerLink.remote.isBlocked = true, true
	h.writeTrack()
	h.viewer.SetAnnounced(Publication{})
	h.advanceAndExit(SettleTimeout + RetryInterval)
	require.Equal(t, makeReception(2, ResultUnknown), h.viewer.getReception())
	var violation error
	if h.publisher.GetResult() == ResultComplete {
		violation = errors.New("the result of the writer is complete, although its viewer has timed out during a cut of the origin")
	}
	testsupport.ExpectFailure(t, violation)
}

// The origin cannot tell a crashed viewer from one that resumes, and no longer has the whole log.
func TestCrashedViewerOfATrimmedLogDelaysNoPublisher(t *testing.T) {
	h := newHandover(t, 1, false, Preferences{MaxLatency: MaxSuccessorDelay})
	h.limitLogBytes(10 * handoverObjectBytes)
	h.viewer.link.closeLink(true)
	h.writeTrack()
	h.advanceAndExit(3 * RetryInterval)
	var violation error
	if h.publisher.GetResult() == ResultPending {
		violation = errors.New("the writer has no result 3 s after its end, although its only viewer has crashed")
	}
	h.advanceAndExit(maxAcknowledgementDelay)
	require.Equal(t, ResultComplete, h.publisher.GetResult())
	testsupport.ExpectFailure(t, violation)
}

// After an orderly departure, the request is that of a new client for the track's history.
func TestRequestForAnExpiredGroupIsALateLossOnlyAfterAnInterruption(t *testing.T) {
	for _, isInterrupted := range []bool{false, true} {
		h, hasLateLoss := newHandover(t, 1, true, Preferences{}), false
		h.publisher.source.config.OnLateLoss = func(string) { hasLateLoss = true }
		h.publisher.writeGroups(int(2*Retention/testStep), 1)
		if isInterrupted {
			h.viewer.CloseInterrupted()
		} else {
			h.viewer.Close()
		}
		h.runUntilIdle()
		h.publisher.End(EndStopped, 0)
		h.advanceTime(2 * RetryInterval)
		require.Equal(t, ResultComplete, h.publisher.GetResult())
		late := h.addEdgeViewer(ViewerConfig{HasStart: true})
		h.advanceTime(RetryInterval)
		require.NotEmpty(t, late.listEvents(EventLoss))
		require.Equal(t, isInterrupted, hasLateLoss)
	}
}
