package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// The lab's checker sees names only, so a live publisher would excuse a dead one of
// the same name. The checks in this file judge each publication by its ID.

// silenceDetectionTime is the time in which an origin learns that a publisher has gone silent.
const silenceDetectionTime = 1500 * time.Millisecond

// maxGateLead is by how much a gate may precede that of the origin, for the promise on an end that is still in its client.
const maxGateLead = timing.SlowPublisherLag / 2

// delayedEndCondition accepts an end that waits in its client while it passes the gate of another relay than the origin.
const delayedEndCondition = "delayed-end"

type publicationKey struct {
	name int
	id   uint64
}

// publication is the ground truth about one publication ID.
type publication struct {
	publishers []*publisher // Several only if two origins have minted the same ID.
	lastEnds   map[*relay]observedEnd
	// The later generations of a foreign publication are by ID. Each has the publishers of first.
	generations map[uint64]*publication
	first       *publication
}

type observedEnd struct {
	process *process
	at      time.Duration
}

// getDeparture returns when the last publisher left and by when its origin knew, or never.
func (p *publication) getDeparture() (leftAt, knownAt time.Duration) {
	for _, member := range cmp.Or(p.first, p).publishers {
		leftAt, knownAt = max(leftAt, member.leftAt), max(knownAt, member.knownAt)
	}
	return leftAt, knownAt
}

// registerPublication finds the ID that the origin has minted for a session that has just published.
func (s *simulation) registerPublication(session *publisher) {
	var id uint64
	table, hasTable := session.process.getPublisherTable()
	for _, state := range session.process.core.inspectName([]byte(session.name)) {
		if state.isLocal && !state.isEnded && (!hasTable || table.findOwner(state.id) == session) {
			id = max(id, state.id)
		}
	}
	s.registerID(session, id)
}

func (s *simulation) registerID(session *publisher, id uint64) {
	nameIndex, origin := int(s.broadcastByName[session.name]), session.process
	session.publicationID = id
	s.checkUniqueID(session)
	if s.options.Log != nil {
		s.namesByPublication[[2]uint64{origin.id, session.publicationID}] = session.name
	}
	key := publicationKey{nameIndex, session.publicationID}
	if s.publications[key] == nil {
		s.publications[key] = &publication{lastEnds: map[*relay]observedEnd{}}
	}
	if c := session.client; c != nil { // An observer is not told when another ID continues the one that it has started.
		s.publications[key].first, c.run.publishers = &c.run, append(c.run.publishers, session)
	}
	s.publications[key].publishers = append(s.publications[key].publishers, session)
	s.traversals[traversal{key, hashPath(0, origin.id)}] = true
}

func (o *observer) checkStart(key publicationKey) {
	s := o.process.simulation
	started := s.findPublication(key)
	if started == nil {
		s.reportViolation(KindPublication, "%s starts %q with the ID %d, which no origin minted", o.process.name, s.names[key.name], key.id)
		return
	}
	o.announced[key.name] = started
	// A process knows nothing of the ends that its predecessor reported, so it depends on the origin.
	leftAt, knownAt := started.getDeparture()
	if end := started.lastEnds[o.process.relay]; end.at > knownAt || end.at > leftAt && end.process == o.process {
		s.reportViolation(KindPublication, "%s starts %q again, although its publisher left at %v and it ended at %v",
			o.process.name, s.names[key.name], leftAt, end.at)
	}
	if len(started.publishers) == 1 {
		o.checkConfirmation(key.name, started.publishers[0])
	}
}

// checkConfirmation judges by the time at which a client has ended its name, however late that end arrives.
// If the name has meanwhile become absent both here and at the origin, the publication must not start.
// If it has only here, the run needs delayedEndCondition.
func (o *observer) checkConfirmation(name int, client *publisher) {
	s, origin := o.process.simulation, &client.process.observer
	if client.endedAt == client.leftAt || !origin.isConnected || o.previous[name].id == 0 || origin.previous[name].id == 0 {
		return
	}
	gate, originGate := o.previous[name].endedAt, origin.previous[name].absentAt
	if origin.announced[name] == nil || origin == o {
		originGate = origin.previous[name].endedAt
	}
	switch {
	case client.endedAt+maxReadDelay >= gate || s.now-gate <= 2*maxReadDelay:
	case client.endedAt+maxReadDelay < originGate && originGate < client.leftAt && originGate-gate <= maxGateLead:
		s.reportViolation(KindPublication, "%s starts %q, although its client ended it at %v and it was absent here at %v and at %s at %v",
			o.process.name, s.names[name], client.endedAt, gate, client.process.name, originGate)
	case gate < client.leftAt && !slices.Contains(s.Conditions, delayedEndCondition):
		s.Conditions = append(s.Conditions, delayedEndCondition)
	}
}

// previousAnnouncement is what an observer last saw of a name.
type previousAnnouncement struct {
	id       uint64
	endedAt  time.Duration
	absentAt time.Duration // The last end before the latest start that was no takeover in one step.
}

// recordStart also records the takeovers that an earlier version has done in one step.
func (o *observer) recordStart(key publicationKey) {
	s, previous := o.process.simulation, &o.previous[key.name]
	if o.process.build != trace.NewBuild && previous.id != 0 && s.now-previous.endedAt <= maxReadDelay {
		s.releaseTakeovers = append(s.releaseTakeovers, check.Violation{Relay: o.process.name, Name: string(s.names[key.name]), Time: s.now})
	}
	if previous.id = key.id; s.now-previous.endedAt > 2*maxReadDelay {
		previous.absentAt = previous.endedAt
	}
}

func (o *observer) checkEnd(name int) {
	p, ended := o.process, o.announced[name]
	if ended == nil {
		return
	}
	s := p.simulation
	o.previous[name].endedAt = s.now
	o.announced[name], ended.lastEnds[p.relay] = nil, observedEnd{p, s.now - o.readDelay}
	// A paused relay owes its ends at the moment at which it resumes.
	isExcused := p.isPaused || s.now-p.resumedAt <= timing.Tick+2*maxReadDelay
	if leftAt, _ := ended.getDeparture(); s.now-leftAt > check.StaleLimit && !isExcused {
		s.reportViolation(KindPublication, "%s showed a publication of %q whose publisher left at %v", p.name, s.names[name], leftAt)
	}
}
