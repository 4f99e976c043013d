package routing

import (
	"errors"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/mutation"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Errors of Publisher.Publish, beside those of v1.CheckName.
var (
	ErrDraining  = errors.New("the relay is draining")
	ErrTableFull = errors.New("the relay's limit on broadcasts is reached")
	ErrDuplicate = errors.New("the session publishes the name already")
)

// A publisher that starts more than maxRecentBytes of names at once gets IDs with bulkIDBit, which
// every relay sends in ClassBulk. The starts of others at the same origin then pass its backlog.
const (
	bulkIDBit          = 1
	maxRecentBytes     = 1 << 20
	recentBytesPerTick = 128 << 10
)

// localState is this relay as an origin.
type localState struct {
	localRoute   *Route
	publishers   []*Publisher
	owners       map[*Publication]ownership
	replacements []replacement
	idCollisions
	// stampedAt is the heard time of the last stamp.
	stampedAt timing.Time
	pingDelay timing.Time // See SetPingDelay.
	// nextIncarnationAt is the earliest time for replaceEndedIncarnation.
	nextIncarnationAt timing.Time
	idSequence
	isStampDue bool
}

// replacement is a publication whose end waits until its successor has arrived everywhere.
type replacement struct {
	publication *Publication
	id          uint64 // The publication may end sooner, and its memory be reused.
	leftAt      timing.Time
}

type ownership struct {
	publisher *Publisher
	position  int // In publisher.publications.
	hopID     uint64
}

// Publisher is one client session at this relay, with the broadcasts that it publishes.
type Publisher struct {
	table        *Table
	owner        any
	publications []*Publication
	heardAt      timing.Time
	inputAt      timing.Time
	recentBytes  int // Of the names that it has started, less recentBytesPerTick.
	state        lease.State
	isListed     bool // The publisher is in Table.publishers.
	// listingSession is set if the publisher holds the unconfirmed publications of that session.
	listingSession *PublisherSession
}

func (t *Table) createLocalRoute() {
	o := t.getOrigin(t.config.RelayID)
	t.localRoute = t.addRoute(chain.EmptyKey)
	t.localRoute.origin, o.routes = o, []*Route{t.localRoute}
	t.owners, t.stampedAt = map[*Publication]ownership{}, timing.Never
	t.nextIncarnationAt, t.idSequence = timing.Never, newIDSequence(t.config.WallClockAtZero, t.random)
}

// OpenPublisher registers a session. owner is returned by Publication.GetOwner.
func (t *Table) OpenPublisher(owner any) *Publisher {
	return &Publisher{table: t, owner: owner, heardAt: timing.Never, inputAt: timing.Never, state: lease.Live}
}

// GetBroadcastCount returns the number of broadcasts that the session publishes.
func (p *Publisher) GetBroadcastCount() int { return len(p.publications) }

// GetEndedAt returns when this relay learned of the end of a publication that has ended.
func (p *Publication) GetEndedAt() timing.Time { return p.heardAt }

// GetPublisherHop returns the hopID with which a local publication was published, or 0.
func (p *Publication) GetPublisherHop() uint64 { return p.origin.table.owners[p].hopID }

// Publish starts a publication of name. One of another session becomes its standby. hopID is the publisher's own ID, or 0.
func (p *Publisher) Publish(name []byte, hopID uint64) error {
	t, clock := p.table, p.table.clock
	if err := p.prepareStart(name); err != nil {
		return err
	}
	switch {
	case len(p.publications) > 0: // A start says nothing about the other names, whose ends may follow it in a backlog.
	case clock.Now-clock.ResumedAt > 2*timing.Tick:
		// A stall too short to notice may have delayed the announcement.
		p.HandleHeard(max(clock.PreviousTickAt, t.stampedAt))
	case p.heardAt < t.stampedAt:
		// The announcement may have been buffered during a stall. A ping must confirm it.
		p.state = lease.Silent
	}
	return p.addPublication(name, hopID, nil)
}

// prepareStart must precede addPublication for a client's start. It returns an error if the session cannot publish name.
func (p *Publisher) prepareStart(name []byte) error {
	p.table.ApplyLiveSets() // An insertion can free a tombstone that a queued departure refers to.
	if err := v1.CheckName(name); err != nil {
		return err
	}
	switch {
	case p.table.isDraining:
		return ErrDraining
	case p.findPublication(name) != nil:
		return ErrDuplicate
	}
	return nil
}

// addPublication accepts nil for replaced.
func (p *Publisher) addPublication(name []byte, hopID uint64, replaced *Publication) error {
	t := p.table
	hash := t.hashName(name)
	first := t.findHashedName(name, hash)
	p.recentBytes += len(name)
	isBulk := p.recentBytes > maxRecentBytes
	id := t.mintStandbyID(replaced, isBulk)
	if id == 0 {
		id = t.mintPublicationID(first, isBulk)
	}
	added := t.localRoute.origin.insertPublication(name, hash, id, first)
	if added == nil {
		t.statistics.Refusals[RefusalTableFull]++
		return ErrTableFull
	}
	p.attachPublication(added, hopID)
	p.applyState(added)
	return nil
}

func (p *Publisher) attachPublication(added *Publication, hopID uint64) {
	t := p.table
	t.owners[added], p.publications = ownership{p, len(p.publications), hopID}, append(p.publications, added)
	if !p.isListed {
		p.isListed, t.publishers = true, append(t.publishers, p)
	}
}

// detachPublication leaves the entry of removed in Table.owners to the caller.
func (p *Publisher) detachPublication(removed *Publication) {
	t := p.table
	position, last := t.owners[removed].position, len(p.publications)-1
	moved := t.owners[p.publications[last]]
	moved.position, p.publications[position] = position, p.publications[last]
	t.owners[p.publications[last]], p.publications = moved, p.publications[:last]
	if last <= cap(p.publications)/4 { // The unused capacity keeps pages of publications from the garbage collector.
		p.publications = slices.Concat(p.publications)
	}
}

func (p *Publisher) applyState(publication *Publication) {
	t := p.table
	if t.Leases.SetLocalState(publication.ID, p.state); p.state == lease.Silent {
		t.localRoute.removeMember(publication)
	} else {
		t.localRoute.addMember(publication)
	}
}

// findPublication searches the name's publications and the session's in step, so it costs only as much as the shorter list.
func (p *Publisher) findPublication(name []byte) *Publication {
	remaining := p.publications
	for sibling := range p.table.FindName(name).IterateSiblings() {
		switch {
		case len(remaining) == 0:
			return nil
		case p.table.owners[sibling].publisher == p:
			return sibling
		case remaining[0].Name == string(name):
			return remaining[0]
		}
		remaining = remaining[1:]
	}
	return nil
}

// Unpublish ends the session's publication of name, and reports whether it had one.
func (p *Publisher) Unpublish(name []byte) bool {
	publication := p.findPublication(name)
	if publication != nil {
		p.endPublication(publication)
	}
	return publication != nil
}

// Close ends all of the session's publications.
func (p *Publisher) Close() {
	for len(p.publications) > 0 {
		p.endPublication(p.publications[len(p.publications)-1])
	}
}

func (p *Publisher) endPublication(ended *Publication) {
	t := p.table
	p.detachPublication(ended)
	if t.hasSuccessorAndStandby(ended) {
		// The end could outrun the successor's claim, and subscribers would see the standby in between.
		t.Leases.SetLocalState(ended.ID, lease.Silent)
		t.localRoute.removeMember(ended)
		t.owners[ended], t.replacements = ownership{}, append(t.replacements, replacement{ended, ended.ID, t.clock.Now})
		return
	}
	t.endLocalPublication(ended)
	if len(t.replacements) == 0 {
		return
	}
	for sibling := range ended.IterateSiblings() {
		if t.isEndDeferred(sibling) && !t.hasSuccessorAndStandby(sibling) {
			t.endLocalPublication(sibling)
		}
	}
}

func (t *Table) isEndDeferred(p *Publication) bool {
	owned, isLocal := t.owners[p]
	return isLocal && owned.publisher == nil
}

func (t *Table) endLocalPublication(ended *Publication) {
	ended.origin.endPublication(ended, true)
	delete(t.owners, ended)
	delete(t.replacementDeadlines, ended)
	t.Leases.SetLocalState(ended.ID, lease.Left)
}

func (t *Table) hasSuccessorAndStandby(ended *Publication) bool {
	var hasSuccessor, hasStandby bool
	for sibling := range ended.IterateSiblings() {
		switch {
		case sibling == ended || !sibling.IsRouted() && !t.localRoute.hasMember(sibling):
		case sibling.origin == ended.origin && sibling.ID > ended.ID && t.IsNewID(sibling.ID):
			hasSuccessor = true
		default:
			hasStandby = true
		}
	}
	return hasSuccessor && hasStandby && !t.isDraining && !mutation.IsActive(mutation.TakeoverDelay)
}

// replaceIfLocal gives a local publication a new ID, because other relays have ended it or another origin has minted the same one for its name.
// If replaced is announced, the new ID starts only on evidence from gate or later. With timing.Never it starts at once.
func (t *Table) replaceIfLocal(replaced *Publication, gate timing.Time) {
	owned := t.owners[replaced]
	p := owned.publisher
	if p == nil {
		return
	}
	err := p.addPublication([]byte(replaced.Name), owned.hopID, replaced) // In a full table the broadcast ends.
	if err == nil && gate != timing.Never && replaced.IsAnnounced() {
		added := p.publications[len(p.publications)-1]
		added.IsTakingOver = true // Otherwise the end of replaced would exempt it from its gate.
		added.RaiseGate(gate)
	}
	p.endPublication(replaced)
}

// HandleInput records that input arrived from the session at or after inputAt. That postpones
// its timeout and proves nothing, since the input was sent up to a round trip earlier.
func (p *Publisher) HandleInput(inputAt timing.Time) { p.inputAt = max(p.inputAt, inputAt) }

// HandleHeard records that the session was alive at some time since heardAt.
func (p *Publisher) HandleHeard(heardAt timing.Time) {
	t := p.table
	p.heardAt = max(p.heardAt, min(heardAt, t.clock.Now))
	// The stamps and proofs that were sent meanwhile will also cover the publications in their new state.
	switch {
	case p.state == lease.Live:
	case p.heardAt >= t.stampedAt && t.clock.Now-p.heardAt < timing.SlowPublisherAge.Truncate(timing.Tick):
		p.setState(lease.Live)
	case p.heardAt >= t.stampedAt-timing.SlowPublisherLag:
		p.setState(lease.Slow)
	}
	if t.Leases.IsLocalSetExpedited() {
		t.isStampDue = true
		t.localRoute.origin.requestReview()
	}
}

func (p *Publisher) setState(state lease.State) {
	if p.state != state {
		p.state = state
		for _, publication := range p.publications {
			p.applyState(publication)
		}
	}
}

// SetPingDelay says by how much the period of pings exceeds a tick. That time is not held against the publishers.
func (t *Table) SetPingDelay(delay timing.Time) { t.pingDelay = delay }

// reviewPublishers runs at each tick. A short stall of this relay is not held against them.
func (t *Table) reviewPublishers(isOverloaded bool) {
	t.publishers = slices.DeleteFunc(t.publishers, func(p *Publisher) bool {
		p.isListed = len(p.publications) > 0
		return !p.isListed
	})
	now, resumedAt := t.clock.Now, t.clock.ResumedAt
	if isOverloaded { // All answers may be late. A change of state protects only those of other publishers that are not.
		heardAt := timing.Never
		for _, p := range t.publishers {
			heardAt = max(heardAt, p.heardAt)
		}
		now = min(now, heardAt+timing.Tick)
	}
	now -= t.pingDelay
	for _, p := range t.publishers {
		p.recentBytes = max(0, min(p.recentBytes, 2*maxRecentBytes)-recentBytesPerTick)
		isSilent := now-max(p.heardAt, p.inputAt, resumedAt) >= timing.PublisherTimeout || now-p.heardAt >= timing.SilentPublisherAge
		if isSilent && !mutation.IsActive(mutation.PublisherTimeout) {
			p.setState(lease.Silent)
		} else if p.state == lease.Live && now-p.heardAt > timing.SlowPublisherAge && !mutation.IsActive(mutation.SlowPublisher) {
			p.setState(lease.Slow)
		}
	}
	for ; len(t.replacements) > 0 && t.clock.Now-t.replacements[0].leftAt >= timing.StandbyTimeout; t.replacements = t.replacements[1:] {
		if due := t.replacements[0]; due.publication.ID == due.id && t.isEndDeferred(due.publication) {
			t.endLocalPublication(due.publication)
		}
	}
	t.reviewIDCollisions()
	t.renewLocalLease()
}

// renewLocalLease makes a stamp. It lags while a publisher is silent, so that the answer to a ping in flight lets it return.
func (t *Table) renewLocalLease() {
	clock := t.clock
	stampedAt := clock.TickedAt
	if t.isStampDue = false; len(t.owners) == 0 {
		stampedAt = clock.PreviousTickAt // It will also cover the next publication.
	}
	for _, p := range t.publishers {
		switch {
		case len(p.publications) == 0:
		case p.state == lease.Live || clock.Now-p.heardAt <= timing.SlowPublisherAge: // The stamps wait for one that has recovered.
			stampedAt = min(stampedAt, p.heardAt)
		case p.state == lease.Slow:
			stampedAt = min(stampedAt, p.heardAt+timing.SlowPublisherLag)
		case clock.Now-max(p.heardAt, p.inputAt) < timing.PublisherTimeout:
			stampedAt = min(stampedAt, max(p.heardAt+timing.SlowPublisherLag, clock.Now-timing.SlowPublisherLag))
		}
	}
	if !t.hasStoppedRenewals {
		t.stampedAt = max(t.stampedAt, stampedAt)
	}
	t.Leases.StampLocalSet(t.stampedAt)
}
