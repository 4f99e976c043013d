// Package announce decides what subscribers see: at most one publication of each name, started
// once and ended once. It has no I/O and no goroutines. docs/architecture.md explains the rules.
package announce

import (
	"github.com/relaymesh/relaymesh/internal/mutation"
	"github.com/relaymesh/relaymesh/internal/routing"
	"github.com/relaymesh/relaymesh/internal/timing"
)

// Statistics are counters since the start.
type Statistics struct {
	StartCount    uint64
	CleanEndCount uint64
	FaultEndCount uint64 // Ends without a departure: an expired lease or a takeover.
}

// Announcer implements routing.Listener. The caller serializes all calls.
type Announcer struct {
	table *routing.Table
	clock *timing.Clock
	// onRouteChange is called for subscribedNames, or for all if reportsAllRoutes.
	onRouteChange    func(name string)
	subscribedNames  map[string]struct{}
	reportsAllRoutes bool
	statistics       Statistics

	watchers
}

// New returns an announcer and its table. onRouteChange is called when Resolve may have a new result for a subscribed name.
func New(config routing.Config, clock *timing.Clock, onRouteChange func(name string)) (*Announcer, *routing.Table) {
	a := &Announcer{clock: clock, onRouteChange: onRouteChange, subscribedNames: map[string]struct{}{}, watchers: newWatchers()}
	a.table = routing.NewTable(config, clock, a)
	return a, a.table
}

// GetStatistics returns the counters.
func (a *Announcer) GetStatistics() Statistics { return a.statistics }

// FindAnnounced returns the publication of name that subscribers see, or nil.
func (a *Announcer) FindAnnounced(name []byte) *routing.Publication {
	return findAnnounced(a.table.FindName(name))
}

func findAnnounced(first *routing.Publication) *routing.Publication {
	for p := range first.IterateSiblings() {
		if p.IsAnnounced() {
			return p
		}
	}
	return nil
}

// HandleNewPublication gives p the gate that hidePublication would have given it.
func (a *Announcer) HandleNewPublication(p *routing.Publication) {
	if len(a.subscribedNames) > 0 {
		p.SetSubscribed(a.IsSubscribed(p.Name))
	}
	for sibling := range p.IterateSiblings() {
		if sibling.WasAnnounced && !sibling.IsAnnounced() && isGatedBy(p, sibling) {
			p.RaiseGate(sibling.Gate)
		}
	}
}

// HandleChange decides which publication of a name subscribers see: the newest that has a route and has passed its gate.
func (a *Announcer) HandleChange(changed *routing.Publication) {
	current := findAnnounced(changed)
	if current != nil && (current.IsEnded() || !a.isLeased(current.GetHeardAt()) && a.clock.Now >= a.table.GetEarliestExpiry()) {
		current = a.replaceOrHide(current)
	}
	newest, ready := a.findCandidates(changed, current)
	switch {
	case ready == nil:
		return
	case ready == newest || mutation.IsActive(mutation.TakeoverDelay):
	case a.clock.Now < max(newest.Gate, a.clock.ResumedAt)+timing.StandbyTimeout:
		ready.AwaitTime(max(newest.Gate, a.clock.ResumedAt) + timing.StandbyTimeout)
		return
	case current != nil && a.isOnlyLate(newest):
		ready.AwaitTick()
		return
	case a.isOnlyLate(newest):
		// The older one has shown that the name has a publisher. Announcing it would cost a second restart.
		ready = newest
	}
	if current != nil {
		if !a.isJustStarted(ready) && a.clock.Now-ready.Gate < timing.TakeoverDelay && !mutation.IsActive(mutation.TakeoverDelay) {
			ready.AwaitTick()
			return
		}
		// Both publishers may just have left, so the gate applies as after any end. Only an origin knows that one has not.
		isKnownLive := current.IsRouted() && current.GetOriginID() == a.table.GetRelayID()
		if a.hidePublication(current); !isKnownLive {
			a.HandleChange(changed)
			return
		}
	}
	a.announcePublication(ready)
}

// findCandidates returns the newest publication above current that has a route or is about to
// regain one, and the newest that could start now. The others wait for evidence.
func (a *Announcer) findCandidates(first, current *routing.Publication) (newest, ready *routing.Publication) {
	for p := range first.IterateSiblings() {
		if p.IsEnded() || !isNewer(p, current) {
			continue
		}
		heardAt, isRouted := p.GetHeardAt(), p.IsRouted()
		if !isRouted && (!a.isLeased(heardAt) || p.IsSilent()) && a.clock.Now-a.clock.ResumedAt >= timing.StandbyTimeout {
			p.IsTakingOver = false
			continue
		}
		if isNewer(p, newest) {
			newest = p
		}
		if isRouted && current != nil && !p.IsTakingOver && !mutation.IsActive(mutation.TakeoverDelay) {
			// The claim of a publisher that has already left may still be in flight.
			if p.IsTakingOver = true; !a.isJustStarted(p) {
				p.RaiseGate(a.clock.Now)
			} else if current.IsRouted() { // Otherwise subscribers have no frames to lose, and a publisher has probably reconnected.
				p.RaiseGate(p.GetListedAt())
			}
		}
		if gate := a.adjustGate(p, p.Gate); isRouted && a.clock.Now-heardAt < timing.FreshAge && heardAt >= gate {
			if isNewer(p, ready) {
				ready = p
			}
		} else if isRouted {
			p.AwaitEvidence(gate)
		} else if p.IsTakingOver {
			p.AwaitTick()
		}
	}
	return newest, ready
}

// isNewer accepts nil for other.
func isNewer(p, other *routing.Publication) bool {
	return other == nil || p.ID > other.ID
}

func (a *Announcer) isLeased(heardAt timing.Time) bool {
	return a.clock.Now-heardAt < timing.Lease || mutation.IsActive(mutation.Lease)
}

// adjustGate returns the time from which the publisher must have been heard for p to start.
func (a *Announcer) adjustGate(p *routing.Publication, gate timing.Time) timing.Time {
	switch {
	case mutation.IsActive(mutation.RestartGate):
		gate = timing.Never
	case p.WasAnnounced && gate > a.clock.StalledAt-timing.Tick:
		gate = max(gate, a.clock.ResumedAt) // An end from just before a stall reaches subscribers after it.
	}
	if mutation.IsActive(mutation.StartupGate) {
		return gate
	}
	// A subscriber may also have seen an end when this relay's previous process exited.
	return max(gate, a.clock.StartedAt)
}

// isOnlyLate reports whether p would still be announced had it never been hidden, and cannot be a reappearance of itself.
func (a *Announcer) isOnlyLate(p *routing.Publication) bool {
	heardAt := p.GetHeardAt()
	return p.IsRouted() && a.isLeased(heardAt) && heardAt >= a.adjustGate(p, p.GetOwnGate())
}

// isJustStarted reports whether subscribers are learning of a new publisher rather than of an old one that has become reachable.
func (a *Announcer) isJustStarted(p *routing.Publication) bool {
	return !p.WasAnnounced && a.table.IsNewID(p.ID)
}

// isGatedBy reports whether the end of hidden makes p wait for later evidence. The first start of a newer, young publication need not.
func isGatedBy(p, hidden *routing.Publication) bool {
	return p.ID <= hidden.ID || p.WasAnnounced || !p.IsYoungerThanLease()
}

func (a *Announcer) announcePublication(p *routing.Publication) {
	p.SetAnnounced(true)
	p.WasAnnounced, p.IsTakingOver = true, false
	a.statistics.StartCount++
	a.queueStart(p)
	a.HandleRouteChange(p)
}

// replaceOrHide lets a twin continue a publication whose lease has expired, which subscribers do not notice. It returns that twin or nil.
func (a *Announcer) replaceOrHide(p *routing.Publication) *routing.Publication {
	for twin := range p.IterateTwins() {
		if !p.IsEnded() && a.isLeased(twin.GetHeardAt()) {
			p.SetAnnounced(false)
			twin.SetAnnounced(true)
			twin.WasAnnounced = true
			a.replaceInWatchers(p, twin)
			a.HandleRouteChange(twin)
			return twin
		}
	}
	a.hidePublication(p)
	return nil
}

// hidePublication reports an end. From now on the name starts again only with evidence that a
// publisher was alive after this moment, which is why nothing reappears.
func (a *Announcer) hidePublication(hidden *routing.Publication) {
	hidden.SetAnnounced(false)
	for p := range hidden.IterateSiblings() {
		if p.ID == hidden.ID {
			p.SetOwnGate(a.clock.Now)
		}
		if isGatedBy(p, hidden) {
			p.RaiseGate(a.clock.Now)
			p.IsTakingOver = false
		}
	}
	if hidden.IsEnded() {
		a.statistics.CleanEndCount++
	} else {
		a.statistics.FaultEndCount++
	}
	a.queueEnd(hidden)
	a.HandleRouteChange(hidden)
}
