package cpuload

import (
	"bytes"
	"strconv"
	"time"
)

const (
	// maxSaturatedIdleShare is the idle time of processors that are saturated. Their run queues are uneven, so some idle while others have a backlog.
	maxSaturatedIdleShare = 0.25
	// readingInterval is the least time that a result covers. Every relay of a saturated host pays for its own readings.
	readingInterval = 400 * time.Millisecond
	// queryTimeout is how long readings continue after the last query. It outlasts the wait of a starved relay for a processor.
	queryTimeout = 3 * time.Second
)

// SaturationMeter tells a run queue from time that a hypervisor or a CPU quota has taken, which delays a process alike.
// It reads the processors' times only while it is queried. The zero value is ready to use. It is not safe for concurrent use.
type SaturationMeter struct {
	previous                       processorTimes
	updatedAt, readAt, activeUntil time.Duration
	hasReading, isSaturated        bool // Since the meter last became active.
}

// processorTimes are sums over processors, in the kernel's ticks.
type processorTimes struct{ idleTicks, totalTicks int64 }

// IsSaturated reports whether the processors on which this process may run were saturated between the last two readings, or the
// system does not tell. It makes no system call. After queryTimeout without a query it reports false until there are two new readings.
func (m *SaturationMeter) IsSaturated() bool {
	m.activeUntil = m.updatedAt + queryTimeout
	return m.isSaturated
}

// UpdateReading precedes each query, and takes a reading if one is due. now is a monotonic time that is not negative.
func (m *SaturationMeter) UpdateReading(now time.Duration) { m.updateFrom(readProcessorTimes, now) }

func (m *SaturationMeter) updateFrom(readTimes func() processorTimes, now time.Duration) {
	if m.updatedAt = now; now >= m.activeUntil {
		m.hasReading, m.isSaturated = false, false
	} else if !m.hasReading || now-m.readAt >= readingInterval {
		times := readTimes()
		idleTicks, totalTicks := times.idleTicks-m.previous.idleTicks, times.totalTicks-m.previous.totalTicks
		m.isSaturated = m.hasReading && float64(idleTicks) <= maxSaturatedIdleShare*float64(totalTicks)
		m.previous, m.readAt, m.hasReading = times, now, true
	}
}

// parseProcessorTimes takes the text of /proc/stat.
func parseProcessorTimes(text []byte, isAllowed func(processor int) bool) (times processorTimes) {
	// The columns after the processor are user, nice, system, idle, iowait, irq, softirq and steal. Further ones repeat parts of these.
	const idleColumn, ioWaitColumn, columnCount = 3, 4, 8
	for line := range bytes.Lines(text) {
		line, isProcessor := bytes.CutPrefix(line, []byte("cpu"))
		if !isProcessor {
			break
		}
		number, columns, _ := bytes.Cut(line, []byte(" "))
		if len(number) == 0 || !isAllowed(int(parseDecimal(number))) {
			continue
		}
		for column, value := range bytes.Fields(columns) {
			if column == idleColumn || column == ioWaitColumn {
				times.idleTicks += parseDecimal(value)
			}
			if column < columnCount {
				times.totalTicks += parseDecimal(value)
			}
		}
	}
	return times
}

// parseDecimal returns 0 for invalid digits.
func parseDecimal(digits []byte) int64 {
	value, _ := strconv.ParseInt(string(digits), 10, 64)
	return value
}
