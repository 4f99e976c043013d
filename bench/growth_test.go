//go:build linux

package main

import (
	"bytes"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/go-analyze/charts"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/report"
)

func TestGrowthWithoutArgumentsHasValidSizes(t *testing.T) {
	var flags commandLine
	_, err := kong.Must(&flags).Parse([]string{"growth"})
	require.NoError(t, err)
	require.Contains(t, flags.Growth.Sizes, "600x40000")

	_, err = kong.Must(&flags).Parse([]string{"growth", "60x40000,150x40000"})
	require.ErrorContains(t, err, `size "60x40000,150x40000"`)
}

func TestParseSizeRejectsOtherText(t *testing.T) {
	for _, size := range []string{"hub-100", "60", "60x", "60x4000.toml"} {
		_, _, isValid := parseSize(size)
		require.False(t, isValid, size)
	}
}

func TestGrowthChartShowsMediansAndMarksFailedSizes(t *testing.T) {
	newReport := func(endsP99 float64, violationCounts map[check.Kind]int) *report.Report {
		ends := &report.Latency{Quantiles: report.Quantiles{P99: endsP99}, Floor: &report.Quantiles{P99: 100}}
		return &report.Report{
			HasPassed: violationCounts == nil, Check: &check.Result{ViolationCounts: violationCounts},
			Phases: []*report.Phase{{Label: "storm", Latencies: map[string]*report.Latency{"storm_ends": ends}}},
		}
	}
	var table bytes.Buffer
	for _, row := range [][]string{
		growthHeader,
		formatGrowthRow("60x400", 0, newReport(300, nil)),
		formatGrowthRow("60x400", 0, newReport(900, nil)),
		formatGrowthRow("60x400", 0, newReport(200, nil)),
		formatGrowthRow("60x400", 0.5, newReport(5000, nil)),
		formatGrowthRow("60x800", 0, newReport(6000, nil)),
		formatGrowthRow("600x400", 0, newReport(700, map[check.Kind]int{check.Stale: 2, check.Missing: 1})),
		formatGrowthRow("1000x400", 0, nil),
		formatGrowthRow("hub-100", 0, newReport(7000, nil)),
	} {
		require.NoError(t, writeRow(&table, row))
	}
	require.Contains(t, table.String(), "\n600x400,0,,700,,,100,,,,,,,1 missing; 2 stale\n1000x400,0,,,,,,,,,,,,did not finish\n")

	runs, err := parseGrowthTable(table.Bytes())
	require.NoError(t, err)
	relaySweep := selectSweep(runs, "%d names", func(run growthRun) (int, int) { return run.relayCount, run.nameCount })
	require.Equal(t, "400 names", relaySweep.title)
	require.Equal(t, []string{"60", "600*", "1000*"}, relaySweep.listLabels())
	require.Equal(t, []float64{300, 700, charts.GetNullValue()}, relaySweep.listMedians(endsColumn, 0))
	content, err := drawGrowthChart(runs)
	require.NoError(t, err)
	require.Contains(t, string(content), ">1000*<")

	_, err = parseGrowthTable(bytes.Replace(table.Bytes(), []byte("900"), []byte("slow"), 1))
	require.ErrorContains(t, err, "row 3, column ends_p99_ms")
}
