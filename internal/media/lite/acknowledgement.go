package lite

import "github.com/relaymesh/relaymesh/internal/media"

// A relay without records answers no Offer. It has a publisher's log once it has ended its subscriptions to it in good order.

// delivery is a publisher's state of one log in one session.
type delivery struct {
	track             media.Track
	subscriptionCount int
	isOffered         bool
	// isReleased is set if the latest subscription has ended without a doubt about its frames.
	isReleased bool
}

// beginDelivery is called when a subscription starts to serve a log, and endDelivery when it stops.
func (s *Session) beginDelivery(track media.Track, log media.LogID) {
	if s.config.Remote == RemoteRelay {
		d := s.deliveries[log]
		d.track, d.subscriptionCount = track, d.subscriptionCount+1
		s.deliveries[log] = d
	}
}

func (s *Session) endDelivery(log media.LogID, isReleased bool) {
	if d, isFound := s.deliveries[log]; isFound {
		d.subscriptionCount, d.isReleased = d.subscriptionCount-1, isReleased
		s.updateDelivery(log, d)
	}
}

func (s *Session) handleOffer(offer media.Offer) {
	if d, isFound := s.deliveries[offer.Log.ID]; isFound && offer.Log.HasEnded {
		d.isOffered = true
		s.updateDelivery(offer.Log.ID, d)
	}
}

func (s *Session) updateDelivery(log media.LogID, d delivery) {
	if s.deliveries[log] = d; d.subscriptionCount > 0 || !d.isOffered {
		return
	}
	if delete(s.deliveries, log); d.isReleased {
		s.sendToNode(media.Acknowledgement{Track: d.track, Log: log})
	}
}
