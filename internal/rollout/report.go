package rollout

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
)

const (
	maxListedNames    = 8
	maxListedProblems = 3
)

// PrintPlan prints the batches that ReplaceRelays would run if the mesh stayed as it is. It saves and deploys nothing.
func (r *Rollout) PrintPlan(ctx context.Context) error {
	if err := r.discoverFleet(ctx); err != nil {
		return err
	}
	if err := r.adoptGoal(); err != nil {
		return err
	}
	if r.isResumed {
		r.display.printLine("resuming: %d replaced", len(r.State.listNames(phaseReplaced)))
	}
	relayCount, batchNumber := 0, 1
	for batch := r.selectNextBatch(); len(batch) > 0; batch = r.selectNextBatch() {
		r.display.printLine("batch %d: %s: %s", batchNumber, r.describeBatch(batch), strings.Join(batch, " "))
		for _, name := range batch {
			r.State.Records[name] = &record{Phase: phaseReplaced}
		}
		relayCount, batchNumber = relayCount+len(batch), batchNumber+1
		r.State.HasPassedCanary = r.State.HasPassedCanary || len(r.State.listNames(phaseReplaced)) >= r.Options.CanaryCount
	}
	r.display.printLine("dry run: would run %q with one more argument, the name, for %s", r.Options.Command, formatCount(relayCount, "relay"))
	if obstacles := r.classifyRemaining().obstacles; len(obstacles) > 0 {
		r.printObstacles(obstacles)
		return ErrIncomplete
	}
	return nil
}

func (r *Rollout) printSummary(remaining remainingRelays) {
	r.printObstacles(remaining.obstacles)
	if regressions := r.findRegressions(); len(regressions) > 0 {
		r.display.printLine("warning: unhealthy since their replacement: %s", describeProblems(regressions))
	}
	r.display.printLine("%s replaced, %d remaining; the fleet has %s",
		formatCount(len(r.State.listNames(phaseReplaced)), "relay"), remaining.pendingCount+len(remaining.obstacles), r.mesh.describeFleet())
}

func (r *Rollout) printObstacles(obstacles map[string]string) {
	for _, name := range slices.Sorted(maps.Keys(obstacles)) {
		r.display.printLine("not replaced: %s: %s", name, obstacles[name])
	}
}

// printClientRefusals shows the clients that a stricter build refuses. Any public relay refuses some, so they stop nothing.
func (r *Rollout) printClientRefusals(names []string) {
	for _, name := range names {
		if status := r.mesh.relays[name].Status; status != nil {
			for _, reason := range slices.Sorted(maps.Keys(status.Counters.ClientRefusals)) {
				if count := status.Counters.ClientRefusals[reason]; count > 0 {
					r.display.printLine("note: %s has refused %s with the reason %s", name, formatCount(int(count), "client request"), reason)
				}
			}
		}
	}
}

func (r *Rollout) describeBatch(batch []string) string {
	description := formatCount(len(batch), r.mesh.tiers[batch[0]].String())
	if r.mesh.relays[batch[0]].Status == nil {
		description = formatCount(len(batch), "stopped relay")
	}
	if r.isInCanary() {
		description += " (canary)"
	}
	return description
}

func (s snapshot) describeFleet() string {
	counts := map[string]int{}
	for _, relay := range s.relays {
		counts[relay.Status.Version+" "+relay.Status.Protocol]++
	}
	var builds []string
	for _, build := range slices.Sorted(maps.Keys(counts)) {
		builds = append(builds, fmt.Sprintf("%d with %s", counts[build], build))
	}
	description := formatCount(len(s.relays), "relay") + ": " + strings.Join(builds, ", ")
	if len(s.silentNames) > 0 {
		description += "; no answer from " + abbreviateList(s.silentNames)
	}
	return description
}

// describeProblems returns "" for no problems.
func describeProblems(problems map[string]string) string {
	var descriptions []string
	for _, name := range slices.Sorted(maps.Keys(problems)) {
		descriptions = append(descriptions, name+": "+problems[name])
	}
	return joinFirst(descriptions, maxListedProblems, "; ")
}

func abbreviateList(names []string) string { return joinFirst(names, maxListedNames, " ") }

func joinFirst(texts []string, limit int, separator string) string {
	if len(texts) <= limit {
		return strings.Join(texts, separator)
	}
	return fmt.Sprintf("%s%sand %d more", strings.Join(texts[:limit], separator), separator, len(texts)-limit)
}

func formatCount(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprint(count, " ", noun)
}
