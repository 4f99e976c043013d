package cpuload

import (
	"fmt"
	"strings"
)

// maxSaturatedIdleShare is the idle time of processors that are saturated. Their run queues are uneven, so some idle while others have a backlog.
const maxSaturatedIdleShare = 0.25

// SaturationMeter tells a run queue from time that a hypervisor or a CPU quota has taken, which delays a process alike.
// The zero value is ready to use. It is not safe for concurrent use.
type SaturationMeter struct{ previous processorTimes }

// processorTimes are sums over processors, in the kernel's ticks.
type processorTimes struct{ idleTicks, totalTicks int64 }

// MeasureSaturation reports whether the processors on which this process may run have been saturated since
// the last call. It reports true if the system does not tell.
func (m *SaturationMeter) MeasureSaturation() bool { return m.recordTimes(readProcessorTimes()) }

func (m *SaturationMeter) recordTimes(times processorTimes) (isSaturated bool) {
	idleTicks, totalTicks := times.idleTicks-m.previous.idleTicks, times.totalTicks-m.previous.totalTicks
	m.previous = times
	return float64(idleTicks) <= maxSaturatedIdleShare*float64(totalTicks)
}

// parseProcessorTimes takes the text of /proc/stat.
func parseProcessorTimes(text string, isAllowed func(processor int) bool) (times processorTimes) {
	for line := range strings.Lines(text) {
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		var processor int
		var user, nice, system, idle, ioWait, interrupts, softInterrupts, steal int64
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &processor, &user, &nice, &system, &idle, &ioWait, &interrupts, &softInterrupts, &steal)
		if err == nil && !strings.HasPrefix(line, "cpu ") && isAllowed(processor) {
			times.idleTicks += idle + ioWait
			times.totalTicks += user + nice + system + idle + ioWait + interrupts + softInterrupts + steal
		}
	}
	return times
}
