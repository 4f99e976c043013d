package forward

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// After a reroute the previous upstream keeps delivering until the new one, which repeats its data, has caught up.

const (
	// catchUpTimeout is how long the previous upstream is kept while the accepted one does not gain on it.
	catchUpTimeout = 500 * time.Millisecond
	// slowStartTimeout is how long another peer may be behind. The media window of an idle link grows in that time.
	slowStartTimeout = 5 * time.Second
	// From minLongRoundTrip on, the wait between two flights of a growing window is a noticeable pause.
	minLongRoundTrip = 50 * time.Millisecond
)

// watchCatchUpLocked keeps previous while its lead over u shrinks, or exceeds initialLeadBytes, which it had at the acceptance of u.
func (t *track) watchCatchUpLocked(u, previous *upstream, initialLeadBytes int) {
	lastLeadBytes := previous.readBytes - u.readBytes
	t.broadcast.runAfter(catchUpTimeout, func() {
		leadBytes := previous.readBytes - u.readBytes
		mayBeInSlowStart := u.session.config.IsPeer && u.session != previous.session && time.Since(u.acceptTime) < slowStartTimeout
		isBehind := leadBytes < lastLeadBytes || mayBeInSlowStart && leadBytes > initialLeadBytes
		if t.previous == previous && u == t.current && !t.isFinished && !previous.end.hasFailed && isBehind {
			t.watchCatchUpLocked(u, previous, initialLeadBytes)
		} else {
			t.releasePreviousLocked(u)
		}
	})
}

// handleNewestDataLocked follows the arrival of the track's newest byte on u.
func (t *track) handleNewestDataLocked(u *upstream) {
	peer, isPeer := u.session.transport.(transport.PeerSession)
	if !isPeer || u.session == t.previous.session || peer.GetMinRoundTrip() < minLongRoundTrip {
		t.releasePreviousLocked(u)
	}
}

// releasePreviousLocked completes the move to u, unless u has been replaced.
func (t *track) releasePreviousLocked(u *upstream) {
	if u == t.current {
		t.previous.releaseSubscription()
		t.previous = nil
	}
}
