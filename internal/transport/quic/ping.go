package quic

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/transport/congestion"
	"github.com/relaymesh/relaymesh/internal/transport/liveness"
)

const (
	// minPingPayloadBytes makes a packet long enough to get a stateless reset from a relay of version 0.4 too, whatever the length of its connection ID.
	minPingPayloadBytes = resetBytes - tagBytes - 2
	// minFullPacketBytes is MaxDatagramBytes less what a sender leaves unused although it has further data.
	minFullPacketBytes = 1000
)

// SendPing sends a packet that the peer must acknowledge. From the first call on, so does each gap in the peer's packet
// numbers: the peer then learns of its loss without waiting for a probe timeout that an outage has doubled many times.
func (c *Connection) SendPing() { c.needsPing, c.isPinged = true, true }

// GetAcknowledgedSendTime returns when the newest packet that the peer has acknowledged was sent. The peer was alive after that.
func (c *Connection) GetAcknowledgedSendTime() time.Duration { return c.recovery.acknowledgedSendTime }

// CountReceivedPackets is that field of GetStatistics, without the cache misses for the others.
func (c *Connection) CountReceivedPackets() uint64 { return c.statistics.PacketsReceived }

// GetRoundTrips returns the estimates for the current path.
func (c *Connection) GetRoundTrips() congestion.RoundTrips { return c.recovery.roundTrips }

// GetDelivery counts the received packets that had stream data.
func (c *Connection) GetDelivery() liveness.Delivery { return c.delivery }

func (c *Connection) countDataPacket(packetBytes int) {
	if c.delivery.DataPacketCount++; packetBytes < minFullPacketBytes {
		c.delivery.ShortDataPacketCount++
	}
}
