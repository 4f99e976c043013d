package tree

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Costs are in milliseconds.
const (
	// hopCost is added to the delay of each link, for the time in a relay.
	hopCost = 5
	// penaltyUnit exceeds the delay of any path, and divides each penalty.
	penaltyUnit = 2_500
	// backupCost exceeds the cost of any path without a penalty.
	backupCost = 8 * penaltyUnit
	// unstableCost is added for timing.StableLink after a suspension. A stable backup link is cheaper.
	unstableCost = backupCost + penaltyUnit
)

// LinkConfig describes a link to the forest.
type LinkConfig struct {
	PeerID uint64
	// Cost is added to the link's delay. A link that IsBackup is used only where no other stable path exists.
	Cost     time.Duration
	IsBackup bool
	// HasNarrowCosts is set for a peer without control.CapabilityWideCosts.
	HasNarrowCosts bool
	// Wake is called when a distance must not wait for the next heartbeat.
	Wake func()
}

// Link is the forest's side of a link to one peer.
type Link struct {
	forest    *Forest
	config    LinkConfig
	column    int
	cost      int
	roundTrip time.Duration

	isSuspended bool
	isUnstable  bool
	changedAt   timing.Time // The last suspension, resumption or late heartbeat.
	// isDrainReportDue is set until a peer that has restarted is told of its predecessor's drain, whose flag its own distance clears.
	isDrainReportDue bool

	hasUrgentDistances bool
	dueTrees           []*Tree
}

// AddLink adds a link. The caller then calls QueueDistance for each tree.
func (f *Forest) AddLink(config LinkConfig, roundTrip time.Duration) *Link {
	l := &Link{forest: f, config: config, column: slices.Index(f.links, nil), roundTrip: roundTrip}
	if l.column < 0 {
		l.column, f.links = len(f.links), append(f.links, nil)
		for _, t := range f.trees {
			t.neighbors = append(t.neighbors, neighbor{})
		}
	}
	f.links[l.column], l.cost, l.isDrainReportDue = l, l.computeCost(), f.IsDraining(config.PeerID)
	for _, t := range f.trees {
		t.neighbors[l.column].isRequestDue = true
	}
	return l
}

// Remove reverses AddLink. The link must be suspended, and the trees reviewed since.
func (l *Link) Remove() {
	l.forest.links[l.column] = nil
	for _, t := range l.forest.trees {
		t.neighbors[l.column] = neighbor{}
	}
}

// GetColumn returns the lowest index that no other link had when this one was added.
func (l *Link) GetColumn() int { return l.column }

// GetRoundTrip returns the value of the last SetRoundTrip.
func (l *Link) GetRoundTrip() time.Duration { return l.roundTrip }

// IsSuspended returns the value of the last SetSuspended.
func (l *Link) IsSuspended() bool { return l.isSuspended }

// SetSuspended records a change of the suspension. A suspended link is no path.
func (l *Link) SetSuspended(isSuspended bool) {
	if !l.isUnstable {
		l.cost += unstableCost
	}
	l.isSuspended, l.isUnstable, l.changedAt = isSuspended, true, l.forest.clock.Now
}

// RecordLateHeartbeat restarts the timing.StableLink of a link that has been suspended. Heavy loss need not suspend it again in that time.
func (l *Link) RecordLateHeartbeat() { l.changedAt = l.forest.clock.Now }

// SetPolicy replaces LinkConfig.Cost and LinkConfig.IsBackup. It takes effect at the next SetRoundTrip.
func (l *Link) SetPolicy(cost time.Duration, isBackup bool) {
	l.config.Cost, l.config.IsBackup = cost, isBackup
}

// SetRoundTrip must be called every timing.Tick. It reports whether the link's cost has changed, which ignores small differences.
func (l *Link) SetRoundTrip(roundTrip time.Duration) (hasNewCost bool) {
	l.isUnstable = l.isUnstable && (l.isSuspended || l.forest.clock.Now-l.changedAt < timing.StableLink)
	l.roundTrip = roundTrip
	cost := l.computeCost()
	if difference := cost - l.cost; max(difference, -difference) <= 1+int(roundTrip.Milliseconds())/64 {
		return false
	}
	l.cost = cost
	return true
}

func (l *Link) computeCost() int {
	cost := hopCost + int((l.roundTrip/2 + l.config.Cost).Milliseconds())
	if l.config.IsBackup {
		cost += backupCost
	}
	if l.isUnstable {
		cost += unstableCost
	}
	return cost
}
