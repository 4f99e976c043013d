package forward

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
)

func TestSkippedFirstGroupAfterAForeignRestartIsReported(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const firstSequence, groupCount = 7, 3
		relay := newRelay(t)
		source := routeToScriptedSource(t, relay, SessionConfig{IsRelay: true, IsExternal: true, ExternalLink: &restartedLink{}})
		recorder := startViewer(t, relay)
		for range 2 { // The relay discards its first subscription.
			source.acceptRequest()
			for sequence := max(source.request.Options.StartGroup, firstSequence+1) - 1; sequence < firstSequence+groupCount; sequence++ {
				source.sendGroups(linkDelay, sequence)
			}
		}
		require.NoError(t, source.stream.Close())
		advanceTime(stallTimeout)
		require.Len(t, recorder.getFrames(), groupCount-1)
		recorder.requireError(t, ErrFramesMissing)
	})
}

// connectWithoutReports connects two relays by a link on which upstream confirms no delivery report. config is that of downstream's session.
func connectWithoutReports(upstream, downstream *node, config SessionConfig) *transporttest.Link {
	link := transporttest.NewLink(upstream.t, transporttest.Options{Delay: linkDelay})
	upstream.sessions[downstream] = upstream.serveSession(link.Listener, SessionConfig{IsRelay: true})
	downstream.sessions[upstream] = downstream.serveSession(link.Dialer, config)
	return link
}

func connectEarlierRelease(upstream, downstream *node) *transporttest.Link {
	return connectWithoutReports(upstream, downstream, downstream.getSessionConfig(upstream))
}

// resumeAfterDeparture cuts the edge relay's first link a second before its publisher leaves, and offers the second one a second afterwards.
// It returns an error if the viewer lacks frames.
func resumeAfterDeparture(t *testing.T, connectFirst, connectSecond func(upstream, downstream *node) *transporttest.Link) (violation error) {
	runInVirtualTime(t, func(t *testing.T) {
		source := newShortSource()
		publisher, origin, first, second, edge := newPublisher(t, source.produceWithoutCompletion), newRelay(t), newRelay(t), newRelay(t), newRelay(t)
		buildRoute(publisher, origin, first)
		buildRoute(origin, second)
		firstLink, viewer := connectFirst(first, edge), newNode(t, false)
		connectSecond(second, edge)
		edge.routeThrough(first, firstPublication)
		buildRoute(edge, viewer)
		recorder := viewer.startRecorder()
		advanceTime(time.Second)
		require.NotEmpty(t, recorder.getFrames())
		firstLink.Cut()
		advanceTime(time.Second)
		endPublication(publisher, origin, first, viewer)
		second.resumeThrough(origin)
		edge.resumeThrough(first)
		advanceTime(time.Second)
		edge.resumeThrough(second)
		advanceTime(time.Minute)
		require.Len(t, recorder.getResults(), 1)
		if frameCount := len(recorder.getFrames()); frameCount < source.frameCount {
			violation = fmt.Errorf("%d of %d frames have arrived: %w", frameCount, source.frameCount, recorder.getResults()[0])
		}
	})
	return violation
}

func TestLastFramesAreResumedThroughAnExternalRelay(t *testing.T) {
	require.NoError(t, resumeAfterDeparture(t, connectNodes, connectNodes))
	testsupport.ExpectFailure(t, resumeAfterDeparture(t, connectNodes, func(upstream, downstream *node) *transporttest.Link {
		return connectWithoutReports(upstream, downstream, externalConfig)
	}))
}

func TestLastFramesAreResumedAfterAFailureOfAnEarlierRelease(t *testing.T) {
	require.NoError(t, resumeAfterDeparture(t, connectEarlierRelease, connectNodes))
}

func TestResetOfAnEarlierReleaseEndsTheTrackWithoutAResumption(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay := newRelay(t)
		source := routeToScriptedSource(t, relay, SessionConfig{IsRelay: true, IsPeer: true})
		recorder := startViewer(t, relay)
		source.acceptRequest()
		source.sendGroups(time.Second, 0)
		endPublication(relay)
		advanceTime(teardownDelay)
		source.stream.CancelWrite(transport.CodeNoRoute)
		advanceTime(5 * linkDelay)
		require.Len(t, recorder.getFrames(), 1)
		require.Zero(t, relay.trackCount.Load())
	})
}

func TestLastFramesAreResumedThroughAnEarlierRelease(t *testing.T) {
	testsupport.ExpectFailure(t, resumeAfterDeparture(t, connectEarlierRelease, connectEarlierRelease))
}
