package congestion

import "time"

const (
	// initialMediaWindow is the media in flight on a path of unknown rate. It takes 1.1 s at 250 kbit/s.
	initialMediaWindow = 32 << 10
	// minMediaWindow is also the media in flight at which a drain is complete.
	minMediaWindow = minWindow / 2
	// A queue above maxMediaDelay starts a drain, after which the limit leaves a queue of targetMediaDelay.
	targetMediaDelay = 100 * time.Millisecond
	maxMediaDelay    = 2 * targetMediaDelay
	// mediaDelayStep is the growth of the queue per round trip, below slowGrowthLimit.
	mediaDelayStep = 8 * time.Millisecond
	// The limit of application-limited media is at least the bytes acknowledged per deliveryInterval.
	deliveryInterval = 500 * time.Millisecond
	// The part of the limit that was unused for a whole validationInterval expires.
	validationInterval = 15 * time.Second
)

type mediaPhase uint8

const (
	phaseGrowing mediaPhase = iota
	// phaseDraining sends no media, and measures the rate at which the media in flight is acknowledged.
	phaseDraining
	// phaseMeasuring waits for the round trip of the first packet after a drain.
	phaseMeasuring
)

// deliveryCounter counts the bytes that were acknowledged after startTime.
type deliveryCounter struct {
	startTime, lastTime time.Duration
	byteCount           float64
}

func (d *deliveryCounter) addBytes(now time.Duration, byteCount float64) {
	d.lastTime, d.byteCount = now, d.byteCount+byteCount
}

// getBytesPer returns the bytes that the measured rate delivers in duration.
func (d *deliveryCounter) getBytesPer(duration time.Duration) float64 {
	return d.byteCount * float64(duration) / float64(max(d.lastTime-d.startTime, time.Microsecond))
}

// mediaWindow limits the media in flight. A slow path with a long queue, or a peer without CPU time, takes seconds to
// deliver a congestion window, and heartbeats wait behind it. This limit keeps that queue at the sender, where they overtake it.
//
// A round trip does not show whether its delay is a queue of media or a longer path. A limit in use therefore grows
// until the delay exceeds maxMediaDelay, and a drain then measures both the rate and the base round trip again.
type mediaWindow struct {
	phase         mediaPhase
	limit         float64
	bytesInFlight float64
	// baseRoundTrip is the least round trip since the last drain.
	baseRoundTrip time.Duration
	// slowGrowthLimit causes another drain, unless the path has become faster since the last one.
	slowGrowthLimit float64

	// peakInFlight is the maximum of bytesInFlight since validationTime.
	peakInFlight   float64
	validationTime time.Duration

	// delivery covers the current deliveryInterval, or the last drain until phaseMeasuring ends.
	delivery deliveryCounter
	// hasReachedLimit covers the same period as delivery.
	hasReachedLimit bool

	limitBeforeDrain float64
	// lastDrainPacket is the largest packet number that was sent before the last drain ended.
	lastDrainPacket int64
}

func (w *mediaWindow) canSend() bool { return w.phase != phaseDraining && w.bytesInFlight < w.limit }

func (w *mediaWindow) handleSentBytes(byteCount float64) {
	w.bytesInFlight += byteCount
	w.peakInFlight = max(w.peakInFlight, w.bytesInFlight)
	w.hasReachedLimit = w.hasReachedLimit || !w.canSend()
}

func (w *mediaWindow) handleAcknowledgedBytes(now time.Duration, byteCount float64, roundTrip time.Duration) {
	w.bytesInFlight -= byteCount
	if w.phase != phaseMeasuring {
		w.delivery.addBytes(now, byteCount)
	}
	switch queueDelay := roundTrip - w.baseRoundTrip; {
	case w.phase != phaseGrowing || w.limit >= 2*w.peakInFlight || w.needsDrain(roundTrip):
	case w.limit < w.slowGrowthLimit && queueDelay > queueTolerance, queueDelay > targetMediaDelay:
		w.limit += byteCount * float64(mediaDelayStep) / float64(roundTrip)
	default:
		w.limit += byteCount
	}
}

func (w *mediaWindow) needsDrain(roundTrip time.Duration) bool {
	return roundTrip > w.baseRoundTrip+maxMediaDelay && w.bytesInFlight > minMediaWindow
}

// finishAcknowledgement reports whether baseRoundTrip has just been measured after a drain.
func (w *mediaWindow) finishAcknowledgement(now time.Duration, roundTrips *RoundTrips, largestAcknowledged int64) (isMeasured bool) {
	w.baseRoundTrip = max(min(w.baseRoundTrip, roundTrips.Latest), roundTrips.Min)
	switch {
	case w.phase == phaseMeasuring:
		if isMeasured = largestAcknowledged > w.lastDrainPacket; isMeasured {
			w.finishMeasurement(now, min(roundTrips.Latest, roundTrips.Smoothed))
		}
	case w.phase == phaseDraining:
		if roundTrips.Latest < w.baseRoundTrip+targetMediaDelay { // The delay was a pause of either side.
			w.startPhase(now, phaseGrowing)
		}
	case w.needsDrain(roundTrips.Latest):
		w.startDrain(now)
	case now-w.delivery.startTime >= deliveryInterval:
		w.validateLimit(now)
		w.startPhase(now, phaseGrowing)
	}
	return isMeasured
}

func (w *mediaWindow) startDrain(now time.Duration) {
	if w.phase == phaseGrowing && w.bytesInFlight > minMediaWindow {
		w.startPhase(now, phaseDraining)
	}
}

func (w *mediaWindow) startPhase(now time.Duration, phase mediaPhase) {
	w.phase, w.delivery, w.hasReachedLimit = phase, deliveryCounter{startTime: now}, false
}

// validateLimit makes the limit of application-limited media follow what the path has recently carried.
func (w *mediaWindow) validateLimit(now time.Duration) {
	if now-w.validationTime >= validationInterval {
		w.limit = min(w.limit, max(initialMediaWindow, 2*w.peakInFlight))
		w.peakInFlight, w.validationTime = w.bytesInFlight, now
	}
	if !w.hasReachedLimit {
		w.delivery.lastTime = now
		w.limit = max(w.limit, w.delivery.getBytesPer(deliveryInterval))
	}
}

// finishDrainIfEmpty follows each decrease of bytesInFlight.
func (w *mediaWindow) finishDrainIfEmpty(now time.Duration, largestSent int64) {
	if w.phase != phaseDraining || w.bytesInFlight > minMediaWindow {
		return
	}
	w.phase, w.lastDrainPacket, w.limitBeforeDrain = phaseMeasuring, largestSent, w.limit
	w.limit = min(w.limit, w.computeTargetLimit())
	w.peakInFlight, w.validationTime = w.bytesInFlight, now
}

func (w *mediaWindow) computeTargetLimit() float64 {
	return max(minMediaWindow, w.delivery.getBytesPer(w.baseRoundTrip+targetMediaDelay))
}

// finishMeasurement takes the roundTrip of a packet that followed at most minMediaWindow bytes of media.
func (w *mediaWindow) finishMeasurement(now, roundTrip time.Duration) {
	isPathLonger := roundTrip > w.baseRoundTrip+targetMediaDelay
	w.baseRoundTrip = roundTrip
	if isPathLonger {
		// Jitter can imitate a longer path, so the measured rate bounds the result.
		w.limit, w.slowGrowthLimit = min(w.limitBeforeDrain, w.computeTargetLimit()*5/4), 0
	} else {
		// Compressed acknowledgements overstate the rate, so limitBeforeDrain bounds the result.
		w.slowGrowthLimit = min(w.limitBeforeDrain*5/4, w.delivery.getBytesPer(roundTrip+maxMediaDelay+targetMediaDelay/2))
	}
	w.startPhase(now, phaseGrowing)
}
