package rollout

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"
)

const (
	stateFileName      = "state.json"
	lockFileName       = "lock"
	stateFormatVersion = 1
)

// phase is how far the replacement of one relay has come.
type phase string

const (
	// phasePending is a relay that a rollback has yet to replace. An upgrade has no record of a pending relay.
	phasePending   phase = "pending"
	phaseDeploying phase = "deploying"
	phaseReplaced  phase = "replaced"
	phaseFailed    phase = "failed"
)

// record is the progress of one relay.
type record struct {
	Phase phase `json:"phase"`
	// Original is what the relay ran before the upgrade, and so what a rollback expects.
	Original Build `json:"original"`
	// Process is the verified successor in phaseReplaced, and otherwise the process to replace.
	Process *observation `json:"process"`
	// NeighborAddresses are the admin addresses of the neighbors that answered before its first deployment.
	NeighborAddresses []string `json:"neighbor_addresses,omitempty"`
	// DeployTime and DeployProcessID are set while the deploy command may be running.
	DeployTime      time.Time `json:"deploy_time,omitzero"`
	DeployProcessID int       `json:"deploy_process_id,omitempty"`
	// HasCommandSucceeded is set in phaseDeploying once the deploy command has exited with 0.
	HasCommandSucceeded bool `json:"command_succeeded,omitempty"`
	// Failure is set if the latest deployment may have left the relay down. An upgrade deploys no other relay that is down.
	Failure string `json:"failure,omitempty"`
}

// State is the progress of a rollout.
type State struct {
	FormatVersion   int                `json:"format_version"`
	Goal            Goal               `json:"goal"`
	HasPassedCanary bool               `json:"canary_passed"`
	IsFinished      bool               `json:"finished"`
	Records         map[string]*record `json:"relays"`
	// IsLimitedToRecords is set in the rollback of a recorded upgrade.
	IsLimitedToRecords bool `json:"limited_to_relays"`
	// Finished is the upgrade that had finished when Goal began.
	Finished upgrade `json:"finished_upgrade,omitzero"`
	// VersionChanges holds, by name, the upgrades before Goal that have changed a relay's version and have not been reverted, oldest first.
	VersionChanges map[string][]*record `json:"version_changes,omitempty"`
	// NamesByAddress holds each relay that a run of Goal has seen, by its admin address or else its name. Its neighbors forget a dead one when they restart.
	NamesByAddress map[string]string `json:"names_by_address,omitempty"`
}

// ExtendSeeds adds the recorded neighbors of each deployed relay in seeds, because its deployment may have left it down.
// For a rollback it adds all deployed relays, since no running relay may know those of a region that is down.
func (s *State) ExtendSeeds(seeds []string, isRollback bool) []string {
	extended := slices.Clone(seeds)
	addSeeds := func(addresses ...string) {
		for _, address := range addresses {
			if !slices.Contains(extended, address) {
				extended = append(extended, address)
			}
		}
	}
	for _, relay := range s.Records {
		if slices.Contains(seeds, relay.Process.Address) {
			addSeeds(relay.NeighborAddresses...)
		} else if isRollback {
			addSeeds(relay.Process.Address)
		}
	}
	return extended
}

// listNames returns the sorted names of the relays in expectedPhase.
func (s *State) listNames(expectedPhase phase) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Records)), func(name string) bool { return s.Records[name].Phase != expectedPhase })
}

// Directory is the path of the directory that holds the State and the output of the deploy commands.
type Directory string

// AcquireLock creates the directory, and excludes other rollouts from it until release is called or the process ends.
func (d Directory) AcquireLock() (release func() error, err error) {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(string(d), lockFileName))
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		err = fmt.Errorf("another rollout is running with the state directory %s", d)
	}
	return lock.Unlock, err
}

// LoadState returns the zero State if none has been saved.
func (d Directory) LoadState() (*State, error) {
	path, state := filepath.Join(string(d), stateFileName), &State{}
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return state, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(content, state); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if state.FormatVersion != stateFormatVersion || state.Records == nil {
		return nil, fmt.Errorf("%s: expected the state of a rollout with format_version %d, got %d", path, stateFormatVersion, state.FormatVersion)
	}
	recordsByName := map[string][]*record{}
	maps.Copy(recordsByName, state.VersionChanges)
	for _, records := range []map[string]*record{state.Records, state.Finished.Records} {
		for name, relay := range records {
			recordsByName[name] = append(slices.Clip(recordsByName[name]), relay)
		}
	}
	for name, records := range recordsByName {
		if slices.ContainsFunc(records, func(relay *record) bool { return relay == nil || relay.Process == nil }) {
			return nil, fmt.Errorf("%s: relay %q has no member \"process\"", path, name)
		}
	}
	return state, nil
}

// SaveState replaces the saved State atomically.
func (d Directory) SaveState(state *State) error {
	path := filepath.Join(string(d), stateFileName)
	file, err := os.OpenFile(path+".next", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(file)
	encoder.SetIndent("", " ")
	if err := errors.Join(encoder.Encode(state), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
