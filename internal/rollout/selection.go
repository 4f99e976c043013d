package rollout

import (
	"cmp"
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
		return isMatch || pattern == name       // An IPv6 address has brackets.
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

// recordNames adds the relays of the snapshot to the state.
func (r *Rollout) recordNames() {
	if r.State.NamesByAddress == nil {
		r.State.NamesByAddress = map[string]string{}
	}
	for _, name := range r.mesh.silentNames {
		if identity.ValidateName(name) == nil {
			r.State.NamesByAddress[name] = name
		}
	}
	for _, answer := range r.mesh.answers {
		if answer.Status != nil {
			r.State.NamesByAddress[answer.Address] = answer.Status.Name
		} else if answer.PeerName != "" {
			r.State.NamesByAddress[answer.Address] = answer.PeerName
		}
	}
}

// listKnownNames has the address of a silent relay whose name nobody has reported.
func (r *Rollout) listKnownNames() []string {
	names := slices.Concat(slices.Collect(maps.Values(r.State.NamesByAddress)), slices.Collect(maps.Keys(r.hasAnswered)), slices.Collect(maps.Keys(r.State.Records)))
	for _, answer := range r.mesh.answers {
		if r.State.NamesByAddress[answer.Address] == "" {
			names = append(names, admin.RedactAddress(answer.Address))
		}
	}
	names = append(names, r.mesh.listUnqueriedPeers()...)
	slices.Sort(names)
	return slices.Compact(names)
}

func (r *Rollout) isSelected(name string) bool {
	isAddress := func(address string) bool {
		relay := r.State.Records[name]
		return cmp.Or(r.State.NamesByAddress[address], admin.RedactAddress(address)) == name || relay != nil && relay.Process != nil && relay.Process.Address == address
	}
	return !matchesAny(r.Options.SkipPatterns, name) && (len(r.Options.OnlyPatterns) == 0 || matchesAny(r.Options.OnlyPatterns, name)) &&
		(len(r.Options.OnlyAddresses) == 0 || slices.ContainsFunc(r.Options.OnlyAddresses, isAddress))
}

// listRemaining returns the selected relays that do not run the expected build yet.
func (r *Rollout) listRemaining() []string {
	return slices.DeleteFunc(r.listKnownNames(), func(name string) bool { return !r.needsReplacement(name) || !r.isSelected(name) })
}

func (r *Rollout) needsReplacement(name string) bool {
	status, expected := r.mesh.relays[name].Status, r.Options.Expected
	switch relay := r.State.Records[name]; {
	case relay == nil && r.State.IsLimitedToRecords:
		return false
	case relay != nil && (relay.Phase != phasePending || relay.Failure != ""):
		return relay.Phase != phaseReplaced
	case relay != nil:
		expected.Protocol = r.getExpectedBuild(relay).Protocol
	}
	// The protocol alone does not identify a build.
	return status == nil || expected.Version == "" || expected.findMismatch(getBuild(status)) != ""
}

// selectNextBatch returns the relays to replace next, or none.
func (r *Rollout) selectNextBatch() []string {
	limits := r.Options.Limits
	if r.isInCanary() {
		if count := max(1, r.Options.CanaryCount-len(r.State.listNames(phaseReplaced))); limits.MaxBatchSize == 0 || count < limits.MaxBatchSize {
			limits.MaxBatchSize = count
		}
	}
	var candidates, stopped, unreachable []string
	for _, name := range r.listRemaining() {
		relay, deployed := r.mesh.relays[name], r.State.Records[name]
		switch {
		case r.hasFailed[name], isCordoned(relay):
		case isReady(relay), deployed != nil && relay.Status != nil:
			candidates = append(candidates, name)
		case deployed == nil || deployed.Failure == "" && !r.Options.IsRollback || !r.mesh.isOutOfMesh(name, deployed.Process):
		case r.mesh.hasClosedPort(deployed.Process.Address):
			stopped = append(stopped, name)
		case deployed.Failure != "": // Otherwise its host may have died, and its deployment would stop the rollback.
			unreachable = append(unreachable, name)
		}
	}
	if len(stopped) > 0 { // A deployment has left them down, so their repair costs no redundancy.
		return stopped[:min(len(stopped), cmp.Or(limits.MaxBatchSize, len(stopped)))]
	}
	if len(unreachable) > 0 { // They may be serving clients behind a partition.
		return unreachable[:1]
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
		case relay.Status == nil && len(r.mesh.connectivity.ListNeighbors(name)) == 0, isCordoned(relay):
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
