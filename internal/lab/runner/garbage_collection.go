//go:build linux

package runner

import (
	"runtime"
	"runtime/debug"

	"github.com/relaymesh/relaymesh/internal/hugepages"
)

const (
	// maxCollectedSubscriptions is the number of subscriptions that one collection scans in about 0.5 s of CPU time.
	maxCollectedSubscriptions = 10_000
	// largeHeapCollectionPercent applies above it, where a collection takes the cores from the relays for most of a second.
	largeHeapCollectionPercent = 400
)

func (p *plan) hasLargeHeap() bool {
	return p.subscriptionCount+p.peakDedicatedCount > maxCollectedSubscriptions
}

// configureCollector sets the lab's collection target, and returns the function that restores it. A large heap
// is made resident first: on a busy host, its page faults and collections stop all clients for longer than a lease.
func (p *plan) configureCollector() (restore func()) {
	if !p.hasLargeHeap() {
		return func() {}
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	heapBytes := p.subscriptionCount*subscriptionBytes/4 + (p.peakDedicatedCount+p.dedicatedSubscriberCount)*connectionBytes/2
	previousPercent, previousLimit := debug.SetGCPercent(-1), debug.SetMemoryLimit(int64(memory.Sys)+labBytes+int64(heapBytes+heapBytes/4))
	reserveHeap(heapBytes)
	// The next collection restores a target, since a live heap near the limit would be collected continuously.
	cleanup := runtime.AddCleanup(new(*int), func(limit int64) {
		debug.SetGCPercent(largeHeapCollectionPercent)
		debug.SetMemoryLimit(limit)
	}, previousLimit)
	return func() {
		cleanup.Stop()
		debug.SetGCPercent(previousPercent)
		debug.SetMemoryLimit(previousLimit)
	}
}

// collectBeforePhase makes a collection in the first moments of the next phase unlikely, and moves the heap to huge pages.
func (p *plan) collectBeforePhase() {
	if !p.hasLargeHeap() {
		runtime.GC()
		hugepages.MoveHeap()
	}
}
