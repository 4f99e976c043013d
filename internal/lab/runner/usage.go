//go:build linux

package runner

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

type resourceUsage struct {
	cpuTime  time.Duration
	rssBytes int64
}

func readProcessUsage(processID int) (resourceUsage, error) {
	// The process's CPU clock (clock_getcpuclockid) counts nanoseconds; /proc counts 10 ms ticks.
	var cpuTime unix.Timespec
	if err := unix.ClockGettime(int32(^processID<<3|2), &cpuTime); err != nil {
		return resourceUsage{}, err
	}
	var virtualPages, residentPages int64
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", processID))
	if err == nil {
		_, err = fmt.Sscan(string(content), &virtualPages, &residentPages)
	}
	return resourceUsage{time.Duration(cpuTime.Nano()), residentPages * int64(os.Getpagesize())}, err
}

// readSocketDrops returns the receive buffer overflows of all UDP sockets in the network namespace.
func readSocketDrops() (dropCount int64) {
	content, _ := os.ReadFile("/proc/net/snmp")
	_, table, _ := strings.Cut(string(content), "\nUdp:")
	header, values, _ := strings.Cut(table, "\nUdp:")
	if column := slices.Index(strings.Fields(header), "RcvbufErrors"); column >= 0 {
		_, _ = fmt.Sscan(strings.Fields(values)[column], &dropCount)
	}
	return dropCount
}
