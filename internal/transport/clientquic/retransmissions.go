package clientquic

import (
	"context"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// maxAcknowledgementDelay is twice QUIC's default max_ack_delay.
const maxAcknowledgementDelay = 50 * time.Millisecond

// WaitForRetransmissions implements transport.ClientSession. quic-go does not tell when a stream is acknowledged, but each
// round trip reveals the packets that were lost before it, and retransmissions precede new data. It therefore waits until
// transport.RetransmissionRoundTripCount probes in succession have been followed by input.
func (c *connection) WaitForRetransmissions(ctx context.Context) error {
	for answerCount := 0; answerCount < transport.RetransmissionRoundTripCount; {
		previous := c.getMeasurement()
		c.sendProbe()
		if !wait.Sleep(ctx, previous.ExpectedRoundTrip+maxAcknowledgementDelay) {
			return context.Cause(ctx)
		}
		if answerCount++; c.getMeasurement().InputCount == previous.InputCount {
			answerCount = 0
		}
	}
	return nil
}
