package report

import (
	"sync"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// Indexes into seriesNames. A storm series is the part of the starts or ends that a storm caused.
const (
	starts = iota
	stormStarts
	cleanEnds
	stormEnds
	faultEnds
	resyncs
	restartGaps
)

var seriesNames = [...]string{"starts", "storm_starts", "clean_ends", "storm_ends", "fault_ends", "resyncs", "restart_gaps"}

var seriesByKind = [...]int{
	check.StartSample: starts, check.CleanEndSample: cleanEnds, check.FaultEndSample: faultEnds,
	check.ResyncSample: resyncs, check.RestartSample: restartGaps,
}

// Quantiles are in milliseconds.
type Quantiles struct {
	P50 float64 `json:"p50_ms"`
	P99 float64 `json:"p99_ms"`
	Max float64 `json:"max_ms"`
}

// Latency describes one series, with one sample per broadcast and relay.
type Latency struct {
	Count int64 `json:"count"`
	Quantiles
	// Floor describes the same samples' floors. It is nil for a series without origins.
	Floor *Quantiles `json:"floor,omitempty"`
	// FloorRatio is P99 over Floor.P99, or 0 if that is 0.
	FloorRatio float64 `json:"p99_floor_ratio,omitempty"`

	values, floors histogram
}

func summarizeHistogram(values histogram) Quantiles {
	quantiles := values.computeQuantiles(0.5, 0.99, 1)
	return Quantiles{quantiles[0], quantiles[1], quantiles[2]}
}

// seriesTable holds one Latency per phase and series, of which only the histograms are set.
type seriesTable [][len(seriesNames)]Latency

func (t seriesTable) getSeries(phase, series int) *Latency {
	entry := &t[phase][series]
	if entry.values == nil {
		entry.values, entry.floors = histogram{}, histogram{}
	}
	return entry
}

// latencyCollector sorts the checker's samples into phases and series.
type latencyCollector struct {
	report       *Report
	linksByRelay [][]trace.Link

	mutex sync.Mutex // Guards table and the report's histograms and counts.
	table seriesTable
}

func newLatencyCollector(r *Report) *latencyCollector {
	return &latencyCollector{report: r, linksByRelay: r.workload.GroupLinksByRelay(), table: make(seriesTable, len(r.Phases))}
}

// addSamples may be called concurrently. A start or an end belongs to the phase of its cause.
func (c *latencyCollector) addSamples(relay int, samples []check.Sample) {
	floors, _ := c.report.workload.ComputeShortestPaths(c.linksByRelay, relay)
	table := make(seriesTable, len(c.table))
	restartTimes, reappearanceTimes, falseEndCounts := histogram{}, histogram{}, make([]int64, len(c.table))
	for _, sample := range samples {
		switch sample.Kind {
		case check.ReappearanceSample:
			reappearanceTimes.addValue(sample.Time)
			continue
		case check.FalseEndSample:
			falseEndCounts[c.report.findPhase(sample.Time)]++
			continue
		case check.RestartSample:
			restartTimes.addValue(sample.Time)
		}
		phase := c.report.findPhase(sample.Time)
		if sample.Cause != nil && sample.Cause.Line != 0 {
			phase = c.report.findPhase(sample.Cause.Time)
		}
		addToSeries := func(series int) {
			entry := table.getSeries(phase, series)
			entry.values.addValue(sample.Latency)
			if sample.Cause != nil {
				entry.floors.addValue(floors[sample.Origin])
			}
		}
		addToSeries(seriesByKind[sample.Kind])
		switch {
		case sample.Cause == nil || !sample.Cause.Storm:
		case sample.Kind == check.StartSample:
			addToSeries(stormStarts)
		default:
			addToSeries(stormEnds)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.restartTimes.mergeHistogram(restartTimes)
	c.report.reappearanceTimes.mergeHistogram(reappearanceTimes)
	for phase := range table {
		c.report.Phases[phase].FalseEnds += falseEndCounts[phase]
		for series, entry := range table[phase] {
			total := c.table.getSeries(phase, series)
			total.values.mergeHistogram(entry.values)
			total.floors.mergeHistogram(entry.floors)
		}
	}
}

// storeLatencies completes the report's phases.
func (c *latencyCollector) storeLatencies() {
	for index, phase := range c.report.Phases {
		for series, latency := range c.table[index] {
			if latency.Count = latency.values.countValues(); latency.Count == 0 {
				continue
			}
			latency.Quantiles = summarizeHistogram(latency.values)
			if len(latency.floors) > 0 {
				if latency.Floor = new(summarizeHistogram(latency.floors)); latency.Floor.P99 > 0 {
					latency.FloorRatio = latency.P99 / latency.Floor.P99
				}
			}
			phase.Latencies[seriesNames[series]] = &latency
		}
		phase.Restarts = c.table[index][restartGaps].values.countValues()
	}
	for at, count := range c.report.reappearanceTimes {
		c.report.Phases[c.report.findPhase(at)].Reappearances += count
	}
}
