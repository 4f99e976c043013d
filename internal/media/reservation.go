package media

import "slices"

// A QueryCurrent reserves a subscription ID, which its answer opens. The first records thus follow the answer without a round trip.

// maxEarlyBytes limits the records of one session that have overtaken their answers.
const maxEarlyBytes = 256 << 10

// reservation is the state of a Query.Subscription at its sender.
type reservation struct {
	session      *Session // Nil if there is none.
	id           SubscriptionID
	earlyRecords []Record
	hasDiscarded bool // Because of maxEarlyBytes.
}

// reserveSubscription precedes the first transmission of q on session.
func (q *query) reserveSubscription(session *Session) {
	q.releaseReservation()
	// An adapter uses PushRecord. After a move, the answer is usually a log of which the node has the newest group already.
	isSupplied := func(r *replica) bool { return r.upstream != nil }
	if q.Kind == QueryCurrent && !session.config.IsAdapter && !slices.ContainsFunc(q.track.replicas, isSupplied) {
		session.lastUpstreamID++
		q.reservation = reservation{session: session, id: session.lastUpstreamID}
		session.reservations[q.reservation.id] = &q.reservation
	}
}

func (q *query) releaseReservation() (released reservation) {
	if released, q.reservation = q.reservation, (reservation{}); released.session != nil {
		delete(released.session.reservations, released.id)
	}
	for _, record := range released.earlyRecords {
		released.session.earlyBytes -= record.GetCachedBytes()
	}
	return released
}

func (v *reservation) addEarlyRecord(record Record) {
	if v.hasDiscarded = v.hasDiscarded || v.session.earlyBytes+record.GetCachedBytes() > maxEarlyBytes; !v.hasDiscarded {
		v.earlyRecords = append(v.earlyRecords, record)
		v.session.earlyBytes += record.GetCachedBytes()
	}
}

// openReservedSubscription starts where the viewer that has caused the query probably does. It completes answer.
func (s *Session) openReservedSubscription(w *waiter, q *query, r *replica, answer *Answer) {
	if q.Kind != QueryCurrent || w.subscription == 0 || s.subscriptions[w.subscription] != nil || r.hasEnded() || r.header.ID == q.Log {
		return
	}
	if answer.Subscription, answer.StartGroup = w.subscription, r.header.FirstGroup; r.startTime < q.startTime {
		answer.StartGroup = max(answer.StartGroup, r.head.Group)
	}
	b := s.addSubscription(w.subscription, r)
	b.publication, b.preferences.Priority = r.getLocation(), q.Priority
	b.addRanges(Range{Position{Group: answer.StartGroup}, Infinity})
}

func (s *Session) handleAnswer(answer Answer) {
	if q := s.findQuery(answer.Query); q != nil {
		reserved, r := q.releaseReservation(), q.handleAnswer(answer)
		if reserved.session == s && reserved.id == answer.Subscription && r.upstream == nil && r.writer == nil && len(r.readers) > 0 {
			r.addUpstream(s, reserved.id)
			u, publications := r.upstream, answer.Log.Publications
			if u.publication, u.preferences.Priority, r.routeTime = publications[len(publications)-1], q.Priority, r.node.now; !reserved.hasDiscarded {
				u.requested.Add(Range{Position{Group: answer.StartGroup}, Infinity})
			}
			for _, record := range reserved.earlyRecords {
				_ = s.HandleRecord(u.id, record) // It has been validated.
			}
		}
	}
	if answer.Subscription != 0 && s.upstreams[answer.Subscription] == nil {
		s.sendMessage(Cancel{Subscription: answer.Subscription, Linger: announcementLinger})
	}
}

// DescribeSubscription returns the track and the preferences of an open subscription of the neighbor.
func (s *Session) DescribeSubscription(id SubscriptionID) (request Request, isOpen bool) {
	b := s.subscriptions[id]
	if b == nil {
		return Request{}, false
	}
	return Request{Subscription: id, Track: b.replica.track.key, Log: b.replica.header.ID, Preferences: b.preferences}, true
}
