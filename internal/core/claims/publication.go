package claims

import (
	"iter"
	"math"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/names"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Publication is one publisher's stay at one origin. It locates an entry of the origin's log, which has its state. Its
// memory is reused once it has been freed, so a pointer that is kept across events may come to mean another publication.
type Publication struct {
	ID     uint64
	origin *origin
	// Index is a small number that no other publication has at the same time.
	Index        uint32
	position     uint32
	name         names.Reference
	detailHandle uint32 // One more than the index in store.details, or 0.
}

// Bits of names.Entry.Flags.
const (
	flagAnnounced = 1 << iota
	flagWasAnnounced
	flagEnded
	flagSubscribed
	flagUniqueID // It has been in a live set.
	flagInByID
	flagExpired // It is not announced, and no link that works has a claim of it.
	flagChanged // It is in changeBatch.changed.
)

// detail is the state of a publication that has siblings, a gate, an end, a wait or evidence of its own. Most have none.
type detail struct {
	gate timing.Time // The publication is remembered for timing.Retention after it.
	// heardAt is the best evidence from live sets that no longer cover the publication, or the time of its end.
	heardAt    timing.Time
	sibling    uint32 // The handle of the next publication of the same name, in a ring, or 0.
	waitHandle uint32 // See waits.
	// siblingSince is when it arrived, in units of timing.Resolution, or 0 if it was the first of its name.
	siblingSince uint32
	gateExcess   uint8

	isTakingOver bool
	isTwin       bool // It has had a twin.
	isExempt     bool // A sibling counts against Config.MaxBroadcasts in its place.
}

// defaultDetail is never written.
var defaultDetail = detail{gate: timing.Never, heardAt: timing.Never}

func (p *Publication) getHandle() uint32       { return p.Index + 1 }
func (p *Publication) getEntry() *names.Entry  { return &p.origin.log.Entries[p.position] }
func (p *Publication) hasFlag(flag uint8) bool { return p.getEntry().Flags&flag != 0 }

func (p *Publication) setFlag(flag uint8, isSet bool) {
	if e := p.getEntry(); isSet {
		e.Flags |= flag
	} else {
		e.Flags &^= flag
	}
}

// getDetail returns a value that must not be written.
func (p *Publication) getDetail() *detail {
	if p.detailHandle == 0 {
		return &defaultDetail
	}
	return p.origin.table.details.GetValue(p.detailHandle - 1)
}

// editDetail allocates the detail if necessary.
func (p *Publication) editDetail() *detail {
	if p.detailHandle == 0 {
		p.detailHandle = p.origin.table.details.AllocateValue() + 1
		*p.getDetail() = defaultDetail
	}
	return p.getDetail()
}

// trimDetail releases a detail that has only default values.
func (p *Publication) trimDetail() {
	if p.detailHandle != 0 && *p.getDetail() == defaultDetail {
		p.origin.table.details.ReleaseValue(p.detailHandle - 1)
		p.detailHandle = 0
	}
}

// GetName returns the name, whose bytes never change.
func (p *Publication) GetName() string { return p.origin.table.arena.GetName(p.name) }

// GetRun returns 0 if no claim has stated the run.
func (p *Publication) GetRun() publisher.Run {
	return publisher.Run(p.origin.table.arena.GetTag(p.name))
}

// GetOriginID returns the ID of the relay at which the publisher is connected.
func (p *Publication) GetOriginID() uint64 { return p.origin.id }

// gateUnit is the resolution of detail.gateExcess, whose range exceeds the lease.
const gateUnit = timing.Tick / 10

// GetGate returns the time from which the publication needs evidence in order to start.
func (p *Publication) GetGate() timing.Time { return p.getDetail().gate }

// RaiseGate raises the gate and keeps the result of GetOwnGate.
func (p *Publication) RaiseGate(gate timing.Time) {
	if gate > p.GetGate() {
		d := p.editDetail()
		d.gate, d.gateExcess = gate, uint8(min(timing.Time(d.gateExcess)+(gate-d.gate)/gateUnit, math.MaxUint8))
	}
}

// SetOwnGate sets the results of both GetGate and GetOwnGate.
func (p *Publication) SetOwnGate(gate timing.Time) {
	d := p.editDetail()
	d.gate, d.gateExcess = gate, 0
}

// GetOwnGate returns the time of the last SetOwnGate or a slightly later one, as long as that is within a lease of the gate.
func (p *Publication) GetOwnGate() timing.Time {
	return p.GetGate() - timing.Time(p.getDetail().gateExcess)*gateUnit
}

// IsEnded reports whether the publisher has left.
func (p *Publication) IsEnded() bool { return p.hasFlag(flagEnded) }

// GetEndedAt returns when this relay learned of the end of a publication that has ended.
func (p *Publication) GetEndedAt() timing.Time { return p.getDetail().heardAt }

// IsAnnounced returns the value of the last SetAnnounced.
func (p *Publication) IsAnnounced() bool { return p.hasFlag(flagAnnounced) }

// WasAnnounced reports whether IsAnnounced has ever been true.
func (p *Publication) WasAnnounced() bool { return p.hasFlag(flagWasAnnounced) }

// IsTakingOver returns the value of the last SetTakingOver.
func (p *Publication) IsTakingOver() bool { return p.getDetail().isTakingOver }

// SetTakingOver stores a flag of the Listener.
func (p *Publication) SetTakingOver(isTakingOver bool) {
	if isTakingOver != p.IsTakingOver() {
		p.editDetail().isTakingOver = isTakingOver
	}
}

// CancelWait withdraws what AwaitEvidence and the like have asked for.
func (p *Publication) CancelWait() { p.cancelWait() }

// SetSubscribed records whether the publication's frames are in use. Its claims then precede others.
func (p *Publication) SetSubscribed(isSubscribed bool) { p.setFlag(flagSubscribed, isSubscribed) }

// IsSubscribed returns the value of the last SetSubscribed.
func (p *Publication) IsSubscribed() bool { return p.hasFlag(flagSubscribed) }

// HasUniqueID reports whether the publication has been in a live set.
func (p *Publication) HasUniqueID() bool { return p.hasFlag(flagUniqueID) }

// IsIdentifiedByID reports whether a peer can find the publication by its origin and ID, without its name.
func (p *Publication) IsIdentifiedByID() bool { return p.origin.isIdentifiedByID(p.getEntry()) }

// isIdentifiedByID looks at each live set if there are several, because a process whose wall clock was set back can repeat the IDs of its predecessor.
func (o *origin) isIdentifiedByID(e *names.Entry) bool {
	isAmbiguous := func(set *lease.Set) bool {
		member := set.FindMember(e.ID)
		return set.IsProxy || member != nil && member.Handle != e.Handle
	}
	return e.Flags&flagUniqueID != 0 && (e.Flags&flagInByID == 0 || o.isLocal()) && (len(o.sets) == 1 || !slices.ContainsFunc(o.sets, isAmbiguous))
}

// HasSiblings reports whether the name has another publication.
func (p *Publication) HasSiblings() bool { return p.getDetail().sibling != 0 }

// IterateSiblings yields p and all other publications of its name. It accepts nil.
func (p *Publication) IterateSiblings() iter.Seq[*Publication] {
	return func(yield func(*Publication) bool) {
		for next := p; next != nil && yield(next) && next.HasSiblings(); {
			p.origin.table.statistics.SiblingStepCount++
			if next = p.origin.table.getByHandle(next.getDetail().sibling); next == p {
				return
			}
		}
	}
}

// IterateTwins yields the other publications with the name and ID of p. A foreign publisher
// has one for each external relay at which a chain of it begins.
func (p *Publication) IterateTwins() iter.Seq[*Publication] {
	return func(yield func(*Publication) bool) {
		if !p.getDetail().isTwin {
			return
		}
		for sibling := range p.IterateSiblings() {
			if sibling != p && sibling.ID == p.ID && !yield(sibling) {
				return
			}
		}
	}
}
