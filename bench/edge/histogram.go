//go:build linux

package edge

import (
	"math"
	"sync/atomic"
	"time"
)

const bucketDuration = 100 * time.Microsecond

// histogram holds latencies of up to waitTimeout. It is safe for concurrent use.
type histogram struct {
	buckets [waitTimeout / bucketDuration]atomic.Int32
}

func (h *histogram) addSample(latency time.Duration) {
	h.buckets[min(max(int(latency/bucketDuration), 0), len(h.buckets)-1)].Add(1)
}

func (h *histogram) countSamples() (sampleCount int) {
	for index := range h.buckets {
		sampleCount += int(h.buckets[index].Load())
	}
	return sampleCount
}

// getP99Milliseconds counts each of expectedCount samples that is missing as infinite.
func (h *histogram) getP99Milliseconds(expectedCount int) float64 {
	sampleCount := 0
	for index := range h.buckets {
		if sampleCount += int(h.buckets[index].Load()); 100*sampleCount >= 99*expectedCount {
			return float64(index+1) * bucketDuration.Seconds() * 1000
		}
	}
	return math.Inf(1)
}
