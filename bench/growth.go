//go:build linux

package main

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/relaymesh/relaymesh/internal/lab/report"
	"github.com/relaymesh/relaymesh/internal/lab/scenario"
)

// Columns of the growth table that the chart reads.
const (
	v1ShareColumn     = "v1_share"
	coldColumn        = "cold_max_ms"
	endsColumn        = "ends_p99_ms"
	startsColumn      = "starts_p99_ms"
	steadyCoresColumn = "steady_cores"
	medianRSSColumn   = "median_rss_mib"

	passedVerdict = "passed"
)

var growthHeader = []string{
	"size", v1ShareColumn, coldColumn, endsColumn, "ends_beside_starts_p99_ms", startsColumn, "floor_p99_ms",
	steadyCoresColumn, "steady_lab_cores", "storm_cpu_s", "turnover_cpu_s", medianRSSColumn, "max_rss_mib", "check",
}

// namesPerStormEvent is the ratio of the table to a storm in the production scenario.
const namesPerStormEvent = 8

// defaultSizes is no struct tag, because kong does not split the default of a positional argument.
var defaultSizes = []string{
	"60x40000", "150x40000", "300x40000", "600x40000", "800x40000", "1000x40000", "60x4000", "60x120000", "60x400000", "production-1000", "hub-100",
}

type growthCommand struct {
	Sizes     []string  `arg:"" optional:"" help:"RELAYSxNAMES for the production scenario with storms of an eighth of the names, or a scenario that has its phases (default: 60 to 1,000 relays, 4,000 to 400,000 names, production-1000 and hub-100)."`
	V1Shares  []float64 `name:"v1-shares" default:"0.5,0" help:"Fractions of v1 relays, one run each."`
	Overrides []string  `name:"set" sep:"none" placeholder:"KEY=VALUE" help:"Override a scenario key (repeatable)."`
}

// parseSize parses RELAYSxNAMES.
func parseSize(size string) (relayCount, nameCount int, isValid bool) {
	_, err := fmt.Sscanf(size+"\n", "%dx%d\n", &relayCount, &nameCount)
	return relayCount, nameCount, err == nil
}

// resolveSize returns the scenario and the overrides that size stands for.
func resolveSize(size string) (source string, overrides []string) {
	relayCount, nameCount, isValid := parseSize(size)
	if !isValid {
		return size, nil
	}
	overrides = []string{fmt.Sprint("topology.relays=", relayCount), fmt.Sprint("workload.broadcasts=", nameCount)}
	for _, key := range []string{"ends.ends", "ends_and_starts.ends", "ends_and_starts.starts"} {
		overrides = append(overrides, fmt.Sprintf("events.%s=%d", key, nameCount/namesPerStormEvent))
	}
	return "production", overrides
}

// Validate is called by kong. It applies the default sizes, and loads each scenario before any runs.
func (c *growthCommand) Validate() error {
	if len(c.Sizes) == 0 {
		c.Sizes = defaultSizes
	}
	for _, size := range c.Sizes {
		source, overrides := resolveSize(size)
		if _, err := scenario.Load(source, append(overrides, c.Overrides...)); err != nil {
			return fmt.Errorf("size %q: %w", size, err)
		}
	}
	return nil
}

func (c *growthCommand) Run(ctx context.Context, settings *environment) error {
	return settings.runBenchmark(ctx, func(ctx context.Context) error {
		failures := writeRow(os.Stdout, growthHeader)
		for _, size := range c.Sizes {
			for _, v1Share := range c.V1Shares {
				result, err := c.runSize(ctx, settings, size, v1Share)
				if ctx.Err() != nil {
					return ctx.Err()
				}
				if err != nil {
					failures = errors.Join(failures, fmt.Errorf("%s at a v1 share of %g: %w", size, v1Share, err))
				}
				failures = errors.Join(failures, writeRow(os.Stdout, formatGrowthRow(size, v1Share, result)))
			}
		}
		return failures
	})
}

func writeRow(output io.Writer, row []string) error {
	return csv.NewWriter(output).WriteAll([][]string{row})
}

func (c *growthCommand) runSize(ctx context.Context, settings *environment, size string, v1Share float64) (*report.Report, error) {
	source, overrides := resolveSize(size)
	return runLabCommand(ctx, settings, fmt.Sprintf("%s-v1-share-%g", filepath.Base(size), v1Share),
		slices.Concat(overrides, []string{fmt.Sprint("topology.v1_share=", v1Share)}, c.Overrides), source)
}

// formatGrowthRow returns the cells under growthHeader. result is nil for a run that did not finish.
// A cell is empty if the run has no such figure.
func formatGrowthRow(size string, v1Share float64, result *report.Report) []string {
	row := []string{size, fmt.Sprint(v1Share)}
	if result == nil {
		return slices.Concat(row, make([]string, len(growthHeader)-len(row)-1), []string{formatVerdict(nil)})
	}
	phases := indexPhases(result)
	getP99 := func(latency *report.Latency) float64 { return latency.P99 }
	steady, storm, turnover := phases["steady"], phases["storm"], phases["turnover"]
	getCPUSeconds := func(usage *report.ResourceUsage) float64 { return usage.RelayCPUSeconds.Total }
	return append(row,
		formatCell(phases["preload"].Latencies["starts"], func(latency *report.Latency) float64 { return latency.Max }),
		formatCell(storm.Latencies["storm_ends"], getP99),
		formatCell(turnover.Latencies["storm_ends"], getP99),
		formatCell(turnover.Latencies["storm_starts"], getP99),
		formatCell(storm.Latencies["storm_ends"], func(latency *report.Latency) float64 { return latency.Floor.P99 }),
		formatCell(steady.Resources, func(usage *report.ResourceUsage) float64 { return usage.RelayCores }),
		formatCell(steady.Resources, func(usage *report.ResourceUsage) float64 { return usage.LabCores }),
		formatCell(storm.Resources, getCPUSeconds),
		formatCell(turnover.Resources, getCPUSeconds),
		formatCell(steady.Resources, func(usage *report.ResourceUsage) float64 { return usage.RelayRSSMiB.Median }),
		formatCell(steady.Resources, func(usage *report.ResourceUsage) float64 { return usage.RelayRSSMiB.Max }),
		formatVerdict(result),
	)
}

func formatCell[T any](source *T, getValue func(*T) float64) string {
	if source == nil {
		return ""
	}
	return formatNumber(getValue(source))
}

func formatVerdict(result *report.Report) string {
	if result == nil {
		return "did not finish"
	}
	if result.HasPassed {
		return passedVerdict
	}
	return strings.Join(result.Check.ListViolationCounts(), "; ")
}
