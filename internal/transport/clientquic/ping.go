package clientquic

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/transport/liveness"
)

// probePayload makes a probe packet longer than 42 bytes. A restarted relay
// answers no shorter packet, such as QUIC's own keep-alive, with a stateless reset.
var probePayload [24]byte

// sendProbe sends a packet that the remote QUIC stack must acknowledge, since
// quic-go has no call that sends PING. It never blocks.
func (c *connection) sendProbe() {
	if !c.isSendingProbe.CompareAndSwap(false, true) {
		return
	}
	go func() { // sendDatagram blocks while its queue is full.
		defer c.isSendingProbe.Store(false)
		if c.sendDatagram(probePayload[:]) == nil { // moq-lite-04 has no datagrams, so it is discarded.
			return
		}
		// The remote side has not enabled datagrams. It takes a stream that is
		// reset before its header for an abandoned group.
		if probeStream, err := c.conn.OpenUniStream(); err == nil {
			probeStream.CancelWrite(0)
		} else {
			c.padding.sendByte(c.conn)
		}
	}()
}

func (c *connection) getMeasurement() liveness.Measurement {
	statistics := c.conn.ConnectionStats()
	return liveness.Measurement{
		InputCount:        statistics.PacketsReceived,
		SampleID:          int64(statistics.LatestRTT), // quic-go does not count its samples.
		LatestRoundTrip:   statistics.LatestRTT,
		ExpectedRoundTrip: statistics.SmoothedRTT + 2*statistics.MeanDeviation,
	}
}

// startKeepAlive sends a probe after each period in which no packet arrived, until the session
// ends. A probe's acknowledgement counts, so an idle session costs the relay one probe in two periods.
func (c *connection) startKeepAlive(period time.Duration) {
	packetCount := c.conn.ConnectionStats().PacketsReceived
	time.AfterFunc(period, func() {
		if c.ctx.Err() != nil {
			return
		}
		isIdle := c.conn.ConnectionStats().PacketsReceived == packetCount
		c.startKeepAlive(period)
		if isIdle {
			c.sendProbe()
		}
	})
}
