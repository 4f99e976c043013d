package lease

import (
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A stamp that waits for a heartbeat at each link of a long path arrives too old to outlast a cut. An aging stamp
// therefore leaves at the next timing.StampRound. Such rounds cost a wake-up each, so a relay has them only while it needs them.

// minAgingHopCount links precede the first stamp round of a path.
const minAgingHopCount = 4

// isAging reports whether a stamp that has taken hopCount links would be too old at the next heartbeat.
// The cut that a lease must outlast is shorter by the round trip of its path, so it may be older by as much.
func (t *Table) isAging(e *evidence, heardAt timing.Time, hopCount int) bool {
	return hopCount >= minAgingHopCount && t.clock.TickedAt+timing.Tick-heardAt > timing.MaxHeartbeatStampAge+timing.Time(e.ageAllowance)*stampResolution
}

func (t *Table) queueAgingStamp(index uint32) {
	for _, p := range t.peers {
		if p.views[index].isChild {
			p.hasAgingStamps = true
			t.requestStampRounds()
		}
	}
}

func (t *Table) requestStampRounds() { t.stampRoundsUntil = t.clock.Now + timing.StampTimeout }

// NeedsStampRounds reports whether the next heartbeats of the peers may have stamps that cannot wait for this relay's.
func (t *Table) NeedsStampRounds() bool { return t.clock.Now < t.stampRoundsUntil }

// HasAgingStamps reports whether AppendStamps should be called in the next stamp round.
func (p *Peer) HasAgingStamps() bool { return p.hasAgingStamps }

// HasUrgentOutput reports whether anything has become due that the peer must act on at once.
// One that expedites stamps for this relay needs each heartbeat, since it dates none later than the last.
func (p *Peer) HasUrgentOutput() bool {
	return p.HasUrgentStamps() || p.hasFirstRequest || p.hasUrgentSets || len(p.expeditedSets) > 0 || p.table.clock.Now < p.expeditesUntil
}

// HasRestoredEvidence reports whether the output since the last AppendChanges began has a stamp of a set for which the peer had no fresh one.
func (p *Peer) HasRestoredEvidence() bool { return p.hasRestoredEvidence }
