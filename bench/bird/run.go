//go:build linux

// Package bird runs a lab trace on BIRD 2 daemons, with one autonomous system per
// relay and one /32 prefix per name, and writes the same files as a lab run.
package bird

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/runner"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// quietPeriod is the time without updates that confirms convergence.
const quietPeriod = time.Second

// Options configure RunTrace.
type Options struct {
	Executable string
	// TracePath is read, and then rewritten with the times at which its events were issued.
	// history.jsonl and measurements.jsonl are written beside it.
	TracePath     string
	NiceIncrement int
}

// traceRun issues a trace's events, each instant once the mesh has converged after the previous one.
type traceRun struct {
	*mesh
	liveCount int
	timeZero  time.Duration
	applied   []history.Applied
	samples   []history.ResourceSample
}

// RunTrace runs a trace of publish, unpublish and mark events. It ignores link
// properties. The process must have been started with GetNamespaceAttributes.
func RunTrace(ctx context.Context, options Options) error {
	workload, err := trace.ReadFile(options.TracePath)
	if err != nil {
		return err
	}
	if err := configureNamespace(); err != nil {
		return fmt.Errorf("configure the network namespace: %w", err)
	}
	configDirectory, err := os.MkdirTemp("", "bird-") // Short, because the control sockets are in it.
	if err != nil {
		return err
	}
	defer os.RemoveAll(configDirectory)
	r := &traceRun{mesh: &mesh{workload: workload, daemons: runner.NewProcessGroup(options.NiceIncrement)}}
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	defer r.cancel(nil)
	if err = r.startDaemons(options.Executable, configDirectory); err == nil {
		err = r.issueEvents()
	}
	r.daemons.KillProcesses()
	r.receivers.Wait()
	if err != nil {
		return err
	}
	directory := filepath.Dir(options.TracePath)
	return errors.Join(trace.WriteFile(options.TracePath, workload), r.writeHistory(directory), r.writeMeasurements(directory))
}

func (r *traceRun) issueEvents() error {
	for events := r.workload.Events; len(events) > 0; {
		count := slices.IndexFunc(events, func(event trace.Event) bool { return event.Time != events[0].Time })
		if count < 0 {
			count = len(events)
		}
		if err := r.issueInstant(events[:count]); err != nil {
			return err
		}
		events = events[count:]
	}
	return nil
}

// issueInstant issues events, sets their Time to the actual one, and waits for convergence.
func (r *traceRun) issueInstant(events []trace.Event) error {
	isPreload := events[0].Time < 0
	eventsByRelay := make([][]*trace.Event, len(r.workload.Relays))
	for index := range events {
		switch event := &events[index]; event.Type {
		case trace.Mark, trace.End:
			fmt.Fprintf(os.Stderr, "[%6.1fs] %s %s\n", getTime().Seconds(), event.Type, event.Label)
			r.takeSample(event.Line)
			r.applied = append(r.applied, history.Applied{Time: getTime(), Line: event.Line})
		case trace.Publish, trace.Unpublish:
			eventsByRelay[event.Relay] = append(eventsByRelay[event.Relay], event)
		default:
			return fmt.Errorf("line %d: event type is %q, expected publish, unpublish, mark or end", event.Line, event.Type)
		}
	}
	issueTime := getTime()
	if err := r.sendUpdates(eventsByRelay); err != nil {
		return err
	}
	err := r.waitUntil(func() error {
		quietSince := getTime() - quietPeriod
		for index, observed := range r.observers {
			if issueTime > quietSince || !observed.hasConverged(r.liveCount, quietSince) {
				return fmt.Errorf("line %d: relay %q has not converged to %d prefixes", events[0].Line, r.workload.Relays[index].Name, r.liveCount)
			}
		}
		return nil
	})
	if isPreload {
		r.timeZero = getTime()
		return err
	}
	for index := range events {
		events[index].Time = (issueTime - r.timeZero).Truncate(time.Millisecond)
	}
	return err
}

// sendUpdates gives each origin its events in one write, concurrently with the others, as the lab does.
func (r *traceRun) sendUpdates(eventsByRelay [][]*trace.Event) error {
	var writes errgroup.Group
	for relay, events := range eventsByRelay {
		var withdrawn, announced []int32
		now := getTime()
		for _, event := range events {
			r.applied = append(r.applied, history.Applied{Time: now, Line: event.Line})
			if event.Type == trace.Publish {
				announced = append(announced, int32(event.Broadcast))
			} else {
				withdrawn = append(withdrawn, int32(event.Broadcast))
			}
		}
		r.liveCount += len(announced) - len(withdrawn)
		writes.Go(func() error {
			_, err := r.publishers[relay].Write(encodeUpdates(withdrawn, announced))
			return err
		})
	}
	return writes.Wait()
}

func (r *traceRun) takeSample(line int) {
	for index, relay := range r.workload.Relays {
		cpuTime, rssBytes := r.daemons.ReadUsage(index)
		r.samples = append(r.samples, history.ResourceSample{
			Line: line, TimeMicroseconds: getTime().Microseconds(), Relay: relay.Name, CPUSeconds: cpuTime.Seconds(), RSSBytes: rssBytes,
		})
	}
}

func (r *traceRun) writeHistory(directory string) error {
	file, err := os.Create(filepath.Join(directory, history.FileName))
	if err != nil {
		return err
	}
	writer := history.NewWriter(file, r.workload.Relays)
	for _, applied := range r.applied {
		applied.Time -= r.timeZero
		writer.WriteApplied(applied)
	}
	for index, observed := range r.observers {
		for _, observation := range observed.observations {
			observation.Time -= r.timeZero
			writer.WriteObservation(index, observation)
		}
	}
	return errors.Join(writer.Flush(), file.Close())
}

func (r *traceRun) writeMeasurements(directory string) error {
	var lines []history.Measurement
	for _, sample := range r.samples {
		sample.TimeMicroseconds -= r.timeZero.Microseconds()
		lines = append(lines, history.Measurement{Resources: &sample})
	}
	return history.WriteMeasurementFile(directory, lines)
}
