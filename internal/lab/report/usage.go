package report

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

const bytesPerMiB = 1 << 20

// Subscribers totals the subscribers of the whole run.
type Subscribers struct {
	// InTrace counts the subscribers of all subscribe events, of which the fraction Sample was applied.
	InTrace int64   `json:"in_trace"`
	Sample  float64 `json:"sample"`
	// Subscriptions counts those that really existed, and Sessions the sessions that carried them.
	Subscriptions int `json:"subscriptions"`
	Sessions      int `json:"sessions"`
	// DedicatedSubscribers and DedicatedPublishers had a connection each. See history.RunMetadata.
	DedicatedSubscribers int   `json:"dedicated_subscribers"`
	DedicatedPublishers  int   `json:"dedicated_publishers"`
	ReceivedFrames       int64 `json:"received_frames"`
	LostFrames           int64 `json:"lost_frames"`
	DuplicatedFrames     int64 `json:"duplicated_frames"`
	// Results is zero unless the subscribers use the Go package.
	Results history.ResultCounts `json:"results,omitzero"`
}

// FrameGaps totals the gaps that ended in a phase. The subscribers of one event share a gap.
type FrameGaps struct {
	Count               int     `json:"count"`
	LongestMilliseconds float64 `json:"longest_ms"`
	LostFrames          int64   `json:"lost_frames"`
	DuplicatedFrames    int64   `json:"duplicated_frames"`
}

// Distribution describes one value per relay or per directed link.
type Distribution struct {
	Total  float64 `json:"total"`
	Mean   float64 `json:"mean"`
	Median float64 `json:"median"`
	Max    float64 `json:"max"`
}

// LinkUsage describes a phase's traffic per directed link. See history.LinkSample.
type LinkUsage struct {
	Messages       Distribution `json:"messages"`
	MessageBytes   Distribution `json:"message_bytes"`
	Packets        Distribution `json:"packets"`
	PacketBytes    Distribution `json:"packet_bytes"`
	DroppedPackets Distribution `json:"dropped_packets"`
}

// ResourceUsage describes a phase's CPU time, and the sizes at its end. "Lab" is the clients and the link emulator.
type ResourceUsage struct {
	RelayCPUSeconds    Distribution `json:"relay_cpu_s"`
	RelayRSSMiB        Distribution `json:"relay_rss_mib"` // Of the running relays.
	Goroutines         Distribution `json:"goroutines"`    // Of the relays that answered, like TableRecords.
	TableRecords       Distribution `json:"table_records"`
	LabCPUSeconds      float64      `json:"lab_cpu_s"`
	EmulatorCPUSeconds float64      `json:"emulator_cpu_s"` // Part of LabCPUSeconds.
	LabRSSMiB          float64      `json:"lab_rss_mib"`
	// RelayCores and LabCores are CPU time over elapsed time. The preload has neither.
	RelayCores float64 `json:"relay_cores,omitempty"`
	LabCores   float64 `json:"lab_cores,omitempty"`
}

func summarizeValues(values []float64) Distribution {
	if len(values) == 0 {
		return Distribution{}
	}
	slices.Sort(values)
	var total float64
	for _, value := range values {
		total += value
	}
	return Distribution{total, total / float64(len(values)), values[(len(values)-1)/2], values[len(values)-1]}
}

func (r *Report) summarizeFrames(measurements *history.Measurements) {
	r.Subscribers = &Subscribers{Sample: r.Hosts[0].SubscribeSample}
	for _, event := range r.workload.Events {
		if event.Type == trace.Subscribe {
			r.Subscribers.InTrace += int64(event.Count)
		}
	}
	for _, host := range r.Hosts {
		r.Subscribers.Subscriptions += host.SubscriptionCount
		r.Subscribers.Sessions += host.SubscriberSessionCount
		r.Subscribers.DedicatedSubscribers += host.DedicatedSubscriberCount
		r.Subscribers.DedicatedPublishers += host.DedicatedPublisherCount
	}
	for _, phase := range r.Phases {
		phase.FrameGaps = &FrameGaps{}
	}
	for _, summary := range measurements.Frames {
		r.Subscribers.ReceivedFrames += summary.Received
		r.Subscribers.LostFrames += summary.Lost
		r.Subscribers.DuplicatedFrames += summary.Duplicated
		r.Subscribers.Results.AddCounts(summary.Results)
		for _, gap := range summary.Gaps {
			gaps := r.Phases[r.findPhase(time.Duration(gap.EndMicroseconds)*time.Microsecond)].FrameGaps
			gaps.Count++
			gaps.LongestMilliseconds = max(gaps.LongestMilliseconds, float64(gap.EndMicroseconds-gap.StartMicroseconds)/1000)
			gaps.LostFrames += gap.Lost
			gaps.DuplicatedFrames += gap.Duplicated
		}
	}
}

func (r *Report) summarizeLinks(samples []history.LinkSample) {
	samplesByLine := map[int]map[[2]string]history.LinkSample{}
	for _, sample := range samples {
		if samplesByLine[sample.Line] == nil {
			samplesByLine[sample.Line] = map[[2]string]history.LinkSample{}
		}
		samplesByLine[sample.Line][[2]string{sample.From, sample.To}] = sample
	}
	for _, phase := range r.Phases {
		summarizeCounter := func(getCounter func(history.LinkSample) int64) Distribution {
			var increases []float64
			for direction, last := range samplesByLine[phase.lastLine] {
				increase := getCounter(last) - getCounter(samplesByLine[phase.firstLine][direction])
				if increase < 0 { // The counter restarted from 0.
					increase = getCounter(last)
				}
				increases = append(increases, float64(increase))
			}
			return summarizeValues(increases)
		}
		phase.Links = &LinkUsage{
			Messages:       summarizeCounter(func(sample history.LinkSample) int64 { return sample.Messages }),
			MessageBytes:   summarizeCounter(func(sample history.LinkSample) int64 { return sample.MessageBytes }),
			Packets:        summarizeCounter(func(sample history.LinkSample) int64 { return sample.Packets }),
			PacketBytes:    summarizeCounter(func(sample history.LinkSample) int64 { return sample.PacketBytes }),
			DroppedPackets: summarizeCounter(func(sample history.LinkSample) int64 { return sample.DroppedPackets }),
		}
	}
}

func (r *Report) summarizeResources(samples []history.ResourceSample) {
	// The samples of the lab, which each host has, are summed.
	samplesByLine, secondsByLine := map[int]map[string]history.ResourceSample{}, map[int]float64{}
	for _, sample := range samples {
		if samplesByLine[sample.Line] == nil {
			samplesByLine[sample.Line], secondsByLine[sample.Line] = map[string]history.ResourceSample{}, float64(sample.TimeMicroseconds)/1e6
		}
		sum := samplesByLine[sample.Line][sample.Relay]
		sample.CPUSeconds, sample.RSSBytes = sum.CPUSeconds+sample.CPUSeconds, sum.RSSBytes+sample.RSSBytes
		sample.EmulatorCPUSeconds += sum.EmulatorCPUSeconds
		samplesByLine[sample.Line][sample.Relay] = sample
	}
	for _, phase := range r.Phases {
		usage := &ResourceUsage{}
		var cpuSeconds, rssMiB, goroutineCounts, tableSizes []float64
		for relay, last := range samplesByLine[phase.lastLine] {
			increase, residentMiB := last.CPUSeconds-samplesByLine[phase.firstLine][relay].CPUSeconds, float64(last.RSSBytes)/bytesPerMiB
			if relay == "" {
				usage.LabCPUSeconds, usage.LabRSSMiB = increase, residentMiB
				usage.EmulatorCPUSeconds = last.EmulatorCPUSeconds - samplesByLine[phase.firstLine][relay].EmulatorCPUSeconds
				continue
			}
			if cpuSeconds = append(cpuSeconds, increase); residentMiB > 0 {
				rssMiB = append(rssMiB, residentMiB)
			}
			if last.GoroutineCount > 0 {
				goroutineCounts, tableSizes = append(goroutineCounts, float64(last.GoroutineCount)), append(tableSizes, float64(last.TableSize))
			}
		}
		usage.RelayCPUSeconds, usage.RelayRSSMiB = summarizeValues(cpuSeconds), summarizeValues(rssMiB)
		usage.Goroutines, usage.TableRecords = summarizeValues(goroutineCounts), summarizeValues(tableSizes)
		if elapsed := secondsByLine[phase.lastLine] - secondsByLine[phase.firstLine]; phase.firstLine != launchLine && elapsed > 0 {
			usage.RelayCores, usage.LabCores = usage.RelayCPUSeconds.Total/elapsed, usage.LabCPUSeconds/elapsed
		}
		phase.Resources = usage
	}
}
