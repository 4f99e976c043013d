package forward

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// nextPublisherSequence is the first group of a publisher that has produced other tracks before.
const nextPublisherSequence = 40

// startViewerAfterDeparture starts a viewer whose previous publisher has left after group 1.
func startViewerAfterDeparture(relay *node) *recorder {
	viewer := newNode(relay.t, false)
	buildRoute(relay, viewer)
	recorder := viewer.startRecorder()
	recorder.ContinueProduction(Position{publicationID: firstPublication - 1, startGroup: 3, endTime: time.Now(), HasPublisherLeft: true})
	return recorder
}

// buildRouteThroughEarlierRelease returns the last relay of a route from a publisher of produce.
func buildRouteThroughEarlierRelease(t *testing.T, produce Producer, hasTransit bool) (edge *node) {
	publisher, upstream, edge := newPublisher(t, produce), newRelay(t), newRelay(t)
	publisher.nextSequence.Store(nextPublisherSequence)
	if buildRoute(publisher, upstream); hasTransit {
		transit := newRelay(t)
		buildRoute(upstream, transit)
		upstream = transit
	}
	connectEarlierRelease(upstream, edge)
	edge.routeThrough(upstream, firstPublication)
	return edge
}

func TestGroupsBeforeTheFirstProductionAreNoLoss(t *testing.T) {
	for _, hasTransit := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T) {
			source := newShortSource()
			edge := buildRouteThroughEarlierRelease(t, source.produceFrames, hasTransit)
			otherViewer, viewer := startViewer(t, edge), startViewerAfterDeparture(edge)
			advanceTime(time.Minute)
			otherViewer.requireCompletion(t, source.frameCount)
			viewer.requireCompletion(t, source.frameCount)
		})
	}
}

func TestGroupsOfAnExpiredProductionOfThePublicationAreALoss(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		edge := buildRouteThroughEarlierRelease(t, newShortSource().produceFrames, false)
		startViewer(t, edge)
		advanceTime(time.Minute)
		viewer := startViewerAfterDeparture(edge)
		advanceTime(time.Minute)
		require.Len(t, viewer.getResults(), 1)
		require.ErrorContains(t, viewer.getResults()[0], fmt.Sprintf("code %d", getResetCode(ErrFramesMissing)))
	})
}

func TestGroupsBeforeTheFirstProductionAreNoLossBehindAnExternalRelay(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay := newRelay(t)
		link := &restartedLink{}
		link.isRefreshed.Store(true)
		source := routeToScriptedSource(t, relay, SessionConfig{IsRelay: true, IsExternal: true, ExternalLink: link})
		viewer := startViewerAfterDeparture(relay)
		source.acceptRequest()
		source.sendGroups(linkDelay, nextPublisherSequence)
		source.acceptRequest() // It has the viewer's start group.
		source.sendGroups(frameInterval, nextPublisherSequence+1, nextPublisherSequence+2)
		require.NoError(t, source.stream.Close())
		advanceTime(time.Minute)
		require.Len(t, viewer.getFrames(), 3)
		require.Equal(t, []error{nil}, viewer.getResults())
	})
}
