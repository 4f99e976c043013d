package relay

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/bootclock"
	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientlisten"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestSessionWithManyScansGetsNoMoreTurnsThanAnother(t *testing.T) {
	var schedule outputSchedule
	busy, quiet, live := &client{}, &client{}, &announceWriter{client: &client{}}
	for range 1000 {
		schedule.addWriter(&announceWriter{client: busy, isScanning: true})
	}
	schedule.addWriter(&announceWriter{client: quiet, isScanning: true})
	schedule.addWriter(live)
	require.Same(t, busy, schedule.takeWriter(true).client)
	require.Same(t, live, schedule.takeWriter(false))
	require.Same(t, quiet, schedule.takeWriter(false).client)
}

func TestSessionWithManyLiveWatchersDelaysAnotherByOneTurn(t *testing.T) {
	var schedule outputSchedule
	busy, quiet := &client{}, &client{}
	for range 1000 {
		schedule.addWriter(&announceWriter{client: busy})
	}
	schedule.addWriter(&announceWriter{client: quiet})
	require.Same(t, busy, schedule.takeWriter(false).client)
	require.Same(t, quiet, schedule.takeWriter(false).client)
}

// reportCounter counts the reads of a stream, each of which has one report.
type reportCounter struct{ atomic.Int64 }

func (c *reportCounter) Write(data []byte) (int, error) {
	c.Add(1)
	return len(data), nil
}

func TestLeaseReportsOfASessionSharePackets(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const streamCount, intervalCount = 50, 4
		core, link := nodetest.NewMesh(t, 1).Relays[0], transporttest.NewPeerLink(t, transporttest.Options{Delay: time.Millisecond})
		core.Publish("room/live")
		conn := link.Listener.(interface{ WrapAsClient() *quicloop.ClientConn }).WrapAsClient()
		r := &Relay{node: core.Node, clock: bootclock.New(time.Now().Add(-core.Table.GetTime())), pendingOutputs: map[*announceWriter]timing.Time{}}
		c := &client{endpoint: endpoint{relay: r, session: conn}, listenerSession: &clientlisten.Session{Transport: conn}, conn: conn, loop: &clientLoop{relay: r}}
		c.quota, _ = quota.NewLedger(config.NewSettings().Limits).OpenSession("")
		c.loop.wake = conn.GetLoop().AddHandler(c.loop.runRound)
		var reports reportCounter
		for range streamCount {
			stream, err := conn.OpenStream(t.Context())
			require.NoError(t, err)
			w := &announceWriter{client: c, watchRequest: watchRequest{leases: &leaseReporter{relay: r, heardAt: map[uint64]timing.Time{}}}}
			c.callOnLoop(func() { w.startWriterLocked(stream, []string{""}) })
			input, err := link.Dialer.AcceptStream(t.Context())
			require.NoError(t, err)
			_, err = input.Write(v1.AppendVarint(nil, 0)) // A clock reading.
			require.NoError(t, err)
			go func() { _, _ = io.Copy(&reports, input) }()
			time.Sleep(reportInterval / streamCount) // The streams begin throughout one interval between reports.
		}
		time.Sleep(reportInterval / 2)
		getStatistics := link.Dialer.(transport.PeerSession).GetStatistics
		firstPacketCount, firstReportCount := getStatistics().PacketsReceived, reports.Load()
		time.Sleep(intervalCount * reportInterval)
		require.EqualValues(t, intervalCount*streamCount, reports.Load()-firstReportCount)
		require.LessOrEqual(t, getStatistics().PacketsReceived-firstPacketCount, uint64(intervalCount*streamCount/10))
	})
}
