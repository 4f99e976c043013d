//go:build !linux

package hugepages

// MoveHeap does nothing on this system.
func MoveHeap() {}
