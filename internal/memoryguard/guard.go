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
	// Above overrunUsedShare the guard tests whether a collection helps, so that it can shed before input has to wait.
	overrunUsedShare = 0.72
	// Above emergencyUsedShare the collector is not keeping up.
	emergencyUsedShare = 0.76
	// Heavy sessions are closed down to reliefShare, since each relief costs a collection.
	reliefShare = 0.4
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

// Guard watches the memory of the process.
type Guard struct {
	limit              float64
	shedHeavySessions  func(excessBytes int64) bool
	shedNewestSessions func(fraction float64, excessBytes int64)

	isShort atomic.Bool
	// checkTime is when IsInEmergency last set isInEmergency, in nanoseconds since startTime.
	checkTime     atomic.Int64
	isInEmergency atomic.Bool
	startTime     time.Time
}

// New returns a guard that does nothing unless limitBytes is positive. When memory is short, it calls shedHeavySessions,
// which reports whether it has closed sessions that held a good part of excessBytes. If there are none
// and live memory keeps growing or collections free too little, it calls shedNewestSessions with the fraction of the sessions to close.
// That closes none unless they hold a good part of excessBytes, which is 0 once the excess has lasted for maxCollectionInterval.
func New(limitBytes int64, shedHeavySessions func(excessBytes int64) bool, shedNewestSessions func(fraction float64, excessBytes int64)) *Guard {
	return &Guard{limit: float64(limitBytes), shedHeavySessions: shedHeavySessions, shedNewestSessions: shedNewestSessions, startTime: time.Now()}
}

// IsShortOfMemory reports whether new sessions must be refused.
func (g *Guard) IsShortOfMemory() bool { return g.isShort.Load() }

type usage struct{ usedBytes, liveBytes float64 }

func readUsage() usage {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	getValue := func(index int) float64 { return float64(samples[index].Value.Uint64()) }
	return usage{getValue(0) - getValue(1) - getValue(2), getValue(3) + getValue(4)}
}

// IsInEmergency reports whether input that can claim memory must wait. It is cheap enough for each packet.
func (g *Guard) IsInEmergency() bool {
	now, checkTime := int64(time.Since(g.startTime)), g.checkTime.Load()
	if g.limit > 0 && now-checkTime >= int64(minCheckInterval) && g.checkTime.CompareAndSwap(checkTime, now) {
		g.isInEmergency.Store(readUsage().usedBytes > emergencyUsedShare*g.limit)
	}
	return g.isInEmergency.Load()
}

// WaitForMemory returns when there is no emergency, or ctx is done.
func (g *Guard) WaitForMemory(ctx context.Context) {
	for g.IsInEmergency() {
		if !wait.Sleep(ctx, releaseDelay) {
			return
		}
	}
}

// WatchMemory lowers the collector's memory limit to a share of the guard's, and returns when ctx is done.
func (g *Guard) WatchMemory(ctx context.Context) {
	if g.limit <= 0 {
		return
	}
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), int64(collectorUsedShare*g.limit)))
	policy := sheddingPolicy{limit: g.limit}
	var collectionTime time.Time
	for interval := time.Duration(0); wait.Sleep(ctx, interval); {
		current := readUsage()
		isInEmergency := current.usedBytes > emergencyUsedShare*g.limit
		g.isShort.Store(isInEmergency || current.liveBytes > refusalLiveShare*g.limit)
		if isOverrun := current.usedBytes > overrunUsedShare*g.limit; !isOverrun && !g.IsShortOfMemory() {
			policy, collectionTime = sheddingPolicy{limit: g.limit}, time.Now()
		} else if isOverrun || policy.isSheddingDue(current.liveBytes) || time.Since(collectionTime) > maxCollectionInterval {
			g.handleShortage(ctx, &policy, current)
			collectionTime = time.Now()
		}
		seconds := (refusalLiveShare*g.limit - current.usedBytes) / maxGrowthPerCore / float64(min(runtime.GOMAXPROCS(0), maxAllocatingCores))
		interval = max(minCheckInterval, time.Duration(seconds*float64(time.Second)))
	}
}

// handleShortage closes sessions that hold little only if a collection confirms the need, and no others hold much.
func (g *Guard) handleShortage(ctx context.Context, policy *sheddingPolicy, current usage) {
	shedHeavySessions := func(heldBytes float64) bool {
		return heldBytes > sheddingLiveShare*g.limit && g.shedHeavySessions(int64(heldBytes-reliefShare*g.limit))
	}
	heldBytes := current.liveBytes
	if current.usedBytes > emergencyUsedShare*g.limit {
		heldBytes = current.usedBytes
	}
	if !shedHeavySessions(heldBytes) {
		runtime.GC()
		liveBytes := policy.getRetainedBytes(current, readUsage())
		if excessBytes := policy.getRecentExcess(liveBytes, time.Now()); !shedHeavySessions(liveBytes) {
			fraction := policy.getFraction(liveBytes)
			if fraction == 0 {
				return
			}
			g.shedNewestSessions(fraction, excessBytes)
		}
	}
	wait.Sleep(ctx, releaseDelay)
	runtime.GC()
}

// sheddingPolicy decides how many sessions to close.
type sheddingPolicy struct {
	limit float64
	// lastFraction and lastLiveBytes are those of the last shedding in this shortage, or 0.
	lastFraction, lastLiveBytes float64
	// futileCount is the number of consecutive collections after an overrun that have missed the collector's limit.
	futileCount int
	// excessTime is since when each collection has left too much, or the zero value.
	excessTime time.Time
}

// getRecentExcess returns 0 for a lasting excess. A burst of frames causes a short one, which closing small sessions does not reduce.
func (p *sheddingPolicy) getRecentExcess(liveBytes float64, now time.Time) int64 {
	switch {
	case liveBytes <= sheddingLiveShare*p.limit:
		p.excessTime = time.Time{}
	case p.excessTime.IsZero():
		p.excessTime = now
	case now.Sub(p.excessTime) >= maxCollectionInterval:
		return 0
	}
	return int64(liveBytes - reliefShare*p.limit)
}

// getRetainedBytes returns the memory that only shedding can free, given the usage before and after a collection. That is the
// live memory, unless collections cannot end an overrun: the rest is then fragmentation and metadata, not garbage.
func (p *sheddingPolicy) getRetainedBytes(before, after usage) float64 {
	if after.usedBytes <= collectorUsedShare*p.limit {
		p.futileCount = 0
	} else if before.usedBytes > overrunUsedShare*p.limit {
		if p.futileCount++; p.futileCount > 1 { // One collection keeps the garbage that is allocated while it runs.
			return before.usedBytes
		}
	}
	return after.liveBytes
}

// isSheddingDue is false while memory is stable after a shedding, since the table or the cache may hold it.
func (p *sheddingPolicy) isSheddingDue(liveBytes float64) bool {
	return liveBytes > sheddingLiveShare*p.limit && (liveBytes >= p.lastLiveBytes+minGrowthShare*p.limit || liveBytes > emergencyUsedShare*p.limit)
}

func (p *sheddingPolicy) getFraction(liveBytes float64) float64 {
	if !p.isSheddingDue(liveBytes) {
		p.lastFraction, p.lastLiveBytes = 0, min(p.lastLiveBytes, liveBytes)
		return 0
	}
	p.lastFraction, p.lastLiveBytes = min(max(2*p.lastFraction, firstSheddingFraction), maxSheddingFraction), liveBytes
	return p.lastFraction
}
