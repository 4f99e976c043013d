package media

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// goViewerConfig is that of the Go package with default options.
var goViewerConfig = ViewerConfig{
	OutlastsAnnouncement: true, ReplaysOpenGroups: true, KeepsOrderedLogs: true, Preferences: Preferences{MaxLatency: 5 * time.Second},
}

// addBlockedViewer returns a viewer at the edge whose link sends nothing.
func (p *testPath) addBlockedViewer() *testViewer {
	v := p.addViewer(p.edge, Publication{}, goViewerConfig)
	v.link.isBlocked = true
	v.SetAnnounced(p.publisher.publication)
	return v
}

func TestLateAnswerStartsAtTheGroupThatWasNewestAtTheCall(t *testing.T) {
	for name, test := range map[string]struct {
		groupCount     int
		expectedResult Result
	}{"retained": {200, ResultComplete}, "expired": {400, ResultUnknown}} {
		t.Run(name, func(t *testing.T) {
			p := newTestPath(t, ViewerConfig{})
			p.publisher.writeGroups(5, 1)
			p.advanceTime(testStep)
			edge := p.addRelay()
			link := edge.routeThrough(p.origin)
			link.isBlocked = true
			v := p.addViewer(edge, p.publisher.publication, goViewerConfig)
			p.advanceTime(testStep)
			p.publisher.writeGroups(test.groupCount, 1)
			link.isBlocked = false
			p.advanceTime(RetryInterval)
			p.publisher.completeAndExit(p.origin)
			p.advanceTime(RetryInterval)
			require.Equal(t, []Result{test.expectedResult}, v.getReception().results)
			if test.expectedResult == ResultComplete {
				require.Equal(t, 2*(test.groupCount+1), v.getReception().objectCount)
			}
		})
	}
}

// The edge has joined the log as through an adapter, for an earlier viewer.
func TestLateAnswerForAPartialLogStartsAtTheGroupThatWasNewestAtTheCall(t *testing.T) {
	p := &testPath{testMesh: &testMesh{TB: t}}
	p.origin, p.edge = p.addRelay(), p.addRelay()
	p.peerLink, p.publisher = p.edge.routeThrough(p.origin), p.addPublisher(p.origin, 1)
	p.peerLink.remote.editMessage = func(message Message) Message {
		if answer, isAnswer := removeNewAnswerFields(message).(Answer); isAnswer {
			answer.Log.IsPartial = true
			return answer
		}
		return message
	}
	p.addEdgeViewer(ViewerConfig{})
	p.publisher.writeGroups(5, 1)
	p.advanceTime(testStep)
	v := p.addBlockedViewer()
	p.advanceTime(testStep)
	p.publisher.writeGroups(40, 1)
	v.link.isBlocked = false
	p.advanceTime(RetryInterval)
	p.publisher.completeAndExit(p.origin)
	require.Equal(t, makeReception(2*41, ResultComplete), v.getReception())
}

func TestLogAnswersForAPublicationThatItsPublisherHasLeftWithoutLearningOfIt(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	unknown := Publication{ID: 99, Origin: 99}
	p.edge.routes[unknown.ID] = Route{}
	v := p.addViewer(p.edge, unknown, goViewerConfig)
	v.SetAnnouncedAs(p.publisher.publication, unknown.ID)
	p.advanceTime(testStep)
	p.publisher.writeGroups(2, 1)
	p.publisher.completeAndExit(p.origin)
	p.advanceTime(RetryInterval)
	require.Equal(t, makeReception(4, ResultComplete), v.getReception())
}

// removeNewAnswerFields makes a link behave as one from a relay of version 0.4.
func removeNewAnswerFields(message Message) Message {
	switch reply := message.(type) {
	case Answer:
		if reply.Subscription == 0 {
			reply.StartGroup = 0
		}
		return reply
	case Refusal:
		reply.Code = 0
		return reply
	}
	return message
}

func TestLateAnswerBesideThePreviousReleaseStartsAtAnEstimatedGroup(t *testing.T) {
	for name, test := range map[string]struct {
		groupCount     int
		expectedResult Result
	}{"retained": {40, ResultUnverified}, "expired": {400, ResultUnknown}} {
		t.Run(name, func(t *testing.T) {
			p := newTestPath(t, ViewerConfig{})
			p.publisher.writeGroups(100, 1)
			v := p.addBlockedViewer()
			v.link.remote.editMessage = removeNewAnswerFields
			p.publisher.writeGroups(test.groupCount, 1)
			v.link.isBlocked = false
			p.advanceTime(RetryInterval)
			p.publisher.completeAndExit(p.origin)
			require.Equal(t, []Result{test.expectedResult}, v.getReception().results)
			if test.expectedResult == ResultUnverified {
				require.InDelta(t, 2*(test.groupCount+1), v.getReception().objectCount, 2)
			}
		})
	}
}

func TestLongWaitIsNoLossIfThePreviousLogEndedBeforeTheCall(t *testing.T) {
	for _, isPreviousRelease := range []bool{false, true} {
		p := newTestPath(t, ViewerConfig{})
		p.viewer.Close()
		p.publisher.End(EndStopped, 0)
		p.advanceTime(RetryInterval)
		v, expected := p.addBlockedViewer(), makeReception(2, ResultComplete)
		if isPreviousRelease {
			p.publisher.link.editMessage, expected = removeNewAnswerFields, makeReception(2, ResultUnverified, ResultComplete)
		}
		p.advanceTime(3 * Retention)
		p.addEdgeViewer(ViewerConfig{})
		v.link.isBlocked = false
		p.publisher.writeGroups(1, 1)
		p.publisher.completeAndExit(p.origin)
		require.Equal(t, expected, v.getReception())
	}
}

func TestLateAnswerIsPrecededByTheLogsThatWereStoppedDuringTheWait(t *testing.T) {
	for name, test := range map[string]struct {
		delayBeforeCall, delayAfterStop time.Duration
		expected                        reception
	}{
		"retained":                {0, 0, makeReception(90, ResultComplete, ResultComplete, ResultComplete)},
		"expired":                 {0, 2 * Retention, makeReception(10, ResultUnknown, ResultComplete)},
		"stopped before the call": {time.Second, 2 * time.Second, makeReception(10, ResultComplete)},
		"expired before the call": {2 * Retention, 2 * time.Second, makeReception(10, ResultComplete)},
	} {
		t.Run(name, func(t *testing.T) {
			p := newIdlePath(t)
			var v *testViewer
			if test.delayBeforeCall == 0 {
				v = p.addBlockedViewer()
			}
			for range 2 {
				other := p.addEdgeViewer(ViewerConfig{})
				p.publisher.writeGroups(20, 1)
				other.Close()
				p.publisher.End(EndStopped, 0)
				p.advanceTime(testStep)
			}
			if p.advanceTime(test.delayBeforeCall); v == nil {
				v = p.addBlockedViewer()
			}
			p.advanceTime(test.delayAfterStop)
			p.addEdgeViewer(ViewerConfig{})
			p.publisher.writeGroups(5, 1)
			v.link.isBlocked = false
			p.advanceTime(RetryInterval)
			p.publisher.completeAndExit(p.origin)
			require.Equal(t, test.expected, v.getReception())
		})
	}
}

func TestRefusalAfterTheEndOfTheNameGivesAResult(t *testing.T) {
	for name, test := range map[string]struct {
		code     transport.ErrorCode
		duration time.Duration
		expected reception
	}{
		"brief overload":   {transport.CodeOverloaded, 3 * time.Second, makeReception(20, ResultComplete)},
		"lasting overload": {transport.CodeOverloaded, time.Minute, makeReception(0, ResultUnknown)},
		"other error":      {transport.CodeUnauthorized, testStep, makeReception(0, ResultUnknown)},
		"no such track":    {transport.CodeNotFound, testStep, makeReception(0)},
	} {
		t.Run(name, func(t *testing.T) {
			p := newIdlePath(t)
			v := p.addBlockedViewer()
			p.addEdgeViewer(ViewerConfig{})
			p.publisher.writeGroups(10, 1)
			p.publisher.completeAndExit(p.origin)
			v.SetAnnounced(Publication{})
			v.link.remote.rejectCode, v.link.isBlocked = uint64(test.code), false
			p.advanceTime(test.duration)
			v.link.remote.rejectCode = 0
			p.advanceTime(2 * RetryInterval)
			require.Equal(t, test.expected, v.getReception())
			require.True(t, v.IsIdle())
		})
	}
}

func TestStartGroupAppliesToTheLogAfterAStoppedOne(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.publisher.writeGroups(10, 1)
	p.viewer.Close()
	p.publisher.End(EndStopped, 0)
	p.publisher.header.FirstGroup = 12
	v := p.addEdgeViewer(ViewerConfig{Start: Position{Group: 25}, HasStart: true})
	v.SetEnd(Position{Group: 31})
	p.advanceTime(2 * RetryInterval)
	p.publisher.writeGroups(30, 1)
	require.Equal(t, 12, v.getReception().objectCount)
	require.Equal(t, Position{Group: 25}, v.listEvents(EventObject)[0].Range.Start)
}

func TestOrderedLogBehindAnAdapterDoesNotWaitForGroupsThatNeverExisted(t *testing.T) {
	p := newIdlePath(t)
	p.publisher.header = LogHeader{FirstGroup: 3, HasConsecutiveGroups: true, IsPartial: true, Properties: TrackProperties{IsOrdered: true}}
	waiting := p.addViewer(p.edge, Publication{}, goViewerConfig)
	p.advanceTime(RetryInterval)
	p.peerLink.remote.editMessage = func(message Message) Message { // Version 0.3 does not report them.
		if unavailable, isUnavailable := message.(Unavailable); isUnavailable {
			return Progress{Subscription: unavailable.Subscription + 1}
		}
		return message
	}
	waiting.SetAnnounced(p.publisher.publication)
	resuming := p.addEdgeViewer(ViewerConfig{HasStart: true})
	p.publisher.writeGroups(2, 1)
	require.Equal(t, makeReception(4), resuming.getReception())
	p.advanceTime(partialStartTimeout)
	require.Equal(t, makeReception(4), waiting.getReception())
}

func TestLateAnswerIsPrecededByALogThatWasCompletedDuringTheWait(t *testing.T) {
	p := newIdlePath(t)
	v := p.addBlockedViewer()
	for _, groupCount := range []int{30, 1} {
		p.addEdgeViewer(ViewerConfig{})
		p.publisher.writeGroups(groupCount, 1)
		p.publisher.End(EndCompleted, 0)
		p.advanceTime(testStep)
	}
	v.link.isBlocked = false
	p.advanceTime(RetryInterval)
	require.Equal(t, makeReception(60, ResultComplete), v.getReception())
}

func TestViewerGetsNoLogWhoseEndAnOutageHasDelayedUntilAfterItsCall(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.publisher.writeGroups(1, 1)
	p.peerLink.isBlocked, p.peerLink.remote.isBlocked = true, true
	p.publisher.End(EndCompleted, 0)
	p.advanceTime(3 * time.Second)
	later := p.addEdgeViewer(goViewerConfig)
	p.advanceTime(3 * time.Second)
	p.peerLink.remote.isBlocked = false
	p.advanceTime(testStep)
	p.peerLink.isBlocked = false
	p.advanceTime(RetryInterval)
	require.Equal(t, makeReception(0), later.getReception())
	require.Equal(t, 2, p.publisher.logCount)
}

func TestLateAnswerAfterThePublishersExitFindsItsStart(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.viewer.Close()
	p.publisher.writeGroups(320, 1)
	v := p.addBlockedViewer()
	p.publisher.writeGroups(40, 1)
	p.publisher.completeAndExit(p.origin)
	v.link.isBlocked = false
	p.advanceTime(RetryInterval)
	var violation error
	if results := v.getReception().results; results[0] != ResultComplete {
		require.Equal(t, []Result{ResultUnknown}, results)
		violation = errors.New("the origin has the due groups, but does not know when they were written")
	}
	testsupport.ExpectFailure(t, violation)
}

func TestOriginStatesThatThePreviousLogOfAPublisherThatHasExitedHasExpired(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.publisher.End(EndCompleted, 0)
	p.advanceTime(3 * Retention)
	v := p.addBlockedViewer()
	p.advanceTime(RetryInterval)
	p.addEdgeViewer(ViewerConfig{})
	p.publisher.writeGroups(1, 1)
	p.publisher.completeAndExit(p.origin)
	v.link.isBlocked = false
	p.advanceTime(RetryInterval)
	require.Equal(t, makeReception(2, ResultComplete), v.getReception())
}

func TestAssumedAbsenceDoesNotAnswerForAPublicationThatWasSilentWhileItLasted(t *testing.T) {
	p := newIdlePath(t)
	v := p.addBlockedViewer()
	p.publisher.source.Close()
	p.advanceTime(4 * time.Second)
	v.SetAnnounced(Publication{})
	v.link.isBlocked, v.link.remote.editMessage = false, func(message Message) Message { // As from a relay of version 0.3.
		refusal := message.(Refusal)
		refusal.IsAssumed = true
		return refusal
	}
	p.advanceTime(SettleTimeout)
	require.Equal(t, makeReception(0, ResultUnknown), v.getReception())
}
