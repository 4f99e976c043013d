package routing

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/mutation"
)

// A link with heavy loss can delay proofs for seconds without being suspended. A start that
// waits for a proof over it needs another route, but peers withhold their claims while this
// relay's own is no longer than theirs. It therefore asks all of them to treat it as a child.

// probeTimeout is how long a probe of a selected chain may stay unanswered beyond the round trip to the origin.
const probeTimeout = 500 * time.Millisecond

// isProbeAnswered reports whether the chain's proof satisfies all of its probes.
func (c *chain) isProbeAnswered() bool { return c.provenAt >= c.probedFor-driftTolerance }

// isProbeOverdue reports whether a selected chain has exceeded probeTimeout. Under overload
// that is no evidence against the route, and trying others would add load.
func (t *Table) isProbeOverdue(c *chain) bool {
	if c.selectedCount == 0 || c.isProbeAnswered() || t.IsShortOfCPU() || mutation.IsActive(mutation.ProofTimeout) {
		return false
	}
	timeout := probeTimeout
	if originTree := t.getTree(c); originTree != nil {
		timeout += 2 * time.Duration(originTree.cost) * time.Millisecond
	}
	// An answer is dated about when its probe was sent, so later probes are the unanswered ones.
	answeredUntil := c.provenAt
	if len(c.waiters) == 0 {
		answeredUntil += refreshAge/4 + probeInterval // refreshProof requires an older proof, and probes less often.
	}
	return t.now-max(c.probingSince, answeredUntil, t.lateTickAt) >= timeout
}

// requestBackups runs at each tick at which a probe of one of the origin's routes is overdue, or a start waits on one that drains. It accepts nil.
func (t *Table) requestBackups(originTree *tree) {
	if originTree == nil {
		return
	}
	if originTree.overdueAt = t.now; !originTree.needsBackups {
		originTree.needsBackups = true
		t.backupTrees = append(t.backupTrees, originTree)
		t.queueDistances(originTree, true)
	}
}

// expireBackupRequests ends the requests that this tick has not renewed.
func (t *Table) expireBackupRequests() {
	t.backupTrees = slices.DeleteFunc(t.backupTrees, func(requested *tree) bool {
		if requested.needsBackups = requested.overdueAt == t.now; !requested.needsBackups {
			t.queueDistances(requested, false)
		}
		return !requested.needsBackups
	})
}
