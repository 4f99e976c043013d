package forward

import (
	"math"
	"sync"
	"time"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// precedenceTimeout is how long one blocked write holds back others. A stream that its subscriber does not read stops no other.
	precedenceTimeout = 500 * time.Millisecond
	// precedenceRetryDelay is when the first of a subscription's writers that are held back asks again.
	precedenceRetryDelay = 10 * time.Millisecond
)

// precedence holds back the writers of a lower rank while one of a higher rank has unsent data. It orders
// a client's streams on any transport: WebTransport has no priorities, and QUIC has only eight.
type precedence struct {
	mutex    sync.Mutex
	holder   *groupWriter
	rank     uint64
	deadline time.Time
}

// tryAcquire reports whether w may write now.
func (p *precedence) tryAcquire(w *groupWriter, rank uint64, now time.Time, timeout time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.holder != nil && p.holder != w && p.rank > rank && now.Before(p.deadline) {
		return false
	}
	p.holder, p.rank, p.deadline = w, rank, now.Add(timeout)
	return true
}

func (p *precedence) releaseHolder(w *groupWriter) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.holder == w {
		p.holder = nil
	}
}

// isInFirstFrameLocked reports whether w has begun its group's first frame and not finished it. Such a writer is not
// interrupted: on a link that is slower than the track, every group would otherwise be given up before its first frame is complete.
func (w *groupWriter) isInFirstFrameLocked() bool {
	return !w.precedenceTime.IsZero() && w.offset < w.group.firstFrameBytes
}

func (w *groupWriter) getRankLocked() uint64 {
	switch {
	case w.isInFirstFrameLocked():
		return math.MaxUint64
	case w.downstream.isRelay && !w.downstream.options.Ordered && w.group.successorTime.IsZero():
		return math.MaxUint64 - 1
	case w.downstream.isRelay || w.downstream.options.Ordered: // After the newest group, a relay gets the one that expires first.
		return v1.MaxVarint - w.group.sequence
	}
	return w.group.sequence
}

// acquirePrecedenceLocked applies the subscription's group order, and then its priority within a client's session.
func (w *groupWriter) acquirePrecedenceLocked(now time.Time) bool {
	d := w.downstream
	isAcquired := !d.usesBacklogSlot && d.precedence.tryAcquire(w, w.getRankLocked(), now, precedenceTimeout) &&
		(d.isRelay || d.session.precedence.tryAcquire(w, uint64(d.options.Priority), now, precedenceTimeout))
	if !isAcquired {
		return false
	}
	if w.precedenceTime = now; w.isInFirstFrameLocked() {
		d.precedence.tryAcquire(w, w.getRankLocked(), now, maxClientLag)
	}
	return true
}

func (w *groupWriter) releasePrecedenceLocked() {
	d := w.downstream
	if d.precedence.releaseHolder(w); !d.isRelay {
		d.session.precedence.releaseHolder(w)
	}
	if !w.isHeldBack {
		d.resumeWriterLocked()
	}
}

// resumeWriterLocked queues only the held-back writer of the highest rank, so the cost of waiting does not grow with the backlog.
func (d *downstream) resumeWriterLocked() {
	var first *groupWriter
	for _, w := range d.writers {
		if w.isHeldBack && (first == nil || w.getRankLocked() > first.getRankLocked()) {
			first = w
		}
	}
	if first != nil {
		first.isHeldBack = false
		first.submitLocked(time.Now(), true)
		d.scheduleRetryLocked()
	}
}

func (d *downstream) scheduleRetryLocked() {
	if !d.isRetryDue {
		d.isRetryDue = true
		d.track.broadcast.runAfter(precedenceRetryDelay, func() {
			d.isRetryDue = false
			d.resumeWriterLocked()
		})
	}
}
