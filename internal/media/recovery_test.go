package media

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOldRouteDeliversUntilTheNewOneHasCaughtUp(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	next := p.edge.routeThrough(p.origin)
	next.remote.holdsRecords = true
	p.publisher.writeGroups(20, 10)
	require.Equal(t, makeReception(40), p.viewer.getReception())
	next.remote.holdsRecords = false
	p.publisher.writeGroups(1, 10)
	require.Equal(t, makeReception(42), p.viewer.getReception())
	require.Zero(t, p.peerLink.CountUpstreams())
}

func TestEndDuringAnOutageHasAnAccurateResult(t *testing.T) {
	for outage, expected := range map[time.Duration]reception{
		14 * time.Second: makeReception(8, ResultComplete),
		20 * time.Second: makeReception(2, ResultUnknown),
	} {
		p := newTestPath(t, ViewerConfig{})
		p.publisher.writeGroups(1, 10)
		p.peerLink.closeLink(true)
		p.publisher.writeGroups(3, 10)
		p.publisher.completeAndExit(p.origin)
		p.viewer.SetAnnounced(Publication{})
		p.advanceTime(outage)
		p.edge.routeThrough(p.origin)
		p.advanceTime(RetryInterval)
		require.Equal(t, expected, p.viewer.getReception(), "outage %v", outage)
	}
}

func TestOutageBeforeTheAnswerLosesNoObject(t *testing.T) {
	p := newIdlePath(t)
	p.peerLink.remote.isBlocked = true
	viewer := p.addEdgeViewer(ViewerConfig{})
	p.peerLink.closeLink(true)
	p.publisher.writeGroups(100, 10)
	p.edge.routeThrough(p.origin)
	p.runUntilIdle()
	require.Equal(t, makeReception(200), viewer.getReception())
}

func TestViewerThatJoinsDuringAnOutageStartsAtTheNewestGroup(t *testing.T) {
	p := newIdlePath(t)
	outer := p.addRelay()
	outer.routeThrough(p.edge)
	first := p.addViewer(outer, p.publisher.publication, ViewerConfig{})
	p.publisher.writeGroups(1, 10)
	p.peerLink.closeLink(true)
	p.publisher.writeGroups(40, 10)
	second := p.addViewer(outer, p.publisher.publication, ViewerConfig{})
	p.edge.routeThrough(p.origin)
	p.runUntilIdle()
	require.Equal(t, makeReception(82), first.getReception())
	require.Equal(t, makeReception(2), second.getReception())
}

func TestRelayRetriesAnEstablishedLogThatItsUpstreamResets(t *testing.T) {
	for duration, expectedRefusalCount := range map[time.Duration]int{10 * time.Second: 0, 20 * time.Second: 1} {
		p := newTestPath(t, ViewerConfig{})
		p.publisher.writeGroups(1, 10)
		p.peerLink.closeLink(true)
		next := p.edge.routeThrough(p.origin)
		next.remote.rejectCode = 7
		p.advanceTime(duration)
		next.remote.rejectCode = 0
		p.publisher.writeGroups(40, 10)
		require.Len(t, p.viewer.listEvents(EventRefusal), expectedRefusalCount)
		require.Equal(t, makeReception(82-80*expectedRefusalCount), p.viewer.getReception())
	}
}

func TestMoveReplaysTheOpenGroupWithAMark(t *testing.T) {
	p := newTestPath(t, ViewerConfig{ReplaysOpenGroups: true})
	p.publisher.writeGroups(1, 10)
	p.publisher.writeObjects(1, 10)
	p.publisher.moveTo(p.edge, 2)
	p.viewer.SetAnnounced(p.publisher.publication)
	p.runUntilIdle()
	p.publisher.writeObjects(1, 10)
	type frame struct {
		publicationID uint64
		position      Position
		isRepeated    bool
	}
	var actual []frame
	for _, event := range p.viewer.listEvents(EventObject)[2:] {
		actual = append(actual, frame{event.Publication.ID, event.Range.Start, event.IsRepeated})
	}
	require.Equal(t, []frame{{1, Position{1, 0}, false}, {2, Position{1, 0}, true}, {2, Position{1, 1}, false}}, actual)
}

// The edge never learns of the second publication, as after a restart.
func TestNeighborsFindALogThatHasMovedWithoutAnAnnouncement(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.publisher.link.closeLink(true)
	p.peerLink.closeLink(true)
	nextOrigin := p.addRelay()
	p.edge.routes[2] = Route{Session: p.edge.linkTo(nextOrigin).Session}
	p.publisher.moveTo(nextOrigin, 2)
	p.publisher.writeGroups(3, 10)
	p.publisher.completeAndExit(nextOrigin)
	p.advanceTime(2 * RetryInterval)
	require.Equal(t, makeReception(6, ResultComplete), p.viewer.getReception())
}

func TestLastObjectsPrecedeANearerSuccessor(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.peerLink.remote.holdsRecords = true
	p.publisher.writeGroups(2, 10)
	p.publisher.source.Close()
	successor := p.addPublisher(p.edge, 2)
	p.viewer.SetAnnounced(successor.publication)
	p.runUntilIdle()
	successor.writeGroups(60, 10)
	p.peerLink.remote.holdsRecords = false
	p.runUntilIdle()
	require.Equal(t, makeReception(124, ResultComplete), p.viewer.getReception())
	require.Equal(t, p.publisher.publication, p.viewer.listEvents(EventObject)[3].Publication)
}

func TestCrashedPublisherDelaysItsSuccessorOnlyBriefly(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.publisher.link.closeLink(true)
	successor := p.addPublisher(p.origin, 2)
	p.viewer.SetAnnounced(successor.publication)
	p.runUntilIdle()
	successor.writeObjects(1, 10)
	p.advanceTime(UnansweredSuccessorDelay)
	require.Equal(t, makeReception(1), p.viewer.getReception())
	successor.completeAndExit(p.origin)
	p.advanceTime(SettleTimeout)
	require.Equal(t, makeReception(1, ResultUnknown, ResultComplete), p.viewer.getReception())
}

func TestTakeoverFailsOnlyAPublisherWhoseViewerLacksObjects(t *testing.T) {
	for name, test := range map[string]struct {
		hasViewerLeft   bool
		laterGroupCount int
		expected        Result
	}{
		"later objects":    {laterGroupCount: 1, expected: ResultMissing},
		"no later objects": {expected: ResultComplete},
		"no viewer":        {hasViewerLeft: true, laterGroupCount: 1, expected: ResultComplete},
	} {
		t.Run(name, func(t *testing.T) {
			p := newTestPath(t, ViewerConfig{})
			if p.publisher.writeGroups(1, 10); test.hasViewerLeft {
				p.viewer.Close()
			}
			p.viewer.SetAnnounced(p.addPublisher(p.edge, 2).publication)
			p.runUntilIdle()
			p.publisher.writeGroups(test.laterGroupCount, 10)
			p.publisher.End(EndCompleted, 0)
			p.runUntilIdle()
			require.Equal(t, test.expected, p.publisher.GetResult())
		})
	}
}

func TestWriterWithoutAnAcknowledgementHasAnUnknownResult(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.publisher.link.closeLink(true)
	p.publisher.End(EndCompleted, 0)
	p.advanceTime(SettleTimeout - testStep)
	require.Equal(t, ResultPending, p.publisher.GetResult())
	p.advanceTime(testStep)
	require.Equal(t, ResultUnknown, p.publisher.GetResult())
}

func TestDrainingOriginAcknowledgesAfterItsSubscribersHaveTheLog(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.origin.SetDraining()
	p.peerLink.remote.holdsRecords = true
	p.publisher.writeGroups(1, 10)
	p.publisher.End(EndCompleted, 0)
	p.advanceTime(3 * time.Second)
	require.Equal(t, ResultPending, p.publisher.GetResult())
	require.True(t, p.origin.HasOnlyCopy())
	p.peerLink.remote.holdsRecords = false
	p.runUntilIdle()
	require.Equal(t, ResultComplete, p.publisher.GetResult())
}

func TestCompletionDuringAnOutageStartsNoSuccessor(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.peerLink.closeLink(true)
	p.publisher.writeGroups(2, 10)
	p.publisher.completeAndExit(p.origin)
	p.viewer.SetAnnounced(Publication{})
	successor := p.addPublisher(p.origin, 2)
	p.advanceTime(1300 * time.Millisecond)
	p.edge.routeThrough(p.origin)
	p.viewer.SetAnnounced(successor.publication)
	p.advanceTime(SettleTimeout)
	require.Equal(t, makeReception(4, ResultComplete), p.viewer.getReception())
	require.Zero(t, successor.logCount)
}

func TestCompletedLogIsDeliveredAfterASuccessorHasOvertakenIt(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.peerLink.closeLink(true)
	p.publisher.writeGroups(2, 10)
	p.publisher.completeAndExit(p.origin)
	successor := p.addPublisher(p.edge, 2)
	p.viewer.SetAnnounced(successor.publication)
	p.runUntilIdle()
	successor.writeGroups(20, 10)
	p.edge.routeThrough(p.origin)
	p.runUntilIdle()
	successor.writeGroups(1, 10)
	require.Equal(t, makeReception(44, ResultComplete, ResultComplete), p.viewer.getReception())
	successor.writeGroups(1, 10)
	successor.source.Close()
	p.runUntilIdle()
	require.Equal(t, ResultComplete, successor.GetResult())
}

func TestReturningPublicationRepeatsItsCatalog(t *testing.T) {
	p := newTestPath(t, ViewerConfig{ReplaysOpenGroups: true})
	p.publisher.writeGroups(1, 10)
	interim := p.addPublisher(p.edge, 2)
	p.viewer.SetAnnounced(interim.publication)
	p.runUntilIdle()
	interim.writeGroups(1, 10)
	interim.source.Close()
	p.viewer.SetAnnounced(p.publisher.publication)
	p.runUntilIdle()
	objects := p.viewer.listEvents(EventObject)
	require.Len(t, objects, 6)
	require.Equal(t, p.publisher.publication, objects[5].Publication)
	require.True(t, objects[5].IsRepeated)
}

func TestPublisherThatReturnsWithAnotherLogOwesTheRestOfTheFirst(t *testing.T) {
	for name, test := range map[string]struct {
		laterGroupCount int
		absence         time.Duration
		expected        reception
	}{
		"retained": {1, time.Second, makeReception(4, ResultComplete, ResultComplete, ResultComplete)},
		"expired":  {1, time.Minute, makeReception(2, ResultComplete, ResultComplete, ResultUnknown)},
		"idle":     {0, time.Minute, makeReception(2, ResultComplete, ResultComplete)},
	} {
		t.Run(name, func(t *testing.T) {
			p := newTestPath(t, ViewerConfig{})
			p.publisher.writeGroups(1, 10)
			p.viewer.SetAnnounced(p.addPublisher(p.edge, 2).publication)
			p.runUntilIdle()
			p.publisher.writeGroups(test.laterGroupCount, 10)
			p.publisher.End(EndStopped, 0)
			p.advanceTime(test.absence)
			p.viewer.SetAnnounced(p.publisher.publication)
			p.runUntilIdle()
			require.Equal(t, test.expected, p.viewer.getReception())
			require.Equal(t, 2, p.publisher.logCount)
		})
	}
}

func TestViewerFollowsAMoveThatIsNeverAnnounced(t *testing.T) {
	p := newTestPath(t, ViewerConfig{OutlastsAnnouncement: true})
	p.publisher.link.closeLink(true)
	p.publisher.moveTo(p.edge, 2)
	p.viewer.SetAnnounced(Publication{})
	p.advanceTime(2 * SettleTimeout)
	p.publisher.writeGroups(1, 10)
	p.publisher.completeAndExit(p.edge)
	require.Equal(t, makeReception(2, ResultComplete), p.viewer.getReception())
}

func TestRelaysThatDisagreeOnALocationDoNotKeepEachOtherSubscribed(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.publisher.writeGroups(1, 10)
	p.publisher.link.closeLink(true)
	unconfirmable := Publication{ID: 2, Origin: 99}
	replica := p.origin.findReplica(testTrack, p.lastLogID)
	replica.publications = appendPublications(replica.publications, unconfirmable)
	p.origin.routes[2], p.edge.routes[2] = Route{Session: p.peerLink.remote.Session}, Route{}
	p.advanceTime(RetryInterval)
	p.viewer.Close()
	p.advanceTime(3 * Retention)
	require.Zero(t, p.origin.GetStatistics())
	require.Zero(t, p.edge.GetStatistics())
}

func TestAdaptersOlderPublicationDoesNotMoveTheLocationBack(t *testing.T) {
	r := (&testMesh{TB: t}).addRelay().openTrack(testTrack).openReplica(1)
	for _, step := range []struct {
		listed     []Publication
		expectedID uint64
	}{{[]Publication{{ID: 5}}, 5}, {[]Publication{{ID: 3}}, 5}, {[]Publication{{ID: 7}}, 7}, {[]Publication{{ID: 7}, {ID: 3}}, 3}} {
		r.mergePublications(step.listed)
		require.Equal(t, step.expectedID, r.getLocation().ID)
	}
}

func TestLateRestOfAPublisherThatHasLeftInterruptsItsSuccessor(t *testing.T) {
	p := newTestPath(t, ViewerConfig{OutlastsAnnouncement: true, ReplaysOpenGroups: true})
	p.peerLink.closeLink(true)
	p.publisher.writeObjects(1, 10)
	p.publisher.source.Close()
	successor := p.addPublisher(p.edge, 2)
	p.viewer.SetAnnounced(successor.publication)
	p.runUntilIdle()
	successor.writeObjects(1, 10)
	p.advanceTime(2 * MaxSuccessorDelay)
	p.edge.routeThrough(p.origin)
	p.runUntilIdle()
	successor.writeObjects(1, 10)
	var publicationIDs []uint64
	for _, event := range p.viewer.listEvents(EventObject) {
		publicationIDs = append(publicationIDs, event.Publication.ID)
	}
	require.Equal(t, []uint64{2, 1, 2, 2}, publicationIDs)
	require.Equal(t, []Result{ResultComplete}, p.viewer.getReception().results)
}

func TestPositionInTwoLogsOfOnePublisherMayBeRepeated(t *testing.T) {
	f := newFanOut(t, 1)
	var marks []bool
	for _, id := range []LogID{1<<logNumberBits + 1, 1<<logNumberBits + 2} {
		writer := f.writer.source.StartLog(testTrack.Name, WriterConfig{Header: LogHeader{ID: id, FirstGroup: 11}})
		require.NoError(t, writer.AppendObject(&Object{}))
		f.node.Advance(f.node.now + time.Millisecond)
		for range 5 {
			f.node.Run()
			for event, isFound := f.viewers[0].TakeEvent(); isFound; event, isFound = f.viewers[0].TakeEvent() {
				if event.Kind == EventObject {
					marks = append(marks, event.MayBeRepeated)
				}
			}
		}
	}
	require.Equal(t, []bool{false, true}, marks)
}

func TestBacklogOfAnEndedLogOutlastsItsRoute(t *testing.T) {
	const groupCount = 40
	p := newTestPath(t, ViewerConfig{})
	sender := p.peerLink.remote
	sender.holdsRecords = true
	p.publisher.writeGroups(groupCount, 10)
	p.publisher.completeAndExit(p.origin)
	p.edge.defaultRoute = Route{}
	p.edge.HandleAllRoutesChange()
	for len(p.viewer.getReception().results) == 0 {
		if delivery, isFound := sender.TakeDelivery(1); isFound {
			require.NoError(t, p.peerLink.HandleRecord(delivery.Subscription, delivery.Record))
		}
		p.advanceTime(2 * testStep)
	}
	require.Equal(t, []Result{ResultComplete}, p.viewer.getReception().results)
	require.Len(t, p.viewer.listEvents(EventObject), 2*groupCount)
}
