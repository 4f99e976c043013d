package claims

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/bitset"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// The claims of recent publications pass table transfers and reroutes. A start that overload has
// made late must also pass them, or it would wait for all of them at each further hop.

// maxStartDelay is the age up to which a publication's first claims are in ClassLateStarts.
const maxStartDelay = 30 * time.Second

// expiringSet keeps each slot for one to two periods.
type expiringSet struct {
	slots    bitset.Set
	newest   bitset.Set // Those that remain at rotateAt.
	rotateAt timing.Time
}

func (s *expiringSet) addSlot(slot uint32, now timing.Time, period time.Duration) {
	if len(s.slots) == 0 {
		s.rotateAt = now + period
	}
	s.slots.Add(slot)
	s.newest.Add(slot)
}

func (s *expiringSet) removeSlot(slot uint32) {
	s.slots.Remove(slot)
	s.newest.Remove(slot)
}

// expireSlots returns when it must be called again.
func (s *expiringSet) expireSlots(now timing.Time, period time.Duration) timing.Time {
	if len(s.slots) > 0 && now >= s.rotateAt {
		s.slots, s.newest, s.rotateAt = s.newest, s.slots[:0], now+period
	}
	if len(s.slots) == 0 {
		return timing.Infinity
	}
	return s.rotateAt
}

// prioritizeStart is called for each new publication.
func (o *origin) prioritizeStart(p *Publication) {
	t, now := o.table, o.table.clock.Now
	if publisher.IsBulkID(p.ID) && (p.HasUniqueID() || o.isLocal()) || p.ID < t.Publishers.GetClockID(now-maxStartDelay) {
		return
	}
	if o.lateStarts.addSlot(p.slot, now, maxStartDelay); p.ID >= t.Publishers.GetClockID(now-timing.NewPublicationAge) {
		o.recent.addSlot(p.slot, now, timing.NewPublicationAge)
	}
}

func (o *origin) reviewStartPriorities() {
	now := o.table.clock.Now
	o.ScheduleReview(min(o.recent.expireSlots(now, timing.NewPublicationAge), o.lateStarts.expireSlots(now, maxStartDelay)))
}

// getUrgentSlots returns a temporary set of the publications whose claims belong to x.class.
func (x *exporter) getUrgentSlots() bitset.Set {
	o := x.origin
	if x.class == ClassStarts {
		urgent := x.table.copySet(o.recent.slots)
		urgent.AddAll(o.subscribed)
		return urgent
	}
	urgent := x.table.copySet(o.lateStarts.slots)
	for _, e := range x.neighbor.exports {
		urgent.RemoveAll(e.members)
	}
	return urgent
}
