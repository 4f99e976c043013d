//go:build linux

package runner

import (
	"encoding/json"
	"os"
	"path/filepath"
)

// overhead describes how far the lab itself distorted one phase.
type overhead struct {
	Line                    int     `json:"line"` // Of the mark that starts the phase, or 0 for time 0.
	DurationSeconds         float64 `json:"duration_s"`
	Packets                 uint64  `json:"packets"`
	PacketBytes             uint64  `json:"packet_bytes"`
	LatenessP50Microseconds int64   `json:"lateness_p50_us"`
	LatenessP99Microseconds int64   `json:"lateness_p99_us"`
	LatenessMaxMicroseconds int64   `json:"lateness_max_us"`
	EmulatorKernelDrops     uint64  `json:"emulator_kernel_drops"`
	MachineSocketDrops      int64   `json:"machine_socket_drops"`
	EmulatorCPUSeconds      float64 `json:"emulator_cpu_s"`
	ClientCPUSeconds        float64 `json:"client_cpu_s"`
}

func computeOverhead(first, last *sample) overhead {
	lateness := last.network.Lateness
	lateness.SubtractSamples(&first.network.Lateness)
	result := overhead{
		Line:                    first.line,
		DurationSeconds:         (last.time - first.time).Seconds(),
		LatenessP50Microseconds: lateness.GetQuantile(0.5).Microseconds(),
		LatenessP99Microseconds: lateness.GetQuantile(0.99).Microseconds(),
		LatenessMaxMicroseconds: lateness.GetQuantile(1).Microseconds(),
		MachineSocketDrops:      last.socketDrops - first.socketDrops,
		EmulatorCPUSeconds:      (last.emulator.cpuTime - first.emulator.cpuTime).Seconds(),
		ClientCPUSeconds:        (last.lab.cpuTime - first.lab.cpuTime).Seconds(),
	}
	for linkIndex, directions := range last.network.Links {
		for endIndex, counters := range directions {
			earlier := first.network.Links[linkIndex][endIndex]
			result.Packets += counters.Packets - earlier.Packets
			result.PacketBytes += counters.Bytes - earlier.Bytes
			result.EmulatorKernelDrops += counters.ReceiveDrops + counters.SendDrops - earlier.ReceiveDrops - earlier.SendDrops
		}
	}
	return result
}

// writeOverhead writes the overhead of each phase, and prints that of the run from time 0.
func (r *run) writeOverhead() error {
	var phases []overhead
	for index, first := range r.samples[:len(r.samples)-1] {
		last := r.samples[len(r.samples)-1]
		if first.line == 0 {
			total := computeOverhead(first, last)
			r.progress.printLine("link emulator: %d packets, late by p50 %d µs, p99 %d µs, max %d µs; %d kernel drops; %.1f s of CPU (clients: %.1f s)",
				total.Packets, total.LatenessP50Microseconds, total.LatenessP99Microseconds, total.LatenessMaxMicroseconds,
				total.EmulatorKernelDrops, total.EmulatorCPUSeconds, total.ClientCPUSeconds)
		}
		if next := r.samples[index+1]; next.time > first.time {
			phases = append(phases, computeOverhead(first, next))
		}
	}
	content, err := json.MarshalIndent(phases, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.options.OutputDirectory, overheadFileName), append(content, '\n'), 0o644)
}
