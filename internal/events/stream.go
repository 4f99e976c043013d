package events

import (
	"context"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/wait"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// HeartbeatInterval lets a consumer leave a paused or isolated relay before the leases there expire.
	HeartbeatInterval = 500 * time.Millisecond
	// FastHeartbeatInterval lets a consumer of several relays tell a paused relay from one that keeps a lease, within the 5 s of an end.
	FastHeartbeatInterval = 100 * time.Millisecond
	// batchPause follows each batch. The stream thus takes a small part of a core from a storm, and still carries 100,000 events a second.
	batchPause = 4 * time.Millisecond
)

// Status describes the relay of a Feed.
type Status struct {
	Relay, State string
	// LacksNames is set while a snapshot could omit live broadcasts that the relay is about to learn.
	LacksNames bool
	// LacksTable is that of Event.
	LacksTable bool
	// Elapsed is the relay's clock at Time.
	Elapsed time.Duration
	Time    time.Time
	// Lag is for how long the relay can have kept names whose leases have expired. The log lacks those ends.
	Lag time.Duration
	// RelayNames has the names that the relay knows, by relay ID.
	RelayNames map[uint64]string
}

// Feed is a relay as one stream sees it.
type Feed interface {
	// GetLog returns the log, which gets every change until Close.
	GetLog() *Log
	GetStatus(ctx context.Context) (Status, error)
	// ListLive returns at least each announced publication under prefix whose name does not change during the call, once.
	ListLive(ctx context.Context, prefix string) ([]Record, error)
	Close()
}

// Request selects the events of a stream.
type Request struct {
	// Prefix is normalized, and matches whole segments.
	Prefix string
	// Position is that of the last event that the consumer has, or empty.
	Position string
	// HasFastHeartbeats selects FastHeartbeatInterval.
	HasFastHeartbeats bool
}

type stream struct {
	feed   Feed
	log    *Log
	prefix string
	write  func([]Event) error
	status Status
	batch  []Event
	// sequence is that of the next record, unless snapshotCause is set.
	sequence      uint64
	snapshotCause string
}

// ServeStream passes batches of events to write, which must not keep them, until that fails or ctx ends.
func ServeStream(ctx context.Context, feed Feed, request Request, write func([]Event) error) error {
	s := &stream{feed: feed, log: feed.GetLog(), prefix: request.Prefix, write: write}
	var isOwn bool
	if s.sequence, isOwn = s.log.parsePosition(request.Position); request.Position == "" {
		s.snapshotCause = CauseNoPosition
	} else if !isOwn {
		s.snapshotCause = CausePositionLost
	}
	heartbeats := time.NewTicker(HeartbeatInterval)
	defer heartbeats.Stop()
	if request.HasFastHeartbeats {
		heartbeats.Reset(FastHeartbeatInterval)
	}
	isReady := make(chan struct{})
	close(isReady)
	err := s.sendHeartbeat(ctx, true)
	for err == nil {
		var records []Record
		var wakeUp <-chan struct{}
		if s.snapshotCause == "" {
			if records, wakeUp = s.log.readRecords(s.sequence); records == nil && wakeUp == nil {
				s.snapshotCause = CausePositionLost
			}
		}
		if records != nil || s.snapshotCause != "" && !s.status.LacksNames && s.status.Lag < HeartbeatInterval {
			wakeUp = isReady
		}
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-heartbeats.C:
			err = s.sendHeartbeat(ctx, false)
		case <-wakeUp:
			if s.snapshotCause != "" {
				err = s.sendSnapshot(ctx)
			} else {
				err = s.sendChanges(ctx, records)
			}
		}
	}
	return err
}

func (s *stream) describeRelay(eventType string) Event {
	event := Event{Type: eventType, Time: s.status.Time.UTC(), Relay: s.status.Relay, State: s.status.State, LacksTable: s.status.LacksTable}
	if s.snapshotCause == "" {
		event.Position = s.log.formatPosition(s.sequence)
	}
	return event
}

// sendHeartbeat states the time up to which the stream is complete. The first heartbeat instead lets the consumer measure the relay's clock.
func (s *stream) sendHeartbeat(ctx context.Context, isFirst bool) (err error) {
	if s.status, err = s.feed.GetStatus(ctx); err != nil {
		return err
	}
	s.log.dropOldRecords(s.status.Elapsed)
	heartbeat := s.describeRelay(TypeHeartbeat)
	if !isFirst && s.snapshotCause == "" {
		lag := s.status.Lag
		if unsent, _ := s.log.readRecords(s.sequence); unsent != nil {
			lag = max(lag, s.status.Elapsed-unsent[0].Elapsed)
		}
		heartbeat.Time = heartbeat.Time.Add(-lag)
	}
	return s.write([]Event{heartbeat})
}

func (s *stream) describeRecord(record Record) Event {
	eventType, cause := DescribeChange(record.Change)
	return Event{
		Type: eventType, Name: record.Name, Cause: cause, Time: s.status.Time.Add(record.Elapsed - s.status.Elapsed).Truncate(time.Millisecond).UTC(),
		Origin: s.status.RelayNames[record.OriginID], OriginID: record.OriginID, PublicationID: record.ID, Run: record.Run,
	}
}

func (s *stream) sendChanges(ctx context.Context, records []Record) error {
	for _, record := range records {
		if s.sequence++; v1.HasPrefix(record.Name, s.prefix) {
			event := s.describeRecord(record)
			event.Position = s.log.formatPosition(s.sequence)
			s.batch = append(s.batch, event)
		}
	}
	return s.flushBatch(ctx)
}

func (s *stream) flushBatch(ctx context.Context) (err error) {
	if len(s.batch) > 0 {
		err = s.write(s.batch)
		clear(s.batch) // A name keeps a chunk of the table's memory alive.
		s.batch = s.batch[:0]
		wait.Sleep(ctx, batchPause)
	}
	return err
}

// sendSnapshot does nothing if the log overflows during the scan.
func (s *stream) sendSnapshot(ctx context.Context) error {
	live, isComplete, err := s.listLive(ctx)
	if !isComplete {
		return err
	}
	begin := s.describeRelay(TypeSnapshotBegin)
	begin.Cause = s.snapshotCause
	s.batch = append(s.batch, begin)
	for _, record := range live {
		event := s.describeRecord(record)
		event.Type, event.Cause, event.Time = TypeStart, CauseSnapshot, publisher.DecodeIDTime(record.ID, s.status.Time)
		if s.batch = append(s.batch, event); len(s.batch) == recordsPerChunk {
			if err := s.flushBatch(ctx); err != nil {
				return err
			}
		}
	}
	s.snapshotCause = ""
	s.batch = append(s.batch, s.describeRelay(TypeSnapshotEnd))
	return s.flushBatch(ctx)
}

// listLive returns the state at s.sequence, which it sets. The scan lets routing go on, so the log overrides it for each name that has changed meanwhile.
func (s *stream) listLive(ctx context.Context) (live []Record, isComplete bool, err error) {
	s.sequence = s.log.getNextSequence()
	if live, err = s.feed.ListLive(ctx, s.prefix); err != nil {
		return nil, false, err
	}
	latest := map[string]Record{}
	for endSequence := s.log.getNextSequence(); s.sequence < endSequence; {
		records, _ := s.log.readRecords(s.sequence)
		if records == nil {
			return nil, false, nil
		}
		for _, record := range records {
			latest[record.Name] = record
		}
		s.sequence += uint64(len(records))
	}
	live = slices.DeleteFunc(live, func(record Record) bool { return latest[record.Name].ID != 0 })
	for name, record := range latest {
		if !record.Change.IsEnd() && v1.HasPrefix(name, s.prefix) {
			live = append(live, record)
		}
	}
	return live, true, nil
}
