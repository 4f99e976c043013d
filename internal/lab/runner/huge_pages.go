//go:build linux

package runner

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

// The clients touch thousands of sessions in no order, and a TLB miss is expensive, most of all in a virtual
// machine. A kernel without transparent huge pages refuses the advice in this file. See journal/lab-observers.md.

// mapResidentMemory returns memory outside Go's heap whose use causes no page fault. unix.Munmap releases it.
func mapResidentMemory(byteCount int) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, max(byteCount, 1), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of memory: %w", byteCount, err)
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE)
	return memory, nil
}

// reserveHeap leaves byteCount of free, resident memory in Go's heap.
func reserveHeap(byteCount int) {
	memory := make([]byte, byteCount) // It begins at a page boundary.
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE)
	runtime.GC()
}
