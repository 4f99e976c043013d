package media

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// startTakeover returns a path whose publisher has written one group before a takeover, and one after it.
func startTakeover(t *testing.T) *testPath {
	p := newTestPath(t, ViewerConfig{})
	p.publisher.writeGroups(1, 10)
	p.viewer.SetAnnounced(p.addPublisher(p.edge, 2).publication)
	p.runUntilIdle()
	p.publisher.writeGroups(1, 10)
	return p
}

func TestFailbackRevokesTheErrorOfARetainedLog(t *testing.T) {
	for absence, expected := range map[time.Duration]Result{Retention - RetryInterval: ResultComplete, 2 * Retention: ResultMissing} {
		p := startTakeover(t)
		first := p.publisher.Writer
		first.End(EndStopped, 0)
		p.runUntilIdle()
		require.Equal(t, ResultMissing, first.GetResult())
		require.False(t, first.IsResultFinal())
		p.advanceTime(absence)
		p.viewer.SetAnnounced(p.publisher.publication)
		p.runUntilIdle()
		require.Equal(t, expected, first.GetResult())
		require.True(t, first.IsResultFinal())
		require.Equal(t, expected == ResultComplete, p.viewer.getReception().objectCount == 4)
	}
}

func TestFailbackRevokesTheErrorOfALogThatWasCompletedDuringTheTakeover(t *testing.T) {
	p := startTakeover(t)
	first := p.publisher.Writer
	first.End(EndCompleted, 0)
	p.advanceTime(RetryInterval)
	p.viewer.SetAnnounced(p.publisher.publication)
	p.advanceTime(RetryInterval)
	require.Equal(t, 4, p.viewer.getReception().objectCount)
	require.Equal(t, ResultComplete, first.GetResult())
}

func TestNextLogOfAnotherViewerDoesNotHideATakeover(t *testing.T) {
	p := startTakeover(t)
	first := p.publisher.Writer
	first.End(EndStopped, 0)
	p.viewer.Close()
	p.advanceTime(RetryInterval)
	p.addEdgeViewer(ViewerConfig{})
	p.advanceTime(RetryInterval)
	require.Equal(t, 2, p.publisher.logCount)
	require.Equal(t, ResultMissing, first.GetResult())
}

func TestNextOriginDoesNotHideATakeover(t *testing.T) {
	p := startTakeover(t)
	p.publisher.link.closeLink(false)
	p.publisher.moveTo(p.addRelay(), 3)
	p.publisher.End(EndLeft, 0)
	p.runUntilIdle()
	require.Equal(t, ResultMissing, p.publisher.GetResult())
}

// A viewer behind version 0.3 takes a move for a takeover, and reads the same log again under the next publication.
func TestViewerThatContinuesAfterADisplacementDoesNotFailThePublisher(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.addEdgeViewer(ViewerConfig{})
	p.publisher.writeGroups(1, 10)
	p.viewer.SetAnnounced(Publication{})
	p.publisher.writeGroups(2, 10)
	p.publisher.completeAndExit(p.origin)
}

func TestReconnectionsDoNotPostponeTheResultOfAWriter(t *testing.T) {
	const period = 4 * time.Second
	for _, receivesRecords := range []bool{false, true} {
		p := newTestPath(t, ViewerConfig{})
		p.publisher.link.closeLink(true)
		p.publisher.writeGroups(2, 10)
		p.publisher.End(EndCompleted, 0)
		for range (SettleTimeout + 2*period) / period {
			p.advanceTime(period - RetryInterval)
			p.publisher.moveTo(p.addRelay(), 1)
			p.publisher.link.isBlocked, p.publisher.link.holdsRecords = !receivesRecords, true
			p.runUntilIdle()
			p.publisher.link.TakeDelivery(1) // It is lost with the session.
			p.advanceTime(RetryInterval)
			p.publisher.link.closeLink(true)
		}
		p.advanceTime(RetryInterval)
		require.Equal(t, ResultUnknown, p.publisher.GetResult())
	}
}

func TestSessionThatBeginsJustBeforeTheTimeoutTakesTheLog(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.publisher.link.closeLink(true)
	p.publisher.writeGroups(2, 10)
	p.publisher.End(EndCompleted, 0)
	p.advanceTime(SettleTimeout - testStep)
	p.publisher.moveTo(p.origin, 1)
	p.publisher.link.isBlocked = true
	p.advanceTime(RetryInterval)
	p.publisher.link.isBlocked = false
	p.runUntilIdle()
	require.Equal(t, ResultComplete, p.publisher.GetResult())
}

func TestEmptyObjectsCountAsABacklog(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.publisher.link.holdsRecords = true
	p.publisher.writeObjects(10, 0)
	require.Equal(t, 10, p.publisher.GetUnsentBytes())
	p.publisher.link.holdsRecords = false
	p.runUntilIdle()
	require.Zero(t, p.publisher.GetUnsentBytes())
}

// The first origin has taken the objects, so they are not unsent when the limit evicts them.
func TestWriterFailsIfItsNextOriginRequestsWhatALimitHasEvicted(t *testing.T) {
	for maxLogBytes, expected := range map[int]Result{10_000: ResultMissing, 100_000: ResultComplete} {
		p := newTestPath(t, ViewerConfig{})
		p.publisher.node.config.MaxLogBytes, p.peerLink.remote.holdsRecords = maxLogBytes, true
		p.publisher.writeGroups(20, 1000)
		next, firstLink := p.addRelay(), p.publisher.link
		p.publisher.moveTo(next, 2)
		p.viewer.SetAnnouncedAs(p.publisher.publication, 1)
		p.edge.routeThrough(next)
		p.advanceTime(RetryInterval)
		firstLink.closeLink(false)
		p.peerLink.closeLink(false)
		p.publisher.End(EndCompleted, 0)
		p.advanceTime(maxAcknowledgementDelay + RetryInterval)
		require.Equal(t, []Result{expected}, p.viewer.getReception().results)
		require.Equal(t, expected, p.publisher.GetResult())
	}
}

// The publisher has evicted the groups, and the link from the previous origin is only slow.
func TestMoveLosesNoObjectThatThePreviousOriginStillDelivers(t *testing.T) {
	const groupCount = 20
	findLoss := func(maxLogBytes int) error {
		p := newTestPath(t, ViewerConfig{})
		p.publisher.node.config.MaxLogBytes, p.peerLink.remote.holdsRecords = maxLogBytes, true
		p.publisher.writeGroups(groupCount, 1000)
		next := p.addRelay()
		p.publisher.moveTo(next, 2)
		p.viewer.SetAnnouncedAs(p.publisher.publication, 1)
		p.edge.routeThrough(next)
		p.advanceTime(2 * testStep)
		p.peerLink.remote.holdsRecords = false
		p.advanceTime(RetryInterval)
		p.publisher.End(EndCompleted, 0)
		p.advanceTime(maxAcknowledgementDelay + RetryInterval)
		if actual := p.viewer.getReception(); actual.objectCount < 2*groupCount {
			require.Equal(t, []Result{ResultMissing}, actual.results)
			return fmt.Errorf("the viewer has %d of %d objects, although the previous origin has all of them", actual.objectCount, 2*groupCount)
		}
		require.Equal(t, makeReception(2*groupCount, ResultComplete), p.viewer.getReception())
		require.Equal(t, ResultComplete, p.publisher.GetResult())
		return nil
	}
	require.NoError(t, findLoss(100_000))
	testsupport.ExpectFailure(t, findLoss(10_000))
}
