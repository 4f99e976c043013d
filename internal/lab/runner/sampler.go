//go:build linux

package runner

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

const (
	// sampleLead is how long before a mark its sample is taken, since a storm usually starts with the mark.
	sampleLead        = 500 * time.Millisecond
	adminTimeout      = time.Second
	adminRequestLimit = 64
)

// sample holds the counters of everything on this host at one time.
type sample struct {
	line          int // Of the mark or end event, or 0 for time 0.
	time          time.Duration
	relays        []resourceUsage // Indexed like plan.localRelays.
	peers         [][]admin.Peer  // Indexed like the trace's relays; nil for one that did not answer.
	counts        []admin.Counts  // Indexed like peers; zero for a relay that did not answer.
	lab, emulator resourceUsage
	network       *netem.Statistics
	// socketDrops counts the receive buffer overflows of all UDP sockets of the machine.
	socketDrops int64
}

// takeSample reads /proc first, so that the admin requests add nothing to this sample's RSS.
func (r *run) takeSample(line int) error {
	taken := &sample{line: line, time: getTime(), peers: make([][]admin.Peer, len(r.relays)), emulator: r.network.process.readUsage()}
	taken.counts = make([]admin.Counts, len(r.relays))
	for _, index := range r.plan.localRelays {
		current := r.relays[index].current.Load()
		usage := current.readUsage()
		usage.cpuTime += current.earlierCPUTime
		taken.relays = append(taken.relays, usage)
	}
	var labErr, networkErr error
	taken.lab, labErr = readProcessUsage(os.Getpid())
	taken.network, networkErr = r.network.GetStatistics()
	taken.socketDrops = readSocketDrops()
	ctx, cancel := context.WithTimeout(r.ctx, adminTimeout)
	defer cancel()
	var requests errgroup.Group
	requests.SetLimit(adminRequestLimit)
	for _, index := range r.plan.localRelays {
		if current := r.relays[index].current.Load(); !current.isDown.Load() && !current.isPaused.Load() {
			requests.Go(func() error {
				// A relay that does not answer keeps the counters of its previous sample.
				var err error
				if taken.peers[index], err = r.options.Launchers[current.spec.Version].ListPeers(ctx, current.spec); err == nil {
					status, _ := admin.Client{Address: current.spec.AdminAddress.String()}.GetStatus(ctx)
					taken.counts[index] = status.Counts
				}
				return nil
			})
		}
	}
	r.plan.collectBeforePhase()
	r.samples = append(r.samples, taken)
	return errors.Join(labErr, networkErr, requests.Wait())
}

// sampleMarks takes a sample ahead of each mark in events.
func (r *run) sampleMarks(ctx context.Context, events []*trace.Event) error {
	var previousTime time.Duration
	for _, event := range events {
		if event.Type != trace.Mark {
			continue
		}
		if event.Time == previousTime {
			r.repeatSample(event.Line)
			continue
		}
		if !sleepUntil(ctx, r.timeZero+event.Time-min(sampleLead, (event.Time-previousTime)/2)) {
			return context.Cause(ctx)
		}
		if err := r.takeSample(event.Line); err != nil {
			return err
		}
		previousTime = event.Time
	}
	return nil
}

func (r *run) repeatSample(line int) {
	repeated := *r.samples[len(r.samples)-1]
	repeated.line = line
	r.samples = append(r.samples, &repeated)
}

func (r *run) writeSamples(writer *history.MeasurementWriter) {
	sent := make([][2]admin.Traffic, len(r.network.links))
	for _, taken := range r.samples {
		microseconds := (taken.time - r.timeZero).Microseconds()
		writeUsage := func(name string, usage resourceUsage, counts admin.Counts) {
			writer.WriteMeasurement(history.Measurement{Resources: &history.ResourceSample{
				Line: taken.line, TimeMicroseconds: microseconds, Relay: name, CPUSeconds: usage.cpuTime.Seconds(), RSSBytes: usage.rssBytes,
				GoroutineCount: counts.Goroutines, TableSize: counts.TableRecords,
			}})
		}
		writeUsage("", resourceUsage{taken.lab.cpuTime + taken.emulator.cpuTime, taken.lab.rssBytes + taken.emulator.rssBytes}, admin.Counts{})
		for position, index := range r.plan.localRelays {
			writeUsage(r.plan.Relays[index].Name, taken.relays[position], taken.counts[index])
		}
		for linkIndex, link := range r.network.links {
			for endIndex, ends := range [][2]int{{link.A, link.B}, {link.B, link.A}} {
				if !r.plan.isLocal(ends[0]) {
					continue
				}
				traffic, counters := &sent[linkIndex][endIndex], taken.network.Links[linkIndex][endIndex]
				for _, peer := range taken.peers[ends[0]] {
					if peer.Name == r.plan.relayNames[ends[1]] {
						*traffic = peer.Sent
					}
				}
				writer.WriteMeasurement(history.Measurement{Link: &history.LinkSample{
					Line: taken.line, TimeMicroseconds: microseconds, From: r.plan.Relays[ends[0]].Name, To: r.plan.Relays[ends[1]].Name,
					Messages: int64(traffic.AnnounceMessages), MessageBytes: int64(traffic.StreamBytes),
					Packets: int64(counters.Packets), PacketBytes: int64(counters.Bytes), DroppedPackets: int64(counters.LostPackets + counters.QueueDrops),
				}})
			}
		}
	}
}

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
