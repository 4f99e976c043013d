package records

import (
	"fmt"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/mediawire"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// sender takes the records of one of the remote side's subscriptions as the transport can send them.
// The backlog of a slow subscriber therefore stays in the node, as ranges.
type sender struct {
	protocol     *Protocol
	id           media.SubscriptionID
	subscription *media.Subscription
	scope        *sharedScope // Nil unless the remote side is a peer.
	flow         *driver.Flow
	stream       *driver.Stream // Nil between groups.
}

type sharedScope struct {
	driver.PriorityScope
	broadcast   string
	senderCount int
}

func (p *Protocol) updateSender(request media.Request) {
	options := driver.FlowOptions{Priority: request.Preferences.Priority, Order: driver.OrderOldestFirst}
	if s := p.senders[request.Subscription]; s != nil {
		s.flow.SetOptions(options)
		return
	}
	s, track := &sender{protocol: p, id: request.Subscription}, request.Track
	config := driver.FlowConfig{FlowOptions: options, OnTurn: s.sendRecords, WaitsForBlockedStreams: true, Broadcast: track.Broadcast, Namespace: track.GetNamespace()}
	config.OnBlock = func() { p.neighbor.ResetSubscription(s.id, uint64(transport.CodeUnauthorized)) }
	if p.config.IsPeer {
		if s.scope = p.scopes[track.Broadcast]; s.scope == nil {
			s.scope = &sharedScope{broadcast: track.Broadcast}
			p.scopes[track.Broadcast] = s.scope
		}
		s.scope.senderCount++
		config.Scope = &s.scope.PriorityScope
	} else if p.config.Gate != nil {
		config.OnStall = p.closeStalledSession
	}
	if p.config.Gate != nil {
		config.OnShed = func() {
			p.config.Gate.HandleShed(track)
			p.neighbor.ResetSubscription(s.id, uint64(transport.CodeOverloaded))
		}
	}
	s.flow, p.senders[s.id] = p.session.NewFlow(config), s
	s.subscription = p.neighbor.AttachSubscription(s.id, s.flow.RequestTurn)
}

func (p *Protocol) isLinkCongested(id media.SubscriptionID) bool {
	s := p.senders[id]
	return s != nil && !s.flow.IsDelayedByLoop()
}

func (p *Protocol) closeStalledSession() {
	p.session.Abort(transport.CodeReaderTooSlow, fmt.Sprintf("the client has not read a record stream for %v", driver.StallTimeout))
}

func (p *Protocol) removeSenderIfEnded(id media.SubscriptionID) {
	if !p.neighbor.HasSubscription(id) {
		p.removeSender(id)
	}
}

func (p *Protocol) removeSender(id media.SubscriptionID) {
	s := p.senders[id]
	if s == nil {
		return
	}
	delete(p.senders, id)
	if s.flow.Close(transport.CodeCancelled); s.scope != nil {
		if s.scope.senderCount--; s.scope.senderCount == 0 {
			delete(p.scopes, s.scope.broadcast)
		}
	}
}

// sendRecords finishes its stream if a group has ended, so that a lost packet of it delays no later group.
// The groups of one turn share their packets anyway, and so they share the stream.
func (s *sender) sendRecords(maxBytes int) {
	p, hasGroupEnded := s.protocol, false
	for maxBytes > 0 {
		delivery, isFound := s.subscription.TakeDeliveryUpTo(s.flow.GetMaxPayloadBytes())
		if !isFound {
			if s.subscription.IsReady() {
				s.flow.AwaitPayloadSpace()
			}
			break
		}
		if p.buffer = p.buffer[:0]; s.stream == nil {
			p.lastSequence++
			s.stream = s.flow.OpenGroup(p.lastSequence, s)
			p.buffer = v1.AppendGroup(append(p.buffer, v1.StreamGroup), v1.Group{SubscribeID: SubscribeID, Sequence: p.lastSequence})
			p.buffer = mediawire.AppendStreamHeader(p.buffer, s.id)
		}
		if delivery.Record.Kind == media.RecordEnd {
			s.flow.MarkEnded()
		}
		var payload []byte
		p.buffer, payload = mediawire.AppendRecordPrefix(p.buffer, delivery.Record)
		s.stream.WriteFrame(p.buffer, payload)
		maxBytes, hasGroupEnded = maxBytes-len(p.buffer)-len(payload), hasGroupEnded || delivery.IsLastOfGroup
	}
	if hasGroupEnded {
		s.stream.Finish()
		s.stream = nil
	}
	if maxBytes <= 0 {
		s.flow.RequestTurn()
	}
}

// HandleWriteEnd implements driver.WriteObserver.
func (s *sender) HandleWriteEnd(stream *driver.Stream, err error) {
	s.protocol.handleWriteEnd(stream, err)
}
