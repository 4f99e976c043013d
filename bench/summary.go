//go:build linux

package main

import (
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// notConverged is the latency of a relay and name that are in the wrong state at the end of a phase.
const notConverged = time.Duration(math.MaxInt64)

// summary is the result of one run. It depends on the run's files alone, so every system has the same definitions.
type summary struct {
	figures figures
	verdict *check.Result
}

// phase holds the events from one mark to the next mark or the end event.
type phase struct {
	mark, next *trace.Event
	events     []*trace.Event
}

func splitPhases(workload *trace.Trace) []phase {
	var phases []phase
	for index := range workload.Events {
		if event := &workload.Events[index]; event.Type == trace.Mark || event.Type == trace.End {
			if len(phases) > 0 {
				phases[len(phases)-1].next = event
			}
			phases = append(phases, phase{mark: event})
		}
	}
	// The preload precedes a mark of its own instant, so events are assigned by time.
	for index := range workload.Events {
		if event := &workload.Events[index]; event.Type == trace.Publish || event.Type == trace.Unpublish {
			position := slices.IndexFunc(phases[1:], func(later phase) bool { return later.mark.Time > event.Time })
			if position >= 0 {
				phases[position].events = append(phases[position].events, event)
			}
		}
	}
	return phases[:len(phases)-1]
}

// mapAppliedTimes returns the time at which each event was issued, by its line.
func mapAppliedTimes(recorded *history.History) map[int]time.Duration {
	appliedTimes := map[int]time.Duration{}
	for _, applied := range recorded.Applied {
		appliedTimes[applied.Line] = applied.Time
	}
	return appliedTimes
}

// measureLatencies returns one latency per relay and event of measured: the
// time from the event to the last change of its name at the relay's observer in the phase.
func measureLatencies(workload *trace.Trace, recorded *history.History, measured phase) []time.Duration {
	appliedTimes := mapAppliedTimes(recorded)
	issueTimes := make([]time.Duration, len(measured.events))
	for index, event := range measured.events {
		issueTimes[index] = appliedTimes[event.Line]
	}
	endTime := appliedTimes[measured.next.Line]
	latencies := make([]time.Duration, 0, len(workload.Relays)*len(measured.events))
	for _, observations := range recorded.Observations {
		isShown, changeTimes := make([]bool, len(workload.Names)), make([]time.Duration, len(workload.Names))
		isConnected := false
		for _, observation := range observations {
			if observation.Time > endTime {
				break
			}
			if isConnected = observation.Type != history.Disconnected; !isConnected {
				clear(isShown)
			}
			for _, broadcast := range observation.Broadcasts {
				isShown[broadcast], changeTimes[broadcast] = observation.Type == history.Active, observation.Time
			}
		}
		for index, event := range measured.events {
			latency := changeTimes[event.Broadcast] - issueTimes[index]
			if !isConnected || latency < 0 || isShown[event.Broadcast] != (event.Type == trace.Publish) {
				latency = notConverged
			}
			latencies = append(latencies, latency)
		}
	}
	return latencies
}

// usage totals the relays' samples of one mark.
type usage struct {
	timeSeconds, cpuSeconds float64
	rssMiB                  []float64 // Sorted.
}

func sumUsage(samples []history.ResourceSample, line int) usage {
	var total usage
	for _, sample := range samples {
		if sample.Line == line && sample.Relay != "" {
			total.timeSeconds, total.cpuSeconds = float64(sample.TimeMicroseconds)/1e6, total.cpuSeconds+sample.CPUSeconds
			total.rssMiB = append(total.rssMiB, float64(sample.RSSBytes)/(1<<20))
		}
	}
	slices.Sort(total.rssMiB)
	return total
}

func summarizeDirectory(directory string) (*summary, error) {
	workload, err := trace.ReadFile(filepath.Join(directory, trace.FileName))
	if err != nil {
		return nil, err
	}
	recorded, err := history.ReadFiles(workload, filepath.Join(directory, history.FileName))
	if err != nil {
		return nil, err
	}
	measurements, err := history.ReadMeasurementFiles(filepath.Join(directory, history.MeasurementsFileName))
	if err != nil {
		return nil, err
	}
	return summarizeRun(workload, recorded, measurements.Resources), nil
}

func summarizeRun(workload *trace.Trace, recorded *history.History, samples []history.ResourceSample) *summary {
	result := &summary{verdict: check.JudgeHistory(workload, recorded, check.Options{})}
	unconvergedCount := 0
	for _, measured := range splitPhases(workload) {
		first, last := sumUsage(samples, measured.mark.Line), sumUsage(samples, measured.next.Line)
		cpuSeconds := last.cpuSeconds - first.cpuSeconds
		if len(measured.events) == 0 {
			result.figures.addFigure(measured.mark.Label+" CPU, cores", cpuSeconds/(last.timeSeconds-first.timeSeconds))
			continue
		}
		latencies := measureLatencies(workload, recorded, measured)
		result.figures.addLatencies(measured.mark.Label, latencies)
		convergedCount, _ := slices.BinarySearch(latencies, notConverged)
		unconvergedCount += len(latencies) - convergedCount
		result.figures.addFigure(measured.mark.Label+" CPU, s", cpuSeconds)
	}
	final := sumUsage(samples, workload.Events[len(workload.Events)-1].Line)
	result.figures.addFigure("final RSS median, MiB", getQuantile(final.rssMiB, 0.5))
	result.figures.addFigure("final RSS max, MiB", getQuantile(final.rssMiB, 1))
	result.figures.addCount("reappearances", result.verdict.ViolationCounts[check.Reappearance])
	result.figures.addCount("restarts", result.verdict.UndisturbedRestarts)
	result.figures.addCount("not converged", unconvergedCount)
	return result
}
