// Package memoryguard keeps a process within a memory limit that its clients' own limits cannot
// ensure, since the flow control windows and streams of all sessions together exceed any machine.
// journal/client-limits.md has the measurements.
package memoryguard

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/relaymesh/relaymesh/internal/wait"
)

// Shares of the limit. Live memory is what the last collection kept; used memory includes garbage.
const (
	refusalLiveShare   = 0.55
	sheddingLiveShare  = 0.65
	collectorUsedShare = 0.7
	// Above emergencyUsedShare the collector is not keeping up.
	emergencyUsedShare = 0.76
	// minGrowthShare is the growth after which sessions are shed again if that has freed nothing before.
	minGrowthShare = 0.02
)

const (
	// firstSheddingFraction doubles at each check that finds memory still short.
	firstSheddingFraction = 1.0 / 16
	maxSheddingFraction   = 1.0 / 2
	minCheckInterval      = 10 * time.Millisecond
	// releaseDelay is the time that closed sessions get to end their goroutines.
	releaseDelay = 30 * time.Millisecond
	// A check is due when allocation at maxGrowthPerCore on up to maxAllocatingCores could have reached a threshold.
	maxGrowthPerCore   = 1 << 30 // Bytes per second.
	maxAllocatingCores = 8
	// maxCollectionInterval applies while memory is short, since only a collection shows that it no longer is.
	maxCollectionInterval = 2 * time.Second
)

// ReadLimit returns the memory of the machine, or the limit of the process's control group if that is lower.
var ReadLimit = sync.OnceValue(func() int64 {
	limitBytes := uint64(math.MaxInt64)
	for _, readLimit := range []memlimit.Provider{memlimit.FromCgroup, memlimit.FromSystem} {
		if byteCount, err := readLimit(); err == nil {
			limitBytes = min(limitBytes, byteCount)
		}
	}
	return int64(limitBytes)
})

// Guard watches the memory of the process. The zero value never reports a shortage.
type Guard struct{ isShort atomic.Bool }

// IsShortOfMemory reports whether new sessions must be refused.
func (g *Guard) IsShortOfMemory() bool { return g.isShort.Load() }

type usage struct {
	usedBytes, liveBytes float64
	collectionCount      uint64
}

func readUsage() usage {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	metrics.Read(samples)
	getValue := func(index int) float64 { return float64(samples[index].Value.Uint64()) }
	return usage{getValue(0) - getValue(1) - getValue(2), getValue(3) + getValue(4), samples[5].Value.Uint64()}
}

// WatchMemory lowers the collector's memory limit to a share of limitBytes, and returns when ctx is done.
// When that does not suffice, it calls shedSessions with the fraction of the sessions to close.
func (g *Guard) WatchMemory(ctx context.Context, limitBytes int64, shedSessions func(fraction float64)) {
	limit := float64(limitBytes)
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), int64(collectorUsedShare*limit)))
	policy := sheddingPolicy{limit: limit}
	var collectionCount uint64
	var collectionTime time.Time
	for interval := time.Duration(0); wait.Sleep(ctx, interval); {
		current := readUsage()
		if current.collectionCount != collectionCount {
			collectionCount, collectionTime = current.collectionCount, time.Now()
		}
		fraction := policy.getFraction(current)
		g.isShort.Store(fraction > 0 || current.liveBytes > refusalLiveShare*limit)
		if fraction > 0 {
			shedSessions(fraction)
			wait.Sleep(ctx, releaseDelay)
		}
		if fraction > 0 || g.IsShortOfMemory() && time.Since(collectionTime) > maxCollectionInterval {
			collectGarbage(ctx, limit)
		}
		seconds := (refusalLiveShare*limit - current.usedBytes) / maxGrowthPerCore / float64(min(runtime.GOMAXPROCS(0), maxAllocatingCores))
		interval = max(minCheckInterval, time.Duration(seconds*float64(time.Second)))
	}
}

// collectGarbage returns after a collection, or earlier if used memory grows in an emergency.
func collectGarbage(ctx context.Context, limit float64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	maxUsedBytes := max(emergencyUsedShare*limit, readUsage().usedBytes+minGrowthShare*limit)
	go func() {
		runtime.GC()
		cancel()
	}()
	for wait.Sleep(ctx, minCheckInterval) {
		if readUsage().usedBytes > maxUsedBytes {
			return
		}
	}
}

// sheddingPolicy decides how many sessions to close.
type sheddingPolicy struct {
	limit float64
	// lastFraction and lastLiveBytes are those of the last shedding in this shortage, or 0.
	lastFraction, lastLiveBytes float64
}

func (p *sheddingPolicy) getFraction(current usage) float64 {
	if current.usedBytes <= emergencyUsedShare*p.limit {
		if current.liveBytes <= sheddingLiveShare*p.limit {
			*p = sheddingPolicy{limit: p.limit}
			return 0
		}
		if current.liveBytes < p.lastLiveBytes+minGrowthShare*p.limit { // The table or the cache may hold it.
			p.lastFraction = 0
			return 0
		}
	}
	p.lastFraction, p.lastLiveBytes = min(max(2*p.lastFraction, firstSheddingFraction), maxSheddingFraction), current.liveBytes
	return p.lastFraction
}
