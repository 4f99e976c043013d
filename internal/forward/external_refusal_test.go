package forward

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// withdrawingLink is an ExternalLink that confirms each publication until isWithdrawn is set.
type withdrawingLink struct {
	restartedLink
	isWithdrawn atomic.Bool
}

func (*withdrawingLink) RefreshTrack(context.Context, string, string) bool { return false }

func (l *withdrawingLink) ConfirmPublication(context.Context, string, uint64) error {
	if l.isWithdrawn.Load() {
		return errors.New("the external relay has no route")
	}
	return nil
}

func TestExternalNotFoundFailsATrackOnlyIfItsPublisherRemains(t *testing.T) {
	for _, testCase := range []struct{ hasGroup, isWithdrawn bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		runInVirtualTime(t, func(t *testing.T) {
			relay, link := newRelay(t), &withdrawingLink{}
			source := routeToScriptedSource(t, relay, SessionConfig{IsRelay: true, IsExternal: true, ExternalLink: link})
			recorder := startViewer(t, relay)
			source.acceptRequest()
			if testCase.hasGroup {
				source.openGroup(0)
			}
			advanceTime(time.Second)
			link.isWithdrawn.Store(testCase.isWithdrawn)
			source.stream.CancelWrite(transport.CodeExternalNotFound)
			advanceTime(3 * teardownDelay)
			if testCase.isWithdrawn {
				require.Empty(t, recorder.getResults(), "%+v", testCase)
			} else {
				require.Len(t, recorder.getResults(), 1, "%+v", testCase)
				requireResetCode(t, transport.CodeNotFound, recorder.getResults()[0])
			}
		})
	}
}
