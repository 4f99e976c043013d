package client

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/moqclient"
)

// A relay ends a publication within staleLimit after it last heard the publisher, but it can fail
// just before that. So it reports when it heard them, and Watch holds a lease of its own.
const (
	// leaseDuration exceeds the relay's lease, so it ends first only if the relay is silent.
	leaseDuration = staleLimit - 100*time.Millisecond
	// inputPause is how long the leased streams of a session must be idle before a lease expires. Until then
	// the renewal may be in a backlog, which a large table or a slow handler causes.
	inputPause = 250 * time.Millisecond
)

// originLease is when the publishers of one origin were heard.
type originLease struct {
	heardAt time.Time
	// exceptions has the publications with a lease of their own, by ID. Those in nextExceptions remain after the origin's next lease.
	exceptions, nextExceptions map[uint64]time.Time
}

func (l *originLease) applyLease(lease moqclient.Lease) {
	if lease.PublicationID == 0 {
		l.heardAt, l.exceptions, l.nextExceptions = lease.HeardAt, l.nextExceptions, nil
		return
	}
	if l.nextExceptions == nil {
		l.nextExceptions = map[uint64]time.Time{}
	}
	l.nextExceptions[lease.PublicationID] = lease.HeardAt
}

func (l *originLease) getHeardAt(publicationID uint64) time.Time {
	return cmp.Or(l.nextExceptions[publicationID], l.exceptions[publicationID], l.heardAt)
}

func (l *originLease) listHeardTimes() []time.Time {
	return slices.AppendSeq(slices.AppendSeq([]time.Time{l.heardAt}, maps.Values(l.exceptions)), maps.Values(l.nextExceptions))
}

// heldStart is a publication that a relay announces, but whose publisher may have left before the last end of its name.
// A relay proves a publisher after its own ends only, and may still announce one that another has ended.
type heldStart struct{ entry }

// isProvenLocked reports whether the publisher of next has a lease from after the last end of name.
func (v *view) isProvenLocked(name string, next entry) bool {
	lost, _ := v.lostEnds.getValue(publicationKey{name: name})
	heardAt := next.source.getHeardAt(next)
	return heardAt.After(lost.endTime) && time.Since(heardAt) < leaseDuration
}

// holdStartLocked reports whether a start must wait, and then arranges for its release.
func (v *view) holdStartLocked(name string, next entry) bool {
	source := next.source
	if v.mayBeReturningStandbyLocked(name, next) {
		v.recordProgressLocked()
		held := &heldStart{next}
		if source.heldStarts[name] = held; !v.isWatched { // No lease report releases it.
			time.AfterFunc(reconnectGrace, func() { v.changeEntries(func() { v.releaseStartLocked(name, held) }) })
		}
		return true
	}
	lost, wasLost := v.lostEnds.getValue(publicationKey{name: name})
	if !wasLost || lost.reporter == source.session {
		return false
	}
	held := &heldStart{next}
	isNewer := next.publicationID > lost.maxPublicationID
	if isNewer && v.isProvenLocked(name, next) { // An older one waits for the next report, which a takeover may precede.
		return false
	}
	if source.leases == nil {
		if isNewer || time.Since(lost.endTime) >= staleLimit {
			return false
		}
		defer v.releaseUnleasedStartLocked(name, held)
	}
	source.heldStarts[name] = held
	return true
}

// mayBeReturningStandbyLocked reports whether next must wait until the entry of an earlier session has ended or expired. A relay announces
// an older publisher until it has applied the takeover, and after a restart a standby that returns to it until it has the winner's publication.
func (v *view) mayBeReturningStandbyLocked(name string, next entry) bool {
	current, isShown := v.entries[name]
	hasRuns := isShown && current.run != 0 && next.run != 0 && (next.source.leases != nil || !v.isWatched)
	switch {
	case !hasRuns || current.isSameBroadcast(next) || current.source.session == next.source.session:
		return false
	case next.publicationID < current.publicationID:
		return true
	case !v.isWatched || !next.run.IsUnranked() || current.source.session.Context().Err() == nil:
		return false
	}
	// A new publisher is unranked too, so only a relay that has returned counts: the winner's origin, or the client's own.
	getAddress := func(e entry) string { return e.source.session.GetTransport().GetRemoteAddress().String() }
	return next.originID == current.originID || getAddress(next) == getAddress(current)
}

// releaseUnleasedStartLocked waits for the only proof that a stream without leases gives: that its relay has neither
// ended the publication in time nor failed. That takes 8 s from the last end of name, which a newer publication does not wait.
func (v *view) releaseUnleasedStartLocked(name string, held *heldStart) {
	if held.source.heldStarts[name] != held {
		return
	}
	lost, _ := v.lostEnds.getValue(publicationKey{name: name})
	if delay := time.Until(lost.endTime.Add(staleLimit + silenceDetectionTime)); delay > 0 {
		time.AfterFunc(delay, func() { v.changeEntries(func() { v.releaseUnleasedStartLocked(name, held) }) })
	} else {
		v.releaseStartLocked(name, held)
	}
}

// releaseStartLocked has no effect if a later message has replaced held.
func (v *view) releaseStartLocked(name string, held *heldStart) {
	if held.source.heldStarts[name] != held {
		return
	}
	delete(held.source.heldStarts, name)
	if !held.source.isReplaced() && !v.client.tombstones.hasKey(publicationKey{name, held.publicationID}) {
		v.startEntryLocked(name, held.entry)
	}
}

// startEntryLocked shows next, unless it must first end another broadcast. Both publishers may have left by then, so it needs a later lease.
func (v *view) startEntryLocked(name string, next entry) {
	if current, isShown := v.entries[name]; isShown && !current.isSameBroadcast(next) && v.isWatched && next.source.leases != nil {
		v.removeEntryLocked(name, nil)
		next.source.heldStarts[name] = &heldStart{next}
	} else {
		v.showEntryLocked(name, next)
	}
}

// applyLeasesLocked renews leases, and releases the starts whose publishers were heard after their ends.
func (v *view) applyLeasesLocked(source *announceStream, leases []moqclient.Lease) {
	if source.leases == nil {
		source.leases = map[uint64]*originLease{}
		source.leaseTimer = time.AfterFunc(inputPause, func() { v.changeEntries(func() { v.expireLeasesLocked(source) }) })
	}
	for _, lease := range leases {
		if source.leases[lease.OriginID] == nil {
			source.leases[lease.OriginID] = &originLease{}
		}
		source.leases[lease.OriginID].applyLease(lease)
	}
	for name, held := range source.heldStarts {
		if v.isProvenLocked(name, held.entry) && !v.mayBeReturningStandbyLocked(name, held.entry) && !v.isHeardOnlyAtIsolatedRelayLocked(name, held.entry) {
			v.releaseStartLocked(name, held)
		}
	}
}

// getHeardAt returns the zero time for an entry without a lease.
func (s *announceStream) getHeardAt(leased entry) time.Time {
	if lease := s.leases[leased.leaseKey.OriginID]; lease != nil {
		return lease.getHeardAt(leased.leaseKey.ID)
	}
	return time.Time{}
}

// applyInput is changeEntries for a message of source.
func (v *view) applyInput(source *announceStream, change func()) {
	source.hasWaitingInput.Store(true)
	v.deliveryMutex.lockMutex()
	defer v.deliveryMutex.unlockMutex()
	source.hasWaitingInput.Store(false)
	v.changeAndDeliver(change)
	if source.inputTime = time.Now(); source.leaseTimer != nil {
		source.leaseTimer.Reset(inputPause)
	}
}

// expireLeasesLocked ends the entries of source whose leases have ended, and holds them for a renewal.
func (v *view) expireLeasesLocked(source *announceStream) {
	now := time.Now()
	if now.Sub(source.inputTime) < inputPause || source.hasWaitingInput.Load() { // applyInput resets the timer.
		return
	}
	// The streams of other views share the session, so a backlog can give this one a packet only every few seconds.
	if delay := max(inputPause-now.Sub(source.session.GetLeasedArrivalTime()), v.catchUp.getExpiryDelay()); delay > 0 {
		source.leaseTimer.Reset(delay)
		return
	}
	hasExpiry, nextExpiry := false, time.Duration(0)
	for originID, lease := range source.leases {
		isLeased := false
		for _, heardAt := range lease.listHeardTimes() {
			if remaining := heardAt.Add(leaseDuration).Sub(now); remaining > 0 {
				isLeased, nextExpiry = true, min(cmp.Or(nextExpiry, remaining), remaining)
			} else {
				hasExpiry = true
			}
		}
		if !isLeased {
			delete(source.leases, originID)
		}
	}
	if nextExpiry > 0 {
		source.leaseTimer.Reset(nextExpiry)
	}
	if !hasExpiry {
		return
	}
	for name, current := range v.entries {
		if current.source == source && now.Sub(source.getHeardAt(current)) >= leaseDuration {
			v.removeEntryLocked(name, nil)
			source.heldStarts[name] = &heldStart{current}
		}
	}
}
