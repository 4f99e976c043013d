package routing

import (
	"math"
	"slices"
	"time"
)

// Export is state-based: a queue holds each record once, and the update is derived
// from the record's state when it is taken. A slow peer gets only the latest state.
const (
	queueEnds = iota
	// Corrections are withdrawals and replacements, and hold back proofs. Those of
	// publications that are starting go first, with their claims.
	queueNewsCorrections
	queueNewsClaims
	queueCorrections
	queueClaims
	// The lazy queues have what is probably no news to the peer: first ends and corrections, then claims.
	queueLazyCorrections
	queueLazyNewsClaims
	queueLazyClaims
	queueCount
)

const (
	// newsAge is the age, by its ID, up to which a publication's updates overtake those of a reroute.
	newsAge = 10 * time.Second

	// A link sends this many redundant updates at once, and regains that credit at spareCreditPerTick.
	// They speed up the repair of a few routes, and would delay that of many.
	maxSpareCredit     = 256
	spareCreditPerTick = 64

	// smallBacklog is the number of lazy updates that the next heartbeat carries, outside a storm.
	// A larger backlog waits, so that it does not compete with the storm that caused it.
	smallBacklog = 256
	// Up to ordinaryNewsCount backups of starts leave even in a storm, so that a wrong tree delays them by only a tick at each hop.
	ordinaryNewsCount = 32
	// stormChangeCount is the number of starts, ends and reroutes in one tick above which they are a storm.
	stormChangeCount = 64
	// backlogPerTick is the rate of a large backlog.
	backlogPerTick = 1024
	// overloadBacklogCount replaces it after a wait that overload has prolonged. All links together would otherwise send another storm.
	overloadBacklogCount = 64
	// Each release takes at least this fraction of a backlog, so that no rate of churn makes it grow without limit.
	backlogDivisor = 64
	// A backlog is released after this many ticks without a storm, or after maxWaitTicks.
	smallBacklogQuietTicks = 2
	correctionQuietTicks   = 3
	claimQuietTicks        = 4
	maxWaitTicks           = 12

	// maxIdleQueueCapacity is the largest buffer that an empty queue keeps.
	maxIdleQueueCapacity = 1024
)

// isLazy reports whether a queue is sent only once a tick has released it.
func isLazy(queue int) bool { return queue >= queueLazyCorrections }

type indexQueue struct {
	indexes       []Index
	head          int
	releasedCount int // Entries of a lazy queue that may be taken.
	waitedTicks   int
}

func (q *indexQueue) getLength() int { return len(q.indexes) - q.head }

func (q *indexQueue) isEmpty() bool { return q.getLength() == 0 }

func (q *indexQueue) popIndex() Index {
	index := q.indexes[q.head]
	q.head++
	q.releasedCount = min(q.releasedCount-1, q.getLength())
	switch {
	case q.isEmpty() && cap(q.indexes) > maxIdleQueueCapacity:
		*q = indexQueue{}
	case q.isEmpty() || (q.head > maxIdleQueueCapacity && q.head > len(q.indexes)/2):
		q.indexes, q.head = slices.Delete(q.indexes, 0, q.head), 0
	}
	return index
}

func (p *Peer) enqueueRecord(queue int, index Index, c *cell) {
	if p.config.IsInputOnly {
		return
	}
	if flag := uint32(outQueued) << queue; c.out&flag == 0 {
		c.out |= flag
		p.queues[queue].indexes = AppendIndex(p.queues[queue].indexes, index)
	}
	if !isLazy(queue) {
		p.Wake()
	}
}

// releaseLazyQueues runs at each tick.
func (t *Table) releaseLazyQueues() {
	if t.quietTickCount++; t.changeCount > stormChangeCount {
		t.quietTickCount = 0
	}
	if t.lateTickAt == t.now || t.IsShortOfCPU() {
		t.quietTickCount = min(t.quietTickCount, correctionQuietTicks-1)
	}
	t.changeCount = 0
	for _, p := range t.peers {
		if p == nil {
			continue
		}
		p.spareCredit, p.distanceFrameCount = min(p.spareCredit+spareCreditPerTick, maxSpareCredit), 0
		if p.config.UsesIndexes { // A set of indexes is too small to be worth a wait.
			p.releaseQueue(queueLazyCorrections, math.MaxInt)
		} else {
			p.releaseBacklog(queueLazyCorrections, correctionQuietTicks)
		}
		if p.queues[queueLazyNewsClaims].getLength() <= ordinaryNewsCount {
			p.releaseQueue(queueLazyNewsClaims, ordinaryNewsCount)
		}
		p.releaseBacklog(queueLazyNewsClaims, claimQuietTicks)
		p.releaseBacklog(queueLazyClaims, claimQuietTicks)
	}
}

// releaseBacklog releases part of a lazy queue after quietTickCount ticks without a storm, or after maxWaitTicks.
func (p *Peer) releaseBacklog(queue, quietTickCount int) {
	t, q := p.table, &p.queues[queue]
	q.waitedTicks++
	maxCount := backlogPerTick
	switch {
	case t.quietTickCount >= quietTickCount, q.getLength() <= smallBacklog && t.quietTickCount >= smallBacklogQuietTicks:
	case q.waitedTicks < maxWaitTicks:
		return
	case t.IsShortOfCPU():
		maxCount = overloadBacklogCount
	}
	q.waitedTicks = 0
	p.releaseQueue(queue, max(maxCount, q.getLength()/backlogDivisor))
}

func (p *Peer) releaseQueue(queue, maxCount int) {
	q := &p.queues[queue]
	if count := min(q.getLength(), maxCount); count > max(q.releasedCount, 0) {
		q.releasedCount = count
		p.Wake()
	}
}

// HasDueUpdates reports whether TakeUpdate may return an update.
func (p *Peer) HasDueUpdates() bool {
	for queue := range queueCount {
		if p.isQueueDue(queue) {
			return true
		}
	}
	return false
}

func (p *Peer) isQueueDue(queue int) bool {
	return !p.queues[queue].isEmpty() && (!isLazy(queue) || p.queues[queue].releasedCount > 0)
}
