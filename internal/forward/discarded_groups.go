package forward

import (
	"errors"
	"os"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// On a congested link, moq-relay can open a group's stream and never send its header, which names the subscription.
// Once either side has discarded that stream, it ends the subscription with the same FIN as after a whole track.

// RecordHeaderFailure takes the error that prevented reading the header of a unidirectional stream, which was accepted at acceptTime.
// It must precede the cancellation of that stream.
func (s *Session) RecordHeaderFailure(acceptTime time.Time, err error) {
	// Other codes follow the end of a subscription or of its route.
	if code := getResetCode(err); errors.Is(err, os.ErrDeadlineExceeded) || code == transport.CodeGroupTooOld || code == transport.CodeReaderTooSlow {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if acceptTime.After(s.discardedAcceptTime) {
			s.discardedAcceptTime = acceptTime
		}
	}
}

// groupArrivals describes the group headers that an upstream has received.
type groupArrivals struct {
	requestTime time.Time
	sequences   groupRange
	firstTime   time.Time
	newestTime  time.Time // That of the highest sequence.
}

func (a *groupArrivals) recordArrival(sequence uint64) {
	if sequence < a.sequences.end {
		a.sequences.first = min(a.sequences.first, sequence)
		return
	}
	if a.newestTime = time.Now(); a.sequences.isEmpty() {
		a.firstTime = a.newestTime
	}
	a.sequences.extendRange(groupRange{sequence, sequence + 1})
}

// mayHaveDiscardedGroupLocked reports whether a stream that was discarded without its header can have been a group of u.
// That is false if u's groups began promptly, have no gap, and continued after the last such stream was accepted.
func (u *upstream) mayHaveDiscardedGroupLocked() bool {
	u.session.mutex.Lock()
	discardedAcceptTime, a := u.session.discardedAcceptTime, &u.arrivals
	u.session.mutex.Unlock()
	if !u.isUntagged || discardedAcceptTime.Before(a.requestTime) {
		return false
	}
	mayLackFirst := a.firstTime.Sub(u.acceptTime) > gapTimeout
	hasGap := u.streamCount < a.sequences.end-a.sequences.first
	mayLackLast := a.newestTime.Before(discardedAcceptTime.Add(gapTimeout))
	return mayLackFirst || hasGap || mayLackLast
}
