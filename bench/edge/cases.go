//go:build linux

package edge

import "fmt"

// Case is one workload.
type Case struct {
	Name string
	// SizePerCore is the default count of sessions or tracks for each core of the relay. A capacity search starts there.
	SizePerCore int
	// GeneratorCoresPerCore is the number of cores that can saturate one core of the relay.
	GeneratorCoresPerCore int
	measure               func(t *trial) []Metric
}

// bench/README.md describes the cases.
var cases = []Case{
	{"announce", 3300, 4, measureAnnouncementStorm},
	{"small", 1000, 2, func(t *trial) []Metric { return measureLoad(t, newViewerLoad(t, smallFormat)) }},
	{"video", 100, 2, func(t *trial) []Metric { return measureLoad(t, newViewerLoad(t, videoFormat)) }},
	{"gateway", 12, 4, func(t *trial) []Metric { return measureLoad(t, newTransitLoad(t, gatewayChildCount, t.Size)) }},
	{"link", 60, 3, func(t *trial) []Metric { return measureLoad(t, newTransitLoad(t, 1, t.Size)) }},
	{"small-capacity", 700, 5, func(t *trial) []Metric { return measureCapacity(t, newViewerLoad(t, smallFormat)) }},
	{"video-capacity", 140, 5, func(t *trial) []Metric { return measureCapacity(t, newViewerLoad(t, videoFormat)) }},
	{"gateway-capacity", 4, 7, func(t *trial) []Metric {
		return measureCapacity(t, newTransitLoad(t, gatewayChildCount, maxCapacityFactor*t.Size))
	}},
	{"chain", 10000, 4, measureChain},
	{"sessions", 3300, 2, measureIdleSessions},
	{"publishers", 2000, 2, measureIdlePublishers},
	{"reconnection", 6250, 3, measureReconnection},
}

// FindCase returns the case called name.
func FindCase(name string) (Case, error) {
	var names []string
	for _, candidate := range cases {
		if candidate.Name == name {
			return candidate, nil
		}
		names = append(names, candidate.Name)
	}
	return Case{}, fmt.Errorf("case is %q, expected one of %v", name, names)
}
