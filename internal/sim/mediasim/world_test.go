package mediasim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
)

const (
	tickInterval = 100 * time.Millisecond
	horizon      = 400 * time.Second
	// maxRoundCount bounds the rounds of one process at one point in time.
	maxRoundCount  = 10_000
	maxActionCount = 1_000_000
)

var track = media.Track{Broadcast: "live/a", Name: "video"}

// world is the state of one schedule.
type world struct {
	*rand.Rand
	class   class
	defect  defect
	trace   io.Writer // May be nil.
	routing routing

	now        timing.Time
	actions    actionHeap
	sequence   int
	dirty      []*process
	processes  []*process
	relays     []*relay
	peerLinks  []*peerLink
	publishers []*publisher
	clients    []*client // Of publishers and viewers.
	viewers    []*viewer

	publications []*publication
	logs         []*writtenLog
	report       report
}

// report is the outcome of schedules.
type report struct {
	violations []violation
	counts     map[string]int
}

type action struct {
	time     timing.Time
	sequence int
	run      func()
}

type actionHeap []*action

func (h actionHeap) Len() int { return len(h) }
func (h actionHeap) Less(a, b int) bool {
	return h[a].time < h[b].time || h[a].time == h[b].time && h[a].sequence < h[b].sequence
}
func (h actionHeap) Swap(a, b int)     { h[a], h[b] = h[b], h[a] }
func (h *actionHeap) Push(element any) { *h = append(*h, element.(*action)) }
func (h *actionHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (w *world) runAt(at timing.Time, run func()) {
	w.sequence++
	heap.Push(&w.actions, &action{max(at, w.now), w.sequence, run})
}

func (w *world) runAfter(delay time.Duration, run func()) { w.runAt(w.now+delay, run) }

// drawDuration returns a whole number of milliseconds from 0 to limit.
func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.Int64N(limit.Milliseconds()+1)) * time.Millisecond
}

func (w *world) drawChance(denominator int) bool { return w.IntN(denominator) == 0 }

func drawElement[E any](w *world, elements []E) E { return elements[w.IntN(len(elements))] }

func (w *world) traceEvent(format string, arguments ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%7.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// process is a relay or a client, with the driver of its node.
type process struct {
	world     *world
	name      string
	node      *media.Node
	endpoints []*endpoint
	consumers []func() // They take the output of its sources and viewers.
	timerTime timing.Time
	pauseEnd  timing.Time // It handles nothing before this.
	// refusalEnd is the time until which it refuses the queries and requests of viewers.
	refusalEnd timing.Time
	isDirty    bool
	hasExited  bool
}

func (w *world) startProcess(name string, config media.Config) *process {
	p := &process{world: w, name: name, node: media.NewNode(config, w.now), timerTime: timing.Infinity}
	w.processes = append(w.processes, p)
	return p
}

// wakeProcess precedes each call on the node. It makes a round due.
func (p *process) wakeProcess() {
	if p.isPaused() {
		return
	}
	if p.node.Advance(p.world.now); !p.isDirty {
		p.isDirty = true
		p.world.dirty = append(p.world.dirty, p)
	}
}

func (p *process) runRound() {
	p.node.Run()
	p.isDirty = false
	for _, consume := range p.consumers {
		consume()
	}
	for _, e := range p.endpoints {
		e.sendOutput()
	}
	if deadline := p.node.GetDeadline(); deadline <= p.world.now {
		p.wakeProcess()
	} else if deadline < p.timerTime {
		p.timerTime = deadline
		p.world.runAt(deadline, func() {
			if p.timerTime == deadline {
				p.timerTime = timing.Infinity
				p.wakeProcess()
			}
		})
	}
}

// exitProcess closes all connections. Neighbors notice that within detectionDelay.
func (p *process) exitProcess(detectionDelay time.Duration, isInterrupted bool) {
	p.world.traceEvent("%s exits", p.name)
	p.hasExited = true
	for _, e := range p.endpoints {
		e.connection.closeConnection(detectionDelay, isInterrupted)
	}
}

// runUntil runs actions until isDone holds at a tick, and reports whether that was before deadline.
func (w *world) runUntil(deadline timing.Time, isDone func() bool) bool {
	for tickTime := w.now + tickInterval; tickTime < deadline; tickTime += tickInterval {
		for len(w.actions) > 0 && w.actions[0].time <= tickTime {
			next := heap.Pop(&w.actions).(*action)
			if w.now = next.time; w.sequence > maxActionCount {
				panic("the schedule exceeds maxActionCount")
			}
			next.run()
			w.runRounds()
		}
		w.now = tickTime
		w.runTick()
		if w.runRounds(); tickTime%time.Second == 0 && isDone() {
			return true
		}
	}
	return false
}

func (w *world) runRounds() {
	for index := 0; index < len(w.dirty); index++ { //nolint:intrange // A round appends processes.
		if index == maxRoundCount {
			panic(fmt.Sprintf("%s is not idle after %d rounds", w.dirty[index].name, index))
		}
		if p := w.dirty[index]; !p.hasExited {
			p.runRound()
		}
	}
	w.dirty = w.dirty[:0]
}

func (w *world) runTick() {
	for _, l := range w.peerLinks {
		l.reconnectIfDue()
	}
	w.routing.advanceRouting()
	for _, r := range w.relays {
		r.reportRouteChanges()
	}
	for _, c := range w.clients {
		c.reconnectIfDue()
	}
	for _, v := range w.viewers {
		v.updateAnnouncement()
	}
}

func (p *process) hasState() bool {
	statistics := p.node.GetStatistics()
	statistics.EvictedBytes, statistics.SkippedGroupCount = 0, 0
	return !p.hasExited && (statistics != media.Statistics{} || p.node.GetDeadline() != timing.Infinity)
}

func (w *world) runSchedule() {
	hasSettled := w.runUntil(horizon, func() bool {
		return !slices.ContainsFunc(w.publishers, (*publisher).isBusy) && !slices.ContainsFunc(w.viewers, (*viewer).isBusy)
	})
	w.checkProperty(hasSettled, violationHang, "a viewer or a publisher has no result")
	w.checkConfirmations()
	for _, v := range w.viewers {
		if v.viewer != nil {
			v.checkFinalResults()
		}
		v.closeViewer()
	}
	isClean := w.runUntil(w.now+horizon, func() bool { return !slices.ContainsFunc(w.processes, (*process).hasState) })
	w.checkProperty(isClean, violationLeak, "a node keeps state without viewers and publishers")
}
