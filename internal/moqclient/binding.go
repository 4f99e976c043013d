package moqclient

import (
	"cmp"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/wire/mediawire"
)

// A relay assigns a publication to each Active. It states that in a Binding before its first request for
// the name, so names without viewers cost nothing. A source that moves to another session asks for it.

// maxLaggingBindingRequests limits the optional requests whose announcements may be far behind a relay's rate limit.
// It is half of those that a relay holds before all further media messages wait too.
const maxLaggingBindingRequests = 128

// bindingRequest is a mediawire.BindingRequest without a reply.
type bindingRequest struct {
	activeNumber uint64
	source       *source
}

// handleBinding applies a Binding to the latest Active of its name up to ActiveNumber, which can exceed that of the request.
func (l *mediaLink) handleBinding(message mediawire.Binding) {
	p, name := l.session.publisher, message.Broadcast
	l.session.handleReadCount(message.ActiveNumber)
	var requested bindingRequest
	requests := l.requestedBindings[name]
	for ; len(requests) > 0 && requests[0].activeNumber <= message.ActiveNumber; requests = requests[1:] {
		requested, requests[0] = requests[0], bindingRequest{}
		l.bindingRequestCount--
	}
	if l.requestedBindings[name] = requests; len(requests) == 0 {
		delete(l.requestedBindings, name)
	}
	s := cmp.Or(p.findSource(l.session, name, message.ActiveNumber), requested.source)
	switch {
	case message.Publication == media.Publication{}:
	case s != nil:
		s.bindPublication(l, message.Publication)
	case !l.endpoint.node.HasSource(name, message.Publication): // The publication has ended without a log, which its viewers must be told.
		s = p.newSource(name, &tracks{})
		s.bindPublication(l, message.Publication)
		s.endPublication()
	}
}

// findSource returns the source of the current publication of name, if that is among
// the first activeCount that session has announced. Otherwise it returns nil.
func (p *Publisher) findSource(session *Session, name string, activeCount uint64) *source {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if number := session.getActiveNumberLocked(name); number == 0 || number > activeCount {
		return nil
	}
	return p.getSourceLocked(name)
}

// getSourceLocked returns nil if name is not published.
func (p *Publisher) getSourceLocked(name string) *source {
	if current, isPublished := p.publications[name]; isPublished && p.sources[name] == nil {
		p.sources[name] = p.newSource(name, current.tracks)
	}
	return p.sources[name]
}

// requestBindingLocked follows the Active of name with activeNumber.
func (s *Session) requestBindingLocked(name string, activeNumber uint64) {
	p, l := s.publisher, s.link
	isOptional := p.sources[name] == nil
	if isOptional && !s.bindsAtStartLocked(name) || !s.HasRecords() {
		return
	}
	requesting, mayLag := p.getSourceLocked(name), activeNumber > s.announcer.readCount+uint64(s.maxBoundNames)
	l.endpoint.loop.Post(func() {
		if l.isOpen() && (!isOptional || !mayLag || l.bindingRequestCount < maxLaggingBindingRequests) {
			l.bindingRequestCount++
			l.requestedBindings[name] = append(l.requestedBindings[name], bindingRequest{activeNumber, requesting})
			l.records.SendMessage(mediawire.BindingRequest{Broadcast: name, ActiveNumber: activeNumber})
		}
	})
}

func (s *Session) bindsAtStartLocked(name string) bool {
	publications := s.publisher.publications
	return len(publications) <= s.maxBoundNames && publications[name].tracks.produce != nil
}

// endSourceLocked follows the end of the publication of name.
func (p *Publisher) endSourceLocked(name string) {
	if ended := p.sources[name]; ended != nil {
		delete(p.sources, name)
		p.endpoint.loop.Post(ended.endPublication)
	}
}
