package rollout

import (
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
	next, carried := State{FormatVersion: stateFormatVersion, Goal: goal, Records: map[string]*record{}}, s.Records
	switch {
	case s.Goal.IsRollback:
	case goal.IsRollback:
		carried = s.collectUpgrade(goal.Expected.Version).Records
	case s.IsFinished:
		next.Finished, carried = s.collectUpgrade(""), nil
	default:
		next.Finished = s.Finished
	}
	for name, relay := range carried {
		if isRolledBack := s.Goal.IsRollback && relay.Phase == phaseReplaced; !isRolledBack {
			if relay.Phase == phaseDeploying {
				relay.Failure = "was interrupted"
			}
			next.Records[name] = &record{Phase: phasePending, Original: relay.Original, Process: relay.Process, NeighborAddresses: relay.NeighborAddresses, Failure: relay.Failure}
		}
	}
	next.IsLimitedToRecords = goal.IsRollback && (s.IsLimitedToRecords || !s.Goal.IsRollback && len(s.Goal.Command) > 0)
	*s = next
	return false
}

// collectUpgrade returns the records of s.Goal, and those of s.Finished if s.Goal has only continued that,
// or if it began at restoredVersion, which may be empty.
func (s *State) collectUpgrade(restoredVersion string) upgrade {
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
		originalVersion := earlier.Original.Version
		wasUpgraded := originalVersion != "" && originalVersion != earlier.Process.Version
		// A goal that has replaced no relay yet is a further stage if it has a known command, or began at the same version.
		isFurtherStage := targetVersion == "" && (isKnownCommand || wasUpgraded && originalVersions[originalVersion])
		if isFurtherStage || earlier.Process.Version == targetVersion && !isSeparateChange || wasUpgraded && originalVersion == restoredVersion {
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
