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
		second := viewer.startRecorder()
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
	})
}
