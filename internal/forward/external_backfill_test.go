package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// resumeWithGap moves a viewer to an external relay that lacks its groups number 3 to 5. stride is the step between sequences.
func resumeWithGap(t *testing.T, stride uint64) (recorder *recorder, resumed transport.Stream, source *scriptedSource) {
	relay := newRelay(t)
	first := routeToScriptedSource(t, relay, externalConfig)
	recorder = startViewer(t, relay)
	first.acceptRequest()
	first.sendGroups(time.Second, 0, stride, 2*stride)
	link := &restartedLink{}
	link.isRefreshed.Store(true)
	source = routeToScriptedSource(t, relay, SessionConfig{IsRelay: true, IsExternal: true, ExternalLink: link})
	source.acceptRequest()
	source.sendGroups(linkDelay, 6*stride, 7*stride)
	return recorder, source.stream, source
}

func TestGroupsThatAnExternalRelayDoesNotFetchAreRequestedUnderAnotherName(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		recorder, resumed, source := resumeWithGap(t, 1)
		trackName := source.request.Track
		source.acceptRequest()
		require.NotEqual(t, trackName, source.request.Track)
		require.Equal(t, trackName, ResolveBackfillTrack(source.request.Track))
		require.Equal(t, []uint64{3 + 1, 5 + 1}, []uint64{source.request.Options.StartGroup, source.request.Options.EndGroup})
		source.sendGroups(linkDelay, 5, 4, 3)
		require.NoError(t, resumed.Close())
		advanceTime(stallTimeout)
		require.Len(t, recorder.getFrames(), 8)
		require.Equal(t, []error{nil}, recorder.getResults())
	})
}

func TestGapAfterAResumptionAtAnExternalRelayIsALossOnlyInConsecutiveSequences(t *testing.T) {
	for stride, expected := range map[uint64]error{1: ErrFramesMissing, 1000: nil} {
		for _, completionDelay := range []time.Duration{0, time.Minute} {
			runInVirtualTime(t, func(t *testing.T) {
				recorder, resumed, _ := resumeWithGap(t, stride)
				advanceTime(completionDelay)
				require.NoError(t, resumed.Close())
				advanceTime(stallTimeout)
				recorder.requireError(t, expected)
			})
		}
	}
}
