package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// completeWebTransportTrack returns the viewer and the publisher of a track after its first group and its FIN.
func completeWebTransportTrack(t *testing.T) (*recorder, *scriptedSource) {
	relay := newRelay(t)
	source := routeToScriptedSource(t, relay, SessionConfig{IsWebTransportClient: true})
	viewer := startViewer(t, relay)
	source.acceptRequest()
	source.sendGroups(frameInterval, 0)
	require.NoError(t, source.stream.Close())
	return viewer, source
}

// answerProbes closes each further request.
func (s *scriptedSource) answerProbes() {
	for {
		stream, err := s.session.AcceptStream(s.t.Context())
		if err != nil {
			return
		}
		_ = stream.Close()
	}
}

func TestFINWithoutAReportWaitsForTheAnswerOfAWebTransportPublisher(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		viewer, source := completeWebTransportTrack(t)
		advanceTime(publisherProbeTimeout - time.Second)
		source.sendGroups(0, 1)
		go source.answerProbes()
		advanceTime(teardownDelay + 5*linkDelay)
		require.Equal(t, []error{nil}, viewer.getResults())
		require.Len(t, viewer.getFrames(), 2)
	})
}

func TestAnsweredPublisherProbeDelaysNoCompletion(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		viewer, source := completeWebTransportTrack(t)
		go source.answerProbes()
		advanceTime(teardownDelay + 3*linkDelay)
		require.Equal(t, []error{nil}, viewer.getResults())
	})
}

func TestIgnoredPublisherProbeIsNoLoss(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		viewer, _ := completeWebTransportTrack(t)
		advanceTime(publisherProbeTimeout + time.Second)
		require.Equal(t, []error{nil}, viewer.getResults())
	})
}
