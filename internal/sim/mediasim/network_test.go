package mediasim

import (
	"net"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
)

// path is what lies between two processes.
type path struct {
	delay          time.Duration
	bytesPerSecond int // 0 is unlimited.
}

// connection delivers messages in order. Records overtake them and each other.
type connection struct {
	path
	world                   *world
	ends                    [2]*endpoint
	stallEnd                timing.Time
	isClosed, isInterrupted bool
	onClose                 func()      // May be nil.
	quietTime               timing.Time // When both sides have noticed the close.
}

// endpoint is one side of a connection.
type endpoint struct {
	connection       *connection
	process          *process
	remote           *endpoint
	session          *media.Session
	adapter          *adapterHost           // Nil if the connection carries records.
	ready            []media.SubscriptionID // They take turns.
	busyEnd          timing.Time            // Until when the last record occupies the path.
	messageTime      timing.Time            // The arrival of the last message.
	lastSubscription media.SubscriptionID   // That of the last record.
	isClosed         bool                   // This side has noticed the close.
}

func (w *world) connectProcesses(first, second *process, route path, isPeerLink bool) *connection {
	w.traceEvent("%s connects to %s over %+v", first.name, second.name, route)
	c := &connection{path: route, world: w}
	for index, p := range []*process{first, second} {
		e := &endpoint{connection: c, process: p}
		p.wakeProcess()
		markReady := func(id media.SubscriptionID) {
			e.ready = append(e.ready, id)
			p.wakeProcess()
		}
		e.session = p.node.AddSession(media.SessionConfig{
			OnReady: p.wakeProcess, IsSearchable: isPeerLink, OnDeliveryReady: markReady,
			IsLinkCongested: func(media.SubscriptionID) bool { return true },
		})
		c.ends[index], p.endpoints = e, append(p.endpoints, e)
	}
	c.ends[0].remote, c.ends[1].remote = c.ends[1], c.ends[0]
	return c
}

// closeConnection discards what is in flight. Each side notices that at its own time, within detectionDelay.
func (c *connection) closeConnection(detectionDelay time.Duration, isInterrupted bool) {
	if c.isClosed {
		return
	}
	c.world.traceEvent("the connection of %s and %s closes", c.ends[0].process.name, c.ends[1].process.name)
	c.isClosed, c.isInterrupted, c.quietTime = true, isInterrupted, c.world.now+detectionDelay
	for _, e := range c.ends {
		e.process.runWhenAwake(c.world.now+c.world.drawDuration(detectionDelay), func() {
			e.process.wakeProcess()
			if e.isClosed = true; e.adapter != nil {
				e.adapter.session.HandleClose(net.ErrClosed)
			}
			e.session.Close(isInterrupted)
			e.process.endpoints = slices.DeleteFunc(e.process.endpoints, func(other *endpoint) bool { return other == e })
		})
	}
	if c.onClose != nil {
		c.onClose()
	}
}

// closeDeliberately closes the first side after the messages that it has sent.
func (c *connection) closeDeliberately() {
	if arrivalTime := max(c.ends[0].messageTime, c.ends[1].process.pauseEnd); arrivalTime >= c.world.now && !c.isClosed {
		c.world.runAt(arrivalTime+time.Millisecond, c.closeDeliberately)
	} else {
		c.closeConnection(0, false)
	}
}

func (e *endpoint) sendOutput() {
	if e.adapter != nil {
		return
	}
	for message := e.session.TakeMessage(); message != nil; message = e.session.TakeMessage() {
		e.sendMessage(message)
	}
	for len(e.ready) > 0 && e.busyEnd <= e.connection.world.now {
		id := e.ready[0]
		e.ready = slices.Delete(e.ready, 0, 1)
		if delivery, isFound := e.session.TakeDelivery(id); isFound {
			e.ready = append(e.ready, id)
			e.sendRecord(id, delivery.Record)
		}
	}
}

func (e *endpoint) sendMessage(message media.Message) {
	c, w := e.connection, e.connection.world
	if w.defect.editMessage != nil {
		if message = w.defect.editMessage(w, message); message == nil {
			return
		}
	}
	e.messageTime = max(max(w.now, c.stallEnd)+c.delay+w.drawDuration(c.delay/2), e.messageTime)
	e.deliverAt(e.messageTime, func() error {
		if w.trace != nil {
			w.traceEvent("  %s > %s %T%+v", e.process.name, e.remote.process.name, message, message)
		}
		if e.remote.refusesMessage(message) {
			e.remote.session.RejectMessage(message, overloadCode)
			return nil
		}
		return e.remote.session.HandleMessage(message)
	})
}

func (e *endpoint) sendRecord(id media.SubscriptionID, record media.Record) {
	c, w := e.connection, e.connection.world
	e.lastSubscription = id
	if w.defect.editRecord != nil && !w.defect.editRecord(w, &record) {
		return
	}
	if c.bytesPerSecond > 0 && record.Object != nil {
		e.busyEnd = w.now + time.Duration(len(record.Object.Payload))*time.Second/time.Duration(c.bytesPerSecond)
		w.runAt(e.busyEnd, e.process.wakeProcess)
	}
	e.deliverAt(e.drawArrivalTime(), func() error {
		if w.trace != nil {
			w.traceEvent("    %s > %s subscription %d kind %d %v", e.process.name, e.remote.process.name, id, record.Kind, record.Range)
		}
		return e.remote.session.HandleRecord(id, record)
	})
}

func (e *endpoint) drawArrivalTime() timing.Time {
	c, w := e.connection, e.connection.world
	arrivalTime := max(w.now, e.busyEnd, c.stallEnd) + c.delay + w.drawDuration(c.delay)
	if w.drawChance(50) { // Repeated packet loss.
		arrivalTime += w.drawDuration(1500 * time.Millisecond)
	}
	return arrivalTime
}

func (e *endpoint) deliverAt(arrivalTime timing.Time, deliver func() error) {
	e.remote.process.runWhenAwake(arrivalTime, func() {
		if e.connection.isClosed {
			return
		}
		e.remote.process.wakeProcess()
		if err := deliver(); err != nil {
			panic(err)
		}
	})
}

// peerLink is a configured link between two relays.
type peerLink struct {
	path
	relays        [2]*relay
	hasAdapters   bool
	cost          int
	connection    *connection // The latest, or nil.
	reconnectTime timing.Time
}

func (l *peerLink) isUp() bool { return l.connection != nil && !l.connection.isClosed }

func (l *peerLink) reconnectIfDue() {
	w := l.relays[0].world
	if l.isUp() || w.now < l.reconnectTime || l.relays[0].hasExited || l.relays[1].hasExited {
		return
	}
	if !l.relays[0].isPaused() && !l.relays[1].isPaused() && (l.connection == nil || w.now > l.connection.quietTime) {
		l.connection = w.connectProcesses(l.relays[0].process, l.relays[1].process, l.path, true)
		for side, r := range l.relays {
			if l.hasAdapters {
				r.attachAdapter(l.connection.ends[side])
			}
		}
		l.connection.onClose = func() { w.routing.handleLinkChange(l) }
		w.routing.handleLinkChange(l)
	}
}
