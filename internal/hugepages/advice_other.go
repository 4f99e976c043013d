//go:build !linux

package hugepages

// MoveHeap does nothing on this system.
func MoveHeap() {}

// SetSuspended does nothing on this system.
func SetSuspended(bool) {}
