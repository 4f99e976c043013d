package forward

import "time"

// maxPassDuration is the longest that a shortage of CPU time delays the frames of the subscriptions that stay served.
const maxPassDuration = 200 * time.Millisecond

// clientQueue orders the writes to clients in passes from the oldest subscription to the newest. As passes get longer,
// each write carries more frames, which costs less per frame. A pass that reaches maxPassDuration starts
// again at the oldest subscription, so a shortage of CPU time beyond that falls on the newest ones only.
type clientQueue struct {
	currentPass minHeap[clientWrite]
	nextPass    []clientWrite
	position    int64 // The highest subscription number that the current pass has served.
	startTime   time.Time
}

type clientWrite struct {
	costedTask
	session *Session
	number  int64 // That of the subscription.
}

func (q *clientQueue) countWrites() int { return len(q.currentPass) + len(q.nextPass) }

func (q *clientQueue) addWrite(write clientWrite, isContinuation bool) {
	if q.countWrites() == 0 {
		q.startPass()
	}
	if write.number > q.position || isContinuation {
		q.currentPass.pushItem(write.number, write)
	} else {
		q.nextPass = append(q.nextPass, write)
	}
}

// takeWrite requires that the queue has a write.
func (q *clientQueue) takeWrite() clientWrite {
	if len(q.nextPass) > 0 && (len(q.currentPass) == 0 || time.Since(q.startTime) >= maxPassDuration) {
		q.startPass()
	}
	write := q.currentPass.popItem()
	q.position = max(q.position, write.number)
	return write
}

func (q *clientQueue) startPass() {
	for _, write := range q.nextPass {
		q.currentPass.pushItem(write.number, write)
	}
	clear(q.nextPass)
	q.nextPass, q.position, q.startTime = q.nextPass[:0], 0, time.Now()
}
