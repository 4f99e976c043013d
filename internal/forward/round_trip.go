package forward

import (
	"context"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const acknowledgementPollInterval = 20 * time.Millisecond

// queueFINAfterRoundTripsLocked keeps the FIN of a subscriber without a delivery report behind its groups.
func (d *downstream) queueFINAfterRoundTripsLocked() {
	timer := d.sentGroups.timer
	go func() {
		d.stream.SetPriority(transport.PriorityMedia)
		ctx, cancel := context.WithTimeout(d.session.transport.Context(), stallTimeout)
		defer cancel()
		err := waitForRetransmissions(ctx, d.session.transport)
		d.track.broadcast.mutex.Lock()
		defer d.track.broadcast.mutex.Unlock()
		switch {
		case d.sentGroups.timer != timer || !d.hasSentAllLocked(): // SUBSCRIBE_UPDATE has moved the end.
		case err != nil:
			d.resetSubscriptionLocked(transport.CodeNoRoute)
		default:
			d.queueFINLocked()
		}
	}()
}

func waitForRetransmissions(ctx context.Context, session transport.Session) error {
	switch session := session.(type) {
	case transport.ClientSession:
		return session.WaitForRetransmissions(ctx)
	case transport.PeerSession:
		for range transport.RetransmissionRoundTripCount {
			for dueTime := time.Now().Add(session.GetMinRoundTrip()); session.GetLastAcknowledgement().Before(dueTime); {
				if !wait.Sleep(ctx, acknowledgementPollInterval) {
					return ctx.Err()
				}
			}
		}
	}
	return nil
}
