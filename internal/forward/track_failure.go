package forward

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// moq-relay answers the reset of a track that has delivered groups with a new subscription, and passes on only a refusal.
// A session that may be moq-relay is therefore refused a track that has just failed, which would otherwise be produced again.

// failureRetention covers the round trips of several such relays in succession, each of which subscribes again.
const failureRetention = 2500 * time.Millisecond

type failedTrackKey struct {
	broadcastName, trackName string
	publicationID            uint64
}

// recordFailureLocked precedes the reset of d with err.
func (d *downstream) recordFailureLocked(err error) {
	t, s, code := d.track, d.session, getResetCode(err)
	if !d.mayBeExternalRelay() || IsRouteFailure(err) || len(t.cache.groups) == 0 {
		return
	}
	if code == transport.CodeCancelled || !s.config.IsExternal {
		code = transport.CodeTrackFailed
	}
	key := failedTrackKey{t.broadcast.name, t.key.name, t.key.publicationID}
	s.failedTracks.Store(key, code)
	time.AfterFunc(failureRetention, func() { s.failedTracks.Delete(key) })
}

// getFailureCodeLocked returns the code that passes err on to d. A Producer's code 0 is
// replaced for a relay with delivery reports, which would otherwise wait for a departure. See mayPrecedeDepartureLocked.
func (d *downstream) getFailureCodeLocked(err error) transport.ErrorCode {
	code := getResetCode(err)
	if code == transport.CodeCancelled && d.track.writer != nil && d.isRelay && d.delivery.isReported {
		return transport.CodeTrackFailed
	}
	return code
}

// findFailure returns the code with which s is refused a track.
func (s *Session) findFailure(broadcastName string, key trackKey) (code transport.ErrorCode, hasFailed bool) {
	value, _ := s.failedTracks.Load(failedTrackKey{broadcastName, key.name, key.publicationID})
	code, hasFailed = value.(transport.ErrorCode)
	return code, hasFailed
}
