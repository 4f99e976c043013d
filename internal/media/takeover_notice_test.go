package media

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// takeover is a path with a second publisher, and a further viewer that never follows that.
type takeover struct {
	*testPath
	displaced []*testViewer
	successor Publication
}

// newTakeover returns a path whose first publisher has written one group, with viewerCount viewers that can be displaced.
func newTakeover(t *testing.T, viewerCount int) *takeover {
	p := &takeover{testPath: newTestPath(t, ViewerConfig{})}
	for range viewerCount {
		p.displaced = append(p.displaced, p.addEdgeViewer(ViewerConfig{OutlastsAnnouncement: true}))
	}
	p.publisher.writeGroups(1, 10)
	p.successor = p.addPublisher(p.edge, 2).publication
	return p
}

func (p *takeover) announceTo(viewers []*testViewer, publication Publication) {
	for _, v := range viewers {
		v.SetAnnounced(publication)
	}
	p.advanceTime(2 * testStep)
}

// displaceViewers makes the viewers miss one group.
func (p *takeover) displaceViewers() {
	p.announceTo(p.displaced, p.successor)
	p.publisher.writeGroups(1, 10)
	require.Equal(p, 2, p.displaced[0].getReception().objectCount)
}

func (p *takeover) finishLog() Result {
	p.publisher.End(EndLeft, 0)
	p.advanceTime(RetryInterval + testStep)
	return p.publisher.GetResult()
}

func TestViewerThatHasNotFollowedATakeoverDoesNotHideIt(t *testing.T) {
	p := newTakeover(t, 1)
	p.displaceViewers()
	require.Equal(t, ResultMissing, p.finishLog())
}

func TestTakeoverAfterTheLastObjectIsNoError(t *testing.T) {
	p := newTakeover(t, 1)
	p.announceTo(p.displaced, p.successor)
	require.Equal(t, ResultComplete, p.finishLog())
}

func TestFailedRouteDoesNotHideATakeover(t *testing.T) {
	p := startTakeover(t)
	p.peerLink.closeLink(true)
	p.addViewer(p.origin, p.publisher.publication, ViewerConfig{})
	p.publisher.End(EndLeft, 0)
	p.runUntilIdle()
	require.Equal(t, ResultMissing, p.publisher.GetResult())
}

func TestQueryFromBeforeATakeoverDoesNotHideIt(t *testing.T) {
	p := newTakeover(t, 1)
	p.peerLink.remote.isBlocked = true
	p.announceTo(p.displaced, Publication{})
	p.announceTo(p.displaced, p.successor)
	p.peerLink.remote.isBlocked = false
	p.runUntilIdle()
	p.displaceViewers()
	require.Equal(t, ResultMissing, p.finishLog())
}

func TestFailbackRevokesATakeoverOnceEachViewerHasReturned(t *testing.T) {
	p := newTakeover(t, 2*maxMergedNoticeCount+1)
	p.displaceViewers()
	p.announceTo(p.displaced[1:], p.publisher.publication)
	require.Equal(t, ResultMissing, p.finishLog())
	p.announceTo(p.displaced[:1], p.publisher.publication)
	require.Equal(t, 4, p.displaced[0].getReception().objectCount)
	require.Equal(t, ResultComplete, p.publisher.GetResult())
}

// addClientViewers adds viewerCount viewers that can be displaced to the client of the first one, and returns them.
func (p *takeover) addClientViewers(viewerCount int) (added []*testViewer) {
	for range viewerCount {
		config := ViewerConfig{Track: testTrack, ID: uint64(len(p.viewers)) * 1001, OutlastsAnnouncement: true}
		v := &testViewer{Viewer: p.displaced[0].track.node.AddViewer(config)}
		added, p.viewers = append(added, v), append(p.viewers, v)
	}
	p.announceTo(added, p.publisher.publication)
	p.displaced = append(p.displaced, added...)
	return added
}

func TestManyViewersOfOneClientRevokeNoNoticeOfAnother(t *testing.T) {
	p := newTakeover(t, 2)
	added := p.addClientViewers(2 * maxNoticeCount)
	p.displaceViewers()
	p.announceTo(append(added, p.displaced[0]), p.publisher.publication)
	require.Equal(t, ResultMissing, p.finishLog())
	p.announceTo(p.displaced[1:2], p.publisher.publication)
	require.Equal(t, ResultComplete, p.publisher.GetResult())
}

func TestClientRevokesItsNoticeOnceEachOfItsViewersHasReturned(t *testing.T) {
	p := newTakeover(t, 1)
	p.addClientViewers(3 * maxMergedNoticeCount)
	p.displaceViewers()
	last := len(p.displaced) - 1
	p.announceTo(p.displaced[:last], p.publisher.publication)
	require.Equal(t, ResultMissing, p.finishLog())
	p.announceTo(p.displaced[last:], p.publisher.publication)
	require.Equal(t, ResultComplete, p.publisher.GetResult())
}

func (v *testViewer) cancelViewer() {
	v.WithdrawNotices()
	v.Close()
}

func TestViewerThatIsCancelledDuringATakeoverFailsTheWriterOnlyWithoutAFailback(t *testing.T) {
	closeFunctions := map[string]func(*testViewer){
		"viewer": (*testViewer).cancelViewer,
		"client": func(v *testViewer) { v.track.node.WithdrawNotices() },
	}
	for name, closeViewer := range closeFunctions {
		t.Run(name, func(t *testing.T) {
			p := newTakeover(t, 2)
			p.displaceViewers()
			closeViewer(p.displaced[0])
			require.Equal(t, ResultMissing, p.finishLog())
			require.False(t, p.displaced[0].track.node.WithdrawNotices())
			p.announceTo(p.displaced[1:], p.publisher.publication)
			require.Equal(t, ResultComplete, p.publisher.GetResult())
		})
	}
}

func TestWithdrawalAloneDoesNotHideATakeover(t *testing.T) {
	p := newTakeover(t, 1)
	p.displaceViewers()
	p.displaced[0].cancelViewer()
	require.Equal(t, ResultMissing, p.finishLog())
}

func TestCancelledViewerWithdrawsNoNoticeOfAnotherInItsClient(t *testing.T) {
	p := newTakeover(t, 2)
	added := p.addClientViewers(1)
	p.displaceViewers()
	added[0].cancelViewer()
	p.announceTo(p.displaced[1:2], p.publisher.publication)
	require.Equal(t, ResultMissing, p.finishLog())
	p.displaced[0].cancelViewer()
	p.runUntilIdle()
	p.addViewer(p.origin, p.publisher.publication, ViewerConfig{HasStart: true})
	require.Equal(t, ResultComplete, p.publisher.GetResult())
}

func TestNewSubscriptionRevokesAWithdrawnNotice(t *testing.T) {
	p := newTakeover(t, 1)
	p.displaceViewers()
	p.displaced[0].cancelViewer()
	p.viewer.Close()
	p.runUntilIdle()
	p.addEdgeViewer(ViewerConfig{})
	p.publisher.writeGroups(1, 10)
	require.Equal(t, ResultComplete, p.finishLog())
}

func TestFailbackAfterTheRetentionRevokesNoTakeover(t *testing.T) {
	p := newTakeover(t, 1)
	p.displaceViewers()
	p.publisher.writeGroups(1, 10)
	p.advanceTime(Retention + 2*steadyReviewInterval)
	p.announceTo(p.displaced, p.publisher.publication)
	require.Equal(t, ResultMissing, p.finishLog())
}

func TestRefusedRevocationIsRepeated(t *testing.T) {
	p := newTakeover(t, 1)
	p.displaceViewers()
	refusalCount := 0
	p.displaced[0].link.remote.editMessage = func(message Message) Message {
		if refusal, isRefusal := message.(Refusal); isRefusal && refusalCount == 0 {
			refusalCount++
			return Refusal{Query: refusal.Query, Code: 7}
		}
		return message
	}
	p.displaced[0].link.editMessage = func(message Message) Message {
		if query, isQuery := message.(Query); isQuery && query.IsRevocation() && refusalCount == 0 {
			query.Via.Origin++ // The writer must not get the first one.
			return query
		}
		return message
	}
	p.announceTo(p.displaced, p.publisher.publication)
	require.Equal(t, 1, refusalCount)
	require.Equal(t, ResultComplete, p.finishLog())
}

func TestRevocationThatOvertakesItsNoticeHolds(t *testing.T) {
	p := newTakeover(t, 1)
	var notice Query
	p.displaced[0].link.editMessage = func(message Message) Message {
		if query, isQuery := message.(Query); isQuery && query.hasNoticeID() && !query.IsRevocation() {
			notice = query
		}
		return message
	}
	p.displaceViewers()
	p.announceTo(p.displaced, p.publisher.publication)
	require.NoError(t, p.displaced[0].link.remote.HandleMessage(notice))
	p.publisher.writeGroups(2, 10)
	require.Equal(t, ResultComplete, p.finishLog())
}

func TestMoveThatAViewerTakesForATakeoverIsNoError(t *testing.T) {
	p := newTakeover(t, 1)
	p.displaced[0].isStalled = true
	p.publisher.moveTo(p.origin, 3)
	p.announceTo(p.displaced, p.publisher.publication)
	p.publisher.writeGroups(1, 10)
	require.Equal(t, ResultComplete, p.finishLog())
}

func TestNoticesOfALargeAudienceMergeAndAreRevoked(t *testing.T) {
	p, queryCount := newTakeover(t, 2*maxNoticeCount), 0
	p.peerLink.editMessage = func(message Message) Message {
		if query, isQuery := message.(Query); isQuery && query.hasNoticeID() {
			queryCount++
		}
		return message
	}
	p.displaceViewers()
	require.LessOrEqual(t, queryCount, maxNoticeCount+maxMergedNoticeCount)
	require.Equal(t, ResultMissing, p.finishLog())
	reversed := slices.Clone(p.displaced)
	slices.Reverse(reversed)
	for viewers := range slices.Chunk(reversed, maxNoticeCount+maxMergedNoticeCount) {
		p.announceTo(viewers, p.publisher.publication)
	}
	require.Equal(t, ResultComplete, p.publisher.GetResult())
}

// omitNotices makes the viewer act like version 0.4 or an adapter.
func (v *testViewer) omitNotices() {
	v.link.editMessage = func(message Message) Message {
		if query, isQuery := message.(Query); isQuery {
			query.Via = Publication{}
			return query
		}
		return message
	}
}

func TestViewerThatHasNotFollowedATakeoverDoesNotHideThatOfAnEarlierVersion(t *testing.T) {
	p := newTakeover(t, 1)
	p.displaced[0].omitNotices()
	p.displaceViewers()
	var violation error
	if p.finishLog() == ResultComplete {
		violation = errors.New("the result of the writer is complete, although a takeover has kept a group from a viewer without a notice")
	}
	testsupport.ExpectFailure(t, violation)
}

func TestNoticeWhoseAnswerIsLostDoesNotFailTheWriter(t *testing.T) {
	p := newTakeover(t, 1)
	p.peerLink.remote.isBlocked = true
	p.announceTo(p.displaced, p.successor)
	p.publisher.writeGroups(1, 10)
	result := p.finishLog()
	p.peerLink.closeLink(true)
	p.edge.routeThrough(p.origin)
	p.advanceTime(RetryInterval)
	require.Len(t, p.displaced[0].listEvents(EventObject), 4)
	require.Equal(t, ResultComplete, p.publisher.GetResult())
	var violation error
	if result == ResultMissing {
		violation = errors.New("the first result of the writer is missing, although its viewer gets every object")
	}
	testsupport.ExpectFailure(t, violation)
}

func TestViewerOfALargeAudienceThatHasNotReturnedFailsTheWriter(t *testing.T) {
	const viewerCount = maxNoticeCount + 2*maxMergedNoticeCount
	for _, index := range []int{0, maxNoticeCount, viewerCount - 1} {
		p := newTakeover(t, viewerCount)
		p.displaceViewers()
		p.announceTo(slices.Delete(slices.Clone(p.displaced), index, index+1), p.publisher.publication)
		require.Equal(t, ResultMissing, p.finishLog(), "viewer %d has not returned", index)
		p.announceTo(p.displaced[index:index+1], p.publisher.publication)
		require.Equal(t, ResultComplete, p.publisher.GetResult(), "viewer %d has returned", index)
	}
}

func TestLargeAudienceOfAnotherRelayRevokesNoNotice(t *testing.T) {
	p := newTakeover(t, maxNoticeCount+2)
	other := p.addRelay()
	other.routeThrough(p.origin)
	other.routes[p.successor.ID] = Route{Session: other.linkTo(p.edge).Session}
	for range maxNoticeCount + 2 {
		p.displaced = append(p.displaced, p.addViewer(other, p.publisher.publication, ViewerConfig{OutlastsAnnouncement: true}))
	}
	p.announceTo(p.displaced, p.successor)
	p.displaceViewers()
	last := len(p.displaced) - 1
	p.announceTo(p.displaced[:last], p.publisher.publication)
	require.Equal(t, ResultMissing, p.finishLog())
	require.Equal(t, 2, p.displaced[last].getReception().objectCount)
	p.announceTo(p.displaced[last:], p.publisher.publication)
	require.Equal(t, ResultComplete, p.publisher.GetResult())
}

// Its notice is merged with one of an earlier head.
func TestViewerThatReturnsWithAllObjectsRevokesItsNotice(t *testing.T) {
	p := newTakeover(t, maxNoticeCount+2)
	last := len(p.displaced) - 1
	p.announceTo(p.displaced[:last], p.successor)
	p.publisher.writeGroups(1, 10)
	p.announceTo(p.displaced[last:], p.successor)
	p.finishLog()
	p.displaced[last].isStalled = true
	p.announceTo(p.displaced, p.publisher.publication)
	require.Equal(t, ResultComplete, p.publisher.GetResult())
}

func TestCancelledViewerOfALargeAudienceDoesNotFailTheWriterAfterAFailback(t *testing.T) {
	p := newTakeover(t, maxNoticeCount+2)
	p.displaceViewers()
	last := len(p.displaced) - 1
	p.announceTo(p.displaced[:last], p.publisher.publication)
	p.displaced[last].cancelViewer()
	require.Equal(t, ResultComplete, p.finishLog())
	p.advanceTime(maxBacklogAge + steadyReviewInterval)
	require.Zero(t, p.edge.memberCount)
}

// Only the relay that has merged a notice knows its members.
func TestViewerOfALargeAudienceReturnsOnAnotherRoute(t *testing.T) {
	p := newTakeover(t, maxNoticeCount+1)
	p.displaceViewers()
	last := p.displaced[maxNoticeCount]
	last.link.closeLink(true)
	last.track.node.config.Router.(*testNode).routeThrough(p.origin)
	p.announceTo(p.displaced, p.publisher.publication)
	p.advanceTime(RetryInterval)
	require.Equal(t, 4, last.getReception().objectCount)
	var violation error
	if p.finishLog() == ResultMissing {
		violation = errors.New("the result of the writer is missing, although each viewer has returned")
	}
	testsupport.ExpectFailure(t, violation)
}

func TestFailbackDoesNotHideAViewerOfAnEarlierVersionThatHasNotReturned(t *testing.T) {
	p := newTakeover(t, 3)
	p.viewer.Close()
	p.displaced[0].omitNotices()
	p.displaceViewers()
	p.displaced[1].cancelViewer()
	require.Equal(t, ResultMissing, p.finishLog())
	p.announceTo(p.displaced[2:], p.publisher.publication)
	require.Equal(t, 2, p.displaced[0].getReception().objectCount)
	require.Equal(t, 4, p.displaced[2].getReception().objectCount)
	var violation error
	if p.publisher.GetResult() == ResultComplete {
		violation = errors.New("the result of the writer is complete, although a displaced viewer without a notice has not returned")
	}
	testsupport.ExpectFailure(t, violation)
}

// One of two displaced viewers is cancelled, and the other returns.
func TestWithdrawalReachesAWriterThatHasMovedDuringTheTakeover(t *testing.T) {
	for _, knowsLocation := range []bool{true, false} {
		p := newTakeover(t, 2)
		if p.displaceViewers(); !knowsLocation {
			p.viewer.Close()
		}
		next, firstLink := p.addRelay(), p.publisher.link
		p.publisher.moveTo(next, 3)
		firstLink.closeLink(false)
		p.peerLink.closeLink(false)
		p.edge.routes[1] = Route{}
		p.viewer.SetAnnouncedAs(p.publisher.publication, 1)
		p.edge.routeThrough(next)
		p.advanceTime(RetryInterval)
		p.displaced[0].cancelViewer()
		p.advanceTime(2 * RetryInterval)
		p.announceTo(p.displaced[1:], p.publisher.publication)
		require.Equal(t, 4, p.displaced[1].getReception().objectCount)
		require.Equal(t, ResultComplete, p.finishLog(), "knowsLocation=%t", knowsLocation)
	}
}

// No viewer has followed the move, so the withdrawal goes to the previous origin, which replies that the log is absent.
func TestWithdrawalReachesAMovedWriterWhosePreviousOriginStillRuns(t *testing.T) {
	finishAfterWithdrawal := func(movesPublisher bool) Result {
		p := newTakeover(t, 2)
		p.viewer.Close()
		if p.announceTo(p.displaced, p.successor); movesPublisher {
			next, firstLink := p.addRelay(), p.publisher.link
			p.publisher.moveTo(next, 3)
			firstLink.closeLink(false)
			p.origin.routes[1], p.edge.routes[1] = Route{HasEnded: true}, p.edge.defaultRoute
			p.edge.routeThrough(next)
		}
		p.advanceTime(2 * Retention)
		p.publisher.writeGroups(1, 10)
		p.displaced[0].cancelViewer()
		p.advanceTime(2 * RetryInterval)
		p.announceTo(p.displaced[1:], p.publisher.publication)
		require.Equal(t, 4, p.displaced[1].getReception().objectCount)
		return p.finishLog()
	}
	require.Equal(t, ResultComplete, finishAfterWithdrawal(false))
	var violation error
	if result := finishAfterWithdrawal(true); result != ResultComplete {
		violation = fmt.Errorf("the result of the writer is %v, although one displaced viewer has returned and the other is cancelled", result)
	}
	testsupport.ExpectFailure(t, violation)
}
