package report_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/report"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// buildExampleReport reports on the run in testdata, in which relay c shows a broadcast again after its end.
func buildExampleReport(t *testing.T, measurementPaths ...string) *report.Report {
	workload, err := trace.ReadFile("testdata/trace.jsonl")
	require.NoError(t, err)
	recorded, err := history.ReadFiles(workload, "testdata/history.jsonl")
	require.NoError(t, err)
	measurements, err := history.ReadMeasurementFiles(measurementPaths...)
	require.NoError(t, err)
	return report.BuildReport(workload, recorded, measurements)
}

func TestLatenciesBelongToThePhaseOfTheirCause(t *testing.T) {
	phases := buildExampleReport(t).Phases
	require.Len(t, phases, 3)
	require.Equal(t, report.Quantiles{P50: 20, P99: 50, Max: 50}, phases[0].Latencies["starts"].Quantiles)

	// The background end is issued 10 ms before the mark, and arrives after it at two relays.
	require.EqualValues(t, 3, phases[1].Latencies["clean_ends"].Count)
	require.NotContains(t, phases[1].Latencies, "storm_ends")

	storm := phases[2].Latencies["storm_ends"]
	require.Equal(t, report.Quantiles{P50: 12.5, P99: 45, Max: 45}, storm.Quantiles)
	require.Equal(t, &report.Quantiles{P50: 10, P99: 30, Max: 30}, storm.Floor, "two short links, not the long direct one")
	require.InDelta(t, 1.5, storm.FloorRatio, 1e-9)
	require.Equal(t, []int64{0, 1, 1}, []int64{phases[1].Reappearances, phases[2].Reappearances, phases[2].Restarts})
}

func TestCountersAreDifferencesBetweenPhaseBoundaries(t *testing.T) {
	built := buildExampleReport(t, "testdata/measurements.jsonl")
	require.Equal(t, &report.Subscribers{InTrace: 40, Sample: 0.5, Subscriptions: 10, Sessions: 1, ReceivedFrames: 90, LostFrames: 2}, built.Subscribers)
	require.Equal(t, report.Distribution{Total: 6, Mean: 3, Median: 2, Max: 4}, built.Phases[0].Links.Messages)
	storm := built.Phases[2]
	require.Equal(t, report.Distribution{Total: 11, Mean: 5.5, Median: 1, Max: 10}, storm.Links.Messages, "one counter restarted from 0")
	require.Equal(t, &report.FrameGaps{Count: 1, LongestMilliseconds: 3000, LostFrames: 2}, storm.FrameGaps)
	require.Equal(t, &report.ResourceUsage{
		RelayCPUSeconds: report.Distribution{Total: 4, Mean: 2, Median: 1, Max: 3},
		RelayRSSMiB:     report.Distribution{Total: 20, Mean: 20, Median: 20, Max: 20},
		Goroutines:      report.Distribution{Total: 70, Mean: 70, Median: 70, Max: 70},
		TableRecords:    report.Distribution{Total: 3, Mean: 3, Median: 3, Max: 3},
		LabCPUSeconds:   2, LabRSSMiB: 100, RelayCores: 0.5, LabCores: 0.25,
	}, storm.Resources)
}

func TestSummaryStatesSamplingAndVerdictWithoutControlCharacters(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "created")
	require.NoError(t, buildExampleReport(t, "testdata/measurements.jsonl").WriteFiles(directory))
	for _, name := range report.FileNames {
		require.FileExists(t, filepath.Join(directory, name))
	}
	content, err := os.ReadFile(filepath.Join(directory, report.SummaryFileName))
	require.NoError(t, err)
	require.Contains(t, string(content), "Subscribers are sampled (50% of the subscribe events): 10 of the trace's 40 subscriptions existed")
	require.Contains(t, string(content), `storm\x1b`)
	require.NotContains(t, string(content), "\x1b")
	require.True(t, strings.HasSuffix(string(content), "1 reappearance.\n"), string(content))
}
