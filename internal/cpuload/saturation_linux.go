package cpuload

import (
	"sync"

	"golang.org/x/sys/unix"
)

// statFile stays open and keeps its buffer, so a reading is one read and no fresh memory.
var statFile struct {
	sync.Mutex
	descriptor int
	buffer     []byte
}

// readProcessorTimes returns zeros after an error.
func readProcessorTimes() processorTimes {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return processorTimes{}
	}
	f := &statFile
	f.Lock()
	defer f.Unlock()
	if f.buffer == nil {
		descriptor, err := unix.Open("/proc/stat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return processorTimes{}
		}
		f.descriptor, f.buffer = descriptor, make([]byte, unix.Getpagesize())
	}
	for {
		byteCount, err := unix.Pread(f.descriptor, f.buffer, 0)
		if err != nil {
			return processorTimes{}
		} else if byteCount < len(f.buffer) {
			return parseProcessorTimes(f.buffer[:byteCount], allowed.IsSet)
		}
		f.buffer = make([]byte, 2*len(f.buffer))
	}
}
