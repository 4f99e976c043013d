package mediasim

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
)

// sessionOverlap is how long a client keeps a working session after it has moved.
const sessionOverlap = 3 * time.Second

// client is a process with one current session. It implements media.Router.
type client struct {
	*process
	path          path
	relay         *relay
	connection    *connection // The latest, or nil.
	reconnectTime timing.Time
	isPinned      bool                // It only reconnects to the same relay.
	onConnect     func(c *connection) // May be nil.
}

func (w *world) addClient(name string, startTime timing.Time, route path, maxLogBytes int) *client {
	c := &client{path: route, reconnectTime: startTime}
	c.process = w.startProcess(name, media.Config{Router: c, ForwardsMaxLatency: true, MaxLogBytes: maxLogBytes})
	w.clients = append(w.clients, c)
	return c
}

func (c *client) FindNextHop(string, media.Publication) media.Route {
	if c.connection == nil {
		return media.Route{}
	}
	return media.Route{Session: c.connection.ends[0].session}
}

func (c *client) ListPublications(string) []media.Publication { return nil }

func (c *client) isConnected() bool { return c.connection != nil && !c.connection.isClosed }

func (c *client) reconnectIfDue() {
	if c.connection == nil || c.connection.ends[0].isClosed || c.isConnected() && c.relay.isDraining {
		c.moveToRandomRelay()
	}
}

func (c *client) moveToRandomRelay() {
	w := c.world
	if c.hasExited || w.now < c.reconnectTime {
		return
	}
	next := c.relay
	if !c.isPinned {
		next = drawElement(w, w.relays)
	}
	if next == nil || next.hasExited || next.isDraining || next == c.relay && c.isConnected() {
		return
	}
	if previous := c.connection; previous != nil {
		w.runAfter(sessionOverlap, previous.closeDeliberately)
	}
	c.relay, c.connection = next, w.connectProcesses(c.process, next.process, c.path, false)
	c.node.HandleAllRoutesChange()
	if c.onConnect != nil {
		c.onConnect(c.connection)
	}
}
