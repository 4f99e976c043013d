package driver

import (
	"container/heap"
	"time"
)

// maxPassDuration is the longest that a shortage of CPU time delays the frames of the flows that stay served.
const maxPassDuration = 200 * time.Millisecond

// clientQueue orders the turns of clients in passes from the oldest flow to the newest. As passes get longer,
// each turn carries more frames, which costs less per frame. A pass that reaches maxPassDuration starts
// again at the oldest flow, so a shortage of CPU time beyond that falls on the newest ones only.
type clientQueue struct {
	currentPass flowHeap
	nextPass    []*Flow
	position    uint64 // The highest flow number that the current pass has served.
	startTime   time.Duration
}

func (q *clientQueue) getLength() int { return len(q.currentPass) + len(q.nextPass) }

// addFlow keeps f in the current pass if its last turn has left data unsent.
func (q *clientQueue) addFlow(f *Flow, now time.Duration) {
	if q.getLength() == 0 {
		q.startPass(now)
	}
	if f.number > q.position || f.wasTurnFull {
		heap.Push(&q.currentPass, f)
	} else {
		q.nextPass = append(q.nextPass, f)
	}
}

// takeFlow requires that the queue is not empty.
func (q *clientQueue) takeFlow(now time.Duration) *Flow {
	if len(q.nextPass) > 0 && (len(q.currentPass) == 0 || now-q.startTime >= maxPassDuration) {
		q.startPass(now)
	}
	f := heap.Pop(&q.currentPass).(*Flow)
	q.position = max(q.position, f.number)
	return f
}

func (q *clientQueue) startPass(now time.Duration) {
	for _, f := range q.nextPass {
		heap.Push(&q.currentPass, f)
	}
	clear(q.nextPass)
	q.nextPass, q.position, q.startTime = q.nextPass[:0], 0, now
}

// flowHeap implements heap.Interface.
type flowHeap []*Flow

func (h flowHeap) Len() int           { return len(h) }
func (h flowHeap) Less(i, j int) bool { return h[i].number < h[j].number }
func (h flowHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *flowHeap) Push(item any)     { *h = append(*h, item.(*Flow)) }

func (h *flowHeap) Pop() any {
	lastIndex := len(*h) - 1
	f := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return f
}
