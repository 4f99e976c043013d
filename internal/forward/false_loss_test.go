package forward

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestWholeTrackBesideALongBacklogIsNoLoss(t *testing.T) {
	recorder := receiveGroupBehindBacklog(t, stallTimeout+time.Second, largeFramePart, 0)
	require.Len(t, recorder.getFrames(), 1)
	require.Len(t, recorder.getResults(), 1)
	testsupport.ExpectFailure(t, recorder.getResults()[0])
}

func TestIdleOpenGroupBehindAnEarlierReleaseIsNoLoss(t *testing.T) {
	violation := earlierReleaseEnd{frames: "\x05frame", silence: time.Second}.getViewerResult(t)
	if errors.Is(violation, ErrBroadcastEnded) {
		violation = nil
	}
	testsupport.ExpectFailure(t, violation)
}
