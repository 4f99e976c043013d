package client

import (
	"context"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wait"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// The names of a large table can take longer to arrive than the leases of the previous relay last.
// A second stream without names takes a tenth of the bytes, and renews and ends the entries until their names have arrived.

const (
	// minIDStreamEntries names take a quarter of a second at 2 Mbit/s.
	minIDStreamEntries = 1024
	// maxDoubledViewCount views can have two streams each, and leave a third of the 1,024 that a relay allows a session.
	maxDoubledViewCount = 341
)

// shownName is an entry that the next stream has yet to repeat.
type shownName struct {
	name    string
	shownID uint64
}

// readIDStream returns once next, which has just been opened, has taken over all entries that remain.
func (v *view) readIDStream(next *announceStream) {
	names := v.listNamesByID(next)
	if len(names) == 0 || v.countConcurrentEntries(len(names)) < minIDStreamEntries {
		return
	}
	source := &announceStream{session: next.session, sessionChange: next.sessionChange, heldStarts: map[string]*heldStart{}}
	defer v.scheduleExpiry(source)
	ctx, cancel := context.WithCancel(v.ctx)
	defer cancel()
	go func() {
		defer cancel()
		for isNeeded := true; isNeeded && wait.Sleep(ctx, reconnectGrace); {
			isNeeded = len(v.listNamesByID(next)) > 0
		}
	}()
	applyBatchLocked := func(batch []v1.Announce) {
		for index, message := range batch {
			if !message.Active {
				v.applyBatchLocked(source, batch[index:index+1])
				continue
			}
			for key := range v1.IterateIDList(message.Hops) {
				shown, isListed := names[key]
				if current, isShown := v.entries[shown.name]; isListed && isShown && current.shownID == shown.shownID && current.source != next && !source.isReplaced() {
					if current.source, current.leaseKey = source, key; !v.isHeardOnlyAtIsolatedRelayLocked(shown.name, current) {
						v.showEntryLocked(shown.name, current)
					}
				}
			}
		}
	}
	applyLeasesLocked := func(leases []moqclient.Lease) {
		clear(source.heldStarts) // Only next starts names.
		v.applyLeasesLocked(source, leases)
	}
	// After a failure the entries depend on next alone.
	_ = next.session.WatchLeases(ctx, v1.StreamLeasedIDs, v.prefix, func(change func()) { v.applyInput(source, change) }, applyBatchLocked, applyLeasesLocked)
}

// listNamesByID returns the entries that next has yet to repeat, if its relay serves a v1.StreamLeasedIDs.
func (v *view) listNamesByID(next *announceStream) map[v1.OriginAndID]shownName {
	if !v.isWatched || next.session.GetTransport().GetProtocol() != transport.ProtocolClient {
		return nil
	}
	v.client.mutex.Lock()
	defer v.client.mutex.Unlock()
	names := map[v1.OriginAndID]shownName{}
	for name, current := range v.entries {
		if current.source != next {
			names[v1.OriginAndID{OriginID: current.originID, ID: current.publicationID}] = shownName{name, current.shownID}
		}
	}
	return names
}

// countConcurrentEntries returns how many entries of all views arrive until entryCount of v have. Their streams share the session equally.
func (v *view) countConcurrentEntries(entryCount int) (totalCount int) {
	v.client.mutex.Lock()
	defer v.client.mutex.Unlock()
	if len(v.client.views) > maxDoubledViewCount {
		return entryCount
	}
	for other := range v.client.views {
		totalCount += min(len(other.entries), entryCount)
	}
	return totalCount
}
