package admin

import "github.com/VictoriaMetrics/metrics"

// Histograms are the metrics that a relay accumulates between scrapes. Each is safe for concurrent use.
type Histograms struct {
	StartDelay, RoundDuration, ClientRoundTrip *metrics.PrometheusHistogram

	set *metrics.Set
}

// NewHistograms returns empty histograms.
func NewHistograms() *Histograms {
	set, networkBounds := metrics.NewSet(), []float64{.005, .01, .025, .05, .1, .15, .2, .3, .5, 1, 3, 10}
	return &Histograms{
		StartDelay:      set.NewPrometheusHistogramExt(metricPrefix+"start_delay_seconds", networkBounds),
		RoundDuration:   set.NewPrometheusHistogramExt(metricPrefix+"round_duration_seconds", []float64{.0001, .00025, .001, .0025, .01, .025, .1, .25, 1}),
		ClientRoundTrip: set.NewPrometheusHistogramExt(metricPrefix+"client_round_trip_seconds", networkBounds),
		set:             set,
	}
}
