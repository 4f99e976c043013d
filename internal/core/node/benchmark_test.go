package node_test

import (
	"context"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// meshShape is a ring with chords and 5 links per relay, of which three quarters use v1. Each relay is an origin and has one watcher.
type meshShape struct{ relayCount, namesPerRelay int }

// BenchmarkMesh reports the core's CPU time and bytes per relay and broadcast. A storm changes an eighth of the names.
// The label "phase" of a CPU profile separates the figures.
func BenchmarkMesh(b *testing.B) {
	for _, tested := range []struct {
		name string
		meshShape
	}{{"production", meshShape{120, 64}}, {"40000-names", meshShape{8, 5000}}, {"million-names", meshShape{8, 125_000}}} {
		b.Run(tested.name, func(b *testing.B) {
			for b.Loop() {
				measureMesh(b, tested.meshShape)
			}
		})
	}
}

func buildBenchmarkMesh(b *testing.B, relayCount int, random *rand.Rand) (m *nodetest.Mesh, endpoints []*nodetest.Endpoint) {
	for m = nodetest.NewMesh(b, relayCount); len(endpoints) < 5*relayCount/2; {
		first, second := len(endpoints), (len(endpoints)+1)%relayCount
		if first >= relayCount {
			first, second = random.IntN(relayCount), random.IntN(relayCount)
		}
		if first != second && m.Relays[first].GetEndpoint(m.Relays[second]) == nil {
			endpoints = append(endpoints, m.AddLink(first, second, len(endpoints)%4 != 0))
		}
	}
	var output []byte
	for _, r := range m.Relays {
		watcher := r.AddWatcher("")
		r.OnRound = func() {
			for hasOutput := true; hasOutput; hasOutput = len(output) > 0 {
				output = watcher.AppendOutput(output[:0], 32<<10)
			}
		}
	}
	m.AdvanceTime(3 * time.Second)
	return m, endpoints
}

func measureMesh(b *testing.B, shape meshShape) {
	const settleDuration = 4 * time.Second
	random := rand.New(rand.NewPCG(1, 2))
	heapBytes := readHeapBytes()
	m, endpoints := buildBenchmarkMesh(b, shape.relayCount, random)
	countBytes := func() (total int) {
		for _, e := range endpoints {
			total += e.SentBytes + e.Remote.SentBytes
		}
		return total
	}
	measure := func(phase string, eventCount int, action func()) {
		runtime.GC()
		startBytes, start := countBytes(), time.Now()
		pprof.Do(b.Context(), pprof.Labels("phase", phase), func(context.Context) { action() })
		b.ReportMetric(float64(time.Since(start))/float64(eventCount*shape.relayCount), "ns/"+phase)
		b.ReportMetric(float64(countBytes()-startBytes)/float64(eventCount*shape.relayCount), "B/"+phase)
	}
	// changeNames applies change to a share of names at each relay, and then runs the mesh.
	changeNames := func(names []string, change func(r *nodetest.Relay, name []byte)) func() {
		return func() {
			for index, name := range names {
				change(m.Relays[index%shape.relayCount], []byte(name))
			}
			m.RunUntilIdle()
		}
	}
	publishName := func(r *nodetest.Relay, name []byte) {
		if err := r.Session.Publish(name, 0); err != nil {
			b.Fatal(err)
		}
	}
	settle := func() { m.AdvanceTime(settleDuration) }
	nameCount := shape.relayCount * shape.namesPerRelay
	stormCount := nameCount / 8
	names := nodetest.GenerateNames(0, nameCount+stormCount)
	var ended []string
	for _, row := range random.Perm(shape.namesPerRelay)[:shape.namesPerRelay/8] {
		ended = append(ended, names[row*shape.relayCount:][:shape.relayCount]...)
	}

	measure("cold", nameCount, changeNames(names[:nameCount], publishName))
	settle()
	b.ReportMetric(float64(readHeapBytes()-heapBytes)/float64(nameCount*shape.relayCount), "heap-B/name")
	measure("tick", int(settleDuration/timing.Tick), settle)
	measure("end", stormCount, changeNames(ended, func(r *nodetest.Relay, name []byte) { r.Session.Unpublish(name) }))
	measure("deferred-end", stormCount, settle)
	measure("start", stormCount, changeNames(names[nameCount:], publishName))
	settle()
	for _, r := range m.Relays {
		require.Equal(b, nameCount, r.CountAnnounced())
	}
}

func readHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}
