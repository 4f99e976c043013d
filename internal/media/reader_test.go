package media

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestStallOfARelaySkipsNothing(t *testing.T) {
	p := newTestPath(t, goViewerConfig)
	p.viewer.link.remote.holdsRecords = true
	p.publisher.writeGroups(160, 1)
	p.viewer.link.remote.holdsRecords = false
	p.advanceTime(RetryInterval)
	p.publisher.completeAndExit(p.origin)
	require.Equal(t, makeReception(320, ResultComplete), p.viewer.getReception())
}

func TestPauseOfAProcessSkipsNothing(t *testing.T) {
	p := newTestPath(t, goViewerConfig)
	p.viewer.link.remote.holdsRecords, p.viewer.link.remote.isCongested = true, true
	p.publisher.writeGroups(10, 1)
	p.now += 8 * time.Second
	p.runUntilIdle()
	p.viewer.link.remote.holdsRecords = false
	p.publisher.completeAndExit(p.origin)
	require.Equal(t, makeReception(20, ResultComplete), p.viewer.getReception())
}

// transferRecords passes recordCount records over a link that holds them.
func (e *linkEnd) transferRecords(tb testing.TB, recordCount int) {
	for ; recordCount > 0 && len(e.ready) > 0; recordCount-- {
		delivery, isFound := e.TakeDelivery(e.ready[0])
		if !isFound {
			e.ready = e.ready[1:]
			continue
		}
		require.NoError(tb, e.remote.HandleRecord(delivery.Subscription, delivery.Record))
	}
}

func TestSlowViewerSkipsGroupsThatASmallCacheHasEvicted(t *testing.T) {
	p := newIdlePath(t)
	p.edge.config.MaxLogBytes = 100_000 // 2 s of the track.
	v := p.addEdgeViewer(goViewerConfig)
	link := v.link.remote
	link.holdsRecords, link.isCongested = true, true
	for range 600 {
		p.publisher.writeGroups(1, 1000)
		link.transferRecords(t, 2)
	}
	p.publisher.End(EndCompleted, 0)
	link.holdsRecords = false
	p.advanceTime(RetryInterval)
	require.NotEmpty(t, v.listEvents(EventSkip))
	require.Equal(t, []Result{ResultComplete}, v.getReception().results)
}

func TestSlowUplinkLosesNoneOfManySmallGroups(t *testing.T) {
	const stepCount, groupsPerStep = 200, 20
	p := newTestPath(t, goViewerConfig)
	p.publisher.link.holdsRecords = true
	for range stepCount {
		for groupIndex := range groupsPerStep {
			require.NoError(t, p.publisher.AppendObject(&Object{}))
			p.publisher.FinishGroup()
			p.publisher.link.transferRecords(t, 2*(groupIndex%2))
		}
		p.advanceTime(testStep)
	}
	p.publisher.link.holdsRecords = false
	p.publisher.completeAndExit(p.origin)
	require.Equal(t, makeReception(stepCount*groupsPerStep, ResultComplete), p.viewer.getReception())
}

func TestSlowViewerOfAnOrderedTrackDelaysNoOther(t *testing.T) {
	p := newIdlePath(t)
	p.publisher.header.Properties.IsOrdered, p.edge.config.MaxLogBytes = true, 200_000
	fast, slow := p.addEdgeViewer(goViewerConfig), p.addEdgeViewer(goViewerConfig)
	slow.link.remote.holdsRecords, p.peerLink.remote.holdsRecords = true, true
	for groupCount := 1; groupCount <= 300; groupCount++ {
		p.publisher.writeGroups(1, 1000)
		p.peerLink.remote.transferRecords(t, 5)
		slow.link.remote.transferRecords(t, 1)
		require.GreaterOrEqual(t, fast.getReception().objectCount, 2*(groupCount-3))
	}
}

func TestStalledRouteOfAnAnnouncedLogGivesAResult(t *testing.T) {
	p := newTestPath(t, goViewerConfig)
	p.publisher.writeGroups(1, 1)
	p.peerLink.isBlocked, p.peerLink.remote.isBlocked = true, true
	p.publisher.writeGroups(1, 1)
	p.advanceTime(4 * SettleTimeout)
	require.Equal(t, 2, p.viewer.getReception().objectCount)
	var violation error
	if len(p.viewer.getReception().results) == 0 {
		violation = errors.New("the viewer takes a stalled route for an idle track while the name is announced")
	}
	testsupport.ExpectFailure(t, violation)
}

func TestSkipDoesNotEraseAReportedLoss(t *testing.T) {
	p := newTestPath(t, goViewerConfig)
	p.viewer.link.remote.holdsRecords = true
	p.publisher.writeGroups(2, 1)
	for _, lost := range []Range{{End: Position{Group: 1}}, {Position{Group: 1}, Infinity}} {
		require.NoError(t, p.viewer.link.HandleMessage(Unavailable{Subscription: 1, Ranges: RangeSet{lost}}))
	}
	p.advanceTime(2 * RetryInterval)
	require.Len(t, p.viewer.listEvents(EventLoss), 1)
	p.viewer.isStalled, p.viewer.link.remote.holdsRecords = true, false
	p.publisher.writeGroups(140, 1)
	p.viewer.isStalled = false
	p.publisher.completeAndExit(p.origin)
	require.NotEmpty(t, p.viewer.listEvents(EventSkip))
	require.Equal(t, []Result{ResultMissing}, p.viewer.getReception().results)
}

func TestSlowBacklogOfAReplacedLogIsPassedWhole(t *testing.T) {
	p := newTestPath(t, goViewerConfig)
	p.peerLink.remote.holdsRecords = true
	p.publisher.writeGroups(60, 1)
	successor := p.startSuccessor()
	for range 200 {
		successor.writeGroups(1, 1)
		p.peerLink.remote.transferRecords(t, 1)
	}
	require.Equal(t, []Result{ResultComplete}, p.viewer.getReception().results)
	require.Empty(t, p.viewer.listEvents(EventLoss))
	require.Empty(t, p.viewer.listEvents(EventSkip))
	require.Len(t, p.viewer.listEvents(EventStart), 4, "the backlog must interrupt its successor once")
}
