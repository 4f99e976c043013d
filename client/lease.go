package client

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/moqclient"
)

// A relay ends a publication within staleLimit after it last heard the publisher, but it can fail
// just before that. So it reports when it heard them, and Watch holds a lease of its own.
const (
	// leaseDuration exceeds the relay's lease, so it ends first only if the relay is silent.
	leaseDuration = staleLimit - 100*time.Millisecond
	// inputPause is how long a stream must be idle before a lease expires. Until then
	// the renewal may be in a backlog, which a large table or a slow handler causes.
	inputPause = 250 * time.Millisecond
)

// heldStart is a publication that a relay announces, but whose publisher may have left before endTime.
// A relay proves a publisher after its own ends only, and may still announce one that another has ended.
type heldStart struct {
	entry
	endTime time.Time
}

// holdStartLocked reports whether a start must wait, and then arranges for its release.
func (v *view) holdStartLocked(name string, next entry) bool {
	source := next.source
	lost, wasLost := v.lostEnds.getValue(publicationKey{name, next.publicationID})
	if !wasLost || lost.reporter == source.session {
		return false
	}
	held := &heldStart{next, lost.endTime}
	if source.heardAt == nil {
		// Without leases, the proof is that the relay has neither ended the publication in time nor failed.
		delay := time.Until(lost.endTime.Add(staleLimit))
		if delay <= 0 || lost.reporter == nil {
			return false
		}
		time.AfterFunc(delay+silenceDetectionTime, func() {
			v.changeEntries(func() {
				if source.heldStarts[name] == held {
					v.releaseStartLocked(name, held)
				}
			})
		})
	}
	source.heldStarts[name] = held
	return true
}

func (v *view) releaseStartLocked(name string, held *heldStart) {
	delete(held.source.heldStarts, name)
	if !v.client.tombstones.hasKey(publicationKey{name, held.publicationID}) {
		v.showEntryLocked(name, held.entry)
	}
}

// applyLeasesLocked renews leases, and releases the starts whose publishers were heard after their ends.
func (v *view) applyLeasesLocked(source *announceStream, leases []moqclient.Lease) {
	if source.heardAt == nil {
		source.heardAt = map[uint64]time.Time{}
		source.leaseTimer = time.AfterFunc(inputPause, func() { v.changeEntries(func() { v.expireLeasesLocked(source) }) })
	}
	renewals := make(map[uint64]time.Time, len(leases))
	for _, lease := range leases {
		if source.heardAt[lease.OriginID] = lease.HeardAt; time.Since(lease.HeardAt) < leaseDuration {
			renewals[lease.OriginID] = lease.HeardAt
		}
	}
	for name, held := range source.heldStarts {
		if renewals[held.originID].After(held.endTime) {
			v.releaseStartLocked(name, held)
		}
	}
}

// applyInput is changeEntries for a message of source.
func (v *view) applyInput(source *announceStream, change func()) {
	v.deliveryMutex.Lock()
	defer v.deliveryMutex.Unlock()
	v.changeAndDeliver(change)
	if source.inputTime = time.Now(); source.leaseTimer != nil {
		source.leaseTimer.Reset(inputPause)
	}
}

// expireLeasesLocked ends the entries of source whose leases have ended, and holds them for a renewal.
func (v *view) expireLeasesLocked(source *announceStream) {
	now := time.Now()
	if now.Sub(source.inputTime) < inputPause { // applyInput has reset the timer.
		return
	}
	isExpired, nextExpiry := map[uint64]bool{}, leaseDuration
	for originID, heardAt := range source.heardAt {
		if remaining := heardAt.Add(leaseDuration).Sub(now); remaining > 0 {
			nextExpiry = min(nextExpiry, remaining)
		} else {
			isExpired[originID] = true
			delete(source.heardAt, originID)
		}
	}
	if len(source.heardAt) > 0 {
		source.leaseTimer.Reset(nextExpiry)
	}
	if len(isExpired) == 0 {
		return
	}
	for name, current := range v.entries {
		if current.source == source && isExpired[current.originID] {
			v.removeEntryLocked(name, nil)
			source.heldStarts[name] = &heldStart{current, now}
		}
	}
}
