package rollout

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const pollInterval = 250 * time.Millisecond

// ErrIncomplete is the result of a rollout that has replaced every relay that it could, but not all.
var ErrIncomplete = errors.New("some relays were not replaced, or have been lost since: repair them and run the same command again, or exclude them with --skip")

// Fleet queries admin servers, as *fleet.Crawler does.
type Fleet interface {
	CrawlRelays(ctx context.Context) []fleet.Relay
	QueryRelays(ctx context.Context, addresses []string) []fleet.Relay
}

// Operator runs the operator's programs, as Commands does.
type Operator interface {
	// StartDeployment begins to replace the relay name with a process that offers protocol.
	StartDeployment(name, protocol string) (processID int, waitForExit func() error, err error)
	// FindDeployment describes what still runs of an earlier run's command for name, or returns "". processID is 0 if that run was killed before it saved it.
	FindDeployment(name string, processID int) string
	// CheckHealth judges the fleet after the replacement of names.
	CheckHealth(names []string) error
}

// Options are the settings of one run. Only Goal must be equal in a run that resumes it.
type Options struct {
	Goal
	Limits
	// CanaryCount relays are replaced first, and watched for CanaryDuration. A rollback has no canary.
	CanaryCount    int
	CanaryDuration time.Duration
	// MaxFailureCount is the number of relays whose replacement may fail.
	MaxFailureCount int
	// MaxUnhealthyPercent is the share of the fleet that may cease to be ready before its turn. One relay always may.
	MaxUnhealthyPercent int
	// DeployTimeout bounds a deploy command, and ReadyTimeout each wait for the mesh.
	DeployTimeout, ReadyTimeout time.Duration
	// OnlyPatterns and SkipPatterns select relays by name, with the syntax of path.Match.
	OnlyPatterns, SkipPatterns []string
	// OnlyAddresses, unless it is empty, selects relays by admin address.
	OnlyAddresses []string
	// AllowsDisruption replaces the relays that have an obstacle too, last and one at a time.
	AllowsDisruption bool
}

// Rollout is one run. The caller sets its exported fields, and calls either PrintPlan or ReplaceRelays once.
type Rollout struct {
	Options   Options
	Fleet     Fleet
	Operator  Operator
	State     *State
	SaveState func(*State) error
	Output    io.Writer

	display   display
	isResumed bool
	mesh      snapshot
	// hasAnswered holds the relays that did so in any snapshot.
	hasAnswered map[string]bool
	// readyProcesses holds the first ready process of each relay, until its deployment.
	readyProcesses map[string]*observation
	// hasFailed holds the failures of this run. A later run tries those relays again.
	hasFailed map[string]bool
}

// discoverFleet takes the first snapshot.
func (r *Rollout) discoverFleet(ctx context.Context) error {
	r.display = newDisplay(r.Output)
	r.hasAnswered, r.readyProcesses, r.hasFailed = map[string]bool{}, map[string]*observation{}, map[string]bool{}
	if relays := r.refreshSnapshot(ctx); len(r.mesh.relays) == 0 {
		return fmt.Errorf("no relay answers at the seed %s: %s", relays[0].Address, relays[0].Error)
	}
	r.display.printLine("found %s", r.mesh.describeFleet())
	for _, relay := range r.mesh.answers {
		if relay.Status == nil || !r.isSelected(relay.Status.Name) {
			continue
		}
		if other := r.mesh.relays[relay.Status.Name]; relay.IsOtherProcess(other) {
			return fmt.Errorf("%s and %s both report the name %s, which a deploy command cannot tell apart: stop one, or add --skip",
				admin.RedactAddress(relay.Address), admin.RedactAddress(other.Address), relay.Status.Name)
		}
	}
	return r.checkPatterns()
}

// adoptGoal must follow discoverFleet.
func (r *Rollout) adoptGoal() error {
	if r.isResumed = r.State.adoptGoal(r.Options.Goal); r.State.IsLimitedToRecords && len(r.State.Records) == 0 {
		return errNothingToRollBack
	}
	r.recordNames()
	return nil
}

func (r *Rollout) refreshSnapshot(ctx context.Context) []fleet.Relay {
	startTime := time.Now()
	relays := r.Fleet.CrawlRelays(ctx)
	r.mesh = newSnapshot(relays, startTime, time.Now())
	r.recordNames()
	for name, relay := range r.mesh.relays {
		isAwaitingUpgrade := r.State.Records[name] == nil || r.State.Records[name].Phase == phasePending && !r.Options.IsRollback
		if r.hasAnswered[name] = true; isReady(relay) && isAwaitingUpgrade && r.readyProcesses[name] == nil {
			r.readyProcesses[name] = r.mesh.observeRelay(name)
		}
	}
	return relays
}

// waitForMesh takes snapshots until findProblem returns "", or until deadline. It begins with the current snapshot.
func (r *Rollout) waitForMesh(ctx context.Context, deadline time.Time, findProblem func() string) (problem string, err error) {
	for problem = findProblem(); problem != "" && time.Now().Before(deadline) && ctx.Err() == nil; problem = findProblem() {
		r.display.showActivity("waiting: " + problem)
		wait.Sleep(ctx, max(pollInterval, min(time.Second, 2*r.mesh.endTime.Sub(r.mesh.startTime))))
		r.refreshSnapshot(ctx)
	}
	return problem, ctx.Err()
}

// ReplaceRelays runs the rollout. When ctx ends it starts nothing more, and waits for the running deploy commands.
func (r *Rollout) ReplaceRelays(ctx context.Context) error {
	if err := r.discoverFleet(ctx); err != nil {
		return err
	}
	defer r.display.clearActivity()
	if err := r.waitForEarlierCommands(ctx); err != nil {
		return err
	}
	if err := r.adoptGoal(); err != nil {
		return err
	}
	err := r.replaceBatches(ctx)
	if err == nil {
		_, err = r.waitForMesh(ctx, time.Now().Add(r.Options.ReadyTimeout), func() string { return describeProblems(r.findUnconfirmed()) })
	}
	if ctx.Err() != nil {
		return errors.New("interrupted: the same command resumes the rollout")
	}
	if err != nil {
		err = fmt.Errorf("stopped: %w. The same command resumes the rollout, and --rollback reverts it", err)
	}
	remaining := r.classifyRemaining()
	r.printSummary(remaining)
	hasLaterStage := len(r.Options.OnlyPatterns) > 0 && slices.ContainsFunc(r.listKnownNames(), func(name string) bool {
		return !matchesAny(r.Options.SkipPatterns, name) && !r.isSelected(name) && isReady(r.mesh.relays[name]) && r.needsReplacement(name)
	})
	if r.State.IsFinished = err == nil && !hasLaterStage; err == nil && len(remaining.obstacles)+len(r.findUnconfirmed()) > 0 {
		err = ErrIncomplete
	}
	return errors.Join(err, r.SaveState(r.State))
}

func (r *Rollout) replaceBatches(ctx context.Context) error {
	if err := r.resumeState(ctx); err != nil {
		return err
	}
	batch := r.State.listNames(phaseReplaced)
	for batchNumber := 1; ; batchNumber++ {
		err := r.checkFleet(ctx, batch)
		// A selection can have fewer relays than the canary.
		if count := len(r.State.listNames(phaseReplaced)); err == nil && r.isInCanary() && (count >= r.Options.CanaryCount || count > 0 && len(r.listRemaining()) == 0) {
			err = r.watchCanary(ctx)
		}
		if err == nil {
			batch, err = r.waitForBatch(ctx)
		}
		if err != nil || len(batch) == 0 {
			return err
		}
		r.display.printLine("batch %d: %s: %s", batchNumber, r.describeBatch(batch), abbreviateList(batch))
		if err := r.replaceBatch(ctx, batch); err != nil {
			return err
		}
	}
}

func (r *Rollout) isInCanary() bool {
	return !r.State.HasPassedCanary && !r.Options.IsRollback && r.Options.CanaryCount > 0
}

func (r *Rollout) watchCanary(ctx context.Context) error {
	names := r.State.listNames(phaseReplaced)
	r.display.printLine("watching the canary for %v", r.Options.CanaryDuration)
	_, err := r.waitForMesh(ctx, time.Now().Add(r.Options.CanaryDuration), func() string {
		if len(r.findRegressions()) > 0 {
			return ""
		}
		return "the canary is being watched"
	})
	if err != nil {
		return err
	}
	r.recordFailures(r.findRegressions())
	if err := r.checkFleet(ctx, names); err != nil {
		return err
	}
	r.printClientRefusals(names)
	r.State.HasPassedCanary = len(names) >= r.Options.CanaryCount
	return nil
}

// findRegressions returns, by name, what has gone wrong with relays that were replaced.
func (r *Rollout) findRegressions() map[string]string {
	names := slices.DeleteFunc(r.State.listNames(phaseReplaced), func(name string) bool { return matchesAny(r.Options.SkipPatterns, name) })
	return collectProblems(names, func(name string) string { return r.mesh.findRegression(name, r.State.Records[name].Process) })
}

// findUnconfirmed returns, by name, why a selected relay that was replaced is not known to run that build now.
func (r *Rollout) findUnconfirmed() map[string]string {
	return collectProblems(r.State.listNames(phaseReplaced), func(name string) string {
		relay := r.mesh.relays[name]
		switch {
		case !r.isSelected(name):
			return ""
		case relay.Status == nil:
			return describeState(relay)
		}
		return r.State.Records[name].Process.findMismatch(getBuild(relay.Status))
	})
}

// checkFleet returns an error if the rollout must stop after batch.
func (r *Rollout) checkFleet(ctx context.Context, batch []string) error {
	switch failureCount := len(r.hasFailed); {
	case failureCount > 0 && r.isInCanary():
		return errors.New("the canary has failed")
	case failureCount > r.Options.MaxFailureCount:
		return fmt.Errorf("%s failed, and --max-failures is %d", formatCount(failureCount, "relay"), r.Options.MaxFailureCount)
	}
	// A host can die after its relay's replacement as well as before, so both count against one limit.
	// The replaced relays of earlier runs count too, since the build may have failed in between.
	limit := max(1, len(r.hasAnswered)*r.Options.MaxUnhealthyPercent/100)
	problem, err := r.waitForMesh(ctx, time.Now().Add(r.Options.ReadyTimeout), func() string {
		problems := r.findRegressions()
		maps.Copy(problems, collectProblems(slices.Collect(maps.Keys(r.readyProcesses)), func(name string) string {
			return r.mesh.findEarlyProblem(name, r.readyProcesses[name])
		}))
		if len(problems) <= limit {
			return ""
		}
		return fmt.Sprintf("%d relays have become unhealthy, and --max-unhealthy allows %d: %s", len(problems), limit, describeProblems(problems))
	})
	if err == nil && problem != "" {
		r.recordFailures(r.findRegressions())
		err = errors.New(problem)
	}
	if err == nil && len(batch) > 0 {
		err = r.Operator.CheckHealth(batch)
	}
	return err
}

// waitForBatch returns the next batch, or none if no remaining relay can be replaced within ReadyTimeout.
func (r *Rollout) waitForBatch(ctx context.Context) (batch []string, err error) {
	if time.Since(r.mesh.endTime) > time.Second { // The health command has taken that long.
		r.refreshSnapshot(ctx)
	}
	_, err = r.waitForMesh(ctx, time.Now().Add(r.Options.ReadyTimeout), func() string {
		if batch = r.selectNextBatch(); len(batch) > 0 {
			return ""
		}
		return describeProblems(r.classifyRemaining().transientObstacles)
	})
	return batch, err
}
