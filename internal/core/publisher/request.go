package publisher

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// MaxOpenRequests bounds a session's requests, since each listing takes one of the client's streams.
	MaxOpenRequests = 16
	// maxSingleCount names take eight round trips if each has its own listing.
	maxSingleCount = 8 * MaxOpenRequests
	// namesPerRequest is the number of listed names that cost about as much time as a further request.
	namesPerRequest = 16
	// AnswerTimeout is how long gated publications wait for any part of an answer.
	AnswerTimeout = timing.Retention
)

// Causes for Client.CloseSession.
var (
	ErrRequestRefused = errors.New("the client refused a further announce request, which must confirm its broadcasts")
	ErrRequestTimeout = fmt.Errorf("the client did not confirm its broadcasts within %v of a further announce request", AnswerTimeout)
)

// Client is the remote side of a Session. Its methods must neither block nor call the Registry.
type Client interface {
	// SendRequest asks for an echo if SessionConfig.HasEcho is set, and otherwise for a listing of request.Prefix.
	SendRequest(request *Request)
	// CancelRequest ends a listing that no publication awaits.
	CancelRequest(request *Request)
	// CloseSession tells a client that cannot confirm its broadcasts to publish them again. It may be repeated until Session.Close.
	CloseSession(cause error)
}

// Request is an echo, whose answer follows all earlier ends on the announce stream,
// or a listing: a further ANNOUNCE_REQUEST, in whose answer each Active confirms its own name.
type Request struct {
	Prefix string // Absolute, and empty for an echo.
	Owner  any    // It belongs to the Client.
	// IsUnsent is set by a Client.SendRequest that must wait for a stream, until Session.HandleRequestSent.
	IsUnsent bool
	// IsRepeated is set if the request accompanies a ping. The answers to earlier requests for its publications count too.
	IsRepeated bool

	sentAt timing.Time
	// publications were unconfirmed at sentAt, and awaitedCount of them still have this request.
	publications []*Publication
	awaitedCount int
}

// requests is what a session has asked its client.
type requests struct {
	open        []*Request     // Oldest first.
	unrequested []*Publication // They need a new request, unless they have ended.
	// echoedAt precedes the writing of all further announcements.
	echoedAt timing.Time
	listedAt timing.Time // The arrival of the last name of any listing.
	// gatedCount publications have isGated. They have waited for a part of an answer since progressAt.
	gatedCount int
	progressAt timing.Time
	hasRefused bool
}

// awaitAnswer leaves p in newStatus until the answer to a request that has yet to be sent.
func (p *Publication) awaitAnswer(newStatus status) {
	p.leaveRequest()
	if p.gatedAt = p.session.registry.clock.Now; p.status != statusHeld || newStatus != statusHeld { // An earlier answer still advances a hold.
		p.awaitedSince = p.gatedAt
	}
	p.setStatus(newStatus)
	if s := p.session; !p.isQueued {
		p.isQueued, s.unrequested = true, append(s.unrequested, p)
	}
}

func (p *Publication) leaveRequest() {
	if p.request != nil {
		p.request.awaitedCount--
		p.request = nil
	}
}

// reviewRequests asks for a small part of the names one by one, because a listing of their common prefix may have the whole table.
func (s *Session) reviewRequests() {
	s.advanceHeldEvidence()
	s.open = slices.DeleteFunc(s.open, s.cancelIfUnused)
	freeCount := MaxOpenRequests - len(s.open)
	if slices.ContainsFunc(s.open, isUnsent) { // The names that wait meanwhile can share the next stream.
		freeCount = 0
	}
	canShareRequest := freeCount > 0 && (s.config.HasEcho || !slices.ContainsFunc(s.open, isShared))
	if canShareRequest || len(s.unrequested) <= maxSingleCount || len(s.unrequested) > 2*len(s.publications) {
		s.unrequested = slices.DeleteFunc(s.unrequested, func(p *Publication) bool { return p.id == 0 })
	}
	switch count := len(s.unrequested); {
	case count == 0:
		s.unrequested = nil
	case canShareRequest && (s.config.HasEcho || count > min(maxSingleCount, len(s.publications)/namesPerRequest)):
		s.sendRequest(s.unrequested, false)
		s.unrequested = nil
	case count <= maxSingleCount:
		for range min(count, freeCount) {
			s.sendRequest(s.unrequested[:1], false)
			s.unrequested = s.unrequested[1:]
		}
	}
}

func isShared(request *Request) bool { return len(request.publications) > 1 }
func isSent(request *Request) bool   { return !request.IsUnsent }
func isUnsent(request *Request) bool { return request.IsUnsent }

func (s *Session) cancelIfUnused(request *Request) bool {
	isUnused := request.awaitedCount == 0 && !s.config.HasEcho &&
		!slices.ContainsFunc(request.publications, func(p *Publication) bool { return p.isAwaiting(request) })
	if isUnused {
		s.config.Client.CancelRequest(request)
	}
	return isUnused
}

func (s *Session) sendRequest(publications []*Publication, isRepeated bool) {
	request := &Request{IsRepeated: isRepeated, sentAt: s.registry.clock.Now, publications: publications, awaitedCount: len(publications)}
	for _, p := range publications {
		p.request, p.isQueued = request, false
	}
	if !s.config.HasEcho {
		request.Prefix = s.findCommonPrefix(publications)
	}
	s.open = append(s.open, request)
	s.config.Client.SendRequest(request)
}

func (s *Session) findCommonPrefix(publications []*Publication) string {
	table := s.registry.table
	prefix := table.GetName(publications[0].id)
	for _, p := range publications {
		for name := table.GetName(p.id); !v1.HasPrefix(name, prefix); {
			prefix = prefix[:max(strings.LastIndexByte(prefix, '/'), 0)]
		}
	}
	return strings.Clone(prefix)
}

// HandleRequestSent records that a request with IsUnsent has got its stream.
func (s *Session) HandleRequestSent(request *Request) {
	request.IsUnsent = false
	s.queueReview()
}

// HandleListedName applies one Active of a listing, and reports whether it has confirmed a publication.
// One with another hopID belongs to the name's next publication, whose start follows the end of the present one.
func (s *Session) HandleListedName(request *Request, name []byte, hopID uint64) bool {
	s.HandleInput()
	s.progressAt, s.listedAt = s.inputAt, s.inputAt
	p := s.selectPublication(s.registry.listRecords(name))
	if p == nil || !p.isAwaiting(request) || p.hopID != hopID {
		return false
	}
	s.addEvidence(request.sentAt)
	p.applyConfirmation(request)
	return true
}

// HandleEcho applies the answer to the oldest open echo. It reports false if there is none.
func (s *Session) HandleEcho() bool {
	if s.HandleInput(); !s.config.HasEcho || len(s.open) == 0 {
		return false
	}
	request := s.open[0]
	s.open, s.echoedAt = slices.Delete(s.open, 0, 1), request.sentAt
	s.addEvidence(request.sentAt)
	for _, p := range request.publications {
		if p.isAwaiting(request) {
			p.applyConfirmation(request)
		}
	}
	s.queueReview()
	return true
}

// HandleRefusal records that the client has reset the stream of a listing.
func (s *Session) HandleRefusal(request *Request) {
	s.HandleInput()
	s.hasRefused = s.hasRefused || request.awaitedCount > 0
	s.applyAnswerTimeout()
}

// applyAnswerTimeout runs while the client is alive. An echo has no timeout, since it waits only for the announcements before it.
func (s *Session) applyAnswerTimeout() {
	switch {
	case s.gatedCount == 0 || s.config.HasEcho:
	case s.hasRefused:
		s.config.Client.CloseSession(ErrRequestRefused)
	case !slices.ContainsFunc(s.open, isSent):
		s.progressAt = s.inputAt
	case s.inputAt-s.progressAt >= AnswerTimeout:
		s.config.Client.CloseSession(ErrRequestTimeout)
	}
}
