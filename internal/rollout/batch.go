package rollout

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin/fleet"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// getExpectedBuild returns what the relay must run after its replacement.
func (r *Rollout) getExpectedBuild(relay *record) Build {
	expected := r.Options.Expected
	if r.State.IsLimitedToRecords {
		expected = Build{cmp.Or(expected.Version, relay.Original.Version), cmp.Or(expected.Protocol, relay.Original.Protocol)}
	}
	return expected
}

// replaceBatch runs the deploy commands of batch concurrently, and waits until each relay is replaced or has failed.
func (r *Rollout) replaceBatch(ctx context.Context, batch []string) error {
	startTime := time.Now()
	for _, name := range batch {
		relay := r.State.Records[name]
		if relay == nil {
			relay = &record{Original: getBuild(r.mesh.relays[name].Status)}
			for _, neighborName := range r.mesh.connectivity.ListNeighbors(name) {
				if neighbor := r.mesh.relays[neighborName]; neighbor.Status != nil {
					relay.NeighborAddresses = append(relay.NeighborAddresses, neighbor.Address)
				}
			}
		}
		if r.mesh.relays[name].Status != nil {
			current := r.mesh.observeRelay(name)
			// A failed successor does not show which links are expected.
			if relay.Process != nil && (!isReady(r.mesh.relays[name]) || len(current.NeighborNames) == 0) {
				current.links, current.BroadcastCount = relay.Process.links, relay.Process.BroadcastCount
			}
			relay.Process = current
		}
		r.State.Records[name] = &record{Phase: phaseDeploying, Original: relay.Original, Process: relay.Process, NeighborAddresses: relay.NeighborAddresses, DeployTime: startTime}
		delete(r.readyProcesses, name)
	}
	r.State.IsFinished = false
	if err := r.SaveState(r.State); err != nil {
		return err
	}
	if err := r.runDeployments(ctx, batch); err != nil {
		return err
	}
	if err := r.verifyBatch(ctx); err != nil {
		return err
	}
	replacedCount := len(r.State.listNames(phaseReplaced))
	r.display.printProgress(replacedCount, replacedCount+len(r.listRemaining()), len(r.hasFailed), time.Since(startTime))
	return nil
}

func (r *Rollout) runDeployments(ctx context.Context, batch []string) error {
	type result struct {
		name string
		err  error
	}
	results := make(chan result, len(batch))
	for _, name := range batch {
		relay := r.State.Records[name]
		processID, waitForExit, err := r.Operator.StartDeployment(name, cmp.Or(r.getExpectedBuild(relay).Protocol, relay.Process.Protocol))
		if relay.DeployProcessID = processID; err != nil {
			results <- result{name, err}
		} else {
			go func() { results <- result{name, waitForExit()} }()
		}
	}
	if err := r.SaveState(r.State); err != nil {
		return err
	}
	for running, interruption := slices.Clone(batch), ctx.Done(); len(running) > 0; {
		r.display.showActivity("deploying " + abbreviateList(running))
		select {
		case <-interruption:
			interruption = nil
			r.display.printLine("interrupted: waiting for the result of %s; a second interrupt leaves them running", formatCount(len(running), "deploy command"))
		case exited := <-results:
			running = slices.DeleteFunc(running, func(name string) bool { return name == exited.name })
			relay := r.State.Records[exited.name]
			if relay.DeployProcessID, relay.HasCommandSucceeded = 0, exited.err == nil; exited.err != nil {
				r.recordFailures(map[string]string{exited.name: exited.err.Error()})
			}
			if err := r.SaveState(r.State); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// verifyBatch moves each relay in phaseDeploying to phaseReplaced, to phasePending if that is not proven, or after ReadyTimeout to phaseFailed.
func (r *Rollout) verifyBatch(ctx context.Context) error {
	names, deadline := r.State.listNames(phaseDeploying), time.Now().Add(r.Options.ReadyTimeout)
	r.waitForProcesses(ctx, names, deadline)
	r.refreshSnapshot(ctx)
	var problems map[string]string
	_, err := r.waitForMesh(ctx, deadline, func() string {
		problems = collectProblems(r.State.listNames(phaseDeploying), func(name string) string {
			relay := r.State.Records[name]
			problem := r.mesh.findReplacementProblem(name, relay.Process, r.getExpectedBuild(relay))
			if problem == "" {
				if successor := r.mesh.observeRelay(name); r.isDeploymentProven(relay, successor.Build) {
					*relay = record{Phase: phaseReplaced, Original: relay.Original, Process: successor, NeighborAddresses: relay.NeighborAddresses}
				} else {
					relay.Phase = phasePending
				}
			}
			return problem
		})
		return describeProblems(problems)
	})
	if err != nil {
		return err
	}
	r.recordFailures(problems)
	return r.SaveState(r.State)
}

// waitForProcesses polls only the relays of a batch, which spares the others a query while those start.
func (r *Rollout) waitForProcesses(ctx context.Context, names []string, deadline time.Time) {
	for len(names) > 0 && time.Now().Before(deadline) && wait.Sleep(ctx, pollInterval) {
		var addresses []string
		for _, name := range names {
			addresses = append(addresses, r.State.Records[name].Process.Address)
		}
		queryTime := time.Now()
		relays := fleet.IndexByName(r.Fleet.QueryRelays(ctx, addresses))
		problems := collectProblems(names, func(name string) string {
			return findProcessProblem(relays[name], queryTime, r.State.Records[name].Process, r.getExpectedBuild(r.State.Records[name]))
		})
		if names = slices.Collect(maps.Keys(problems)); len(names) > 0 {
			r.display.showActivity("waiting: " + describeProblems(problems))
		}
	}
}

func (r *Rollout) recordFailures(problems map[string]string) {
	for _, name := range slices.Sorted(maps.Keys(problems)) {
		relay := r.State.Records[name]
		relay.Phase, relay.Failure, r.hasFailed[name] = phaseFailed, problems[name], true
		r.display.printLine("%s failed: %s", name, problems[name])
	}
}

// collectProblems returns the non-empty results of findProblem, by name.
func collectProblems(names []string, findProblem func(name string) string) map[string]string {
	problems := map[string]string{}
	for _, name := range names {
		if problem := findProblem(name); problem != "" {
			problems[name] = problem
		}
	}
	return problems
}
