package routing

import "github.com/relaymesh/relaymesh/internal/mutation"

// expiryResolution is the least time between two reviews of leases, each of which may be a pass over the table.
const expiryResolution = TickInterval / 5

// isLeased reports whether a publisher that was heard at heardAt may be shown now.
func (t *Table) isLeased(heardAt Time) bool {
	return t.now-heardAt < leaseDuration || mutation.IsActive(mutation.Lease)
}

// isFresh reports whether enough of the lease remains to begin to rely on it.
func (t *Table) isFresh(heardAt Time) bool {
	return t.now-heardAt < freshAge || mutation.IsActive(mutation.Lease)
}

// watchLease is isLeased for a lease in use. If it ends before the next tick, ExpireLeases applies that.
func (t *Table) watchLease(heardAt Time) bool {
	isLeased := t.isLeased(heardAt)
	if isLeased {
		t.nextExpiryAt = min(t.nextExpiryAt, max(heardAt+leaseDuration, t.now+expiryResolution))
	}
	return isLeased
}

// GetNextExpiry returns the time from which ExpireLeases may have work.
func (t *Table) GetNextExpiry() Time { return t.nextExpiryAt }

// ExpireLeases ends the broadcasts whose lease has run out since the last tick. The rest of
// the promised 5 s then remains for a relay that is late, and for the delivery of the ends.
func (t *Table) ExpireLeases() {
	if t.now < t.nextExpiryAt {
		return
	}
	t.nextExpiryAt = t.now + leaseDuration
	for _, c := range t.chains {
		if c != nil && c.selectedCount > 0 && !t.watchLease(c.heardAt) {
			t.isReviewDue = true
		}
	}
	if t.isReviewDue {
		t.reviewRecords()
	}
	t.reviewTimedRecords()
}
