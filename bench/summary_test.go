//go:build linux

package main

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

const twoRelayTrace = `{"type":"relay","name":"a","region":"r","version":2}
{"type":"relay","name":"b","region":"r","version":2}
{"type":"link","a":"a","b":"b"}
{"type":"publish","time_ms":-1000,"relay":"a","name":"x"}
{"type":"mark","time_ms":-1000,"label":"cold"}
{"type":"mark","time_ms":1000,"label":"idle"}
{"type":"mark","time_ms":3000,"label":"ends"}
{"type":"unpublish","time_ms":3000,"relay":"a","name":"x"}
{"type":"end","time_ms":30000}
`

// summarizeTwoRelays returns the figures of a run in which relay b has the given observations after the end of x.
func summarizeTwoRelays(t *testing.T, laterObservations ...history.Observation) map[string]float64 {
	workload, err := trace.Read(strings.NewReader(twoRelayTrace))
	require.NoError(t, err)
	connected := history.Observation{Time: -2 * time.Second, Type: history.Connected}
	recorded := &history.History{Applied: history.ApplyOnSchedule(workload), Observations: [][]history.Observation{
		{connected, newObservation(-990, history.Active), newObservation(3005, history.Ended)},
		append([]history.Observation{connected, newObservation(-970, history.Active)}, laterObservations...),
	}}
	var samples []history.ResourceSample
	for line, cpuSeconds := range map[int]float64{5: 1, 6: 3, 7: 3.5, 9: 10} {
		index, _ := workload.FindEvent(line)
		for name, rssMiB := range map[string]int64{"a": 10, "b": 30, "": 500} {
			samples = append(samples, history.ResourceSample{
				Line: line, TimeMicroseconds: workload.Events[index].Time.Microseconds(), Relay: name, CPUSeconds: cpuSeconds, RSSBytes: rssMiB << 20,
			})
		}
	}
	values := map[string]float64{}
	for _, row := range summarizeRun(workload, recorded, samples).figures {
		values[row.label] = math.Round(row.value*1000) / 1000
	}
	return values
}

func newObservation(milliseconds time.Duration, observationType history.ObservationType) history.Observation {
	return history.Observation{Time: milliseconds * time.Millisecond, Type: observationType, Broadcasts: []int32{0}}
}

func TestSummaryMeasuresTheLastEndAndOnlyTheRelaysUsage(t *testing.T) {
	actual := summarizeTwoRelays(t, newObservation(3020, history.Ended), newObservation(21000, history.Active), newObservation(22000, history.Ended))
	require.Equal(t, map[string]float64{
		"cold p50, ms": 10, "cold p99, ms": 30, "cold max, ms": 30, "cold CPU, s": 4,
		"idle CPU, cores": 0.5,
		"ends p50, ms":    5, "ends p99, ms": 19000, "ends max, ms": 19000, "ends CPU, s": 13,
		"final RSS median, MiB": 10, "final RSS max, MiB": 30,
		"reappearances": 1, "restarts": 0, "not converged": 0,
	}, actual)
}

func TestSummaryGivesNoLatencyWithoutAFinalEnd(t *testing.T) {
	for name, observations := range map[string][]history.Observation{
		"no end":       nil,
		"reappearance": {newObservation(3020, history.Ended), newObservation(3030, history.Active)},
		"late end":     {newObservation(30001, history.Ended)},
		"disconnected": {{Time: 4 * time.Second, Type: history.Disconnected}},
	} {
		actual := summarizeTwoRelays(t, observations...)
		require.Equal(t, []float64{math.Inf(1), 1}, []float64{actual["ends max, ms"], actual["not converged"]}, name)
	}
}

func TestTableShowsMedianRangeAndRatio(t *testing.T) {
	newRun := func(milliseconds float64, count int) (run figures) {
		run.addFigure("time", milliseconds)
		run.addCount("count", count)
		return run
	}
	var output strings.Builder
	require.NoError(t, writeTable(&output, []column{
		{"peer", []figures{newRun(300, 8), newRun(math.Inf(1), 8), newRun(200, 8)}}, {"failed", nil}, {"ours", []figures{newRun(7.5, 2)}},
	}, true))
	require.Equal(t, `| measure | peer            | ours     |
| ---     | ---             | ---      |
| time    | 300 (200-never) | 7.5, 40x |
| count   | 8               | 2        |
`, output.String())
}
