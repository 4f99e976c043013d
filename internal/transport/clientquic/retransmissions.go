package clientquic

import (
	"context"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// WaitForRetransmissions implements transport.ClientSession. quic-go does not tell when a stream is acknowledged,
// but each round trip reveals the packets that were lost before it, and retransmissions precede new data.
func (c *connection) WaitForRetransmissions(ctx context.Context) error {
	return c.WaitForRoundTrips(ctx, transport.RetransmissionRoundTripCount)
}
