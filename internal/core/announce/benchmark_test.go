package announce_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// BenchmarkWatchers reports the time per name in the core's round, and per name and watcher in all.
func BenchmarkWatchers(b *testing.B) {
	const nameCount = 5000
	for _, watcherCount := range []int{1, 30, 1000} {
		b.Run(fmt.Sprint(watcherCount, " watchers"), func(b *testing.B) {
			m, names, durations := nodetest.NewMesh(b, 1), nodetest.GenerateNames(0, nameCount), map[string]time.Duration{}
			r := m.Relays[0]
			var watchers []*nodetest.Watcher
			for range watcherCount {
				watchers = append(watchers, r.AddWatcher("events"))
				watchers[len(watchers)-1].ReadEvents()
			}
			var output []byte
			measurePhase := func(phase string, changeNames func(...string)) {
				startTime := time.Now()
				changeNames(names...)
				durations["core-ns/"+phase] += time.Since(startTime)
				for _, w := range watchers {
					for hasOutput := true; hasOutput; hasOutput = len(output) > 0 {
						output = w.AppendOutput(output[:0], 32<<10)
					}
				}
				durations["ns/watcher-"+phase] += time.Since(startTime) / time.Duration(watcherCount)
			}
			for b.Loop() {
				measurePhase("start", r.Publish)
				measurePhase("end", r.Unpublish)
				m.AdvanceTime(2 * timing.Retention)
			}
			for unit, duration := range durations {
				b.ReportMetric(float64(duration)/float64(b.N*nameCount), unit)
			}
		})
	}
}
