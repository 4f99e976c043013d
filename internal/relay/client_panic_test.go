package relay

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// closeRecorder is a session that can only be closed.
type closeRecorder struct {
	transport.Session
	reasons chan string
}

func (s closeRecorder) Close(_ transport.ErrorCode, reason string) { s.reasons <- reason }

func TestPanicInAClientsEventEndsOnlyItsSession(t *testing.T) {
	loop, session, hasRun := &clientLoop{wake: func() {}}, closeRecorder{reasons: make(chan string)}, false
	faulty := &client{endpoint: endpoint{relay: &Relay{logger: slog.New(slog.DiscardHandler)}, session: session}, loop: loop}
	(&loopEvent{owner: faulty, runLocked: func() { panic("defect") }}).raiseEvent()
	(&loopEvent{owner: &client{loop: loop}, runLocked: func() { hasRun = true }}).raiseEvent()
	for loop.handleEventsLocked(0) != timing.Infinity {
		continue
	}
	require.True(t, hasRun)
	require.Contains(t, <-session.reasons, "internal error")
}
