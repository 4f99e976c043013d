package eventfeed

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/events"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// Values of events.Event.Type that only a Follower outputs.
const (
	// TypeDisconnected says that no relay serves the stream, so the broadcasts may be out of date until TypeConnected.
	TypeDisconnected = "disconnected"
	TypeConnected    = "connected"
)

const (
	// streamCount leaves two relays that check each other while the third is replaced.
	streamCount = 3
	retryDelay  = 250 * time.Millisecond
	// probeInterval lets the follower replace an isolated relay before the leases there expire.
	probeInterval  = time.Second
	reviewInterval = 50 * time.Millisecond
	// readBufferBytes exceeds the longest line, whose name can have 6 KiB with its escapes.
	readBufferBytes = 64 << 10
)

var errReplaced = errors.New("other relays are ready")

// Follower reads the streams of up to streamCount relays at once, so that it depends on none of them.
type Follower struct {
	Relays *Selector
	// Prefix is that of events.Request.
	Prefix string
	Logger *slog.Logger
	// Output may block. It must return once the context of FollowEvents has ended.
	Output func(events.Event)

	backlog *backlog
	tasks   sync.WaitGroup
	// changed wakes FollowEvents when the set of streams needs a review.
	changed chan struct{}

	mutex     sync.Mutex // Guards the fields below, and each stream.
	directory *directory
	// failedAddresses are the relays that have answered a probe but sent no event. The latest is last.
	failedAddresses []string
	// lostOriginID is stream.disputedOriginID of the latest stream that was lost.
	lostOriginID uint64
	// startError is the failure of a stream before any event of any stream.
	startError               error
	hasEvent, isDisconnected bool
}

// FollowEvents returns when ctx ends, or with an error if no relay serves a stream at first.
func (f *Follower) FollowEvents(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer f.tasks.Wait()
	defer cancel()
	f.backlog, f.changed = newBacklog(maxBacklogLength), make(chan struct{}, 1)
	f.directory = newDirectory(f.backlog.addEvent)
	f.tasks.Go(func() { f.backlog.outputEvents(ctx, f.Output) })
	f.tasks.Go(func() {
		for wait.Sleep(ctx, reviewInterval) {
			f.runLocked(func() { f.directory.applyTimeouts(time.Now()) })
		}
	})
	for ctx.Err() == nil {
		delay, err := f.addStream(ctx)
		if err != nil && ctx.Err() == nil {
			return err
		}
		select {
		case <-f.changed:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return nil
}

func (f *Follower) runLocked(run func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	run()
}

// addStream opens a stream if one is needed, and returns the time until the next attempt.
func (f *Follower) addStream(ctx context.Context) (delay time.Duration, err error) {
	var request search
	var isNeeded bool
	f.runLocked(func() { request, isNeeded = f.planSearchLocked(); err = f.startError })
	if !isNeeded || err != nil {
		return retryDelay, err
	}
	found, err := f.Relays.selectRelay(ctx, request)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case err == nil && f.findPreviousLocked() != request.previous: // The last stream has closed during the search, and a snapshot would overtake its history.
		return 0, nil
	case err == nil:
		f.openStreamLocked(ctx, found)
		return retryDelay, nil
	case len(request.followed) > 0:
		return probeInterval, nil
	case !f.hasEvent:
		return 0, err
	case ctx.Err() == nil:
		f.reportDisconnectionLocked(err)
	}
	return retryDelay, nil
}

// findPreviousLocked returns the address of the closed stream that has the position, or an empty one.
func (f *Follower) findPreviousLocked() string {
	for _, s := range f.directory.streams {
		if !s.isOpen {
			return s.address
		}
	}
	return ""
}

// planSearchLocked also closes the streams that others have replaced.
func (f *Follower) planSearchLocked() (request search, isNeeded bool) {
	request = search{previous: f.findPreviousLocked(), failed: slices.Clone(f.failedAddresses), originID: f.lostOriginID}
	f.directory.expectedCount = min(streamCount, f.Relays.countCandidates())
	var replaceable []*stream
	healthyCount, countedCount, hasState := 0, 0, false
	for _, s := range f.directory.streams {
		if !s.isOpen {
			continue
		}
		request.followed, hasState = append(request.followed, s.address), hasState || s.isSynchronized() && !s.isResuming
		if !s.health.isHealthy() || s.isSynchronized() && !s.isTimely() {
			replaceable, request.originID = append(replaceable, s), cmp.Or(s.disputedOriginID, request.originID)
		} else if healthyCount++; s.isCounted {
			countedCount++
		}
	}
	if len(request.followed) > streamCount && len(replaceable) > 0 && healthyCount == countedCount {
		replaceable[0].cancel(errReplaced)
	} else if countedCount > streamCount {
		f.directory.streams[len(f.directory.streams)-1].cancel(errReplaced)
	}
	if !hasState { // The first snapshot, or the history of a stream that resumes, must not be overtaken by a relay that is no better.
		request.mustBeHealthy = len(request.followed) > 0
		return request, healthyCount == 0
	}
	request.mustBeHealthy = len(request.followed) >= streamCount
	return request, healthyCount < streamCount && len(request.followed) < 2*streamCount
}

func (f *Follower) openStreamLocked(ctx context.Context, found probe) {
	d := f.directory
	index := slices.IndexFunc(d.streams, func(s *stream) bool { return s.address == found.address })
	if index < 0 {
		index, d.streams = len(d.streams), append(d.streams, &stream{address: found.address})
	}
	s := d.streams[index]
	ctx, s.cancel = context.WithCancelCause(ctx)
	s.health, s.isOpen, s.hasEvent = found.health, true, false
	request, cancel := events.Request{Prefix: f.Prefix, Position: s.position, HasFastHeartbeats: true}, s.cancel
	f.tasks.Go(func() { f.trackHealth(ctx, s) })
	f.tasks.Go(func() {
		err := f.readStream(ctx, cancel, s, request)
		cancel(err)
		if err = context.Cause(ctx); !errors.Is(err, context.Canceled) {
			f.closeStream(s, err)
		}
	})
}

// trackHealth does not rely on the state in a heartbeat, in which a relay of version 0.4 can hide that it lacks the table.
func (f *Follower) trackHealth(ctx context.Context, s *stream) {
	for wait.Sleep(ctx, probeInterval) {
		if result := f.Relays.probeRelay(ctx, s.address); result.err == nil {
			f.runLocked(func() {
				if s.health != result.health {
					s.health = result.health
					sendSignal(f.changed)
				}
			})
		}
	}
}

func (f *Follower) readStream(ctx context.Context, cancel context.CancelCauseFunc, s *stream, request events.Request) error {
	silenceTimer := time.AfterFunc(silenceTimeout, func() { cancel(fmt.Errorf("no heartbeat for %v: %w", silenceTimeout, context.DeadlineExceeded)) })
	defer silenceTimer.Stop()
	body, err := f.Relays.NewClient(s.address).OpenEventStream(ctx, request)
	if err != nil {
		return err
	}
	defer body.Close()
	var batch []events.Event
	for reader := bufio.NewReaderSize(body, readBufferBytes); ; silenceTimer.Reset(silenceTimeout) {
		batch, err = readEvents(reader, batch[:0])
		silenceTimer.Stop()
		for index := range batch {
			if event := &batch[index]; event.Origin == "" && event.OriginID != 0 {
				event.Origin = f.Relays.findName(event.OriginID)
			}
		}
		f.runLocked(func() {
			for _, event := range batch {
				f.handleEventLocked(s, event)
			}
		})
		if err != nil {
			return err
		}
	}
}

// readEvents waits for one line, and appends its event and those of the further lines that have arrived. Streams that took the mutex for each event would mostly wait for it.
func readEvents(reader *bufio.Reader, batch []events.Event) ([]events.Event, error) {
	for {
		var event events.Event
		line, err := reader.ReadSlice('\n')
		if err == nil {
			err = json.Unmarshal(line, &event)
		}
		if err != nil {
			return batch, err
		}
		buffered, _ := reader.Peek(reader.Buffered())
		if batch = append(batch, event); bytes.IndexByte(buffered, '\n') < 0 {
			return batch, nil
		}
	}
}

func (f *Follower) handleEventLocked(s *stream, event events.Event) {
	if !s.hasEvent {
		f.hasEvent, f.failedAddresses = true, slices.DeleteFunc(f.failedAddresses, func(address string) bool { return address == s.address })
		f.Logger.Info("following events", "relay", event.Relay, "address", admin.RedactAddress(s.address), "state", event.State)
		if f.isDisconnected {
			f.isDisconnected = false
			f.backlog.addEvent(events.Event{Type: TypeConnected, Time: time.Now().UTC(), Relay: event.Relay, State: event.State})
		}
	}
	if f.directory.handleEvent(s, event, time.Now()); event.Type == events.TypeSnapshotEnd {
		sendSignal(f.changed)
	}
}

func (f *Follower) closeStream(s *stream, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.directory.closeStream(s, time.Now())
	f.lostOriginID = cmp.Or(s.disputedOriginID, f.lostOriginID)
	hasFailedBefore := slices.Contains(f.failedAddresses, s.address)
	if !s.hasEvent {
		f.failedAddresses = append(slices.DeleteFunc(f.failedAddresses, func(address string) bool { return address == s.address }), s.address)
	}
	switch {
	case errors.Is(err, errReplaced):
	case !f.hasEvent && !errors.Is(err, context.DeadlineExceeded):
		f.startError = err
	case s.hasEvent || !hasFailedBefore:
		f.Logger.Warn("the event stream ended", "address", admin.RedactAddress(s.address), "error", err)
	case !slices.ContainsFunc(f.directory.streams, func(other *stream) bool { return other.isOpen && other.hasEvent }):
		f.reportDisconnectionLocked(err)
	}
}

func (f *Follower) reportDisconnectionLocked(err error) {
	if !f.isDisconnected {
		f.isDisconnected = true
		f.Logger.Warn("no relay serves events", "error", err)
		f.backlog.addEvent(events.Event{Type: TypeDisconnected, Time: time.Now().UTC()})
	}
}
