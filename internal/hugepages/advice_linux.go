package hugepages

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxHeapDistanceBytes separates the mappings of Go's heap, which are adjacent, from all others.
const maxHeapDistanceBytes = 64 << 30

// MoveHeap applies to the part of Go's heap that is mapped now. A kernel without transparent huge pages refuses the advice.
func MoveHeap() {
	mappings, _ := os.ReadFile("/proc/self/maps")
	heapAddress := uintptr(unsafe.Pointer(unsafe.SliceData(mappings)))
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		var permissions string
		_, _ = fmt.Sscanf(line, "%x-%x %s", &start, &end, &permissions)
		if permissions == "rw-p" && uint64(max(start, heapAddress)-min(start, heapAddress)) < maxHeapDistanceBytes {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE)
		}
	}
}

// isDisabledByParent reports whether the process has inherited PR_SET_THP_DISABLE.
var isDisabledByParent = sync.OnceValue(func() bool {
	value, err := unix.PrctlRetInt(unix.PR_GET_THP_DISABLE, 0, 0, 0, 0)
	return err != nil || value != 0
})

// SetSuspended sets whether fresh memory gets small pages. The process keeps the huge pages that it has.
func SetSuspended(isSuspended bool) {
	var value uintptr
	if isSuspended {
		value = 1
	}
	if !isDisabledByParent() {
		_ = unix.Prctl(unix.PR_SET_THP_DISABLE, value, 0, 0, 0)
	}
}
