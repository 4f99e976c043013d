package congestion

import "time"

// initialRoundTrip is assumed until the first sample.
const initialRoundTrip = 100 * time.Millisecond

// RoundTrips estimates a path's round trip (RFC 9002, section 5).
type RoundTrips struct {
	Latest, Min, Smoothed, Variation time.Duration
	hasSample                        bool
}

// NewRoundTrips returns the estimate of an unknown path.
func NewRoundTrips() RoundTrips {
	return RoundTrips{Latest: initialRoundTrip, Min: initialRoundTrip, Smoothed: initialRoundTrip, Variation: initialRoundTrip / 4}
}

// AddSample records an acknowledgement that arrived elapsed after its packet was sent, and that the peer held
// for peerDelay. Unlike in the RFC, Min excludes peerDelay too: peers are authenticated, and on a quiet link
// every acknowledgement is delayed.
func (r *RoundTrips) AddSample(elapsed, peerDelay time.Duration) {
	if peerDelay < elapsed {
		elapsed -= peerDelay
	}
	r.Latest = max(elapsed, time.Microsecond)
	if !r.hasSample {
		r.Min, r.Smoothed, r.Variation, r.hasSample = r.Latest, r.Latest, r.Latest/2, true
		return
	}
	r.Min = min(r.Min, r.Latest)
	r.Variation = (3*r.Variation + (r.Smoothed - r.Latest).Abs()) / 4
	r.Smoothed = (7*r.Smoothed + r.Latest) / 8
}
