package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Event is the start or the end of a broadcast. For one name they alternate.
type Event struct {
	Name          string // The whole name, with the prefix.
	IsActive      bool   // False for an end.
	PublicationID uint64
}

// Watch calls handleEvents with the broadcasts under prefix and then with each
// change, until ctx is done or the client stops. A prefix matches whole segments,
// and "" matches every name. The calls are sequential, the slice is valid during
// the call only, and the result is never nil.
//
// A publication that a relay has ended never starts again after its publisher has
// left. One that became unreachable does when it is reachable again, or 8 s after
// its end if the client reconnects within 5 s of it. A reconnection within 2 s causes
// no event for a publication that is still there. Any other ends within 5 s of the
// failed relay's last packet, and starts again if the next relay shows it.
func (c *Client) Watch(ctx context.Context, prefix string, handleEvents func(events []Event)) error {
	prefix = v1.NormalizePath(prefix)
	if err := v1.CheckPath(prefix); err != nil {
		return err
	}
	c.mutex.Lock()
	v := c.startViewLocked(prefix, handleEvents)
	c.mutex.Unlock()
	defer v.release()
	defer v.removeHandler()
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-v.ctx.Done():
		return context.Cause(v.ctx)
	}
}

// view is the set of live broadcasts under a prefix. It has one announce stream
// at a time, and serves one Watch call and any number of Subscribe calls.
type view struct {
	client *Client
	prefix string
	ctx    context.Context
	cancel context.CancelCauseFunc

	entries        map[string]entry
	lostEnds       tombstoneMap[lostEnd]
	referenceCount int

	// deliveryMutex orders the batches of events. It is taken before Client.mutex.
	deliveryMutex sync.Mutex
	handleEvents  func([]Event)
	events        []Event
}

// announceStream identifies one announce stream of a view.
type announceStream struct {
	session    *moqclient.Session
	heldStarts map[string]*time.Timer // By name. Guarded by Client.mutex.
}

// entry is a live broadcast.
type entry struct {
	publicationID uint64
	source        *announceStream // The latest stream that announced it.
}

func (c *Client) startViewLocked(prefix string, handleEvents func([]Event)) *view {
	v := &view{client: c, prefix: prefix, entries: map[string]entry{}, referenceCount: 1, handleEvents: handleEvents}
	v.ctx, v.cancel = context.WithCancelCause(c.ctx)
	c.views[v] = struct{}{}
	go v.followAnnouncements()
	return v
}

func (v *view) release() {
	v.client.mutex.Lock()
	defer v.client.mutex.Unlock()
	if v.referenceCount--; v.referenceCount == 0 {
		delete(v.client.views, v)
		v.cancel(context.Canceled)
	}
}

func (v *view) removeHandler() {
	v.deliveryMutex.Lock()
	defer v.deliveryMutex.Unlock()
	v.handleEvents = nil
}

func (v *view) followAnnouncements() {
	for v.ctx.Err() == nil {
		session, sessionChange := v.client.getSession()
		source := &announceStream{session: session, heldStarts: map[string]*time.Timer{}}
		err := session.Watch(v.ctx, v.prefix, func(batch []v1.Announce) { v.applyBatch(source, batch) })
		v.changeEntries(func() { clear(source.heldStarts) })
		reset, hasCode := errors.AsType[*transport.Error](err)
		if hasCode && !reset.IsSession && (reset.Code == transport.CodeUnauthorized || reset.Code == transport.CodeLimitExceeded) {
			v.cancel(translateError(err))
		}
		// Nothing marks the end of the next stream's initial set, so a timer ends what it does not repeat.
		time.AfterFunc(reconnectGrace, func() { v.expireEntries(source) })
		select {
		case <-sessionChange:
		case <-time.After(maxRetryDelay): // The stream may have failed alone.
		case <-v.ctx.Done():
		}
	}
}

// changeEntries runs change with Client.mutex held, and then delivers the events that it caused.
func (v *view) changeEntries(change func()) {
	v.deliveryMutex.Lock()
	defer v.deliveryMutex.Unlock()
	v.events = v.events[:0]
	v.client.mutex.Lock()
	change()
	v.client.mutex.Unlock()
	if len(v.events) > 0 && v.handleEvents != nil {
		v.handleEvents(v.events)
	}
}

func (v *view) applyBatch(source *announceStream, batch []v1.Announce) {
	now := time.Now()
	v.changeEntries(func() {
		for index := range batch {
			message := &batch[index]
			key := publicationKey{name: v1.JoinPath(v.prefix, string(message.Suffix))}
			if len(message.Hops) > 0 {
				key.id = message.Hops[0]
			}
			delete(source.heldStarts, key.name)
			if !message.Active {
				v.recordEndLocked(source, key, now)
			}
			if message.Active && !v.client.tombstones.hasKey(key) && !v.holdStartLocked(source, key, now) {
				v.showEntryLocked(key.name, entry{publicationID: key.id, source: source})
			} else {
				v.removeEntryLocked(key.name)
			}
		}
	})
}

// recordEndLocked takes an ID in key for a departure. An end without one is a lost route or a takeover.
func (v *view) recordEndLocked(source *announceStream, key publicationKey, now time.Time) {
	if key.id != 0 {
		v.client.tombstones.addKey(key, now)
	} else if current, isShown := v.entries[key.name]; isShown {
		v.lostEnds.setValue(publicationKey{key.name, current.publicationID}, lostEnd{source.session, now}, now)
	}
}

// holdStartLocked reports whether a start must wait, and then schedules it. A relay
// proves a publisher after its own ends only, and may still show one that another has ended.
func (v *view) holdStartLocked(source *announceStream, key publicationKey, now time.Time) bool {
	lost, wasLost := v.lostEnds.getValue(key)
	delay := lost.endTime.Add(staleLimit).Sub(now)
	if current, isShown := v.entries[key.name]; !wasLost || delay <= 0 || lost.session == source.session || isShown && current.publicationID == key.id {
		return false
	}
	// If the relay fails before it can send its own end, the session must have closed by then.
	var timer *time.Timer
	timer = time.AfterFunc(delay+silenceDetectionTime, func() {
		v.changeEntries(func() {
			if source.heldStarts[key.name] == timer {
				delete(source.heldStarts, key.name)
				v.showEntryLocked(key.name, entry{publicationID: key.id, source: source})
			}
		})
	})
	source.heldStarts[key.name] = timer
	return true
}

func (v *view) expireEntries(source *announceStream) {
	v.changeEntries(func() {
		for name, current := range v.entries {
			if current.source == source {
				v.removeEntryLocked(name)
			}
		}
	})
}

func (v *view) showEntryLocked(name string, next entry) {
	var start *Event
	if current, isShown := v.entries[name]; !isShown || current.publicationID != next.publicationID {
		v.removeEntryLocked(name)
		start = &Event{Name: name, IsActive: true, PublicationID: next.publicationID}
		v.events = append(v.events, *start)
	}
	v.entries[name] = next
	v.client.notifyFollowersLocked(v, name, start)
}

func (v *view) removeEntryLocked(name string) {
	if current, isShown := v.entries[name]; isShown {
		delete(v.entries, name)
		end := Event{Name: name, PublicationID: current.publicationID}
		v.events = append(v.events, end)
		v.client.notifyFollowersLocked(v, name, &end)
	}
}
