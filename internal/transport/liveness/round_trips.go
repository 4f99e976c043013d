package liveness

import (
	"context"
	"time"

	"github.com/relaymesh/relaymesh/internal/wait"
)

// maxAnswerDelay is twice QUIC's default max_ack_delay.
const maxAnswerDelay = 50 * time.Millisecond

// WaitForRoundTrips returns once roundTripCount probes in succession have been followed by input within the expected round trip, or ctx is done.
func (p *Pinger) WaitForRoundTrips(ctx context.Context, roundTripCount int) error {
	for answerCount := 0; answerCount < roundTripCount; {
		previous := p.GetMeasurement()
		p.SendProbe()
		if !wait.Sleep(ctx, previous.ExpectedRoundTrip+maxAnswerDelay) {
			return context.Cause(ctx)
		}
		if answerCount++; p.GetMeasurement().InputCount == previous.InputCount {
			answerCount = 0
		}
	}
	return nil
}
