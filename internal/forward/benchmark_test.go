package forward

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
)

func measureMemory() (heapBytes, stackBytes float64) {
	var statistics runtime.MemStats
	for range 3 { // Each collection can halve a stack.
		runtime.GC()
	}
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc), float64(statistics.StackInuse)
}

// BenchmarkFanOut sends 64-byte frames, in groups of 10, to 20,000 subscriptions on
// one QUIC session. Time and memory are per subscription and cover both ends.
func BenchmarkFanOut(b *testing.B) {
	const subscriptionCount = 20_000
	for _, trackCount := range []int{20, subscriptionCount} {
		b.Run(fmt.Sprintf("tracks=%d", trackCount), func(b *testing.B) {
			writers := make(chan *TrackWriter, trackCount)
			publisher, viewer := newNode(b, false), newNode(b, false)
			publisher.setRoute(Route{State: RouteActive, Producer: func(ctx context.Context, track *TrackWriter) error {
				writers <- track
				<-ctx.Done()
				return nil
			}})
			connectWithOptions(publisher, viewer, transporttest.Options{})
			viewer.routeThrough(publisher, 0)
			initialHeapBytes, initialStackBytes := measureMemory()
			var deliveries sync.WaitGroup
			for index := range subscriptionCount {
				_, err := viewer.Subscribe(fmt.Sprint("live/", index%trackCount), trackName, Handler{OnFrame: func(Frame) { deliveries.Done() }})
				require.NoError(b, err)
			}
			require.Eventually(b, func() bool {
				return publisher.sessions[viewer].CountSubscriptions() == subscriptionCount && len(writers) == trackCount
			}, time.Minute, 10*time.Millisecond)
			for frameNumber := 0; b.Loop(); frameNumber++ {
				deliveries.Add(subscriptionCount)
				for range trackCount {
					track := <-writers
					if frameNumber%groupFrameCount == 0 {
						track.FinishGroup()
					}
					require.NoError(b, track.WriteFrame(make([]byte, 64)))
					writers <- track
				}
				deliveries.Wait()
			}
			heapBytes, stackBytes := measureMemory()
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/subscriptionCount, "ns/frame")
			b.ReportMetric((heapBytes-initialHeapBytes)/subscriptionCount, "heap-B/subscription")
			b.ReportMetric((stackBytes-initialStackBytes)/subscriptionCount, "stack-B/subscription")
		})
	}
}
