package clientlisten

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
)

func TestRetransmittedDialKeepsItsTimeToReturn(t *testing.T) {
	admitter := &dialAdmitter{Listener: newFixture(t, nil).listener}
	dial := quicloop.IncomingDial{Source: netip.MustParseAddrPort("192.0.2.1:1"), DestinationID: "first", WaitingCount: maxQueuedHandshakes}
	require.Contains(t, admitter.admitDial(dial).Refusal, "retry after")
	refused, reservedTime := admitter.refused.current["first"], admitter.retrySchedule.lastTime
	require.Empty(t, refused.formatAnswer(refused.answerTime.Add(time.Millisecond)), "the second packet of the flight")

	refused.answerTime, admitter.refused.rotationTime, dial.WaitingCount = time.Time{}, time.Now().Add(time.Hour), 0
	require.Contains(t, admitter.admitDial(dial).Refusal, "retry after")
	require.Equal(t, reservedTime, admitter.retrySchedule.lastTime)
}
