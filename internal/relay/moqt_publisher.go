package relay

import (
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/ietf"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// moqtNames are the names that a MoQT client publishes. Relay.mutex guards it.
type moqtNames struct {
	namePublisher
	entries map[string]*moqtName // By absolute name.
	refusal moqt.Message         // That of the current request.
	// predecessorCheck is running while it is not nil. All starts wait for it.
	predecessorCheck func() error
}

// moqtName is a name for as long as any PUBLISH_NAMESPACE or PUBLISH of the session has it as its namespace.
type moqtName struct {
	name       string
	streams    []*moqtStream // Those of PUBLISH_NAMESPACE.
	trackCount int
	broadcast  *ietf.Broadcast // Nil until a track needs it.
}

func (p *moqtProtocol) servePublishNamespace(stream transport.Stream, relativeName string) {
	var s *moqtStream
	isCancelled := func() bool {
		if s == nil {
			s = p.observeStreamLocked(stream)
		}
		_, err := s.stream.Receive(nil, 0)
		if err != nil && (p.draft.IsCancelledByFIN || !errors.Is(err, io.EOF)) || s.stream.QueueOutput(nil, false) != nil {
			s.stream.CancelWrite(transport.CodeCancelled)
			return true
		}
		return false
	}
	p.acquireName(relativeName, isCancelled, func(entry *moqtName) {
		if entry == nil {
			s.sendMessageLocked(p.names.refusal, true)
			return
		}
		if s.name, entry.streams = entry, append(entry.streams, s); entry.broadcast != nil {
			entry.broadcast.HasNamespace.Store(true)
		}
		s.sendMessageLocked(moqt.Message{Type: moqt.TypeRequestOK}, false)
	})
}

// servePublish counts the track as a subscription of the session.
func (p *moqtProtocol) servePublish(stream transport.Stream, message *moqt.Message, relativeName string) {
	if !p.relay.media.getStatistics().memory.hasCapacityFor(classResumedByClient) { // Its publisher may have moved.
		p.media.GetLoop().Post(func() {
			p.media.hub.recordRefusal(refusalMemory, media.Track{Broadcast: v1.JoinPath(p.grant.Root, relativeName)})
		})
		p.refuseWithMessage(stream, ietf.MakeRequestError(transport.CodeOverloaded))
		return
	}
	if refusal := p.listenerSession.Acquire(quota.Subscriptions, 1); refusal != nil {
		p.refuseWithMessage(stream, ietf.MakeRequestError(p.recordRequestRefusal(*refusal)))
		return
	}
	p.acquireName(relativeName, func() bool { return false }, func(entry *moqtName) {
		if entry == nil {
			p.quota.Release(quota.Subscriptions, 1)
			p.observeStreamLocked(stream).sendMessageLocked(p.names.refusal, true)
			return
		}
		b, publication := p.findBroadcastLocked(entry.name)
		entry.trackCount++
		b.ExpectedCount.Add(1)
		closure := &loopEvent{owner: p.client, runLocked: func() { p.quota.Release(quota.Subscriptions, 1) }}
		end := &loopEvent{owner: p.client, runLocked: func() {
			entry.trackCount--
			p.releaseNameLocked(entry)
		}}
		p.media.AddRequest(stream, func(adopted *driver.Stream) {
			p.adapter.HandlePublish(adopted, *message, b, entry.name, publication, end.raiseEvent, closure.raiseEvent)
		})
	})
}

// acquireName publishes the name unless the session has it, and calls finishLocked with it, or with nil and moqtNames.refusal.
// It then waits for the announce rate. A request that was cancelled while it waited must not start its name.
func (p *moqtProtocol) acquireName(relativeName string, isCancelledLocked func() bool, finishLocked func(*moqtName)) {
	n := &p.names
	for isDone := false; !isDone; {
		var waitForLimits func() error
		isDone = true
		p.callOnLoop(func() {
			if p.session.Context().Err() != nil || isCancelledLocked() {
				return
			}
			var entry *moqtName
			var rateDelay time.Duration
			if n.predecessorCheck == nil {
				entry, rateDelay = p.startNameLocked(relativeName)
			}
			if waitForLimits, isDone = n.predecessorCheck, n.predecessorCheck == nil; !isDone {
				return
			}
			if finishLocked(entry); rateDelay > 0 {
				waitForLimits = func() error { return n.waitForLimits(false, rateDelay) }
			}
		})
		if waitForLimits != nil && waitForLimits() != nil {
			return
		}
	}
}

// startNameLocked returns nil after a refusal, and if it has set predecessorCheck.
func (p *moqtProtocol) startNameLocked(relativeName string) (entry *moqtName, rateDelay time.Duration) {
	n, name := &p.names, v1.JoinPath(p.grant.Root, relativeName)
	n.batch = p.quota.StartBatch(p.relay.getTableUsageLocked())
	if n.batch.MessageCount++; n.entries[name] != nil {
		return n.entries[name], n.batch.ReserveRate()
	}
	previousCount := p.countBroadcastsLocked()
	n.name, n.refusal = append(n.name[:0], name...), ietf.MakeRefusal(moqt.ErrorGoingAway, "the relay is draining")
	switch err := n.publishNameLocked([]byte(relativeName), []uint64{p.hopID}); {
	case errors.Is(err, errPredecessorCheckDue):
		n.predecessorCheck = sync.OnceValue(func() error {
			defer p.callOnLoop(func() { n.predecessorCheck = nil })
			return n.waitForLimits(true, 0)
		})
	case err != nil:
		p.closeSession(err)
	case p.countBroadcastsLocked() > previousCount:
		entry = &moqtName{name: name}
		n.entries[name] = entry
	}
	return entry, n.batch.ReserveRate()
}

// refuseNameLocked is namePublisher.reportRefusal. The requests of a name that had been accepted are cancelled.
func (p *moqtProtocol) refuseNameLocked(relativeName []byte, refusal announceRefusal) {
	p.names.refusal = ietf.MakeRequestError(refusal.code)
	p.names.refusal.Reason = refusal.Description
	if entry := p.names.entries[v1.JoinPath(p.grant.Root, string(relativeName))]; entry != nil {
		code := transport.MakeNativeCode(moqt.ResetCancelled)
		if p.names.refusal.Code == moqt.ErrorExcessiveLoad {
			code = transport.MakeNativeCode(moqt.ResetExcessiveLoad)
		}
		for _, s := range entry.streams {
			s.name = nil
			s.stream.CancelWrite(code)
			s.stream.CancelRead(code)
		}
		p.endNameLocked(entry)
	}
}

func (p *moqtProtocol) withdrawNamespaceLocked(s *moqtStream) {
	entry := s.name
	if entry.streams = slices.DeleteFunc(entry.streams, func(other *moqtStream) bool { return other == s }); entry.broadcast != nil {
		entry.broadcast.HasNamespace.Store(len(entry.streams) > 0)
	}
	p.releaseNameLocked(entry)
}

func (p *moqtProtocol) releaseNameLocked(entry *moqtName) {
	if p.session.Context().Err() != nil {
		p.closePublisherLocked() // All of its names end in one step.
	} else if len(entry.streams)+entry.trackCount == 0 && p.names.entries[entry.name] == entry {
		p.unpublishNameLocked([]byte(entry.name))
		p.endNameLocked(entry)
	}
}

func (p *moqtProtocol) endNameLocked(entry *moqtName) {
	if delete(p.names.entries, entry.name); entry.broadcast != nil {
		p.media.GetLoop().Post(entry.broadcast.End)
	}
}

// findBroadcast is ietf.Config.FindBroadcast.
func (p *moqtProtocol) findBroadcast(name string) (*ietf.Broadcast, media.Publication) {
	p.relay.lockAndAdvance()
	defer p.relay.mutex.Unlock()
	return p.findBroadcastLocked(name)
}

func (p *moqtProtocol) findBroadcastLocked(name string) (*ietf.Broadcast, media.Publication) {
	entry := p.names.entries[name]
	if entry == nil {
		return nil, media.Publication{}
	}
	if entry.broadcast == nil {
		entry.broadcast = &ietf.Broadcast{}
		entry.broadcast.HasNamespace.Store(len(entry.streams) > 0)
	}
	id, _ := p.findOwnPublicationLocked([]byte(name))
	return entry.broadcast, media.Publication{ID: id, Origin: p.relay.id}
}
