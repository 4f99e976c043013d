// Package report judges a run and summarizes it per phase, as JSON, text and HTML.
// docs/lab.md defines each figure.
package report

import (
	"sort"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// Report is the content of report.json.
type Report struct {
	HasPassed       bool          `json:"passed"`
	Check           *check.Result `json:"check"`
	RelayCount      int           `json:"relays"`
	V1RelayCount    int           `json:"v1_relays"` // At time 0.
	LinkCount       int           `json:"links"`
	NameCount       int           `json:"names"`
	DurationSeconds float64       `json:"duration_s"`
	// Hosts and Subscribers are empty without measurements.
	Hosts       []history.RunMetadata `json:"hosts,omitempty"`
	Subscribers *Subscribers          `json:"subscribers,omitempty"`
	// LostHosts lists the histories that stop before the end event.
	LostHosts []string `json:"lost_hosts,omitempty"`
	// Outages lists the faults of the real network that the hosts recorded.
	Outages []Outage `json:"outages,omitempty"`
	Phases  []*Phase `json:"phases"`

	workload  *trace.Trace
	lostHosts []history.LostHost
	// restartTimes and reappearanceTimes count announcements by their time.
	restartTimes, reappearanceTimes histogram
}

// Phase holds the figures from one mark to the next.
type Phase struct {
	Label        string  `json:"label"`
	StartSeconds float64 `json:"start_s"`
	EndSeconds   float64 `json:"end_s"`
	// Latencies is keyed by seriesNames. A series without samples is absent.
	Latencies     map[string]*Latency `json:"latencies"`
	Restarts      int64               `json:"restarts"`
	FalseEnds     int64               `json:"false_ends"`
	Reappearances int64               `json:"reappearances"`
	FrameGaps     *FrameGaps          `json:"frame_gaps,omitempty"`
	Links         *LinkUsage          `json:"links,omitempty"`
	Resources     *ResourceUsage      `json:"resources,omitempty"`

	start time.Duration
	// firstLine and lastLine identify the measurement samples at the phase's boundaries.
	firstLine, lastLine int
}

// launchLine stands for the launch of the run, at which every counter is 0.
const launchLine = -1

// BuildReport judges recorded, a run of workload. measurements may be empty.
func BuildReport(workload *trace.Trace, recorded *history.History, measurements *history.Measurements) *Report {
	r := &Report{
		RelayCount: len(workload.Relays), LinkCount: len(workload.Links), NameCount: len(workload.Names),
		DurationSeconds: recorded.GetEndTime(workload).Seconds(), Hosts: measurements.Runs, Phases: listPhases(workload, recorded),
		Outages: listOutages(recorded.Events), workload: workload, lostHosts: recorded.LostHosts, restartTimes: histogram{}, reappearanceTimes: histogram{},
	}
	for _, relay := range workload.Relays {
		if relay.Version == 1 {
			r.V1RelayCount++
		}
	}
	for _, host := range recorded.LostHosts {
		r.LostHosts = append(r.LostHosts, host.Path)
	}
	collector := newLatencyCollector(r)
	options := check.Options{Frames: measurements.Frames, ClockError: r.getClockError(), HandleSamples: collector.addSamples}
	if len(r.Hosts) > 0 {
		options.FrameInterval = time.Duration(r.Hosts[0].FrameIntervalMicroseconds) * time.Microsecond
	}
	r.Check = check.JudgeHistory(workload, recorded, options)
	r.HasPassed = r.Check.HasPassed()
	collector.storeLatencies()
	if len(measurements.Runs) > 0 {
		r.summarizeFrames(measurements)
		r.summarizeLinks(measurements.Links)
		r.summarizeResources(measurements.Resources)
	}
	return r
}

func (r *Report) getClockError() (clockError time.Duration) {
	for _, host := range r.Hosts {
		clockError = max(clockError, time.Duration(host.ClockErrorMicroseconds)*time.Microsecond)
	}
	return clockError
}

// listPhases returns the preload, the time from 0 to the first mark, and one phase per mark from time 0.
func listPhases(workload *trace.Trace, recorded *history.History) []*Phase {
	var phases []*Phase
	if workload.Events[0].Time < 0 {
		preload := &Phase{Label: "preload", firstLine: launchLine}
		for _, applied := range recorded.Applied {
			preload.start = min(preload.start, applied.Time)
		}
		phases = append(phases, preload)
	}
	current, endTime := &Phase{Label: "run"}, recorded.GetEndTime(workload)
	for _, event := range workload.Events {
		if event.Type != trace.End && (event.Type != trace.Mark || event.Time < 0 || event.Time > endTime) {
			continue
		}
		event.Time = min(event.Time, endTime)
		if current.firstLine != 0 || event.Time > 0 || event.Type == trace.End {
			current.EndSeconds, current.lastLine = event.Time.Seconds(), event.Line
			phases = append(phases, current)
		}
		current = &Phase{Label: event.Label, start: event.Time, firstLine: event.Line}
	}
	for _, phase := range phases {
		phase.StartSeconds, phase.Latencies = phase.start.Seconds(), map[string]*Latency{}
	}
	return phases
}

// findPhase returns the index of the phase that contains at.
func (r *Report) findPhase(at time.Duration) int {
	return sort.Search(len(r.Phases)-1, func(index int) bool { return r.Phases[index+1].start > at })
}
