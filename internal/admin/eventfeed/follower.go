package eventfeed

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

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
	// silenceTimeout leaves time to get the ends of a lost relay's broadcasts from another one within their 5 s.
	silenceTimeout = 4 * events.HeartbeatInterval
	retryDelay     = 250 * time.Millisecond
)

var errBetterRelay = errors.New("another relay is ready")

// Follower reads the stream of one relay at a time.
type Follower struct {
	Relays *Selector
	// Prefix is that of events.Request.
	Prefix string
	Logger *slog.Logger
	// Output may block. The relay then keeps the events, or sends a snapshot.
	Output func(events.Event)

	directory         *directory
	address, position string
	// failedAddresses are the relays that have answered a probe but sent no event, since the last stream that had one. The latest is last.
	failedAddresses []string
	// hasEvent describes the latest stream.
	hasEvent, isDisconnected bool
}

// FollowEvents returns when ctx ends, or with an error if no relay serves a stream at first.
func (f *Follower) FollowEvents(ctx context.Context) error {
	f.directory = newDirectory(f.Output)
	for ctx.Err() == nil {
		address, err := f.Relays.selectRelay(ctx, f.address, f.failedAddresses, false)
		hasFailedBefore := slices.Contains(f.failedAddresses, address)
		if err == nil {
			if err = f.readStream(ctx, address); !f.hasEvent {
				f.failedAddresses = append(slices.DeleteFunc(f.failedAddresses, func(failed string) bool { return failed == address }), address)
			}
		}
		switch {
		case ctx.Err() != nil, errors.Is(err, errBetterRelay):
			continue
		case f.address == "" && !errors.Is(err, context.DeadlineExceeded):
			return err
		case address != "" && (f.hasEvent || !hasFailedBefore):
			f.Logger.Warn("the event stream ended", "address", admin.RedactAddress(address), "error", err)
		case !f.isDisconnected:
			f.isDisconnected = true
			f.Logger.Warn("no relay serves events", "error", err)
			f.Output(events.Event{Type: TypeDisconnected, Time: time.Now().UTC()})
		}
		wait.Sleep(ctx, retryDelay)
	}
	return nil
}

func (f *Follower) readStream(ctx context.Context, address string) error {
	f.hasEvent = false
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silenceTimer := time.AfterFunc(silenceTimeout, func() { cancel(fmt.Errorf("no heartbeat for %v: %w", silenceTimeout, context.DeadlineExceeded)) })
	defer silenceTimer.Stop()
	body, err := admin.Client{Address: address}.OpenEventStream(ctx, events.Request{Prefix: f.Prefix, Position: f.position})
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer body.Close()
	var isSearching atomic.Bool
	for decoder := json.NewDecoder(body); ; {
		var event events.Event
		err := decoder.Decode(&event)
		if silenceTimer.Stop(); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		if !f.hasEvent {
			f.handleConnection(address, event)
		}
		if event.Type == events.TypeHeartbeat && !isCurrent(admin.State(event.State)) && !isSearching.Swap(true) {
			go func() {
				if _, err := f.Relays.selectRelay(ctx, "", []string{address}, true); err == nil {
					cancel(errBetterRelay)
				}
				isSearching.Store(false)
			}()
		}
		if event.Origin == "" && event.OriginID != 0 {
			event.Origin = f.Relays.findName(event.OriginID)
		}
		// The directory ignores an incomplete snapshot, so the last position stays valid during one.
		f.position = cmp.Or(event.Position, f.position)
		f.directory.handleEvent(event, time.Now())
		silenceTimer.Reset(silenceTimeout)
	}
}

func (f *Follower) handleConnection(address string, first events.Event) {
	f.address, f.failedAddresses, f.hasEvent = address, nil, true
	f.Logger.Info("following events", "relay", first.Relay, "address", admin.RedactAddress(address), "state", first.State)
	if f.isDisconnected {
		f.isDisconnected = false
		f.Output(events.Event{Type: TypeConnected, Time: time.Now().UTC(), Relay: first.Relay, State: first.State})
	}
}
