package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// resetBeforeDeparture returns the result of a subscription that its publisher resets with code 0, endDelay before its Ended arrives.
func resetBeforeDeparture(t *testing.T, isAccepted bool, endDelay time.Duration) (result error) {
	runInVirtualTime(t, func(t *testing.T) {
		origin, viewer := newRelay(t), newNode(t, false)
		source := routeToScriptedSource(t, origin, SessionConfig{})
		buildRoute(origin, viewer)
		recorder := viewer.startRecorder()
		stream, _ := acceptSubscribe(t, source.session)
		if isAccepted {
			writeBytes(t, stream, v1.AppendSubscribeOK(nil, v1.Options{}))
			advanceTime(2 * linkDelay)
		}
		stream.CancelWrite(transport.CodeCancelled)
		advanceTime(linkDelay + endDelay)
		endPublication(origin, viewer)
		advanceTime(5 * time.Second)
		require.Len(t, recorder.getResults(), 1)
		result = recorder.getResults()[0]
	})
	return result
}

func TestRefusalThatOvertakesTheEndIsNoFailureOfTheTrack(t *testing.T) {
	for _, isAccepted := range []bool{false, true} {
		require.ErrorIs(t, resetBeforeDeparture(t, isAccepted, 200*time.Millisecond), ErrBroadcastEnded, "isAccepted %t", isAccepted)
	}
}

func TestRefusalOfAPublisherThatStaysFailsTheTrack(t *testing.T) {
	for _, isAccepted := range []bool{false, true} {
		requireResetCode(t, transport.CodeCancelled, resetBeforeDeparture(t, isAccepted, time.Minute))
	}
}

func TestRefusalThatOvertakesTheEndByASecondIsNoFailureOfTheTrack(t *testing.T) {
	violation := resetBeforeDeparture(t, false, time.Second)
	if IsRouteFailure(violation) {
		violation = nil
	}
	testsupport.ExpectFailure(t, violation)
}
