package node_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
)

// BenchmarkDenseMesh reports the core's CPU time and bytes per origin and link end, while links come up and in each second afterwards.
func BenchmarkDenseMesh(b *testing.B) {
	for b.Loop() {
		measureDenseMesh(b)
	}
}

func measureDenseMesh(b *testing.B) {
	const (
		relayCount, regionCount, linkCount = 200, 12, 200 * 66 / 2
		stepCount                          = int(4 * time.Second / nodetest.Step)
		// A handshake on a busy host overestimates the delay, and later packets correct that.
		maxExcessDelay = 300 * time.Millisecond
	)
	m, random := nodetest.NewMesh(b, relayCount), rand.New(rand.NewPCG(1, 2))
	var endpoints []*nodetest.Endpoint
	var delays []time.Duration
	measure := func(label string, action func()) {
		startTime, byteCount := time.Now(), 0
		action()
		for _, e := range endpoints {
			byteCount, e.SentBytes, e.Remote.SentBytes = byteCount+e.SentBytes+e.Remote.SentBytes, 0, 0
		}
		b.ReportMetric(float64(time.Since(startTime))/(2*linkCount*relayCount), "ns/"+label)
		b.ReportMetric(float64(byteCount)/(2*linkCount*relayCount), "B/"+label)
	}
	measure("start", func() {
		for step := range 2 * stepCount {
			for len(endpoints) < min(linkCount*step/stepCount, linkCount) {
				first, second := random.IntN(relayCount), random.IntN(relayCount)
				if first != second && m.Relays[first].GetEndpoint(m.Relays[second]) == nil {
					delay := time.Duration(1+150*math.Abs(math.Sin(math.Pi*float64(first-second)/regionCount))) * time.Millisecond
					endpoints, delays = append(endpoints, m.AddLink(first, second, false)), append(delays, delay)
					endpoints[len(endpoints)-1].SetDelay(delay + maxExcessDelay)
				}
			}
			for index := step % 10; index < len(endpoints); index += 10 {
				excess := maxExcessDelay * time.Duration(min(2*stepCount-step, stepCount)) / time.Duration(stepCount)
				endpoints[index].SetDelay(min(endpoints[index].Delay, delays[index]+time.Duration(random.Int64N(int64(excess)))))
			}
			m.AdvanceTime(nodetest.Step)
		}
		m.AdvanceTime(4 * time.Second)
	})
	measure("second", func() { m.AdvanceTime(time.Second) })
}
