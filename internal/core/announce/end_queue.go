package announce

import "github.com/relaymesh/relaymesh/internal/core/timing"

// maxEndRunBytes bounds the ends that a watcher outputs beyond its limit.
const maxEndRunBytes = 4 << 10

// endQueue holds runs of encoded ends, oldest first.
type endQueue [][]byte

// addEnd extends the last run if encoded follows it in memory.
func (q *endQueue) addEnd(encoded []byte) {
	if count := len(*q); count > 0 {
		if last := (*q)[count-1]; len(last) < min(cap(last), maxEndRunBytes) && &last[:cap(last)][len(last)] == &encoded[0] {
			(*q)[count-1] = last[:len(last)+len(encoded)]
			return
		}
	}
	*q = append(*q, encoded)
}

// appendEnds moves runs to output until that has at least maxLength bytes.
func (q *endQueue) appendEnds(output []byte, maxLength int) []byte {
	for len(output) < maxLength && len(*q) > 0 {
		output = append(output, (*q)[0]...)
		if (*q)[0], *q = nil, (*q)[1:]; len(*q) == 0 {
			*q = nil
		}
	}
	return output
}

// PrefersFaultEnds reports whether an expired lease, which has used most of the time for its end,
// passes the queued clean ends. After a long pause those are overdue themselves.
func (a *Announcer) PrefersFaultEnds() bool {
	return a.clock.FindResumption(a.clock.Now-timing.Lease, timing.LongPause) == timing.Never
}

func (w *Watcher) hasQueuedEnds() bool { return len(w.faultEnds)+len(w.cleanEnds) > 0 }

func (w *Watcher) queueEnd(encoded []byte, isFault bool) {
	if w.queuedEnds.addEnd(w.announcer.clock.Now, len(encoded), isFault); !w.hasQueuedEnds() {
		w.addReaders(1)
	}
	if isFault && w.announcer.PrefersFaultEnds() {
		w.faultEnds.addEnd(encoded)
		w.announcer.endsDueAt = w.announcer.clock.Now
	} else {
		w.cleanEnds.addEnd(encoded)
	}
	w.wakeReader()
}

// AppendEnds is the first half of AppendOutput, for a stream that has several watchers.
func (w *Watcher) AppendEnds(output []byte, limit int) []byte {
	if w.recordDelivery(); !w.hasQueuedEnds() {
		return output
	}
	limit += len(output)
	if output = w.cleanEnds.appendEnds(w.faultEnds.appendEnds(output, limit), limit); !w.hasQueuedEnds() {
		w.addReaders(-1)
		w.handleEndsOutput()
	}
	return output
}
