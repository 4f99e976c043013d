//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/relaymesh/relaymesh/internal/lab/report"
)

// relaysPerRestartedRelay is the ratio of the fleet to one batch of the upgrade scenario.
const relaysPerRestartedRelay = 20

// shortOverrides shorten the phases of production. As there, the second storm follows the deferred
// messages of the first, which take until 4 s after it. The last phase still outlasts the 5 s in which an end is due.
var shortOverrides = []string{
	"duration_ms=15000", "events.storm.time_ms=4000", "events.ends.time_ms=4000", "events.turnover.time_ms=8500", "events.ends_and_starts.time_ms=8500",
}

type announcementsCommand struct {
	Scenarios []string `default:"production,production-uneven" help:"Scenarios that have the phases of production."`
	Families  []string `default:"regional,tiered,flat" help:"Graph families."`
	Variants  []string `default:"storms,restart" enum:"storms,restart" help:"storms: the scenario. restart: the short scenario, with a twentieth of the relays restarting 0.5 s before its starts."`
	Baseline  string   `type:"existingfile" placeholder:"FILE" help:"Another build of relaymesh, whose relays run in alternation under the same lab."`
	Relays    int      `default:"600" help:"Number of relays."`
	Short     bool     `help:"Run the storms in 15 s instead of 25 s."`
	Repeat    int      `default:"3" help:"Number of runs of each build, with consecutive seeds."`
	Seed      int      `default:"1" help:"Seed of the first run."`
	RelayNice int      `default:"10" help:"As for 'relaymesh lab run'. Pass 0 on a busy machine."`
	Overrides []string `name:"set" sep:"none" placeholder:"KEY=VALUE" help:"Override a scenario key (repeatable)."`
}

func (c *announcementsCommand) Run(ctx context.Context, settings *environment) error {
	if c.Repeat < 1 {
		return fmt.Errorf("--repeat is %d, expected at least 1", c.Repeat)
	}
	return settings.runBenchmark(ctx, func(ctx context.Context) (failures error) {
		for _, source := range c.Scenarios {
			for _, family := range c.Families {
				for _, variant := range c.Variants {
					failures = errors.Join(failures, c.compareBuilds(ctx, settings, source, family, variant))
				}
			}
		}
		return failures
	})
}

func (c *announcementsCommand) listOverrides(hasRestart bool) []string {
	overrides := []string{fmt.Sprint("topology.relays=", c.Relays)}
	if c.Short || hasRestart {
		overrides = append(overrides, shortOverrides...)
	}
	if hasRestart {
		overrides = append(overrides, "workload.republish=true", fmt.Sprintf(
			`events.restart_relays={type="upgrade", build="new", time_ms=8000, select="all", sample=%[1]d, batch_size=%[1]d, interval_ms=3000}`,
			max(c.Relays/relaysPerRestartedRelay, 1)))
	}
	return append(overrides, c.Overrides...)
}

// compareBuilds runs the builds in alternation, and prints their table. Only the measured build's violations are errors.
func (c *announcementsCommand) compareBuilds(ctx context.Context, settings *environment, source, family, variant string) (failures error) {
	binaries, columns := []string{settings.Relaymesh}, []column{{name: "relaymesh"}}
	if c.Baseline != "" {
		binaries, columns = slices.Insert(binaries, 0, c.Baseline), slices.Insert(columns, 0, column{name: "baseline"})
	}
	var verdicts []string
	for runIndex := 0; runIndex < c.Repeat*len(columns) && ctx.Err() == nil; runIndex++ {
		index, seed := runIndex%len(columns), c.Seed+runIndex/len(columns)
		runName := fmt.Sprintf("%s-%s-%s-%s-%d", filepath.Base(source), family, variant, columns[index].name, seed)
		fmt.Fprintln(os.Stderr, "running", runName)
		result, err := runLabCommand(ctx, settings, runName, c.listOverrides(variant == "restart"),
			source, "--family", family, "--binary", binaries[index], fmt.Sprint("--seed=", seed), fmt.Sprint("--relay-nice=", c.RelayNice))
		if result != nil {
			columns[index].runs = append(columns[index].runs, listAnnouncementFigures(result))
		}
		if err != nil {
			verdicts = append(verdicts, fmt.Sprintf("%s, seed %d: %s", columns[index].name, seed, formatVerdict(result)))
			if index == len(columns)-1 {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", runName, err))
			}
		}
	}
	fmt.Printf("\n%s on %s, %s, %d relays, runs: %d\n\n", source, family, variant, c.Relays, c.Repeat)
	failures = errors.Join(failures, writeTable(os.Stdout, columns, c.Baseline != ""))
	for _, verdict := range verdicts {
		fmt.Println(verdict)
	}
	return failures
}

// listAnnouncementFigures returns the same rows for every report. A figure that result lacks is NaN.
func listAnnouncementFigures(result *report.Report) (rows figures) {
	phases := indexPhases(result)
	addLatency := func(label, phase, series string, getValue func(*report.Latency) float64) {
		rows.addFigure(label, getFigure(phases[phase].Latencies[series], getValue))
	}
	addUsage := func(label, phase string, getValue func(*report.ResourceUsage) float64) {
		rows.addFigure(label, getFigure(phases[phase].Resources, getValue))
	}
	for _, storm := range [][3]string{{"ends", "storm", "storm_ends"}, {"starts beside ends", "turnover", "storm_starts"}, {"ends beside starts", "turnover", "storm_ends"}} {
		addLatency(storm[0]+", p99 over the floor", storm[1], storm[2], func(latency *report.Latency) float64 { return latency.FloorRatio })
		addLatency(storm[0]+", p99, ms", storm[1], storm[2], func(latency *report.Latency) float64 { return latency.P99 })
	}
	addLatency("cold table, s", "preload", "starts", func(latency *report.Latency) float64 { return latency.Max / 1000 })
	addUsage("steady cores of the relays", "steady", func(usage *report.ResourceUsage) float64 { return usage.RelayCores })
	addUsage("median RSS after the storms, MiB", "turnover", func(usage *report.ResourceUsage) float64 { return usage.RelayRSSMiB.Median })
	for _, phase := range []string{"preload", "steady", "storm", "turnover"} {
		addUsage(phase+": CPU of the relays, s", phase, func(usage *report.ResourceUsage) float64 { return usage.RelayCPUSeconds.Total })
		addUsage(phase+": CPU of the emulator, s", phase, func(usage *report.ResourceUsage) float64 { return usage.EmulatorCPUSeconds })
		addUsage(phase+": CPU of the clients, s", phase, func(usage *report.ResourceUsage) float64 { return usage.LabCPUSeconds - usage.EmulatorCPUSeconds })
	}
	violationCount := 0
	for _, count := range result.Check.ViolationCounts {
		violationCount += count
	}
	rows.addCount("violations", violationCount)
	return rows
}

func getFigure[T any](source *T, getValue func(*T) float64) float64 {
	if source == nil {
		return math.NaN()
	}
	return getValue(source)
}
