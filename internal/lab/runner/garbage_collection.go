//go:build linux

package runner

import (
	"runtime"
	"runtime/debug"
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

// configureCollector sets the lab's collection target, and returns the function that restores it.
func (p *plan) configureCollector() (restore func()) {
	if !p.hasLargeHeap() {
		return func() {}
	}
	previousPercent := debug.SetGCPercent(largeHeapCollectionPercent)
	return func() { debug.SetGCPercent(previousPercent) }
}

// collectBeforePhase makes a collection in the first moments of the next phase unlikely, and moves the heap to huge pages.
func (p *plan) collectBeforePhase() {
	if !p.hasLargeHeap() {
		runtime.GC()
		moveHeapToHugePages()
	}
}
