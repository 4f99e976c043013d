// Package hugepages puts Go's heap on transparent huge pages, for which the runtime has no setting. A process that
// wakes for short turns begins each with a cold TLB, and a miss is expensive, most of all in a virtual machine.
// journal/packet-cost.md has the measurements.
package hugepages

import (
	"runtime"
	"runtime/debug"
)

const (
	// reservedBytes holds the heap of a relay with 40,000 names. The runtime prefers low addresses, so a larger heap uses it too.
	reservedBytes = 64 << 20
	// minLimitBytes bounds the resident memory that the runtime counts as released to a small share of a memory limit.
	minLimitBytes = 16 * reservedBytes
)

// ReserveHeap makes the present heap and its next reservedBytes use huge pages, if the process may use memoryLimitBytes.
// The reserved memory becomes resident only when it is used.
func ReserveHeap(memoryLimitBytes int64) {
	if memoryLimitBytes >= minLimitBytes {
		runtime.KeepAlive(make([]byte, reservedBytes))
		debug.FreeOSMemory()
		MoveHeap()
	}
}
