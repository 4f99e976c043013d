package relay

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// departingSession has only a context and a protocol.
type departingSession struct {
	transport.Session
	ctx      context.Context
	protocol string
}

func (s departingSession) Context() context.Context { return s.ctx }
func (s departingSession) GetProtocol() string      { return s.protocol }

func TestDrainLastsWhileAHerdIsLeaving(t *testing.T) {
	const clientCount, startDelay = 6000, 4 * time.Second
	for name, test := range map[string]struct {
		// herdSize clients leave at herdInterval, and then the others at tailInterval.
		herdSize                            int
		herdInterval, tailInterval, endTime time.Duration
	}{
		"all leave":        {clientCount, 2 * time.Millisecond, 0, 12 * time.Second},
		"a third leaves":   {clientCount / 3, 3 * time.Millisecond, time.Minute, 6*time.Second + herdTimeout},
		"slow tail":        {clientCount - 100, time.Millisecond, 100 * time.Millisecond, 15900 * time.Millisecond},
		"ordinary churn":   {0, 0, 50 * time.Millisecond, startDelay},
		"slow destination": {clientCount, 10 * time.Millisecond, 0, maxProlongedDuration},
	} {
		bubble.RunTest(t, func(t *testing.T) {
			startTime, clients := time.Now(), make([]*client, clientCount)
			for index := range clients {
				timeout := time.Duration(min(index+1, test.herdSize))*test.herdInterval + time.Duration(max(index+1-test.herdSize, 0))*test.tailInterval
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				t.Cleanup(cancel)
				clients[index] = &client{endpoint: endpoint{session: departingSession{ctx: ctx}}}
			}
			herd := observeDepartures(clients)
			time.Sleep(startDelay)
			herd.waitForDepartures(startTime.Add(maxProlongedDuration))
			require.InDelta(t, test.endTime, time.Since(startTime), float64(2*drainPollInterval), name)
		})
	}
}

func TestDrainWaitsForAHerdOfGoClientsThatShowsLate(t *testing.T) {
	const clientCount, firstDepartureDelay = 3000, 4 * time.Second
	for name, test := range map[string]struct {
		protocol          string
		interval, endTime time.Duration
	}{
		"herd":                   {transport.ProtocolClient, 5 * time.Millisecond, 19 * time.Second},
		"churn":                  {transport.ProtocolClient, 100 * time.Millisecond, maxMoveDuration + herdTimeout},
		"churn of other clients": {transport.ProtocolV1, 100 * time.Millisecond, maxMoveDuration},
	} {
		bubble.RunTest(t, func(t *testing.T) {
			startTime, clients := time.Now(), make([]*client, clientCount)
			for index := range clients {
				ctx, cancel := context.WithTimeout(t.Context(), firstDepartureDelay+time.Duration(index)*test.interval)
				t.Cleanup(cancel)
				clients[index] = &client{endpoint: endpoint{session: departingSession{ctx: ctx, protocol: test.protocol}}}
			}
			herd := observeDepartures(clients)
			time.Sleep(maxMoveDuration)
			herd.waitForDepartures(startTime.Add(maxProlongedDuration))
			require.InDelta(t, test.endTime, time.Since(startTime), float64(test.interval+drainPollInterval), name)
		})
	}
}
