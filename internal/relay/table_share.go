package relay

import (
	"context"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/wait"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// provisionalStart is a start beyond its credential's guaranteed share of the table. Other relays may
// have given away the same room, which this one learns within a lease.
type provisionalStart struct {
	publisher *namePublisher
	suffix    string
	startedAt time.Duration
	// localCount is the number of the relay's publications with this one.
	localCount int
}

func (r *Relay) getTableUsageLocked() quota.TableUsage {
	table := r.node.Table
	return quota.TableUsage{Capacity: r.limits.MaxBroadcasts, FreeCount: table.CountFreeCapacity(), RelayCount: table.CountOrigins()}
}

// waitForPreviousCount returns when the relay knows how many names its previous process had, or ctx is done.
func (r *Relay) waitForPreviousCount(ctx context.Context) {
	isDue := func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return r.node.Table.IsPreviousCountDue()
	}
	for ctx.Err() == nil && isDue() {
		wait.Sleep(ctx, timing.Tick)
	}
}

// recordStartLocked follows the publication of the current name.
func (a *namePublisher) recordStartLocked(relativeName []byte) {
	if r := a.client.relay; a.batch.IsLastStartProvisional() {
		r.provisionalStarts = append(r.provisionalStarts, provisionalStart{a, string(relativeName), r.node.Table.GetTime(), r.node.Table.Publishers.CountPublications()})
	}
}

// reviewProvisionalStartsLocked refuses them after all if the table has turned out to lack the room.
func (r *Relay) reviewProvisionalStartsLocked(now time.Duration) {
	if r.node.Table.IsPreviousCountDue() {
		return
	}
	previousCount := r.node.Table.CountPreviousPublications() // A publisher can return before the previous process's live set.
	isProvisional := func(start provisionalStart) bool {
		return now-start.startedAt < timing.Lease && start.localCount > previousCount
	}
	if index := slices.IndexFunc(r.provisionalStarts, isProvisional); index >= 0 {
		r.provisionalStarts = r.provisionalStarts[index:]
	} else {
		r.provisionalStarts = nil
	}
	if r.getTableUsageLocked().IsOvercommitted() {
		for _, start := range r.provisionalStarts {
			a, relativeName := start.publisher, []byte(start.suffix)
			if a.name = v1.AppendJoinedPath(a.name[:0], a.client.grant.Root, relativeName); a.client.unpublishNameLocked(a.name) {
				a.refuseAnnouncementLocked(relativeName, newLimitRefusal(*quota.RefusalTableShare))
			}
		}
		r.provisionalStarts = nil
	}
}
