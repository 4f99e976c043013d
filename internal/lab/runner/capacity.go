//go:build linux

package runner

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// capacity is what a run needs, or what the machine has left.
type capacity struct {
	memoryBytes     int64
	coreCount       int64
	threadCount     int64
	descriptorCount int64 // Of the process that needs the most.
}

// Costs per item, for estimateDemand.
const (
	labBytes             = 100 << 20
	relayBytes           = 16 << 20              // An idle relay and its clients.
	bytesPerRelayAndName = 400 + logBytesPerName // A table entry, and the packets and history that carry it.
	subscriptionBytes    = 64 << 10              // At the relay and in the lab.
	connectionBytes      = 256 << 10             // At the relay and in the lab.
	relaysPerCore        = 100                   // Heartbeats alone would saturate a core with many more.
	threadsPerRelay      = 8                     // Including the one that waits for it.
	descriptorsPerRelay  = 6
	linkEndsPerSocket    = 6 // With the kernel's default net.core.rmem_max; more with a higher one.
)

func estimateDemand(hostPlan *plan) capacity {
	relayCount := int64(len(hostPlan.localRelays))
	connectionCount := int64(hostPlan.peakDedicatedCount + hostPlan.dedicatedSubscriberCount)
	return capacity{
		memoryBytes: labBytes + relayCount*(relayBytes+int64(hostPlan.peakNameCount)*bytesPerRelayAndName) +
			int64(hostPlan.subscriptionCount)*subscriptionBytes + connectionCount*connectionBytes,
		coreCount:       (relayCount + relaysPerCore - 1) / relaysPerCore,
		threadCount:     100 + relayCount*threadsPerRelay,
		descriptorCount: 100 + max(int64(hostPlan.linkEndCount)/linkEndsPerSocket, relayCount*descriptorsPerRelay+connectionCount),
	}
}

// checkCapacity returns an error that names each resource of which demand exceeds available.
func checkCapacity(demand, available capacity) error {
	var shortages []string
	if demand.memoryBytes > available.memoryBytes {
		shortages = append(shortages, fmt.Sprintf("about %d MiB of memory, but %d MiB are available", demand.memoryBytes>>20, available.memoryBytes>>20))
	}
	if demand.coreCount > available.coreCount {
		shortages = append(shortages, fmt.Sprintf("at least %d cores, but %d are available", demand.coreCount, available.coreCount))
	}
	if demand.threadCount > available.threadCount {
		shortages = append(shortages, fmt.Sprintf("about %d threads, but kernel.pid_max, ulimit -u and the cgroup's pids.max leave %d", demand.threadCount, available.threadCount))
	}
	if demand.descriptorCount > available.descriptorCount {
		shortages = append(shortages, fmt.Sprintf("about %d file descriptors, but ulimit -Hn is %d", demand.descriptorCount, available.descriptorCount))
	}
	if len(shortages) == 0 {
		return nil
	}
	return fmt.Errorf("the run does not fit this machine: it needs %s; use fewer relays or names, a lower --subscribe-sample, or --hosts",
		strings.Join(shortages, "; and "))
}

func readAvailableCapacity() (capacity, error) {
	var descriptors, processes unix.Rlimit
	var system unix.Sysinfo_t
	if err := errors.Join(unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors), unix.Getrlimit(unix.RLIMIT_NPROC, &processes), unix.Sysinfo(&system)); err != nil {
		return capacity{}, fmt.Errorf("read resource limits: %w", err)
	}
	available := capacity{
		memoryBytes:     readNumber("/proc/meminfo", "MemAvailable:", noLimit>>10) << 10,
		coreCount:       int64(runtime.NumCPU()),
		threadCount:     min(readNumber("/proc/sys/kernel/pid_max", "", noLimit)-int64(system.Procs), int64(min(processes.Cur, noLimit))),
		descriptorCount: int64(min(descriptors.Max, noLimit)),
	}
	membership, _ := os.ReadFile("/proc/self/cgroup") // Without cgroup v2, no limit applies.
	_, group, _ := strings.Cut(string(membership), "0::")
	for directory := filepath.Join("/sys/fs/cgroup", strings.TrimSpace(group)); strings.HasPrefix(directory, "/sys/fs/cgroup"); directory = filepath.Dir(directory) {
		available.memoryBytes = min(available.memoryBytes, readNumber(directory+"/memory.max", "", noLimit)-readNumber(directory+"/memory.stat", "anon ", 0))
		available.threadCount = min(available.threadCount, readNumber(directory+"/pids.max", "", noLimit)-readNumber(directory+"/pids.current", "", 0))
	}
	return available, nil
}

const noLimit = math.MaxInt64

// readNumber returns the integer that follows the first label in a file, or fallback.
func readNumber(path, label string, fallback int64) int64 {
	content, _ := os.ReadFile(path)
	_, rest, _ := strings.Cut(string(content), label)
	number := fallback
	_, _ = fmt.Sscan(rest, &number)
	return number
}
