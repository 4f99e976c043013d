package rollout

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaymesh/relaymesh/internal/wait"
)

var errNothingToRollBack = errors.New("the recorded rollout has left no relay to revert: to replace all relays, pass an empty --state-directory")

// resumeState completes the batch of an interrupted run. A relay that it has not restarted is deployed again.
func (r *Rollout) resumeState(ctx context.Context) error {
	interrupted := r.State.listNames(phaseDeploying)
	if r.refreshSnapshot(ctx); !r.isResumed || ctx.Err() != nil {
		return ctx.Err()
	}
	r.display.printLine("resuming: %d replaced, %d interrupted", len(r.State.listNames(phaseReplaced)), len(interrupted))
	for name, relay := range r.State.Records {
		current := r.mesh.relays[name]
		if relay.Phase == phaseDeploying && isReady(current) && relay.Process.isSameProcess(current.Status, r.mesh.startTime) {
			relay.Phase = phasePending
		} else if relay.Phase == phaseReplaced && current.Status != nil {
			// The operator may have restarted it between the runs.
			verified := relay.Process.Build
			if relay.Process = r.mesh.observeRelay(name); relay.Process.Build != verified {
				relay.Phase = phasePending
			}
		}
	}
	return r.verifyBatch(ctx)
}

// waitForEarlierCommands returns nil once no deploy command of a killed run is running. It kills none, since only an ID identifies each.
func (r *Rollout) waitForEarlierCommands(ctx context.Context) error {
	for _, name := range r.State.listNames(phaseDeploying) {
		relay := r.State.Records[name]
		for !relay.HasCommandSucceeded {
			processes := r.Operator.FindDeployment(name, relay.DeployProcessID)
			if processes == "" {
				break
			}
			description := fmt.Sprintf("the earlier deploy command of %s, %s", name, processes)
			if time.Since(relay.DeployTime) >= r.Options.DeployTimeout {
				return fmt.Errorf("%s, has exceeded --deploy-timeout of %v: end it, and resume", description, r.Options.DeployTimeout)
			}
			if r.display.showActivity("waiting: " + description); !wait.Sleep(ctx, pollInterval) {
				return ctx.Err()
			}
		}
	}
	return nil
}

// isDeploymentProven reports whether the command of relay has installed successor. After a kill its exit code is
// unknown, and a command that has failed may have restarted the earlier build, so only another version shows that.
func (r *Rollout) isDeploymentProven(relay *record, successor Build) bool {
	return relay.HasCommandSucceeded || successor.Version != relay.Process.Version && (r.Options.IsRollback || successor.Version != relay.Original.Version)
}
