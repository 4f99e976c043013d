package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// slowHandlerDuration is how long a Watch handler may delay the announcements for Subscribe. From then on its view is stale.
const slowHandlerDuration = staleLimit

// Event is the start or the end of a broadcast. For one name they alternate.
type Event struct {
	Name          string // The whole name, with the prefix.
	IsActive      bool   // False for an end.
	PublicationID uint64 // The same in a start and its end, even if the publisher has moved in between.
}

// Watch calls handleEvents with the broadcasts under prefix and then with each
// change, until ctx is done or the client stops. A prefix matches whole segments,
// and "" matches every name. The calls are sequential, the slice is valid during
// the call only, and the result is never nil.
//
// A publication ends within 5 s after its publisher has left, even if the relay fails
// meanwhile, and then never starts again. A name that has ended starts again only once
// a publisher has been heard since. A move to another relay, or a reconnection within
// 2 s, causes no event for a broadcast that is still there. Neither does a move of its publisher,
// unless version 0.3 or an external relay is on its route. At a relay of another implementation the 5 s do not hold.
func (c *Client) Watch(ctx context.Context, prefix string, handleEvents func(events []Event)) error {
	prefix = v1.NormalizePath(prefix)
	if err := v1.CheckPath(prefix); err != nil {
		return err
	}
	c.mutex.Lock()
	v := c.startViewLocked(prefix, handleEvents)
	c.mutex.Unlock()
	defer v.releaseReference()
	defer v.removeHandler()
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-v.ctx.Done():
		return explainRefusal(prefix, context.Cause(v.ctx))
	}
}

// view is the set of live broadcasts under a prefix. It has one announce stream
// per session, and serves one Watch call and any number of Subscribe calls.
type view struct {
	client *Client
	prefix string
	// isWatched is false if the view was started for Subscribe, which reports no events and so needs no leases, except after an isolation.
	isWatched bool
	ctx       context.Context
	cancel    context.CancelCauseFunc

	entries        map[string]entry
	entryCounts    map[*moqclient.Session]int // By the session of entry.source.
	lostEnds       tombstoneMap[lostEnd]      // By name: the ID of each key is 0.
	latestSource   *announceStream            // Nil until followAnnouncements has opened one.
	referenceCount int
	hasSlowHandler bool // A call of handleEvents has exceeded slowHandlerDuration.
	// progressTime is when a session last began or took over an entry, plus the time that handleEvents has delayed the input since.
	progressTime time.Time
	catchUp      catchUp

	// deliveryMutex orders the batches of events. It is taken before Client.mutex.
	deliveryMutex channelMutex
	handleEvents  func([]Event)
	events        []Event
}

// channelMutex is a mutex of capacity 1 that a handler may hold for long. Unlike a sync.Mutex, it lets virtual time pass meanwhile.
type channelMutex chan struct{}

func (m channelMutex) lockMutex()   { m <- struct{}{} }
func (m channelMutex) unlockMutex() { <-m }

// announceStream identifies one announce stream of a view.
type announceStream struct {
	session       *moqclient.Session
	sessionChange <-chan struct{}
	statesRuns    bool // The hop list of an Active is the publication ID, the origin and the run.
	// reporter is session, or nil for an ID stream: its ends can overtake earlier starts on the session's main stream.
	reporter *moqclient.Session
	// hasWaitingInput is set while its reader waits for the view's deliveryMutex.
	hasWaitingInput atomic.Bool

	// The fields below are guarded by the view's deliveryMutex. A change of leases also holds Client.mutex.
	heldStarts map[string]*heldStart   // By name.
	leases     map[uint64]*originLease // By origin ID. Nil until the relay reports a lease.
	inputTime  time.Time               // When the latest input had been handled.
	leaseTimer *time.Timer
}

// entry is a live broadcast.
type entry struct {
	shownID       uint64 // The publicationID of its start event.
	publicationID uint64
	run           publisher.Run
	originID      uint64          // Valid if source has leases.
	source        *announceStream // The latest stream that announced it.
	// leaseKey identifies it in the leases of source. An ID stream may have it as another publication of its broadcast.
	leaseKey v1.OriginAndID
}

func (s *announceStream) parseEntry(hops []uint64) entry {
	var fields [3]uint64
	if copy(fields[:], hops); !s.statesRuns {
		fields[2] = 0
	}
	key := v1.OriginAndID{OriginID: fields[1], ID: fields[0]}
	return entry{publicationID: key.ID, originID: key.OriginID, run: publisher.Run(fields[2]), source: s, leaseKey: key}
}

// isSameBroadcast reports whether two entries of a name are one publication, or two of a publisher that has moved.
func (e entry) isSameBroadcast(other entry) bool {
	if e.publicationID < other.publicationID {
		e, other = other, e
	}
	return e.publicationID == other.publicationID || e.run.Continues(other.run)
}

func (c *Client) startViewLocked(prefix string, handleEvents func([]Event)) *view {
	v := &view{client: c, prefix: prefix, isWatched: handleEvents != nil, entries: map[string]entry{}, referenceCount: 1, handleEvents: handleEvents}
	v.deliveryMutex, v.entryCounts = make(channelMutex, 1), map[*moqclient.Session]int{}
	v.ctx, v.cancel = context.WithCancelCause(c.ctx)
	c.views[v] = struct{}{}
	go v.followAnnouncements()
	return v
}

func (v *view) releaseReference() {
	v.client.mutex.Lock()
	defer v.client.mutex.Unlock()
	v.releaseReferenceLocked()
}

func (v *view) releaseReferenceLocked() {
	if v.referenceCount--; v.referenceCount == 0 {
		delete(v.client.views, v)
		v.cancel(context.Canceled)
	}
}

func (v *view) removeHandler() {
	v.deliveryMutex.lockMutex()
	defer v.deliveryMutex.unlockMutex()
	v.handleEvents = nil
}

func (v *view) followAnnouncements() {
	for v.ctx.Err() == nil {
		session, sessionChange := v.client.getSession()
		source := &announceStream{session: session, reporter: session, sessionChange: sessionChange, heldStarts: map[string]*heldStart{}}
		v.client.mutex.Lock()
		v.latestSource = source
		v.client.mutex.Unlock()
		retry := make(chan struct{})
		go v.readIDStream(source)
		go func() {
			err := v.readStream(source)
			reset, hasCode := errors.AsType[*transport.Error](err)
			if hasCode && !reset.IsSession && (reset.Code == transport.CodeUnauthorized || reset.Code == transport.CodeLimitExceeded) {
				v.cancel(translateError(err))
			}
			v.scheduleExpiry(source)
			v.changeEntries(func() { clear(source.heldStarts) })
			time.AfterFunc(maxRetryDelay, func() { close(retry) }) // The stream may have failed alone.
		}()
		select {
		case <-sessionChange:
			v.client.mutex.Lock()
			v.recordProgressLocked()
			v.client.mutex.Unlock()
		case <-retry:
		case <-v.ctx.Done():
		}
	}
}

// readStream applies the messages of one announce stream until it fails.
func (v *view) readStream(source *announceStream) error {
	applyInput := func(change func()) { v.applyInput(source, change) }
	applyBatchLocked := func(batch []v1.Announce) { v.applyBatchLocked(source, batch) }
	var applyLeasesLocked func([]moqclient.Lease)
	if v.isWatched || v.client.hasIsolatedSession() {
		applyLeasesLocked = func(leases []moqclient.Lease) { v.applyLeasesLocked(source, leases) }
	}
	source.statesRuns = source.session.GetTransport().GetProtocol() == transport.ProtocolClient
	if err := source.session.WatchLeases(v.ctx, v1.StreamLeasedAnnounce, v.prefix, applyInput, applyBatchLocked, applyLeasesLocked); !errors.Is(err, moqclient.ErrNoLeases) {
		return err
	}
	source.statesRuns = false
	return source.session.Watch(v.ctx, v.prefix, func(batch []v1.Announce) { applyInput(func() { applyBatchLocked(batch) }) })
}

// changeEntries runs change with Client.mutex held, and then delivers the events that it caused.
func (v *view) changeEntries(change func()) {
	v.deliveryMutex.lockMutex()
	defer v.deliveryMutex.unlockMutex()
	v.changeAndDeliver(change)
}

// changeAndDeliver is changeEntries for a caller that holds deliveryMutex.
func (v *view) changeAndDeliver(change func()) {
	v.events = v.events[:0]
	v.client.mutex.Lock()
	change()
	v.client.mutex.Unlock()
	if len(v.events) > 0 && v.handleEvents != nil {
		startTime, timer := time.Now(), time.AfterFunc(slowHandlerDuration, v.moveFollowers)
		v.handleEvents(v.events)
		timer.Stop()
		v.client.mutex.Lock()
		v.progressTime = v.progressTime.Add(time.Since(startTime))
		v.catchUp.recordCall(startTime)
		v.client.mutex.Unlock()
	}
}

func (v *view) applyBatchLocked(source *announceStream, batch []v1.Announce) {
	for index := range batch {
		message := &batch[index]
		name, next := v1.JoinPath(v.prefix, string(message.Suffix)), source.parseEntry(message.Hops)
		key := publicationKey{name, next.publicationID}
		if held := source.heldStarts[name]; held != nil && v.mayBeReturningStandbyLocked(name, held.entry) {
			v.recordProgressLocked() // The winner's start follows the end of the standby.
		}
		delete(source.heldStarts, name)
		if !message.Active && key.id != 0 { // An end without an ID is a lost route or a takeover, not a departure.
			v.client.tombstones.addKey(key, time.Now())
		}
		current, isShown := v.entries[name]
		isSame := isShown && current.isSameBroadcast(next)
		switch {
		case source.isReplaced():
			if !message.Active {
				v.applyReplacedEndLocked(source, name)
			} else if isSame && current.source == source && current.publicationID != key.id || !isShown && v.completesTakeoverLocked(source, key) {
				v.showEntryLocked(name, next)
			}
		case !message.Active || v.client.tombstones.hasKey(key):
			reporter := source.reporter
			if message.Active { // This relay lacks the end, so its next start of the name has passed no gate.
				reporter = nil
			}
			if isSame || current.source == source { // The previous stream may have announced another publication.
				v.removeEntryLocked(name, reporter)
			}
		case v.isHeardOnlyAtIsolatedRelayLocked(name, next):
			source.heldStarts[name] = &heldStart{next}
		case isSame || !v.holdStartLocked(name, next):
			v.startEntryLocked(name, next)
		}
	}
}

func (v *view) showEntryLocked(name string, next entry) {
	var start *Event
	current, isShown := v.entries[name]
	if isShown && current.source != next.source {
		v.recordProgressLocked()
	}
	if next.shownID = current.shownID; !isShown || !current.isSameBroadcast(next) {
		v.removeEntryLocked(name, nil)
		next.shownID = next.publicationID
		start = &Event{Name: name, IsActive: true, PublicationID: next.publicationID}
		v.events = append(v.events, *start)
	}
	v.setEntryLocked(name, next)
	v.client.notifyFollowersLocked(v, name, start)
}

func (v *view) setEntryLocked(name string, next entry) {
	if current, isShown := v.entries[name]; isShown {
		v.uncountEntryLocked(current)
	}
	v.entries[name] = next
	v.entryCounts[next.source.session]++
}

func (v *view) uncountEntryLocked(removed entry) {
	session := removed.source.session
	if v.entryCounts[session]--; v.entryCounts[session] == 0 {
		delete(v.entryCounts, session)
	}
}

// removeEntryLocked ends name. reporter is the session whose relay ended it, or nil if the client did.
func (v *view) removeEntryLocked(name string, reporter *moqclient.Session) {
	if current, isShown := v.entries[name]; isShown {
		if key, now := (publicationKey{name: name}), time.Now(); v.isWatched {
			previous, _ := v.lostEnds.getValue(key)
			v.lostEnds.setValue(key, lostEnd{reporter, now, max(previous.maxPublicationID, current.publicationID)}, now)
		}
		if lease := current.source.leases[current.leaseKey.OriginID]; lease != nil && reporter != nil {
			delete(lease.exceptions, current.leaseKey.ID) // It does not apply to a later start.
		}
		delete(v.entries, name)
		v.uncountEntryLocked(current)
		end := Event{Name: name, PublicationID: current.shownID}
		v.events = append(v.events, end)
		v.client.notifyFollowersLocked(v, name, &end)
	}
}
