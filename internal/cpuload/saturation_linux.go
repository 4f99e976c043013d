package cpuload

import (
	"os"

	"golang.org/x/sys/unix"
)

// readProcessorTimes returns zeros after an error.
func readProcessorTimes() processorTimes {
	var allowed unix.CPUSet
	text, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return processorTimes{}
	}
	return parseProcessorTimes(string(text), allowed.IsSet)
}
