package media

import "slices"

// evictEntry removes the record at position. A reader that still needs it fetches it again.
func (r *replica) evictEntry(position Position) {
	record := r.removeRecord(position)
	r.evicted.Add(record.Range)
	r.evicted.limitByMerging(MaxRanges)
	if r.writer != nil {
		r.writer.handleEviction(record)
	}
	if onEviction := r.node.config.OnEviction; onEviction != nil && record.Object != nil {
		onEviction(record.Object.Payload)
	}
}

// evictExpiredGroups removes the groups whose retention has passed. The newest group stays, and so do
// a writer's ended log, one that is being handed over or is pinned, and what a reader has yet to take of an ordered log.
func (r *replica) evictExpiredGroups() {
	if r.writer != nil && r.hasEndRecord() || r.pinnedBytes > 0 || r.offer != nil && !r.offer.isAcknowledged {
		return
	}
	now := r.node.now
	for len(r.blocks) > 0 && r.blocks[0].start.Group < r.head.Group {
		oldest := r.blocks[0]
		age := now - oldest.lastTime
		if next := r.findNextGroup(oldest.start.Group); next != nil {
			age = min(age, now-next.firstTime)
		}
		expired := Range{oldest.entries[0].Range.Start, oldest.entries[len(oldest.entries)-1].Range.End}
		isApproached := func(d *reader) bool {
			isCatchingUp := age < maxBacklogAge && now-d.progressTime < SettleTimeout
			return d.pending.Overlaps(expired) && (r.hasEnded() || r.header.Properties.IsOrdered || isCatchingUp)
		}
		if age < Retention || slices.ContainsFunc(r.readers, isApproached) {
			return
		}
		for len(oldest.entries) > 0 {
			r.evictEntry(oldest.entries[0].Range.Start)
		}
		r.reportLoss(RangeSet{expired}.Intersect(r.evicted))
	}
}

// evictExpiredObjects applies getCacheDuration to ranges that a reader requests, so that it fetches them again.
// The newest group stays until its end is final, because a reader that lacks its start would get none of its further objects.
func (r *replica) evictExpiredObjects(requested RangeSet) {
	duration, end := r.header.getCacheDuration(), r.head.GetGroupStart()
	if duration == 0 || r.pinnedBytes > 0 {
		return
	}
	if last := r.findEntry(r.head); last != nil && !last.IsAssumed || r.hasEnded() {
		end = r.head
	}
	for e := range r.iterateEntries(requested.Intersect(RangeSet{{End: end}})...) {
		if e.Object != nil && r.node.now-e.arrivalTime > duration {
			r.evictEntry(e.Range.Start)
		}
	}
}

// getMaxBytes returns the limit of the log. The records after a very large object must not evict it at once.
func (r *replica) getMaxBytes() int { return max(r.node.config.MaxLogBytes, 2*r.maxEntryBytes) }

// trimCache evicts the oldest arrivals until maxBytes are left. It spares a record that a reader has had no time to take.
func (r *replica) trimCache(maxBytes int) {
	for r.byteCount > maxBytes && r.pinnedBytes == 0 {
		oldest := r.findOldestEntry()
		isAwaited := func(d *reader) bool { return d.pending.Overlaps(oldest.Range) }
		isFresh := r.node.now-oldest.arrivalTime < congestionDelay && r.byteCount <= r.getMaxBytes()
		if isFresh && slices.ContainsFunc(r.readers, isAwaited) {
			break
		}
		r.capacityBytes = maxBytes
		r.node.statistics.EvictedBytes += uint64(oldest.GetCachedBytes())
		r.trimEntry(oldest.Range)
	}
}

// trimEntry evicts the record of evicted because of a limit.
func (r *replica) trimEntry(evicted Range) {
	r.trimmedEnd, r.trimTime = getLater(r.trimmedEnd, evicted.End), r.node.now
	r.evictEntry(evicted.Start)
}

// canPin reports whether the log fits the quarter of Config.MaxBytes that is exempt from eviction.
func (r *replica) canPin() bool {
	n := r.node
	return r.byteCount <= r.getMaxBytes() && (n.config.MaxBytes == 0 || n.pinnedBytes-r.pinnedBytes+r.byteCount <= n.config.MaxBytes/4)
}

// pinIfPossible exempts the log from eviction, or ends that if it has outgrown the limits.
func (r *replica) pinIfPossible() {
	if r.setPinnedBytes(0); r.canPin() {
		r.setPinnedBytes(r.byteCount)
	}
}

func (r *replica) setPinnedBytes(byteCount int) {
	r.node.pinnedBytes += byteCount - r.pinnedBytes
	r.pinnedBytes = byteCount
}

// limitFragments evicts the oldest arrivals of a log with very many gaps, because each gap costs time.
func (r *replica) limitFragments() {
	for len(r.stored) > 4*MaxRanges {
		r.trimEntry(r.findOldestEntry().Range)
	}
}

// tenantCache is the logs of one tenant that are not pinned.
type tenantCache struct {
	replicas  []*replica
	byteCount int
}

// enforceMemoryLimit trims the largest tenants to one size. It frees a sixteenth more than necessary, because it visits every log.
// The records that trimCache spares exceed the limit until they are due. No other tenant makes room for them.
func (n *Node) enforceMemoryLimit() {
	if n.now >= n.sparedUntil {
		n.sparedBytes = 0
	}
	if n.config.MaxBytes == 0 || n.statistics.CachedBytes-n.sparedBytes <= n.config.MaxBytes {
		return
	}
	targetBytes, tenants := n.config.MaxBytes-n.config.MaxBytes/16, n.listTenantCaches()
	freeBytes := max(targetBytes-n.pinnedBytes, 0)
	for index, tenant := range tenants {
		shareBytes := min(freeBytes/(len(tenants)-index), tenant.byteCount)
		tenant.trimLogs(shareBytes)
		freeBytes -= shareBytes
	}
	n.sparedBytes, n.sparedUntil = max(n.statistics.CachedBytes-targetBytes, 0), n.now+congestionDelay
}

// listTenantCaches returns the smallest first.
func (n *Node) listTenantCaches() (tenants []*tenantCache) {
	tenantsByName := map[string]*tenantCache{}
	for _, t := range n.schedule {
		for _, r := range t.replicas {
			if r.pinnedBytes > 0 {
				continue
			}
			owner := tenantsByName[r.tenant]
			if owner == nil {
				owner = &tenantCache{}
				tenants, tenantsByName[r.tenant] = append(tenants, owner), owner
			}
			owner.replicas, owner.byteCount = append(owner.replicas, r), owner.byteCount+r.byteCount
		}
	}
	slices.SortStableFunc(tenants, func(a, b *tenantCache) int { return a.byteCount - b.byteCount })
	return tenants
}

// trimLogs trims the largest logs until maxBytes are left.
func (c *tenantCache) trimLogs(maxBytes int) {
	logLimit := slices.MaxFunc(c.replicas, func(a, b *replica) int { return a.byteCount - b.byteCount }).byteCount
	for c.byteCount > maxBytes && logLimit >= recordOverheadBytes {
		logLimit = logLimit * 3 / 4
		for _, r := range c.replicas {
			previousBytes := r.byteCount
			r.trimCache(max(logLimit, previousBytes-(c.byteCount-maxBytes)))
			c.byteCount -= previousBytes - r.byteCount
		}
	}
}

// getRefetchWindow returns the evicted positions from start on to request at once. They fit the cache, so a refetch makes progress.
func (r *replica) getRefetchWindow(start Position) Range {
	return r.estimateRange(start, max(r.byteCount, r.capacityBytes)/2)
}
