package report

import (
	"encoding/json"
	"io"
	"math"
	"slices"

	"github.com/relaymesh/relaymesh/internal/lab/check"
)

// Digest holds a run's main figures, for scripts that compare runs. A figure that the run lacks is omitted.
type Digest struct {
	HasPassed  bool               `json:"passed"`
	RelayCount int                `json:"relays"`
	LinkCount  int                `json:"links"`
	Violations map[check.Kind]int `json:"violations"`
	FalseEnds  int                `json:"false_ends"`
	Restarts   int                `json:"restarts"`
	LateStarts int                `json:"late_starts"`
	// RecoverySeconds is the time from the last fault or storm until no start was late any more.
	RecoverySeconds float64 `json:"recovery_s"`
	// PreloadSeconds is the longest latency of a preloaded start.
	PreloadSeconds float64       `json:"preload_s,omitempty"`
	Storms         []StormDigest `json:"storms,omitempty"`
	// RelayCores and LabCores are those of the first phase from time 0, and the sizes the largest of any phase.
	RelayCores   float64 `json:"steady_relay_cores,omitempty"`
	LabCores     float64 `json:"steady_lab_cores,omitempty"`
	MedianRSSMiB float64 `json:"median_rss_mib,omitempty"`
	MaxRSSMiB    float64 `json:"max_rss_mib,omitempty"`
}

// StormDigest describes the storm series of one phase, and the 99th percentile of its floors.
type StormDigest struct {
	Phase      string  `json:"phase"`
	Series     string  `json:"series"`
	P99        float64 `json:"p99_ms"`
	Floor      float64 `json:"floor_ms"`
	FloorRatio float64 `json:"ratio"`
}

func roundFigure(value float64) float64 { return math.Round(100*value) / 100 }

func (r *Report) buildDigest() Digest {
	digest := Digest{
		HasPassed: r.HasPassed, RelayCount: r.RelayCount, LinkCount: r.LinkCount, Violations: r.Check.ViolationCounts,
		FalseEnds: r.Check.FalseEnds, Restarts: r.Check.Restarts, LateStarts: r.Check.LateStarts,
		RecoverySeconds: roundFigure(r.Check.GetRecoveryTime().Seconds()),
	}
	if digest.Violations == nil {
		digest.Violations = map[check.Kind]int{}
	}
	steadyIndex := slices.IndexFunc(r.Phases, func(phase *Phase) bool { return phase.firstLine != launchLine })
	for index, phase := range r.Phases {
		if latency := phase.Latencies[seriesNames[starts]]; latency != nil && index < steadyIndex {
			digest.PreloadSeconds = roundFigure(latency.Max / 1000)
		}
		for _, name := range []string{seriesNames[stormEnds], seriesNames[stormStarts]} {
			if latency := phase.Latencies[name]; latency != nil {
				digest.Storms = append(digest.Storms, StormDigest{phase.Label, name, latency.P99, latency.Floor.P99, roundFigure(latency.FloorRatio)})
			}
		}
		if usage := phase.Resources; usage != nil {
			digest.MedianRSSMiB = max(digest.MedianRSSMiB, roundFigure(usage.RelayRSSMiB.Median))
			digest.MaxRSSMiB = max(digest.MaxRSSMiB, roundFigure(usage.RelayRSSMiB.Max))
			if index == steadyIndex {
				digest.RelayCores, digest.LabCores = roundFigure(usage.RelayCores), roundFigure(usage.LabCores)
			}
		}
	}
	return digest
}

// WriteDigest writes the Digest as one line of JSON.
func (r *Report) WriteDigest(output io.Writer) error {
	return json.NewEncoder(output).Encode(r.buildDigest())
}
