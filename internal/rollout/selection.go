package rollout

import (
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/identity"
)

func matchesAny(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		isMatch, _ := path.Match(pattern, name) // checkPatterns has reported the error.
		return isMatch
	})
}

// checkPatterns refuses a pattern that matches no relay, since a misspelled --skip would restart the relay that it was to protect.
func (r *Rollout) checkPatterns() error {
	for _, pattern := range slices.Concat(r.Options.OnlyPatterns, r.Options.SkipPatterns) {
		if _, err := path.Match(pattern, ""); err != nil {
			return fmt.Errorf("pattern %q: %w", pattern, err)
		}
		if !slices.ContainsFunc(r.listKnownNames(), func(name string) bool { return matchesAny([]string{pattern}, name) }) {
			return fmt.Errorf("pattern %q matches the name of no relay", pattern)
		}
	}
	return nil
}

// listKnownNames omits the peers that are known only by an address. One is usually a dead relay whose name other relays report.
func (r *Rollout) listKnownNames() []string {
	silentNames := slices.DeleteFunc(slices.Clone(r.mesh.silentNames), func(name string) bool { return identity.ValidateName(name) != nil })
	names := slices.AppendSeq(slices.AppendSeq(silentNames, maps.Keys(r.hasAnswered)), maps.Keys(r.State.Records))
	slices.Sort(names)
	return slices.Compact(names)
}

// listRemaining returns the selected relays that do not run the expected build yet.
func (r *Rollout) listRemaining() []string {
	return slices.DeleteFunc(r.listKnownNames(), func(name string) bool {
		if matchesAny(r.Options.SkipPatterns, name) || len(r.Options.OnlyPatterns) > 0 && !matchesAny(r.Options.OnlyPatterns, name) {
			return true
		}
		if relay := r.State.Records[name]; relay != nil {
			return relay.Phase == phaseReplaced
		}
		// The protocol alone does not identify a build.
		status, expected := r.mesh.relays[name].Status, r.Options.Expected
		return r.State.IsLimitedToRecords || status != nil && expected.Version != "" && expected.findMismatch(getBuild(status)) == ""
	})
}

// selectNextBatch returns the relays to replace next, or none.
func (r *Rollout) selectNextBatch() []string {
	limits := r.Options.Limits
	if r.isInCanary() {
		if count := max(1, r.Options.CanaryCount-len(r.State.listNames(phaseReplaced))); limits.MaxBatchSize == 0 || count < limits.MaxBatchSize {
			limits.MaxBatchSize = count
		}
	}
	var candidates, stopped []string
	for _, name := range r.listRemaining() {
		relay, wasDeployed := r.mesh.relays[name], r.State.Records[name] != nil
		switch {
		case r.hasFailed[name]:
		case isReady(relay), wasDeployed && relay.Status != nil:
			candidates = append(candidates, name)
		case wasDeployed && len(r.mesh.connectivity.ListNeighbors(name)) == 0 && r.State.Records[name].Failure != "":
			stopped = append(stopped, name)
		}
	}
	if len(stopped) > 0 { // A deployment has left them down, so their repair costs no redundancy.
		if limits.MaxBatchSize > 0 {
			return stopped[:min(len(stopped), limits.MaxBatchSize)]
		}
		return stopped
	}
	batch := r.mesh.selectBatch(candidates, limits, r.Options.IsRollback)
	if len(batch) == 0 && len(candidates) > 0 && r.Options.AllowsDisruption {
		return r.mesh.sortNames(candidates, r.Options.IsRollback)[:1]
	}
	return batch
}

// remainingRelays explains the result of listRemaining.
type remainingRelays struct {
	pendingCount int
	// obstacles holds why each of the others is not replaced. transientObstacles holds those that may end by themselves.
	obstacles, transientObstacles map[string]string
}

func (r *Rollout) classifyRemaining() remainingRelays {
	names, transientObstacles := r.listRemaining(), map[string]string{}
	obstacles := collectProblems(names, func(name string) string {
		relay := r.mesh.relays[name]
		obstacle := describeState(relay)
		switch {
		case r.hasFailed[name]:
			return "failed: " + r.State.Records[name].Failure
		case relay.Status == nil && len(r.mesh.connectivity.ListNeighbors(name)) == 0, relay.Status != nil && relay.Status.GetState() == admin.StateCordoned:
			return obstacle
		case !r.hasAnswered[name] && r.State.Records[name] == nil: // A recorded relay has answered in an earlier run.
			return "has working links, but no admin address answers for it: check its admin-listen, --admin-template and --fleet"
		case obstacle == "":
			obstacle = r.mesh.findObstacle(name)
		}
		if obstacle != "" {
			transientObstacles[name] = obstacle
		}
		return obstacle
	})
	return remainingRelays{len(names) - len(obstacles), obstacles, transientObstacles}
}
