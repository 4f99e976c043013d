//go:build linux

package runner

import (
	"context"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const (
	flushInterval     = 250 * time.Millisecond
	maxSkippedFlushes = 10
)

// recordList collects the records of one producer, so that producers share no lock.
type recordList struct {
	mutex        sync.Mutex // Guards the fields below.
	observations []history.Observation
	applied      []history.Applied
	events       []trace.Event
}

func (l *recordList) addObservation(observation history.Observation) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.observations = append(l.observations, observation)
}

// addApplied records that events are being issued now. Those without a line are not in the trace.
func (l *recordList) addApplied(events ...*trace.Event) { l.addAppliedAt(nil, events...) }

// addAppliedAt is addApplied with the value of history.Applied.Relay.
func (l *recordList) addAppliedAt(relay *int, events ...*trace.Event) {
	now := getTime()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, event := range events {
		if event.Line > 0 {
			l.applied = append(l.applied, history.Applied{Time: now, Line: event.Line, Relay: relay})
		} else {
			l.events = append(l.events, *event)
			l.events[len(l.events)-1].Time = now
		}
	}
}

// recorder keeps history records in memory and writes them between storms.
type recorder struct {
	writer  *history.Writer
	byRelay []recordList
	global  recordList // Link events, marks and the end.
}

// flushHistory writes all that has happened so far. Calls must not overlap.
func (r *run) flushHistory() error {
	for _, index := range r.plan.localRelays {
		r.relays[index].observer.decodeLog()
	}
	err := r.recorder.flushRecords(r.timeZero)
	if r.cluster != nil {
		r.cluster.flushedBytes.Store(r.recorder.writer.CountBytes())
	}
	return err
}

func (r *recorder) flushRecords(timeZero time.Duration) error {
	// Taking all lists before encoding any ends a lost host's history at one time for all its relays.
	taken := make([]recordList, len(r.byRelay)+1)
	for index := range taken {
		list := &r.global
		if index < len(r.byRelay) {
			list = &r.byRelay[index]
		}
		list.mutex.Lock()
		taken[index].observations, taken[index].applied, list.observations, list.applied = list.observations, list.applied, nil, nil
		taken[index].events, list.events = list.events, nil
		list.mutex.Unlock()
	}
	for index := range taken {
		for _, applied := range taken[index].applied {
			applied.Time -= timeZero
			r.writer.WriteApplied(applied)
		}
		for _, event := range taken[index].events {
			event.Time -= timeZero
			r.writer.WriteEvent(event)
		}
		for _, observation := range taken[index].observations {
			observation.Time -= timeZero
			r.writer.WriteObservation(index, observation)
		}
	}
	return r.writer.Flush()
}

// flushPeriodically skips up to maxSkippedFlushes flushes in a row during a burst. With
// several hosts it skips none, because the checker dates the loss of a host from its last line.
func (r *run) flushPeriodically(ctx context.Context) error {
	for skippedCount := 0; wait.Sleep(ctx, flushInterval); {
		if r.cluster == nil && skippedCount < maxSkippedFlushes && r.isInBurst.Load() {
			skippedCount++
			continue
		}
		skippedCount = 0
		if err := r.flushHistory(); err != nil {
			return err
		}
	}
	return nil
}
