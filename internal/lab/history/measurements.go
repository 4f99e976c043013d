package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// Measurement is one line of measurements.jsonl. Exactly one field is set.
type Measurement struct {
	Run       *RunMetadata    `json:"run,omitempty"`
	Frames    *FrameSummary   `json:"frames,omitempty"`
	Resources *ResourceSample `json:"resources,omitempty"`
	Link      *LinkSample     `json:"link,omitempty"`
}

// RunMetadata describes one host's share of a run. It is written once, at the end.
type RunMetadata struct {
	Host      string `json:"host"`
	HostIndex int    `json:"host_index"`
	HostCount int    `json:"host_count"`
	CoreCount int    `json:"core_count"`
	// SubscriptionCount is the number of subscriptions that really existed, and
	// SubscriberSessionCount the number of sessions that carried them.
	SubscriptionCount      int     `json:"subscription_count"`
	SubscriberSessionCount int     `json:"subscriber_session_count"`
	SubscribeSample        float64 `json:"subscribe_sample"`
	// DedicatedSubscriberCount counts the subscribers that had a connection each, and DedicatedPublisherCount the most such publishers at one time.
	DedicatedSubscriberCount int `json:"dedicated_subscriber_count,omitempty"`
	DedicatedPublisherCount  int `json:"dedicated_publisher_count,omitempty"`
	// ClockErrorMicroseconds bounds the offset between this host's time 0 and the other hosts'.
	ClockErrorMicroseconds int64 `json:"clock_error_us"`
	// DelayGridMicroseconds is the granularity at which emulated links release packets.
	DelayGridMicroseconds int64 `json:"delay_grid_us"`
	// FrameIntervalMicroseconds is the time between a publisher's frames.
	FrameIntervalMicroseconds int64 `json:"frame_interval_us"`
}

// FrameSummary totals the frames of the subscribers of one applied subscribe event, over the whole run.
type FrameSummary struct {
	Line     int   `json:"line"` // of the subscribe event
	Received int64 `json:"received"`
	// Lost counts sequence numbers skipped between two received frames of one publisher.
	Lost       int64 `json:"lost"`
	Duplicated int64 `json:"duplicated"`
	// Corrupted counts the frames whose length or padding is not what a publisher writes.
	Corrupted int64 `json:"corrupted,omitempty"`
	// PublisherLines holds the distinct trace lines that the frames name as their publisher, in ascending order.
	PublisherLines []int `json:"publisher_lines,omitempty"`
	// LongestGapMicroseconds is the longest time between consecutive frames of one subscriber.
	LongestGapMicroseconds int64 `json:"longest_gap_us"`
	// Every subscriber had its first frame by FirstFrameMicroseconds, and its last at LastFrameMicroseconds
	// or later. Both are nil if a subscriber received none.
	FirstFrameMicroseconds *int64 `json:"first_frame_us,omitempty"`
	LastFrameMicroseconds  *int64 `json:"last_frame_us,omitempty"`
	// Gaps locates losses, duplicates and long silences in time.
	Gaps []FrameGap `json:"gaps,omitempty"`
	// Results is zero unless the subscribers use the Go package.
	Results ResultCounts `json:"results,omitzero"`
}

// ResultCounts counts what Subscribe has told its callers.
type ResultCounts struct {
	// Each report at the end of a publisher is in one of these. Incomplete is the result unknown or missing.
	Complete   int64 `json:"complete,omitempty"`
	Unverified int64 `json:"unverified,omitempty"`
	Skipped    int64 `json:"skipped,omitempty"`
	Incomplete int64 `json:"incomplete,omitempty"`
	// FalselyComplete is the result complete without a skip, although a frame between two received ones is absent.
	FalselyComplete int64 `json:"falsely_complete,omitempty"`
	// Errors and NilReturns count the calls that returned by themselves.
	Errors     int64 `json:"errors,omitempty"`
	NilReturns int64 `json:"nil_returns,omitempty"`
}

// AddCounts adds other to c.
func (c *ResultCounts) AddCounts(other ResultCounts) {
	c.Complete += other.Complete
	c.Unverified += other.Unverified
	c.Skipped += other.Skipped
	c.Incomplete += other.Incomplete
	c.FalselyComplete += other.FalselyComplete
	c.Errors += other.Errors
	c.NilReturns += other.NilReturns
}

// FrameGap is the interval between two consecutive frames of a subscriber, with the
// frames lost or duplicated in it, totalled over the subscribers that saw it.
type FrameGap struct {
	StartMicroseconds int64 `json:"start_us"`
	EndMicroseconds   int64 `json:"end_us"`
	Lost              int64 `json:"lost,omitempty"`
	Duplicated        int64 `json:"duplicated,omitempty"`
	// Restarts counts the Go viewers that were told of an end, an error or a new publication between two frames of one publisher.
	Restarts int64 `json:"restarts,omitempty"`
}

// ResourceSample describes one process at time 0, a mark or the end. Zero gauges were not sampled.
type ResourceSample struct {
	// Line is that of the mark or end event that caused the sample, or 0 for time 0.
	Line             int   `json:"line"`
	TimeMicroseconds int64 `json:"time_us"`
	// Relay is the relay's name, or empty for the runner itself (clients and link emulation).
	Relay string `json:"relay"`
	// CPUSeconds is cumulative from the launch of the run, over all processes that the relay has had.
	CPUSeconds float64 `json:"cpu_s"`
	// EmulatorCPUSeconds is the link emulator's part of the runner's CPUSeconds.
	EmulatorCPUSeconds float64 `json:"emulator_cpu_s,omitempty"`
	RSSBytes           int64   `json:"rss_bytes"`
	GoroutineCount     int     `json:"goroutine_count,omitempty"`
	TableSize          int     `json:"table_size,omitempty"`
}

// LinkSample holds the counters of the direction From -> To of a link at time 0, a mark or the end.
// They are cumulative from the launch of the run. A counter below its previous sample has restarted from 0.
type LinkSample struct {
	// Line is that of the mark or end event that caused the sample, or 0 for time 0.
	Line             int    `json:"line"`
	TimeMicroseconds int64  `json:"time_us"`
	From             string `json:"from"`
	To               string `json:"to"`
	// Messages and MessageBytes count routing messages, as the sending relay reports them.
	Messages     int64 `json:"messages"`
	MessageBytes int64 `json:"message_bytes"`
	// Packets and PacketBytes count all UDP datagrams offered to the link, media included.
	Packets        int64 `json:"packets"`
	PacketBytes    int64 `json:"packet_bytes"`
	DroppedPackets int64 `json:"dropped_packets"`
}

// Measurements holds the lines of one or more measurement files.
type Measurements struct {
	Runs      []RunMetadata
	Frames    []FrameSummary
	Resources []ResourceSample
	Links     []LinkSample
}

// WriteMeasurementFile writes lines to MeasurementsFileName in directory.
func WriteMeasurementFile(directory string, lines []Measurement) error {
	var content bytes.Buffer
	encoder := json.NewEncoder(&content)
	for _, line := range lines {
		if err := encoder.Encode(line); err != nil {
			return err
		}
	}
	return os.WriteFile(filepath.Join(directory, MeasurementsFileName), content.Bytes(), 0o644)
}

// ReadMeasurementFiles reads and merges measurement files. It returns an error for a truncated one.
func ReadMeasurementFiles(paths ...string) (*Measurements, error) {
	merged := &Measurements{}
	for _, path := range paths {
		if err := merged.mergeFile(path); err != nil {
			return nil, err
		}
	}
	return merged, nil
}

func (m *Measurements) mergeFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	// The lab writes the run record last. The BIRD benchmark writes only resource samples,
	// whereas the lab's link samples precede any resource sample from after time 0.
	hasRun, hasOnlyResources, lastSampleLine := false, true, 0
	for recordNumber := 1; ; recordNumber++ {
		var line Measurement
		switch err := decoder.Decode(&line); {
		case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
			if hasRun || errors.Is(err, io.EOF) && hasOnlyResources && lastSampleLine > 0 {
				return nil
			}
			return fmt.Errorf(`%s is truncated at record %d, expected a final record "run"`, path, recordNumber)
		case err != nil:
			return fmt.Errorf("%s: record %d: %w", path, recordNumber, err)
		case line.Run != nil:
			m.Runs, hasRun = append(m.Runs, *line.Run), true
		case line.Frames != nil:
			m.Frames = append(m.Frames, *line.Frames)
		case line.Resources != nil:
			m.Resources, lastSampleLine = append(m.Resources, *line.Resources), line.Resources.Line
		case line.Link != nil:
			m.Links = append(m.Links, *line.Link)
		}
		hasOnlyResources = hasOnlyResources && line.Resources != nil
	}
}
