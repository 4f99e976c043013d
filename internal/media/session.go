package media

import (
	"maps"
	"slices"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// SessionConfig configures a Session.
type SessionConfig struct {
	// OnReady is called when TakeMessage has a result after it had none.
	OnReady func()
	// OnDeliveryReady is called when TakeDelivery may have a result for id after it had none.
	OnDeliveryReady func(id SubscriptionID)
	// IsLinkCongested reports whether the records of id wait for the link, and not for this process. Only that counts towards
	// Preferences.MaxLatency, so nothing is skipped if it is nil.
	IsLinkCongested func(id SubscriptionID) bool
	// IsSearchable lets the node ask this neighbor for publications that its own Router lacks. A relay sets it for its peers.
	IsSearchable bool
	IsAdapter    bool // The neighbor is an adapter in this process.
	// SharesPayloads is set for another node of this process, whose cache has the same objects.
	SharesPayloads bool
}

// Session is a Node's side of a connection to a neighbor. Both sides can subscribe.
type Session struct {
	node   *Node
	config SessionConfig
	outbox []Message

	subscriptions      map[SubscriptionID]*Subscription // The neighbor's.
	lastSubscriptionID SubscriptionID
	waiters            map[QueryID]*waiter // The neighbor's queries.
	upstreams          map[SubscriptionID]*upstream
	lastUpstreamID     SubscriptionID
	reservations       map[SubscriptionID]*reservation
	earlyBytes         int // Of reservations.

	isClosed bool
}

// AddSession adds a neighbor.
func (n *Node) AddSession(config SessionConfig) *Session {
	s := &Session{
		node:          n,
		config:        config,
		subscriptions: map[SubscriptionID]*Subscription{},
		waiters:       map[QueryID]*waiter{},
		reservations:  map[SubscriptionID]*reservation{},
		upstreams:     map[SubscriptionID]*upstream{},
	}
	if config.IsSearchable {
		n.searchableSessions = append(n.searchableSessions, s)
	}
	return s
}

// HandleMessage applies a message. The caller has authorized its Track. An error is a protocol violation, and changes nothing.
func (s *Session) HandleMessage(message Message) error {
	if err := validateMessage(message); err != nil || s.isClosed {
		return err
	}
	switch message := message.(type) {
	case Query:
		s.handleQuery(message)
	case Answer:
		s.handleAnswer(message)
	case Refusal:
		if q := s.findQuery(message.Query); q != nil {
			q.deliverReply(reply{refusal: message})
		}
	case Request:
		return s.handleRequest(message)
	case Cancel:
		if b := s.subscriptions[message.Subscription]; b != nil {
			b.removeSubscription(departure{s.node.now + min(message.Linger, Retention), message.IsInterrupted, message.IsDisplaced, message.Head})
		}
	case Unavailable:
		if u := s.upstreams[message.Subscription]; u != nil {
			u.handleUnavailable(message)
		}
	case Progress:
		s.HandleProgress(message.Subscription)
	case Reset:
		if u := s.upstreams[message.Subscription]; u != nil {
			isEstablished := u.replica.entryCount+len(u.replica.evicted) > 0
			u.handleReset(message.Code, isEstablished && message.Code != uint64(transport.CodeUnauthorized)) // Another attempt would meet the same block.
		}
	case Offer:
		s.handleOffer(message)
	case Acknowledgement:
		if r := s.node.findReplica(message.Track, message.Log); r != nil && r.writer != nil {
			r.writer.handleAcknowledgement(s, message)
		}
	}
	return nil
}

func (n *Node) findReplica(key Track, log LogID) *replica {
	if t := n.tracks[key]; t != nil {
		return t.findReplica(log)
	}
	return nil
}

func (s *Session) handleQuery(message Query) {
	t := s.node.openTrack(message.Track)
	message, isAbsorbed := t.mergeNotice(message)
	if isAbsorbed {
		s.sendMessage(Refusal{Query: message.ID, IsAbsent: true})
		return
	}
	if s.waiters[message.ID] == nil {
		s.waiters[message.ID] = &waiter{session: s, id: message.ID, subscription: message.Subscription}
	}
	message.Subscription = 0
	t.awaitReply(s.waiters[message.ID], message)
}

// findQuery returns the query that a reply of this session refers to, or nil if the session was not asked.
func (s *Session) findQuery(id QueryID) *query {
	q := s.node.queries[id]
	if q == nil || !slices.Contains(q.sessions, s) {
		return nil
	}
	return q
}

func (s *Session) sendReply(w *waiter, q *query, outcome reply) {
	if outcome.replica == nil {
		outcome.refusal.Query = w.id
		s.sendMessage(outcome.refusal)
		return
	}
	answer := Answer{Query: w.id, Log: outcome.replica.describeLog(), StartGroup: outcome.startGroup}
	answer.Log.IsHeadAssumed = outcome.isHeadAssumed
	if r := outcome.replica; q.Kind == QueryCurrent && r.hasEnded() && r.header.ID != q.Log {
		r.requestDeadline = s.node.now + announcementLinger
	}
	s.openReservedSubscription(w, q, outcome.replica, &answer)
	s.sendMessage(answer)
}

// HandleRecord applies a record of one of this side's subscriptions. It ignores one that has ended. An error is a protocol violation.
func (s *Session) HandleRecord(id SubscriptionID, record Record) error {
	err := validateRecord(record)
	if u := s.upstreams[id]; err == nil && u != nil {
		u.handleRecord(record)
	} else if reserved := s.reservations[id]; err == nil && reserved != nil {
		reserved.addEarlyRecord(record)
	}
	return err
}

// HandleProgress says that a part of a record of one of this side's subscriptions has arrived.
func (s *Session) HandleProgress(id SubscriptionID) {
	if u := s.upstreams[id]; u != nil {
		u.handleProgress()
	}
}

// HasRequested reports whether this side has opened or reserved the subscription id, which may have ended.
func (s *Session) HasRequested(id SubscriptionID) bool { return id <= s.lastUpstreamID }

// GetUpstreamBroadcast returns the broadcast of one of this side's subscriptions, or "" unless that is open.
func (s *Session) GetUpstreamBroadcast(id SubscriptionID) string {
	if u := s.upstreams[id]; u != nil {
		return u.replica.track.key.Broadcast
	}
	return ""
}

// ShedUpstream says that records of one of this side's subscriptions are discarded for lack of memory. A relay requests them again.
func (s *Session) ShedUpstream(id SubscriptionID) {
	if u := s.upstreams[id]; u != nil {
		u.sendCancel(s.node.makeInterruption())
		u.handleReset(uint64(transport.CodeOverloaded), true)
	} else if reserved := s.reservations[id]; reserved != nil {
		reserved.hasDiscarded = true
	}
}

// PushRecord stores a record without a subscription. It is for an adapter whose source sends from the Query on, and repeats nothing.
// The node keeps the log even if it has abandoned that Query. It ignores an assumption about a log that another session supplies.
func (s *Session) PushRecord(track Track, log LogID, record Record) error {
	if err := validateRecord(record); err != nil {
		return err
	}
	r := s.node.findReplica(track, log)
	if r == nil {
		r = s.node.openTrack(track).openReplica(log)
	}
	if hasOtherRoute := r.upstream != nil && r.upstream.session != s; r.writer == nil && (!hasOtherRoute || !record.IsAssumed) {
		r.storeRecord(record)
	}
	return nil
}

// RejectMessage replaces HandleMessage for a message that is not admitted. It replies to a Query or a Request with code.
func (s *Session) RejectMessage(message Message, code uint64) {
	switch message := message.(type) {
	case Query:
		s.sendMessage(Refusal{Query: message.ID, Code: code})
	case Request:
		if message.Subscription > s.lastSubscriptionID {
			s.lastSubscriptionID = message.Subscription
			s.sendMessage(Reset{Subscription: message.Subscription, Code: code})
		}
		s.ResetSubscription(message.Subscription, code)
	}
}

func (s *Session) sendMessage(message Message) {
	if s.isClosed {
		return
	}
	if s.outbox = append(s.outbox, message); len(s.outbox) == 1 {
		callIfSet(s.config.OnReady)
	}
}

// TakeMessage returns the next control message to send, or nil.
func (s *Session) TakeMessage() Message {
	if len(s.outbox) == 0 {
		return nil
	}
	message := s.outbox[0]
	s.outbox = removeAt(s.outbox, 0)
	return message
}

// CountRequests returns the number of the neighbor's open subscriptions and unanswered queries.
func (s *Session) CountRequests() int { return len(s.subscriptions) + len(s.waiters) }

// CountUpstreams returns the number of this side's open subscriptions and unanswered queries. It visits all queries of the node.
func (s *Session) CountUpstreams() int {
	count := len(s.upstreams)
	for _, q := range s.node.queries {
		if slices.Contains(q.sessions, s) {
			count++
		}
	}
	return count
}

// Close removes the session. If isInterrupted is set, the neighbor may resume elsewhere, so writers continue for Retention.
func (s *Session) Close(isInterrupted bool) {
	if s.isClosed {
		return
	}
	s.isClosed, s.outbox = true, nil
	s.node.searchableSessions = removeElement(s.node.searchableSessions, s)
	cause := departure{lingerEnd: s.node.now}
	if isInterrupted {
		cause = s.node.makeInterruption()
	}
	// The order of the keys keeps a simulation deterministic.
	for _, id := range slices.Sorted(maps.Keys(s.subscriptions)) {
		if w := s.subscriptions[id].replica.writer; w != nil {
			w.isInterrupted = isInterrupted
		}
		s.subscriptions[id].removeSubscription(cause)
	}
	for _, id := range slices.Sorted(maps.Keys(s.upstreams)) {
		s.upstreams[id].replica.track.requestReview()
		s.upstreams[id].removeSubscription()
	}
	for _, w := range s.waiters {
		w.stopWaiting()
	}
}
