package forward

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestOpenGroupOfADepartedForeignPublisherIsNoLossBeforeItsSuccessor(t *testing.T) {
	testsupport.ExpectFailure(t, checkForeignSuccessor(t, 0, 0))
}

func TestLateFirstGroupOfAForeignPublisherIsNoLossBeforeItsSuccessor(t *testing.T) {
	require.NoError(t, checkForeignSuccessor(t, 1, 0))
	testsupport.ExpectFailure(t, checkForeignSuccessor(t, 1, 2*firstGroupTimeout))
}

// checkForeignSuccessor ends a foreign publication whose only group has opened groupDelay after SUBSCRIBE_OK.
// It returns an error if a viewer with every frame would count a loss before a successor that starts at group 1.
func checkForeignSuccessor(t *testing.T, sequence uint64, groupDelay time.Duration) (violation error) {
	runInVirtualTime(t, func(t *testing.T) {
		const successorSequence = 1
		relay, viewer := newRelay(t), newNode(t, false)
		source := routeToScriptedSource(t, relay, externalConfig)
		buildRoute(relay, viewer)
		recorder := viewer.startRecorder()
		source.acceptRequest()
		advanceTime(groupDelay)
		source.openGroup(sequence)
		advanceTime(5 * time.Second)
		relay.endForeignPublication()
		viewer.setRoute(Route{})
		advanceTime(time.Second)
		require.Len(t, recorder.getFrames(), 1)
		require.Equal(t, []error{ErrBroadcastEnded}, recorder.getResults())
		if recorder.GetPosition().MayPrecedeGap(Position{publicationID: secondPublication, startGroup: successorSequence + 1}) {
			violation = fmt.Errorf("MayPrecedeGap is true between group %d and the successor's group %d, although every frame has arrived", sequence, successorSequence)
		}
	})
	return violation
}
