package node_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

const (
	benchmarkRelayCount = 50
	benchmarkNameCount  = 40_000
	benchmarkStormCount = 5000
)

// BenchmarkMesh reports the core's CPU time and bytes per relay and broadcast, on a ring with chords and 5 links per relay.
func BenchmarkMesh(b *testing.B) {
	for version, isV1 := range map[string]bool{"v1": true, "v2": false} {
		b.Run(version, func(b *testing.B) {
			for b.Loop() {
				measureMesh(b, isV1)
			}
		})
	}
}

func measureMesh(b *testing.B, isV1 bool) {
	m, random := nodetest.NewMesh(b, benchmarkRelayCount), rand.New(rand.NewPCG(1, 2))
	var endpoints []*nodetest.Endpoint
	for len(endpoints) < 5*benchmarkRelayCount/2 {
		first, second := len(endpoints), (len(endpoints)+1)%benchmarkRelayCount
		if first >= benchmarkRelayCount {
			first, second = random.IntN(benchmarkRelayCount), random.IntN(benchmarkRelayCount)
		}
		if first != second && m.Relays[first].GetEndpoint(m.Relays[second]) == nil {
			endpoints = append(endpoints, m.AddLink(first, second, isV1))
		}
	}
	m.AdvanceTime(3 * time.Second)
	countBytes := func() (total int) {
		for _, e := range endpoints {
			total += e.SentBytes + e.Remote.SentBytes
		}
		return total
	}
	measure := func(label string, eventCount int, action func()) {
		startBytes, start := countBytes(), time.Now()
		action()
		b.ReportMetric(float64(time.Since(start))/float64(eventCount*benchmarkRelayCount), "ns/"+label)
		b.ReportMetric(float64(countBytes()-startBytes)/float64(eventCount*benchmarkRelayCount), "B/"+label)
	}
	const namesPerRelay, endsPerRelay = benchmarkNameCount / benchmarkRelayCount, benchmarkStormCount / benchmarkRelayCount
	const settleDuration = 6 * time.Second
	names := nodetest.GenerateNames(0, benchmarkNameCount)
	settle := func() { m.AdvanceTime(settleDuration) }
	measure("start", benchmarkNameCount, func() {
		for index, r := range m.Relays {
			r.Publish(names[index*namesPerRelay:][:namesPerRelay]...)
		}
	})
	settle()
	measure("tick", int(settleDuration/timing.Tick), settle)
	measure("end", benchmarkStormCount, func() {
		for index, r := range m.Relays {
			var ended []string
			for _, offset := range random.Perm(namesPerRelay)[:endsPerRelay] {
				ended = append(ended, names[index*namesPerRelay+offset])
			}
			r.Unpublish(ended...)
		}
	})
	for _, r := range m.Relays {
		require.Equal(b, benchmarkNameCount-benchmarkStormCount, r.CountAnnounced())
	}
	measure("deferred-end", benchmarkStormCount, settle)
}
