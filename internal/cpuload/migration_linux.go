package cpuload

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// leaveProcessor moves the calling thread to another of its processors, if it has one and the system permits that.
func leaveProcessor() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed unix.CPUSet
	processor, isKnown := getProcessor()
	if !isKnown || unix.SchedGetaffinity(0, &allowed) != nil {
		return
	}
	others := allowed
	if others.Clear(processor); unix.SchedSetaffinity(0, &others) == nil {
		_ = unix.SchedSetaffinity(0, &allowed)
	}
}

func getProcessor() (processor int, isKnown bool) {
	var index uint32
	_, _, errno := unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&index)), 0, 0)
	return int(index), errno == 0
}
