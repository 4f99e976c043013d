package driver

import (
	"container/heap"
	"time"
)

const notInHeap = -1

// Timer calls a function on its loop.
type Timer struct {
	loop      *Loop
	run       func()
	deadline  time.Duration
	heapIndex int
}

// NewTimer returns a stopped timer. It is safe for concurrent use.
func (l *Loop) NewTimer(run func()) *Timer { return &Timer{loop: l, run: run, heapIndex: notInHeap} }

// SetDeadline replaces the time of the call, on the clock of Loop.GetTime. Never stops the timer.
func (t *Timer) SetDeadline(deadline time.Duration) {
	if t.IsRunning() {
		heap.Remove(&t.loop.timers, t.heapIndex)
	}
	if t.deadline = deadline; deadline != Never {
		heap.Push(&t.loop.timers, t)
	}
}

// IsRunning reports whether a call is outstanding.
func (t *Timer) IsRunning() bool { return t.heapIndex != notInHeap }

// timerHeap implements heap.Interface.
type timerHeap []*Timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *timerHeap) Push(item any) {
	item.(*Timer).heapIndex = len(*h)
	*h = append(*h, item.(*Timer))
}

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	t := (*h)[lastIndex]
	t.heapIndex, (*h)[lastIndex] = notInHeap, nil
	*h = (*h)[:lastIndex]
	return t
}

func (h timerHeap) getDeadline() time.Duration {
	if len(h) == 0 {
		return Never
	}
	return h[0].deadline
}

func (h *timerHeap) runDueTimers(now time.Duration, maxCount int) {
	for ; maxCount > 0 && h.getDeadline() <= now; maxCount-- {
		heap.Pop(h).(*Timer).run()
	}
}
