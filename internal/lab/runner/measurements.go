//go:build linux

package runner

import (
	"os"
	"runtime"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
)

func (r *run) writeMeasurements() error {
	lines := r.convertSamples()
	hostname, _ := os.Hostname() // Informational.
	metadata := &history.RunMetadata{
		Host: hostname, HostIndex: r.options.HostIndex, HostCount: r.options.getHostCount(), CoreCount: runtime.NumCPU(),
		DedicatedPublisherCount: r.plan.peakDedicatedCount, SubscribeSample: r.plan.subscribeSample, ClockErrorMicroseconds: r.clockError.Microseconds(),
		DelayGridMicroseconds: netem.TimerGrid.Microseconds(), FrameIntervalMicroseconds: r.options.Frames.Interval.Microseconds(),
	}
	for _, index := range r.plan.localRelays {
		lines = r.relays[index].subscribers.appendSummaries(lines, metadata)
	}
	return history.WriteMeasurementFile(r.options.OutputDirectory, append(lines, history.Measurement{Run: metadata}))
}

func (r *run) convertSamples() (lines []history.Measurement) {
	sent := make([][2]admin.Traffic, len(r.network.links))
	for _, taken := range r.samples {
		microseconds := (taken.time - r.timeZero).Microseconds()
		appendUsage := func(name string, usage resourceUsage, counts admin.Counts) {
			lines = append(lines, history.Measurement{Resources: &history.ResourceSample{
				Line: taken.line, TimeMicroseconds: microseconds, Relay: name, CPUSeconds: usage.cpuTime.Seconds(), RSSBytes: usage.rssBytes,
				GoroutineCount: counts.Goroutines, TableSize: counts.TableRecords,
			}})
		}
		appendUsage("", resourceUsage{taken.lab.cpuTime + taken.emulator.cpuTime, taken.lab.rssBytes + taken.emulator.rssBytes}, admin.Counts{})
		lines[len(lines)-1].Resources.EmulatorCPUSeconds = taken.emulator.cpuTime.Seconds()
		for position, index := range r.plan.localRelays {
			appendUsage(r.plan.Relays[index].Name, taken.relays[position], taken.counts[index])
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
				lines = append(lines, history.Measurement{Link: &history.LinkSample{
					Line: taken.line, TimeMicroseconds: microseconds, From: r.plan.Relays[ends[0]].Name, To: r.plan.Relays[ends[1]].Name,
					Messages: int64(traffic.AnnounceMessages), MessageBytes: int64(traffic.StreamBytes),
					Packets: int64(counters.Packets), PacketBytes: int64(counters.Bytes), DroppedPackets: int64(counters.LostPackets + counters.QueueDrops),
				}})
			}
		}
	}
	return lines
}
