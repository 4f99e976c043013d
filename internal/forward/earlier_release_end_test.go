package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// earlierReleaseEnd describes the last group and the reset that a peer of an earlier release sends.
type earlierReleaseEnd struct {
	frames              string
	isGroupComplete     bool
	silence, resetDelay time.Duration // Before and after the end of the broadcast.
}

func (e earlierReleaseEnd) getViewerResult(t *testing.T) (result error) {
	runInVirtualTime(t, func(t *testing.T) {
		relay, viewer := newRelay(t), newNode(t, false)
		source := routeToScriptedSource(t, relay, SessionConfig{IsRelay: true, IsPeer: true})
		buildRoute(relay, viewer)
		recorder := viewer.startRecorder()
		source.acceptRequest()
		if stream := sendGroup(t, source.session, v1.Group{SubscribeID: source.request.ID}, e.frames); e.isGroupComplete {
			require.NoError(t, stream.Close())
		}
		advanceTime(e.silence + frameInterval)
		endPublication(relay, viewer)
		advanceTime(teardownDelay + e.resetDelay)
		source.stream.CancelWrite(transport.CodeNoRoute)
		advanceTime(time.Minute)
		require.Len(t, recorder.getResults(), 1)
		result = recorder.getResults()[0]
	})
	return result
}

func TestEndBehindAnEarlierReleaseIsUnconfirmedOnlyIfTheTrackWasCut(t *testing.T) {
	for end, expected := range map[earlierReleaseEnd]error{
		{frames: "\x05frame"}: ErrBroadcastEnded,
		{frames: "\x05frame", isGroupComplete: true, silence: time.Minute}:        ErrBroadcastEnded,
		{frames: "\x05frame", isGroupComplete: true, resetDelay: 3 * time.Second}: ErrUnconfirmedEnd,
		{frames: "\x05frame", silence: time.Second}:                               ErrUnconfirmedEnd,
		{frames: "\x05fra"}: ErrUnconfirmedEnd,
	} {
		require.ErrorIs(t, end.getViewerResult(t), expected, "%+v", end)
	}
}

func TestLastFramesThatAnEarlierReleaseCannotResumeAreReported(t *testing.T) {
	require.ErrorIs(t, resumeAfterDeparture(t, connectEarlierRelease, connectEarlierRelease), ErrUnconfirmedEnd)
}
