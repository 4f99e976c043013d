package forward

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The restarted origin ends the publication of its previous process, for which no delivery report can follow.
func TestContinuedProductionDoesNotWaitForTheReportOfACrashedOrigin(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source := &counterSource{}
		publisher, crashed, fallback, edge, viewer := newPublisher(t, source.produceFrames), newRelay(t), newRelay(t), newRelay(t), newNode(t, false)
		links := buildRoute(publisher, crashed, edge, viewer)
		first := viewer.startRecorder()
		advanceTime(time.Second)
		links[0].Cut()
		links[1].Cut()
		advanceTime(time.Second)
		ended := Route{PublicationID: firstPublication, HasPublisherLeft: true}
		edge.setRoutes(Route{}, ended)
		viewer.setRoutes(Route{}, ended)

		connectNodes(publisher, fallback)
		connectNodes(fallback, edge)
		fallback.routeThrough(publisher, secondPublication)
		edge.setRoutes(edge.getRouteThrough(fallback, secondPublication), ended)
		viewer.setRoutes(viewer.getRouteThrough(edge, secondPublication), ended)
		requireContinuation(t, first, viewer.startRecorder())
	})
}

// The viewer's next relay tells it nothing of the publication that has ended, so it tries to resume that.
func TestContinuedProductionDoesNotWaitForAResumptionAfterTheViewersRelayCrashed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		publisher, crashed, fallback, viewer := newPublisher(t, (&counterSource{}).produceFrames), newRelay(t), newRelay(t), newNode(t, false)
		links := buildRoute(publisher, crashed, viewer)
		first := viewer.startRecorder()
		advanceTime(time.Second)
		links[0].Cut()
		links[1].Cut()
		advanceTime(time.Second)

		connectNodes(publisher, fallback)
		connectNodes(fallback, viewer)
		fallback.routeThrough(publisher, secondPublication)
		viewer.setRoutes(viewer.getRouteThrough(fallback, secondPublication), Route{ResumeUpstream: viewer.sessions[fallback]})
		requireContinuation(t, first, viewer.startRecorder())
	})
}

// requireContinuation checks that first ends at the first review after a frame of second, which then fetches the gap between them.
func requireContinuation(t *testing.T, first, second *recorder) {
	t.Helper()
	advanceTime(teardownDelay / 2)
	require.NotEmpty(t, second.getFrames())
	require.Empty(t, first.getResults())
	require.False(t, first.ReviewBacklog(second.Subscription))
	advanceTime(linkDelay)
	require.Equal(t, []error{ErrBroadcastEnded}, first.getResults())

	require.True(t, second.ContinueProduction(first.GetPosition()))
	advanceTime(time.Second)
	numbers := slices.Compact(slices.Sorted(slices.Values(append(first.getSortedNumbers(), second.getSortedNumbers()...))))
	require.EqualValues(t, len(numbers)-1, slices.Max(numbers))
}
