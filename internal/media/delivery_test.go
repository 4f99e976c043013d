package media

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestViewersShareOneUpstreamAndStartAtTheNewestGroup(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.publisher.writeGroups(3, 10)
	later := p.addEdgeViewer(ViewerConfig{})
	require.Equal(t, 1, p.origin.GetStatistics().SubscriptionCount)
	p.publisher.completeAndExit(p.origin)
	require.Equal(t, makeReception(6, ResultComplete), p.viewer.getReception())
	require.Equal(t, makeReception(2, ResultComplete), later.getReception())
}

func TestMetadataReachesTheViewer(t *testing.T) {
	p := newIdlePath(t)
	p.publisher.header.Properties = TrackProperties{Timescale: 90_000, Priority: 3, Extensions: []byte{1}}
	viewer := p.addEdgeViewer(ViewerConfig{})
	expected := Object{Payload: []byte{2}, Extensions: []byte{3}, Subgroup: 4, Timestamp: 5, HasTimestamp: true, Priority: 6}
	require.NoError(t, p.publisher.AppendObject(new(expected)))
	p.runUntilIdle()
	require.Equal(t, p.publisher.header, viewer.events[0].Info.LogHeader)
	require.Equal(t, expected, *viewer.events[1].Object)
}

func TestHighestPriorityReachesThePublisher(t *testing.T) {
	p := newTestPath(t, ViewerConfig{Preferences: Preferences{Priority: 1}})
	urgent := p.addEdgeViewer(ViewerConfig{Preferences: Preferences{Priority: 7}})
	require.EqualValues(t, 7, p.publisher.GetPreferences().Priority)
	urgent.Close()
	p.viewer.SetPreferences(Preferences{Priority: 2})
	p.runUntilIdle()
	require.EqualValues(t, 2, p.publisher.GetPreferences().Priority)
}

func TestViewerGetsTheRangeThatItNames(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.publisher.writeGroups(5, 10)
	viewer := p.addEdgeViewer(ViewerConfig{Start: Position{Group: 3}, HasStart: true})
	viewer.SetEnd(Position{Group: 6})
	viewer.SetEnd(Position{Group: 7})
	p.publisher.writeGroups(5, 10)
	require.Equal(t, makeReception(8, ResultComplete), viewer.getReception())
}

func TestDemandOutlastsOnlyAnInterruptedViewer(t *testing.T) {
	for isInterrupted, linger := range map[bool]time.Duration{false: idleLinger, true: Retention} {
		p := newTestPath(t, ViewerConfig{})
		p.viewer.link.closeLink(isInterrupted)
		p.advanceTime(linger - testStep)
		require.True(t, p.publisher.HasDemand())
		p.advanceTime(testStep)
		require.False(t, p.publisher.HasDemand())
	}
}

func TestNewViewerGetsNoLogThatEndedBeforeItsCall(t *testing.T) {
	for _, reason := range []EndReason{EndCompleted, EndFailed, EndStopped} {
		p := newTestPath(t, ViewerConfig{})
		p.publisher.writeGroups(1, 10)
		p.publisher.End(reason, 0)
		p.advanceTime(testStep)
		require.Equal(t, makeReception(0), p.addEdgeViewer(ViewerConfig{}).getReception())
		require.Equal(t, 2, p.publisher.logCount)
	}
}

func TestViewerThatCrossesTheEndFollowsTheNextPublication(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.publisher.writeGroups(1, 10)
	p.publisher.completeAndExit(p.origin)
	p.advanceTime(testStep)
	viewer, successor := p.addEdgeViewer(ViewerConfig{}), p.addPublisher(p.origin, 2)
	viewer.SetAnnounced(successor.publication)
	p.runUntilIdle()
	successor.writeGroups(1, 10)
	require.Equal(t, makeReception(2), viewer.getReception())
	p.advanceTime(2 * SettleTimeout)
	require.Equal(t, makeReception(2), viewer.getReception())
}

func TestRefusalReachesTheViewer(t *testing.T) {
	p := newIdlePath(t)
	p.sources = nil
	viewer := p.addEdgeViewer(ViewerConfig{})
	p.publisher.source.RefuseTrack(testTrack.Name, 13)
	p.runUntilIdle()
	require.Equal(t, []Event{{Kind: EventRefusal, ShownID: 1, Publication: p.publisher.publication, Code: 13}}, viewer.events)
}

func TestSlowViewerSkipsGroupsWithoutAnError(t *testing.T) {
	for name, setSlow := range map[string]func(*testViewer, bool){
		"consumer": func(v *testViewer, isSlow bool) { v.isStalled = isSlow },
		"link": func(v *testViewer, isSlow bool) {
			v.link.remote.holdsRecords, v.link.remote.isCongested = isSlow, true
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newTestPath(t, ViewerConfig{Preferences: Preferences{MaxLatency: time.Second}})
			other := p.addEdgeViewer(ViewerConfig{})
			setSlow(p.viewer, true)
			p.publisher.writeGroups(400, 10)
			setSlow(p.viewer, false)
			p.publisher.completeAndExit(p.origin)
			require.Equal(t, makeReception(40, ResultComplete), p.viewer.getReception())
			require.Equal(t, makeReception(800, ResultComplete), other.getReception())
		})
	}
}

func TestNewestGroupGoesFirstOnlyDuringCongestion(t *testing.T) {
	for name, test := range map[string]struct {
		groupCount    int
		isOrdered     bool
		expectedGroup uint64
	}{"burst": {3, false, 0}, "congestion": {10, false, 9}, "ordered": {10, true, 0}} {
		t.Run(name, func(t *testing.T) {
			p := newTestPath(t, ViewerConfig{Preferences: Preferences{IsOrdered: test.isOrdered}})
			p.peerLink.remote.holdsRecords = true
			p.publisher.writeGroups(test.groupCount, 10)
			p.peerLink.remote.holdsRecords = false
			p.runUntilIdle()
			require.Equal(t, test.expectedGroup, p.viewer.listEvents(EventObject)[0].Range.Start.Group)
		})
	}
}

func TestLateObjectOverridesAnAssumedGap(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	gap := MakeEmptyRecord(Position{}, Position{Group: 3})
	gap.IsAssumed = true
	for _, record := range []Record{gap, MakeObjectRecord(Position{1, 0}, &Object{}), MakeEmptyRecord(Position{1, 1}, Position{2, 0})} {
		require.NoError(t, p.publisher.WriteRecord(record))
		p.runUntilIdle()
	}
	p.publisher.completeAndExit(p.origin)
	require.Equal(t, makeReception(1, ResultUnverified), p.viewer.getReception())
}

func TestCancelStatesAnInterruptionWhateverRemainsOfItsLinger(t *testing.T) {
	for _, isInterrupted := range []bool{false, true} {
		p := newTestPath(t, ViewerConfig{})
		other := p.addViewer(p.edge, p.publisher.publication, ViewerConfig{})
		other.link.closeLink(isInterrupted)
		p.advanceTime(Retention - RetryInterval)
		p.peerLink.isBlocked = true
		p.viewer.Close()
		p.runUntilIdle()
		cancel, isCancel := p.peerLink.TakeMessage().(Cancel)
		require.True(t, isCancel)
		require.Equal(t, isInterrupted, cancel.IsInterrupted)
	}
}
