package client

import (
	"errors"
	"time"

	"github.com/relaymesh/relaymesh/internal/forward"
)

// continuity describes the end of a Subscribe call's latest reception that had started.
type continuity struct {
	position      forward.Position
	endTime       time.Time
	isUnconfirmed bool // Its result was forward.ErrUnconfirmedEnd.
	isInterrupted bool // See forward.Subscription.IsInterrupted.
	// interruptionTime is when any reception was last interrupted, or zero if a later one has continued it.
	interruptionTime time.Time
}

func (c *continuity) recordEnd(ended *reception, hasPublisherLeft bool) {
	position := ended.subscription.GetPosition()
	if c.isInterrupted = ended.subscription.IsInterrupted(); c.isInterrupted {
		c.interruptionTime = time.Now()
	} else if !position.IsLaterProduction(c.position) {
		c.interruptionTime = time.Time{}
	}
	position.HasPublisherLeft = hasPublisherLeft
	c.position, c.endTime = position, time.Now()
	c.isUnconfirmed = errors.Is(ended.result, forward.ErrUnconfirmedEnd)
}

// hasLossBefore reports whether frames may be missing before the reception that began at start.
func (c *continuity) hasLossBefore(start forward.Position) bool {
	if start.HasSameProduction(c.position) { // That reception fetches them, or reports their loss.
		return false
	}
	if c.position.IsContinuedBy(start) {
		return false
	}
	return c.isUnconfirmed || c.isInterrupted && start.IsLaterProduction(c.position) || c.position.MayPrecedeGap(start)
}
