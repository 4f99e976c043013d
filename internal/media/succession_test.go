package media

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// startSuccessor announces a second publisher at the edge to the viewer.
func (p *testPath) startSuccessor() *testSource {
	successor := p.addPublisher(p.edge, 2)
	p.viewer.SetAnnounced(successor.publication)
	p.runUntilIdle()
	return successor
}

func (v *testViewer) countNewObjects() (objectCount int) {
	for _, event := range v.listEvents(EventObject) {
		if !event.IsRepeated {
			objectCount++
		}
	}
	return objectCount
}

func TestSuccessorSkipsNothingOfItsWaitForAPredecessor(t *testing.T) {
	config := goViewerConfig
	config.Preferences.MaxLatency = time.Second
	p := newTestPath(t, config)
	p.peerLink.remote.holdsRecords = true
	p.publisher.writeGroups(2, 1)
	successor := p.startSuccessor()
	successor.writeGroups(80, 1)
	p.peerLink.remote.holdsRecords = false
	successor.completeAndExit(p.edge)
	require.Equal(t, makeReception(164, ResultComplete, ResultComplete), p.viewer.getReception())
}

func TestMutedLogSkipsNothingWhileItAwaitsItsEnd(t *testing.T) {
	p := newTestPath(t, goViewerConfig)
	p.peerLink.remote.holdsRecords = true
	p.publisher.writeGroups(10, 1)
	p.publisher.link.isBlocked = true
	successor := p.startSuccessor()
	successor.writeGroups(20, 1)
	p.peerLink.remote.holdsRecords = false
	successor.writeGroups(160, 1)
	p.publisher.source.Close()
	p.publisher.link.isBlocked = false
	p.advanceTime(RetryInterval)
	successor.completeAndExit(p.edge)
	require.Empty(t, p.viewer.listEvents(EventSkip))
	require.Equal(t, 2*190, p.viewer.countNewObjects())
}

func TestLateObjectsOfALivePublisherFollowATakeover(t *testing.T) {
	p := newTestPath(t, goViewerConfig)
	p.peerLink.isBlocked, p.peerLink.remote.isBlocked = true, true
	p.publisher.writeGroups(3, 1)
	successor := p.startSuccessor()
	successor.writeGroups(40, 1)
	p.peerLink.isBlocked, p.peerLink.remote.isBlocked = false, false
	p.advanceTime(RetryInterval)
	successor.completeAndExit(p.edge)
	require.Equal(t, 2*43, p.viewer.countNewObjects())
	require.Equal(t, []Result{ResultComplete, ResultComplete}, p.viewer.getReception().results)
}

func TestCrashedPublisherDelaysAShortSuccessorOnlyBriefly(t *testing.T) {
	p := newTestPath(t, goViewerConfig)
	p.publisher.link.closeLink(true)
	successor := p.startSuccessor()
	successor.writeObjects(1, 1)
	successor.completeAndExit(p.edge)
	p.advanceTime(UnansweredSuccessorDelay)
	require.Equal(t, makeReception(1), p.viewer.getReception())
}

func TestFailureDoesNotWaitForTheResultOfACrashedPredecessor(t *testing.T) {
	p := newTestPath(t, goViewerConfig)
	p.publisher.link.closeLink(true)
	successor := p.startSuccessor()
	successor.writeGroups(20, 1)
	successor.End(EndFailed, 9)
	p.runUntilIdle()
	require.Equal(t, makeReception(40, ResultComplete), p.viewer.getReception())
	require.True(t, p.viewer.listEvents(EventResult)[0].OvertakesResults)
}

func TestFailbackRepeatsAnOpenGroupThatTheViewerNoLongerCaches(t *testing.T) {
	p := newTestPath(t, goViewerConfig)
	p.publisher.writeObjects(3, 1)
	successor := p.startSuccessor()
	successor.writeGroups(80, 1)
	p.publisher.writeGroups(2, 1)
	p.publisher.End(EndStopped, 0)
	successor.writeGroups(int(Retention/testStep)-40, 1)
	successor.source.Close()
	p.runUntilIdle()
	objectCount := p.viewer.getReception().objectCount
	p.viewer.SetAnnounced(p.publisher.publication)
	p.runUntilIdle()
	var actual []uint64
	for _, event := range p.viewer.listEvents(EventObject)[objectCount:] {
		actual = append(actual, event.Range.Start.Index)
	}
	require.Equal(t, []uint64{0, 1, 2, 3, 4, 0, 1}, actual)
}

func TestPublicationWhosePublisherHasLeftNeedsNoFurtherAnswer(t *testing.T) {
	p := newTestPath(t, goViewerConfig)
	p.publisher.writeGroups(2, 1)
	p.publisher.source.Close()
	p.viewer.SetAnnounced(Publication{})
	p.runUntilIdle()
	p.peerLink.closeLink(true)
	p.viewer.SetAnnounced(p.publisher.publication)
	p.advanceTime(RetryInterval)
	p.viewer.SetAnnounced(Publication{})
	p.advanceTime(2 * SettleTimeout)
	require.Equal(t, makeReception(4, ResultComplete), p.viewer.getReception())
}

// The publisher leaves before the query reaches it, so no log exists. No relay has a route or an end of the publication.
func TestPublicationThatLeavesWithoutALogIsNoLoss(t *testing.T) {
	p := newIdlePath(t)
	p.publisher.link.remote.isBlocked = true
	v := p.addEdgeViewer(goViewerConfig)
	p.advanceTime(testStep)
	p.publisher.source.Close()
	p.publisher.link.closeLink(false)
	p.origin.routes[p.publisher.publication.ID] = Route{}
	v.SetAnnounced(Publication{})
	p.advanceTime(2 * SettleTimeout)
	require.Zero(t, p.publisher.logCount)
	var violation error
	if slices.Contains(v.getReception().results, ResultUnknown) {
		violation = errors.New("the result of the viewer is unknown, although the publication has had no object")
	}
	testsupport.ExpectFailure(t, violation)
}

func TestLogThatIsMutedBeforeItsHeadIsKnownPassesItsRest(t *testing.T) {
	p := newTestPath(t, goViewerConfig)
	p.peerLink.isBlocked = true
	successor := p.startSuccessor()
	successor.writeObjects(1, 1)
	p.publisher.writeGroups(110, 1)
	p.peerLink.isBlocked = false
	p.advanceTime(RetryInterval)
	successor.completeAndExit(p.edge)
	require.Equal(t, 1+2*110, p.viewer.countNewObjects())
	require.Equal(t, []Result{ResultComplete, ResultComplete}, p.viewer.getReception().results)
}

// Behind an external relay, a publisher that returns has the same publication ID.
func TestPublicationThatReturnsAfterADepartureIsAskedForItsNextLog(t *testing.T) {
	p := newTestPath(t, goViewerConfig)
	p.publisher.writeGroups(2, 1)
	p.publisher.source.Close()
	p.viewer.SetAnnounced(Publication{})
	p.runUntilIdle()
	returned := p.addPublisher(p.origin, 1)
	p.viewer.SetAnnounced(returned.publication)
	p.advanceTime(RetryInterval)
	require.Equal(t, 1, returned.logCount)
}

func TestLogThatIsAnnouncedAgainBeforeACompletionPassesItsRest(t *testing.T) {
	p := newTestPath(t, goViewerConfig)
	p.peerLink.remote.holdsRecords = true
	p.publisher.writeGroups(3, 1)
	successor := p.startSuccessor()
	successor.link.isBlocked = true
	successor.writeGroups(1, 1)
	successor.End(EndCompleted, 0)
	p.viewer.SetAnnounced(p.publisher.publication)
	p.runUntilIdle()
	successor.link.isBlocked = false
	p.runUntilIdle()
	p.peerLink.remote.holdsRecords = false
	p.advanceTime(RetryInterval)
	require.Equal(t, 2*4, p.viewer.countNewObjects())
	require.Equal(t, []Result{ResultComplete, ResultComplete}, p.viewer.getReception().results)
}

func TestQueryForAnAssumedHeadIsRepeatedOnlyAfterADelay(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.publisher.writeGroups(1, 1)
	answerCount := 0
	p.viewer.link.remote.editMessage = func(message Message) Message {
		answer := message.(Answer)
		answer.Log.IsHeadAssumed, answerCount = true, answerCount+1
		return answer
	}
	p.viewer.SetAnnounced(Publication{})
	p.advanceTime(2 * time.Second)
	require.Equal(t, makeReception(2, ResultUnverified), p.viewer.getReception())
	require.Less(t, answerCount, 20)
}
