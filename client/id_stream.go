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

// minIDStreamEntries names take a quarter of a second at 2 Mbit/s.
const minIDStreamEntries = 1024

// readIDStream returns once next, which has just been opened, has taken over all entries that remain.
func (v *view) readIDStream(next *announceStream) {
	names := v.listNamesByID(next)
	if len(names) < minIDStreamEntries {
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
				if current := v.entries[names[key]]; current.getKey() == key && current.source != nil && current.source != next && !source.isReplaced() {
					current.source = source
					v.showEntryLocked(names[key], current)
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
func (v *view) listNamesByID(next *announceStream) map[v1.OriginAndID]string {
	if !v.isWatched || next.session.GetTransport().GetProtocol() != transport.ProtocolClient {
		return nil
	}
	v.client.mutex.Lock()
	defer v.client.mutex.Unlock()
	names := map[v1.OriginAndID]string{}
	for name, current := range v.entries {
		if current.source != next {
			names[current.getKey()] = name
		}
	}
	return names
}

func (e entry) getKey() v1.OriginAndID {
	return v1.OriginAndID{OriginID: e.originID, ID: e.publicationID}
}
