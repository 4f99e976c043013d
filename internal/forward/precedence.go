package forward

import (
	"sync"
	"time"
)

const (
	// precedenceTimeout is how long one blocked write holds back others. A stream that its subscriber does not read stops no other.
	precedenceTimeout = 500 * time.Millisecond
	// precedenceRetryDelay is when a writer that was held back asks again.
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
func (p *precedence) tryAcquire(w *groupWriter, rank uint64, now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.holder != nil && p.holder != w && p.rank > rank && now.Before(p.deadline) {
		return false
	}
	p.holder, p.rank, p.deadline = w, rank, now.Add(precedenceTimeout)
	return true
}

func (p *precedence) releaseHolder(w *groupWriter) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.holder == w {
		p.holder = nil
	}
}

// acquirePrecedenceLocked applies the subscription's group order, and then its priority within the session.
func (w *groupWriter) acquirePrecedenceLocked(now time.Time) bool {
	d, groupRank := w.downstream, w.group.sequence
	if d.options.Ordered {
		groupRank = ^groupRank
	}
	return d.isRelay || d.precedence.tryAcquire(w, groupRank, now) && d.session.precedence.tryAcquire(w, uint64(d.options.Priority), now)
}

func (w *groupWriter) releasePrecedenceLocked() {
	if d := w.downstream; !d.isRelay {
		d.precedence.releaseHolder(w)
		d.session.precedence.releaseHolder(w)
	}
}
