package clientquic

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// acknowledgementDelay is QUIC's default max_ack_delay of 25 ms and a margin.
	acknowledgementDelay = 35 * time.Millisecond
	// maxProbeInterval leaves six attempts within the publisher timeout of 1.25 s.
	maxProbeInterval = 200 * time.Millisecond
	// maxPingGap is the time after a successful Ping for which the receive buffers
	// cannot hold old packets. It exceeds two of the relay's ticks.
	maxPingGap = 600 * time.Millisecond
)

// probePayload makes a probe packet longer than 42 bytes. A restarted relay
// answers no shorter packet, such as QUIC's own keep-alive, with a stateless reset.
var probePayload [24]byte

type prober struct {
	sendDatagram func(payload []byte) error
	isSending    atomic.Bool
	// noBacklogTime is the latest time at which the input was known to have no backlog.
	noBacklogTime atomic.Pointer[time.Time]
}

// sendProbe sends a packet that the remote QUIC stack must acknowledge, since
// quic-go has no call that sends PING. It never blocks.
func (c *connection) sendProbe() {
	if !c.isSending.CompareAndSwap(false, true) {
		return
	}
	go func() { // sendDatagram blocks while its queue is full.
		defer c.isSending.Store(false)
		if c.sendDatagram(probePayload[:]) == nil { // moq-lite-04 has no datagrams, so it is discarded.
			return
		}
		// The remote side has not enabled datagrams. It takes a stream that is
		// reset before its header for an abandoned group.
		if probeStream, err := c.conn.OpenUniStream(); err == nil {
			probeStream.CancelWrite(0)
		}
	}()
}

// Ping returns once any packet has arrived after the call, so that a publisher whose
// media inflates its round trip stays live. That needs a recent successful Ping: after
// a gap, such as a pause of this process, packets may have waited in a buffer since
// before the client left. Ping then requires a round trip that fits into the call.
//
// quic-go reports arrivals only through its statistics, or through a tracer that allocates
// for every packet, so Ping reads the statistics when the acknowledgement is due. The
// round trip may therefore have begun up to one maxProbeInterval before the call.
func (c *connection) Ping(ctx context.Context) error {
	startTime, previous := time.Now(), c.conn.ConnectionStats()
	interval := min(previous.SmoothedRTT+2*previous.MeanDeviation+acknowledgementDelay, maxProbeInterval)
	for {
		probeTime := time.Now()
		c.sendProbe()
		var err error
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			err = ctx.Err()
		case <-c.ctx.Done():
			return context.Cause(c.ctx)
		}
		current, noBacklogTime := c.conn.ConnectionStats(), c.noBacklogTime.Load()
		switch {
		case noBacklogTime != nil && startTime.Sub(*noBacklogTime) <= maxPingGap && current.PacketsReceived > previous.PacketsReceived:
			c.noBacklogTime.Store(&startTime)
			return nil
		case current.LatestRTT != previous.LatestRTT && current.LatestRTT <= time.Since(startTime):
			c.noBacklogTime.Store(&probeTime)
			return nil
		case err != nil:
			return err
		}
		previous, interval = current, min(2*interval, maxProbeInterval)
	}
}

// startKeepAlive sends a probe after each period in which no packet arrived other
// than the acknowledgement of the previous probe, until the session ends.
func (c *connection) startKeepAlive(period time.Duration) {
	packetCount := c.conn.ConnectionStats().PacketsReceived
	time.AfterFunc(period, func() {
		if c.ctx.Err() != nil {
			return
		}
		isIdle := c.conn.ConnectionStats().PacketsReceived <= packetCount+1
		c.startKeepAlive(period)
		if isIdle {
			c.sendProbe()
		}
	})
}
