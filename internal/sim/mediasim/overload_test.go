package mediasim

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
)

const (
	overloadCode        = uint64(transport.CodeOverloaded)
	maxOverloadDuration = 12 * time.Second
)

// scheduleOverloads concentrates pauses and refusals before eventTimes and the starts of viewers.
func (w *world) scheduleOverloads(eventTimes []timing.Time) {
	for _, v := range w.viewers {
		eventTimes = append(eventTimes, v.startTime)
	}
	schedule := func(isEnabled bool, inject func(r *relay, duration time.Duration)) {
		for count := 0; isEnabled && count < 4; count++ {
			r, duration := drawElement(w, w.relays), w.drawDuration(drawElement(w, []time.Duration{2 * time.Second, maxOverloadDuration}))
			w.runAt(drawElement(w, eventTimes)+time.Second-w.drawDuration(duration+time.Second), func() { inject(r, duration) })
		}
	}
	schedule(w.class.hasPauses, func(r *relay, duration time.Duration) { r.pauseProcess(duration) })
	schedule(w.class.hasRefusals, func(r *relay, duration time.Duration) { r.refuseViewers(duration / 4) })
}

func (p *process) isPaused() bool { return p.world.now < p.pauseEnd }

func (p *process) pauseProcess(duration time.Duration) {
	if w := p.world; !p.isPaused() {
		w.traceEvent("%s is paused for %v", p.name, duration)
		p.pauseEnd = w.now + duration + 1 // No other action is due then, so the postponed ones keep their order.
		w.runAt(p.pauseEnd, p.wakeProcess)
	}
}

// runWhenAwake is world.runAt for input of the process, which waits during a pause.
func (p *process) runWhenAwake(at timing.Time, run func()) {
	p.world.runAt(at, func() {
		if p.isPaused() {
			p.runWhenAwake(p.pauseEnd, run)
		} else {
			run()
		}
	})
}

// refuseViewers also sheds some of the subscriptions that they have.
func (p *process) refuseViewers(duration time.Duration) {
	w := p.world
	if p.isPaused() || p.hasExited {
		return
	}
	w.traceEvent("%s refuses viewers for %v", p.name, duration)
	p.refusalEnd = w.now + duration
	p.wakeProcess()
	for _, e := range p.endpoints {
		if e.servesViewer() && w.drawChance(2) {
			e.session.ResetSubscription(e.lastSubscription, overloadCode)
		}
	}
}

func (e *endpoint) servesViewer() bool {
	return slices.ContainsFunc(e.connection.world.viewers, func(v *viewer) bool { return v.process == e.remote.process })
}

func (e *endpoint) refusesMessage(message media.Message) bool {
	_, isQuery := message.(media.Query)
	request, isRequest := message.(media.Request)
	isNew := isQuery || isRequest && !e.session.HasSubscription(request.Subscription)
	return isNew && e.connection.world.now < e.process.refusalEnd && e.servesViewer()
}
