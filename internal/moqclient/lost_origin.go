package moqclient

import "context"

// Viewers look for the logs of an ended name only at its last origin. If that
// session fails before it has acknowledged them, a session without announcements returns there.

// origin is the relay of a session, and of the sessions that return to it. It belongs to the loop.
type origin struct {
	number      int // It orders the origins of an endpoint.
	session     *Session
	returnLinks []*mediaLink // Those of Options.Lost that are open and have records.
	// strandedSources have ended, and await its acknowledgement after the end of session.
	strandedSources map[*source]struct{}
	cancelReturn    context.CancelFunc // Valid while there are any.
}

// reviewOrigin follows each change of the source's state, its bindings or their links.
func (s *source) reviewOrigin() {
	var lost *origin
	if s.hasEnded && s.pendingLogCount > 0 {
		if o := s.getNewestBinding().link.origin; o.session.link.isClosed {
			lost = o
		}
	}
	if previous := s.lostOrigin; previous != lost && previous != nil {
		if delete(previous.strandedSources, s); len(previous.strandedSources) == 0 {
			previous.cancelReturn()
		}
	}
	if s.lostOrigin = lost; lost != nil {
		lost.addStrandedSource(s)
	}
}

func (o *origin) addStrandedSource(s *source) {
	if len(o.strandedSources) == 0 {
		var ctx context.Context
		if ctx, o.cancelReturn = context.WithCancel(context.Background()); o.session.onLostOrigin != nil {
			go o.session.onLostOrigin(ctx, o.session)
		}
	}
	o.strandedSources[s] = struct{}{}
	if len(o.returnLinks) > 0 {
		s.bindPublication(o.returnLinks[0], s.getNewestBinding().publication)
	}
}

// reviewOrigins follows the start or the end of a link.
func (e *endpoint) reviewOrigins() {
	for w := range e.writers {
		w.source.reviewOrigin()
	}
}
