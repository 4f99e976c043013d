package routing

import (
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// A foreign publisher counts as heard well before its proof was made, so on a long path its evidence is never fresh.
// Freshness is to keep a lease from expiring before its renewal, which the last renewal shows as well.
const (
	// minForeignLag is the difference between the two times of a proof from which it is taken for a foreign publisher's.
	minForeignLag = timing.SlowPublisherLag
	// maxRenewalAge leaves the next renewal time to be late.
	maxRenewalAge = timing.Lease - 2*timing.Tick
)

func (r *Route) hasSteadyForeignLease() bool {
	return len(r.origin.listings) == 0 && r.provenAt-r.heardAt > minForeignLag &&
		max(r.renewalAge, r.table.clock.Now-r.heardAt) < maxRenewalAge
}

// HasSteadyForeignLease reports whether the publication may start without fresh evidence, because its route renews the lease in time.
func (p *Publication) HasSteadyForeignLease() bool {
	r := p.getRoute()
	return r != nil && r.hasSteadyForeignLease()
}

// MayCrossExternalRelay reports whether the publication's next hop is an external relay, or its origin has no path with live sets.
func (p *Publication) MayCrossExternalRelay() bool {
	r := p.getRoute()
	return !p.origin.isLocal() && (len(p.origin.listings) == 0 || r != nil && r.peer.config.IsExternal)
}

// HasLongPath reports whether the path from some origin takes at least timing.LongPathDelay. It visits each origin.
func (t *Table) HasLongPath() bool {
	for _, o := range t.origins {
		if o.parent != nil && o.getDelay() >= timing.LongPathDelay {
			return true
		}
	}
	return false
}

// Each time that a foreign publisher starts a name again, that generation gets a publication
// ID that is higher by a multiple of v1.GenerationStride, so subscribers see a restart.
const maxGeneration = 1 << 20

// IsLaterGeneration reports whether id results from earlierID by restarts of a foreign publisher's name.
func IsLaterGeneration(id, earlierID uint64) bool {
	offset := id - earlierID
	return id > earlierID && offset%v1.GenerationStride == 0 && offset/v1.GenerationStride <= maxGeneration
}
