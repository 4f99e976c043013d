package congestion

import (
	"math"
	"time"
)

// The initial window and the reduction are those of quic-go, which served clients before. RFC 9002 has 10 packets and 0.5.
const (
	renoInitialWindow = 32 * packetBytes
	renoMinWindow     = 2 * packetBytes
	renoReduction     = 0.7
	// renoBurstFactor multiplies the bounds of the pacer's bucket, so that a typical video frame leaves in one system call.
	renoBurstFactor = 4
	// Slow start ends after renoDelayedSampleCount consecutive round trips that exceed the least by an eighth, within these bounds.
	renoDelayedSampleCount = 8
	renoMinDelayIncrease   = 4 * time.Millisecond
	renoMaxDelayIncrease   = 16 * time.Millisecond
)

// Reno is NewReno with pacing (RFC 9002, section 7), for paths that are shared with other users' traffic.
// Its methods have the contracts of Controller's.
type Reno struct {
	roundTrips                 *RoundTrips
	pacer                      pacer
	window, slowStartThreshold float64
	largestSent                int64
	// Packets up to lastIgnored were sent before the last reduction, or on an earlier path. They do not change the window.
	lastIgnored int64
	// lastOnEarlierPath is the same for persistent congestion, and lastLost the packet to which a report of that refers.
	lastOnEarlierPath, lastLost int64
	// Packets up to lastLimited were in flight while the window was in use. Only they enlarge it (RFC 9002, section 7.8).
	lastLimited        int64
	delayedSampleCount int
}

// NewReno returns a controller that reads roundTrips, and resets it on a new path.
func NewReno(roundTrips *RoundTrips) *Reno {
	r := &Reno{roundTrips: roundTrips, largestSent: -1}
	r.resetWindow()
	return r
}

func (r *Reno) resetWindow() {
	*r = Reno{
		roundTrips: r.roundTrips, window: renoInitialWindow, slowStartThreshold: math.Inf(1),
		largestSent: r.largestSent, lastIgnored: r.largestSent, lastOnEarlierPath: r.largestSent, lastLimited: -1,
	}
}

// GetWindow returns the limit of the bytes in flight.
func (r *Reno) GetWindow() int { return int(r.window) }

// CanSendMedia is always true: media has no window of its own.
func (*Reno) CanSendMedia() bool { return true }

// DecideCopyCount is always 0.
func (*Reno) DecideCopyCount(time.Duration, UrgentPacket) int { return 0 }

// GetPacingTime returns when the next packet may be sent.
func (r *Reno) GetPacingTime() time.Duration { return r.pacer.resumeTime }

// HandlePacketSent records packet, which bytesInFlight includes.
func (r *Reno) HandlePacketSent(now time.Duration, packet SentPacket, bytesInFlight int) {
	gain := 1.25
	if r.window < r.slowStartThreshold {
		gain = 2
	}
	if r.largestSent = packet.Number; gain*float64(bytesInFlight) >= r.window {
		r.lastLimited = packet.Number
	}
	r.pacer.consumeTokens(now, float64(packet.Size)/renoBurstFactor, gain*r.window/r.getPacingRoundTrip().Seconds()/renoBurstFactor)
}

// getPacingRoundTrip bounds the smoothed round trip, which includes the time for which acknowledgements have waited for
// this process. A relay that is scheduled late would otherwise spend its short turns waiting for the pacer.
func (r *Reno) getPacingRoundTrip() time.Duration {
	const maxInflation = 4
	if r.roundTrips.Min == 0 {
		return r.roundTrips.Smoothed
	}
	return min(r.roundTrips.Smoothed, maxInflation*r.roundTrips.Min)
}

// HandlePacketAcknowledged enlarges the window.
func (r *Reno) HandlePacketAcknowledged(_ time.Duration, packet SentPacket) {
	switch {
	case packet.Number <= r.lastIgnored || packet.Number > r.lastLimited:
	case r.window < r.slowStartThreshold:
		r.window += float64(packet.Size)
	default:
		r.window += packetBytes * float64(packet.Size) / r.window
	}
}

// HandlePacketLost reduces the window at most once per round trip.
func (r *Reno) HandlePacketLost(packet SentPacket) {
	if r.lastLost = packet.Number; packet.Number > r.lastIgnored {
		r.window = max(r.window*renoReduction, renoMinWindow)
		r.slowStartThreshold, r.lastIgnored = r.window, r.largestSent
	}
}

// FinishAcknowledgement ends slow start before it has filled a long queue.
func (r *Reno) FinishAcknowledgement(_ time.Duration, largestAcknowledged int64) {
	maxIncrease := min(max(r.roundTrips.Min/8, renoMinDelayIncrease), renoMaxDelayIncrease)
	if largestAcknowledged > r.lastLimited || r.roundTrips.Latest <= r.roundTrips.Min+maxIncrease {
		r.delayedSampleCount = 0
	} else if r.delayedSampleCount++; r.delayedSampleCount >= renoDelayedSampleCount && r.window >= renoInitialWindow {
		r.slowStartThreshold = min(r.slowStartThreshold, r.window)
	}
}

// FinishLossDetection does nothing, since each loss is handled at once.
func (*Reno) FinishLossDetection(time.Duration) {}

// HandlePersistentCongestion restarts slow start from the least window.
func (r *Reno) HandlePersistentCongestion() {
	if r.lastLost > r.lastOnEarlierPath {
		r.window = renoMinWindow
	}
}

// HandleNewPath forgets the previous path. roundTrip is the first sample of the new one.
func (r *Reno) HandleNewPath(_, roundTrip time.Duration) {
	*r.roundTrips = NewRoundTrips()
	r.roundTrips.AddSample(roundTrip, 0)
	r.resetWindow()
}
