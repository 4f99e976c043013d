package moqclient

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/wire/mediawire"
)

// A relay assigns a publication to each Active. It states that in a Binding before its first request for
// the name, so names without viewers cost nothing. A source that moves to another session asks for it.

// maxStartTransitTime is the longest that a start is expected to take in a working session.
const maxStartTransitTime = 3 * time.Second

func (l *mediaLink) handleBinding(message mediawire.Binding) {
	p := l.session.publisher
	s := l.requestedBindings[message.ActiveNumber]
	if s != nil && s.name == message.Broadcast {
		delete(l.requestedBindings, message.ActiveNumber)
	} else {
		s = p.findSource(l.session, message.Broadcast, message.ActiveNumber)
	}
	switch {
	case message.Publication == media.Publication{}:
	case s != nil:
		isFirstOfLink := !slices.ContainsFunc(s.bindings, func(other binding) bool { return other.link == l })
		if s.bindPublication(l, message.Publication); isFirstOfLink {
			s.restoreOrder()
		}
	default: // The publication has ended without a log, which its viewers must be told.
		s = p.newSource(message.Broadcast, &tracks{})
		s.bindPublication(l, message.Publication)
		s.endPublication()
	}
}

// restoreOrder announces the name again in the newest session if a replaced one has a higher publication
// ID, because its start arrived late. Subscribers would follow that publication, and see a gap at its end.
func (s *source) restoreOrder() {
	p, newest := s.publisher, s.getNewestBinding()
	isAhead := func(other binding) bool {
		return other.link.records != nil && other.publication.ID > newest.publication.ID
	}
	if newest.link.records == nil || !slices.ContainsFunc(s.bindings, isAhead) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if a := newest.link.session.announcer; p.sources[s.name] == s && a.result == nil {
		a.markChangedLocked(s.name, p.publications[s.name].number, false)
	}
}

// bindRecentStartsLocked asks a session that is being replaced for the publications of the starts that may be in transit.
func (s *Session) bindRecentStartsLocked() {
	p := s.publisher
	if s.announcer == nil || time.Since(p.lastStartTime) > maxStartTransitTime {
		return
	}
	for name, current := range p.publications {
		if p.sources[name] == nil && time.Since(current.tracks.startTime) <= maxStartTransitTime {
			p.getSourceLocked(name) // A start that is still unsent then makes its own request.
			if _, isUnsent := s.announcer.announcedNumbers[name]; !isUnsent {
				s.requestBindingLocked(name, s.getActiveNumberLocked(name))
			}
		}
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
	if p.sources[name] == nil && !s.bindsAtStartLocked(name) || !s.HasRecords() {
		return
	}
	requesting := p.getSourceLocked(name)
	l.endpoint.loop.Post(func() {
		if l.isOpen() {
			l.requestedBindings[activeNumber] = requesting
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

// OfferEndedLogs offers the logs without a result to this session's relay, which was their origin before a reconnection.
func (s *Session) OfferEndedLogs() {
	l := s.link
	l.endpoint.loop.Post(func() {
		for w := range l.endpoint.writers {
			if l.isOpen() && l.records != nil {
				w.source.bindPublication(l, w.source.getNewestBinding().publication)
			}
		}
	})
}
