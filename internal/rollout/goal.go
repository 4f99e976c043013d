package rollout

import (
	"cmp"
	"maps"
	"slices"
)

// Goal identifies a rollout. Running an equal one again resumes it.
type Goal struct {
	Command    []string `json:"command"`
	Expected   Build    `json:"expected"`
	IsRollback bool     `json:"rollback"`
}

func (g Goal) isEqual(other Goal) bool {
	return slices.Equal(g.Command, other.Command) && g.Expected == other.Expected && g.IsRollback == other.IsRollback
}

// upgrade is what a rollback reverts. It can span several goals, such as a later change of the protocol.
type upgrade struct {
	Commands [][]string         `json:"commands"`
	Records  map[string]*record `json:"relays"`
}

// adoptGoal resumes the recorded rollout if it has goal, and otherwise begins one. Relays that an unfinished
// upgrade has touched keep their records, so that a rollback covers them whatever was tried in between.
func (s *State) adoptGoal(goal Goal) (isResumed bool) {
	if s.Goal.isEqual(goal) {
		return true
	}
	next, carried := State{FormatVersion: stateFormatVersion, Goal: goal, Records: map[string]*record{}, VersionChanges: s.collectVersionChanges()}, s.Records
	switch {
	case s.Goal.IsRollback:
	case goal.IsRollback:
		carried = s.collectUpgrade().Records
	case s.IsFinished:
		next.Finished, next.NamesByAddress, carried = s.collectUpgrade(), map[string]string{}, nil
		for _, name := range s.listNames(phaseFailed) { // No running relay may know one that its deployment has left down.
			next.NamesByAddress[s.Records[name].Process.Address] = name
		}
	default:
		next.Finished = s.Finished
	}
	for name, relay := range carried {
		if isRolledBack := s.Goal.IsRollback && relay.Phase == phaseReplaced; !isRolledBack {
			next.Records[name] = relay.copyAsPending()
		}
	}
	for name, changes := range next.VersionChanges {
		if index := findChangeFrom(changes, goal.Expected.Version); goal.IsRollback && index >= 0 {
			next.Records[name] = cmp.Or(next.Records[name], changes[len(changes)-1]).copyAsPending()
			next.Records[name].Original = changes[index].Original
		}
	}
	next.IsLimitedToRecords = goal.IsRollback && (s.IsLimitedToRecords || !s.Goal.IsRollback && len(s.Goal.Command) > 0)
	*s = next
	return false
}

func (r *record) copyAsPending() *record {
	pending := &record{Phase: phasePending, Original: r.Original, Process: r.Process, NeighborAddresses: r.NeighborAddresses, Failure: r.Failure}
	if r.Phase == phaseDeploying {
		pending.Failure = "was interrupted"
	}
	return pending
}

func (r *record) hasChangedVersion() bool {
	return r.Original.Version != "" && r.Original.Version != r.Process.Version
}

// findChangeFrom returns the index of the change that began at version, or -1.
func findChangeFrom(changes []*record, version string) int {
	return slices.IndexFunc(changes, func(change *record) bool { return change.Original.Version == version })
}

// collectVersionChanges returns s.VersionChanges with the results of s.Goal.
func (s *State) collectVersionChanges() map[string][]*record {
	collected := map[string][]*record{}
	maps.Copy(collected, s.VersionChanges)
	for name, relay := range s.Records {
		changes := collected[name]
		if index := findChangeFrom(changes, relay.Process.Version); relay.Phase == phaseReplaced && index >= 0 {
			changes = changes[:index]
		}
		mayHaveChanged := relay.hasChangedVersion() || relay.Phase == phaseFailed // A deployment can fail after its restart.
		if !s.Goal.IsRollback && mayHaveChanged && findChangeFrom(changes, relay.Original.Version) < 0 {
			changes = append(slices.Clip(changes), relay)
		}
		if collected[name] = changes; len(changes) == 0 {
			delete(collected, name)
		}
	}
	return collected
}

// collectUpgrade returns the records of s.Goal, and those of s.Finished if s.Goal has only continued that.
func (s *State) collectUpgrade() upgrade {
	if len(s.Records) == 0 {
		return s.Finished
	}
	collected, targetVersion := upgrade{[][]string{s.Goal.Command}, maps.Clone(s.Records)}, s.Goal.Expected.Version
	isKnownCommand := slices.ContainsFunc(s.Finished.Commands, func(command []string) bool { return slices.Equal(command, s.Goal.Command) })
	originalVersions, isSeparateChange := map[string]bool{}, false
	for _, relay := range s.Records {
		if originalVersions[relay.Original.Version] = true; relay.Phase == phaseReplaced {
			// Another command that keeps the version changes something else, such as the configuration, and is rolled back by itself.
			targetVersion = relay.Process.Version
			isSeparateChange = isSeparateChange || targetVersion == relay.Original.Version && !isKnownCommand
		}
	}
	for name, earlier := range s.Finished.Records {
		// A goal that has replaced no relay yet is a further stage if it has a known command, or began at the same version.
		isFurtherStage := targetVersion == "" && (isKnownCommand || earlier.hasChangedVersion() && originalVersions[earlier.Original.Version])
		if isFurtherStage || earlier.Process.Version == targetVersion && !isSeparateChange {
			merged := *earlier
			if later := s.Records[name]; later != nil {
				merged = *later
				merged.Original = earlier.Original
			}
			collected.Records[name], collected.Commands = &merged, append(slices.Clip(s.Finished.Commands), s.Goal.Command)
		}
	}
	return collected
}
