package claims

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Asking only a parent costs a new link one round trip: the distances must arrive first. One new link at a time, the default
// supplier, is therefore asked at once for the origins to which this relay has no path. More would send each name once per link.

// defaultSupplierDuration lets a peer that has just restarted find its own paths.
const defaultSupplierDuration = 20 * timing.Tick

type defaultSupplier struct {
	peer  *Peer
	since timing.Time
}

// offerDefaultSupplier is called for each new link.
func (t *Table) offerDefaultSupplier(p *Peer) {
	if t.defaultSupplier.peer == nil && !t.isDraining && !p.config.IsExternal {
		t.defaultSupplier = defaultSupplier{p, t.clock.Now}
		t.reviewUnreachableOrigins()
	}
}

func (t *Table) expireDefaultSupplier() {
	if current := t.defaultSupplier; current.peer != nil && (current.peer.link.IsSuspended() || t.clock.Now-current.since >= defaultSupplierDuration) {
		t.defaultSupplier.peer = nil
		t.reviewUnreachableOrigins()
	}
}

func (t *Table) reviewUnreachableOrigins() {
	t.forEachOrigin(func(o *origin) {
		if !o.tree.IsReachable() {
			o.isRequestReviewDue = true
			o.requestReview()
		}
	})
}

func (o *origin) hasDefaultSupplier(p *Peer) bool {
	return !o.tree.IsReachable() && p == o.table.defaultSupplier.peer && !o.isLocal()
}

// NeedsAllClaims reports whether a relay that has linkCount links asks a new one for all claims, because it has no names
// but its own. That repeats what the other links send, so further links are asked only if their round trip is long.
func (t *Table) NeedsAllClaims(linkCount int, roundTrip time.Duration) bool {
	const roundTripPerLink = 250 * time.Millisecond
	return linkCount <= int(roundTrip/roundTripPerLink) &&
		!slices.ContainsFunc(t.originsByIndex, func(o *origin) bool { return o != nil && !o.isLocal() && o.log.CountEntries() > 0 })
}

// RequestAllClaims acts for a new peer that NeedsAllClaims, and cannot name the origins. Its next distance of each replaces the request.
func (p *Peer) RequestAllClaims() {
	p.table.forEachOrigin(func(o *origin) {
		if o.tree.CanExtendPath() && o.isExportable() && o.countRouted() > 0 {
			o.setRequested(p, true)
			o.updateChild(p)
		}
	})
}
