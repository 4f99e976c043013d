package clientquic

import (
	"time"

	"github.com/quic-go/quic-go"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// Activity is a snapshot of a session's packets.
type Activity struct {
	SentCount, ReceivedCount uint64
	ProbeTimeout             time.Duration // As in RFC 9002, section 6.2.1.
}

// Abandoner is a session of Dial. Its user can give it up before DialOptions.IdleTimeout.
type Abandoner interface {
	GetActivity() Activity
	// Abandon ends the session as an idle timeout does, so that the relay takes it for an outage and not for a departure.
	Abandon()
}

func (c *connection) GetActivity() Activity {
	const maxAcknowledgementDelay = 25 * time.Millisecond
	statistics := c.conn.ConnectionStats()
	return Activity{statistics.PacketsSent, statistics.PacketsReceived, statistics.SmoothedRTT + 4*statistics.MeanDeviation + maxAcknowledgementDelay}
}

func (c *connection) Abandon() {
	if c.ownSocket != nil {
		_ = c.ownSocket.Close() // It ends the connection, and no later Close sends a packet.
	}
	if c.cancel(&quic.IdleTimeoutError{}); c.ownSocket == nil {
		_ = c.conn.CloseWithError(quic.ApplicationErrorCode(transport.CodeNoRoute), "the relay is silent")
	}
}
