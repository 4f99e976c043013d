// Package scenario generates a trace from a seeded TOML description of a
// topology, a workload and faults. docs/scenarios.md lists the keys.
package scenario

import (
	"fmt"
	"strings"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// Scenario is the merged content of a file, the files that it extends, and overrides.
// A numeric field's range tag gives its inclusive bounds.
type Scenario struct {
	Description  string             `toml:"description"`
	Extends      string             `toml:"extends"`
	Seed         int64              `toml:"seed"`
	DurationMS   float64            `toml:"duration_ms" range:"1 1e9"`
	Clients      trace.ClientKind   `toml:"clients"`
	Topology     Topology           `toml:"topology"`
	Workload     Workload           `toml:"workload"`
	Events       map[string]Event   `toml:"events"`
	Expectations trace.Expectations `toml:"expectations"`

	// name is the scenario's source; locations maps a dotted key to "FILE:LINE" or "--set".
	name      string
	locations map[string]string
	// eventNames lists the keys of Events in order of first appearance.
	eventNames []string
}

// Topology describes the relays and links.
type Topology struct {
	Family   string      `toml:"family"`
	EmbedIn  string      `toml:"embed_in"`
	Relays   int         `toml:"relays" range:"0 10000"`
	Regions  int         `toml:"regions" range:"1 12"`
	Links    []Link      `toml:"links"`
	V1Share  float64     `toml:"v1_share" range:"0 1"`
	Versions []int       `toml:"versions"`
	Build    trace.Build `toml:"build"`

	DelayMS    float64 `toml:"delay_ms" range:"0 60000"`
	MaxDelayMS float64 `toml:"max_delay_ms" range:"0 60000"`
	JitterMS   float64 `toml:"jitter_ms" range:"0 60000"`
	DelayScale float64 `toml:"delay_scale" range:"0 100"`
	Loss       float64 `toml:"loss" range:"0 1"`

	// A nil variation takes the family's default.
	RegionZipf  *float64 `toml:"region_zipf" range:"0 10"`
	LossSpread  *float64 `toml:"loss_spread" range:"0 1"`
	JitterShare *float64 `toml:"jitter_share" range:"0 1"`

	EdgeTransit bool     `toml:"edge_transit"`
	NoTransit   []string `toml:"no_transit"`
}

// Link is an explicit link. A nil DelayMS takes the topology's delay.
type Link struct {
	A       string   `toml:"a"`
	B       string   `toml:"b"`
	DelayMS *float64 `toml:"delay_ms" range:"0 60000"`
	CostMS  float64  `toml:"cost_ms" range:"0 60000"`
	Backup  bool     `toml:"backup"`
}

// Workload describes the preloaded broadcasts, their subscribers and the background churn.
type Workload struct {
	Broadcasts       int      `toml:"broadcasts" range:"0 1e7"`
	Subscribers      int      `toml:"subscribers" range:"0 1e8"`
	Origins          []string `toml:"origins"`
	OriginZipf       float64  `toml:"origin_zipf" range:"0 10"`
	ViewerZipf       float64  `toml:"viewer_zipf" range:"0 10"`
	StartsPerSecond  float64  `toml:"starts_per_second" range:"0 1e5"`
	EndsPerSecond    float64  `toml:"ends_per_second" range:"0 1e5"`
	ViewersPerSecond float64  `toml:"viewers_per_second" range:"0 1e5"`
	ViewerDurationMS float64  `toml:"viewer_duration_ms" range:"0 1e9"`
	ChurnEndMS       float64  `toml:"churn_end_ms" range:"0 1e9"`
	SilentShare      float64  `toml:"silent_share" range:"0 1"`
	StandbyShare     float64  `toml:"standby_share" range:"0 1"`
	Republish        bool     `toml:"republish"`
}

// Event is a trace event applied to a selection of relays or links, or a compound event.
type Event struct {
	Type       string  `toml:"type"`
	TimeMS     float64 `toml:"time_ms" range:"-1e9 1e9"`
	DurationMS float64 `toml:"duration_ms" range:"0 1e9"`
	Repeat     int     `toml:"repeat" range:"0 1e6"`
	IntervalMS float64 `toml:"interval_ms" range:"0 1e9"`

	Relay  string   `toml:"relay"`
	A      string   `toml:"a"`
	B      string   `toml:"b"`
	Select string   `toml:"select"`
	Region string   `toml:"region"`
	Share  *float64 `toml:"share" range:"0 1"`
	Sample *int     `toml:"sample" range:"0 1e9"`

	Name    string      `toml:"name"`
	Count   int         `toml:"count" range:"0 1e8"`
	Silent  bool        `toml:"silent"`
	OneWay  bool        `toml:"one_way"`
	Version int         `toml:"version" range:"0 2"`
	Build   trace.Build `toml:"build"`
	Label   string      `toml:"label"`

	DelayMS       *float64 `toml:"delay_ms" range:"0 60000"`
	JitterMS      *float64 `toml:"jitter_ms" range:"0 60000"`
	Loss          *float64 `toml:"loss" range:"0 1"`
	MbitPerSecond *float64 `toml:"mbit_s" range:"0.001 1e6"`

	Ends      int     `toml:"ends" range:"0 1e7"`
	Starts    int     `toml:"starts" range:"0 1e7"`
	SpreadMS  float64 `toml:"spread_ms" range:"0 1e9"`
	BatchSize int     `toml:"batch_size" range:"0 10000"`
}

func newDefaultScenario() *Scenario {
	return &Scenario{
		Seed:      1,
		Topology:  Topology{Family: "explicit", Regions: len(regionSites), DelayMS: 10, DelayScale: 1, EdgeTransit: true},
		Workload:  Workload{OriginZipf: 0.8, ViewerZipf: 1.1},
		locations: map[string]string{},
	}
}

// newKeyError returns an error that names key and the line that set it, or else its table's line.
func (s *Scenario) newKeyError(key, format string, arguments ...any) error {
	location := s.name
	for prefix := key; prefix != ""; prefix = prefix[:max(strings.LastIndexByte(prefix, '.'), 0)] {
		if found, exists := s.locations[prefix]; exists {
			location = found
			break
		}
	}
	return fmt.Errorf("%s: %s: %w", location, key, fmt.Errorf(format, arguments...))
}
