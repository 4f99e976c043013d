package publisher

import (
	"errors"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// ErrDuplicate is an error of Session.Publish, beside those of v1.CheckName and Table.StartPublication.
var ErrDuplicate = errors.New("the session publishes the name already")

// SessionConfig describes a client's session.
type SessionConfig struct {
	Client Client
	// Owner is returned by Registry.FindOwner.
	Owner any
	// Credential identifies the holder of the client's credential at every relay. It is empty for an anonymous client.
	Credential string
	// RequestedAt is the time of the relay's first announce request. The client has written nothing before it.
	RequestedAt timing.Time
	// HasEcho is set if the client has negotiated echoes. Otherwise it is asked for listings.
	HasEcho bool
	// IsInputOverdue, if not nil, reports whether the current input has waited in the relay for over a tick.
	IsInputOverdue func() bool
}

// Session is one client session, with the broadcasts that it publishes.
type Session struct {
	registry     *Registry
	config       SessionConfig
	publications []*Publication
	changed      []*Publication // Those whose state the table may lack.
	recentBytes  int            // Of the names that it has started, less recentBytesPerTick.
	lastHopID    uint64
	lastRun      Run // Of lastHopID.
	// isListed and isDue say whether the session is in Registry.sessions and in Registry.dueSessions.
	isListed, isDue bool

	inputAt timing.Time
	// pinged is the evidence from pings. held is a copy from heldAt, when the first of heldCount publications got statusHeld.
	pinged, held evidence
	heldAt       timing.Time
	heldCount    int
	slowUntil    timing.Time // The latest of its publications.
	hasLeftHold  bool        // Since the last advanceHeldEvidence.
	contention
	outages
	requests
}

// Publication is one stay of a session under one name.
type Publication struct {
	session   *Session
	request   *Request // The one whose answer confirms it, or nil.
	id        uint64   // 0 once it has ended.
	hopID     uint64
	run       Run
	startedAt timing.Time
	movedAt   timing.Time // When it has last got a moveMark.
	moveMark  MoveMark
	position  int // In session.publications.
	status    status
	// slowUntil is the evidence from which a publication in statusWithheld is no longer lease.Slow.
	slowUntil timing.Time
	// heldEvidenceAt is the latest evidence that a publication in statusHeld may get.
	heldEvidenceAt timing.Time
	// contestedUntil is the argument of the last Registry.HandleContention.
	contestedUntil timing.Time
	// awaitedSince is when the oldest request was sent, or could have been, whose answer would give it evidence.
	awaitedSince timing.Time
	gatedAt      timing.Time // Of the last awaitAnswer.
	// isGated is set while a relay may be waiting to start the publication, and its client has not confirmed it.
	isGated bool
	// isStandby is set while a newer publication of the name is announced here.
	isStandby bool
	isQueued  bool // It is in session.unrequested.
	applied   tableState
}

// tableState is what the Table has been told of a publication.
type tableState struct {
	state                    lease.State
	isClaimed, isUnconfirmed bool
	moveMark                 MoveMark
}

// OpenSession registers a session.
func (r *Registry) OpenSession(config SessionConfig) *Session {
	return &Session{
		registry: r, config: config, inputAt: config.RequestedAt, pinged: evidence{heardAt: timing.Never, state: lease.Live},
		outages:  outages{resumedAt: timing.Never, gatedAt: timing.Never, minPingedAt: timing.Never, firstPingAt: timing.Never},
		requests: requests{echoedAt: config.RequestedAt, listedAt: timing.Never},
	}
}

// GetHopID returns the hopID with which the name was published.
func (p *Publication) GetHopID() uint64 { return p.hopID }

// GetBroadcastCount returns the number of broadcasts that the session publishes, confirmed or not.
func (s *Session) GetBroadcastCount() int { return len(s.publications) }

// Publish starts a publication of name. One of another session becomes its standby. hopID is the publisher's own ID, or 0.
func (s *Session) Publish(name []byte, hopID uint64) error {
	r := s.registry
	s.HandleInput()
	if err := v1.CheckName(name); err != nil {
		return err
	}
	records := r.listRecords(name)
	if s.selectPublication(records) != nil {
		return ErrDuplicate
	}
	isGated := s.findStartGate(name, records) > s.echoedAt
	run, continuedID := s.findRun(records, hopID)
	id, run := r.ids.mintContinuedID(continuedID, run, records, s.countStart(name))
	if err := r.table.StartPublication(name, id, run); err != nil {
		return err
	}
	if len(s.publications) == 0 {
		s.dateFirstStart()
	}
	p := &Publication{session: s, id: id, hopID: hopID, run: run, startedAt: r.clock.Now, position: len(s.publications)}
	s.publications, r.publications[id] = append(s.publications, p), p
	r.peakCount = max(r.peakCount, len(r.publications))
	if !s.isListed {
		s.isListed, r.sessions = true, append(r.sessions, s)
	}
	if continuedID != 0 && run.Continues(run) {
		p.beginMove(ComputeMoveMark(string(name), run))
	}
	if isGated {
		p.applyGate(statusWithheld)
	}
	p.applyState()
	return nil
}

// Unpublish ends the session's publication of name, and reports whether it had one.
func (s *Session) Unpublish(name []byte) bool {
	s.HandleInput()
	p := s.selectPublication(s.registry.listRecords(name))
	if p != nil {
		s.endPublication(p)
	}
	return p != nil
}

// Close ends all of the session's publications.
func (s *Session) Close() {
	for len(s.publications) > 0 {
		s.endPublication(s.publications[len(s.publications)-1])
	}
}

// selectPublication returns the session's publication among the records of a name, or nil.
func (s *Session) selectPublication(records []Record) *Publication {
	for _, record := range records {
		if !record.IsLocal || record.IsEnded {
			continue
		}
		if p := s.registry.publications[record.ID]; p != nil && p.session == s {
			return p
		}
	}
	return nil
}

func (s *Session) endPublication(p *Publication) {
	last := len(s.publications) - 1
	s.publications[last].position, s.publications[p.position] = p.position, s.publications[last]
	if s.publications = slices.Delete(s.publications, last, last+1); last <= cap(s.publications)/4 {
		s.publications = slices.Concat(s.publications)
	}
	p.clearGate()
	id := p.id
	p.id = 0
	s.endID(id, p.applied)
}

// applyState tells the table of any change in the publication's state.
func (p *Publication) applyState() {
	table, previous := p.session.registry.table, p.applied
	p.applied = p.computeState()
	p.applied.moveMark = p.getMoveMark(p.applied)
	p.session.registry.replaceMoveMark(previous.moveMark, p.applied.moveMark)
	if p.applied.isUnconfirmed != previous.isUnconfirmed {
		table.SetUnconfirmed(p.id, p.applied.isUnconfirmed)
	}
	if p.applied.state != previous.state || p.applied.isClaimed != previous.isClaimed {
		table.SetState(p.id, p.applied.state, p.applied.isClaimed)
	}
}

// queueChange leaves applyState to Registry.Review.
func (p *Publication) queueChange() {
	p.session.changed = append(p.session.changed, p)
	p.session.queueReview()
}

func (s *Session) queueReview() {
	if r := s.registry; !s.isDue {
		s.isDue, r.dueSessions = true, append(r.dueSessions, s)
	}
}

func (s *Session) reviewChanges() {
	changed := s.changed
	s.isDue, s.changed = false, nil
	for _, p := range changed {
		if p.id != 0 {
			p.applyState()
		}
	}
	s.reviewRequests()
}
