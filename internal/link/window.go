package link

import "time"

const (
	// A window starts at initialWindowBytes plus a round trip at initialBytesPerSecond,
	// which lets a storm of starts cross a long link at once.
	initialWindowBytes    = 64 << 10
	initialBytesPerSecond = 4 << 20
	// minWindowDivisor and minWindowBytes both bound the window from below. The latter is the window while proofs are late.
	minWindowDivisor = 8
	minWindowBytes   = 32 << 10
	// repairWindowBytes is the least window during a reroute, which has to finish within the lease.
	repairWindowBytes = 256 << 10
	maxWindowBytes    = 16 << 20
	// confirmationBytes is the announce input after which the receiver reports it without waiting for a heartbeat.
	confirmationBytes = minWindowBytes / 2
	// targetDelay is the queueing at the peer above which the window shrinks.
	targetDelay = 150 * time.Millisecond
)

// window limits the claims that a peer has been sent and has not applied, by the
// delay of its confirmations. Whatever queues at a busy peer delays the ends and
// proofs behind it, until leases expire. At the sender the same backlog is only
// state, which later changes overwrite.
type window struct {
	roundTrip       time.Duration
	scale           float64 // The window as a multiple of the initial one.
	confirmedOffset uint64  // Announce bytes that the peer has applied.

	// One output at a time is timed.
	timedOffset uint64 // 0 if none is.
	timedAt     time.Duration
	wasFull     bool // Since then.
}

func (w *window) getInitialBytes() float64 {
	return initialWindowBytes + initialBytesPerSecond*w.roundTrip.Seconds()
}

// getCredit returns how many more bytes of claims may be produced. It may be negative.
func (w *window) getCredit(producedOffset uint64) int {
	return max(minWindowBytes, int(w.scale*w.getInitialBytes())) - w.getUnconfirmedBytes(producedOffset)
}

func (w *window) getUnconfirmedBytes(producedOffset uint64) int {
	return int(producedOffset - w.confirmedOffset)
}

func (w *window) handleOutput(producedOffset uint64, now time.Duration) {
	// The last few bytes of an output may be confirmed only by a heartbeat.
	if w.timedOffset == 0 && producedOffset > w.confirmedOffset+confirmationBytes {
		w.timedOffset, w.timedAt, w.wasFull = producedOffset-confirmationBytes, now, false
	}
	w.wasFull = w.wasFull || w.getCredit(producedOffset) <= 0
}

func (w *window) handleConfirmation(confirmedOffset uint64, now time.Duration) {
	w.confirmedOffset = max(w.confirmedOffset, confirmedOffset)
	if w.timedOffset == 0 || w.confirmedOffset < w.timedOffset {
		return
	}
	w.timedOffset = 0
	// A lost packet takes more than one further round trip, and says nothing about the peer.
	switch delay := now - w.timedAt - w.roundTrip; {
	case delay > targetDelay+3*w.roundTrip/2:
		w.scale = max(w.scale/2, 1.0/minWindowDivisor)
	case delay < (targetDelay+3*w.roundTrip/2)/2 && w.wasFull:
		w.scale = min(w.scale*1.5, maxWindowBytes/w.getInitialBytes())
	}
}

// handleTick moves the window of an idle link towards the initial one.
func (w *window) handleTick() {
	if w.timedOffset == 0 {
		w.scale = min(max(1, w.scale*0.8), w.scale*1.25)
	}
}
