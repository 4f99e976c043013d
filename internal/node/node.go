// Package node joins the routing table, the peer links and the subscribers'
// announce streams into one deterministic state machine. The relay runs it on
// sockets and the simulation runs it in virtual time. The caller serializes all calls.
package node

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/link"
	"github.com/relaymesh/relaymesh/internal/routing"
)

// Config configures a Node. routing.Config describes the first three fields.
type Config struct {
	RelayID         uint64
	Seed            uint64
	WallClockAtZero time.Time
	// MaxBroadcasts limits live and recently ended publications together. Zero means the table's maximum.
	MaxBroadcasts int
	// OnRouteChange, if not nil, is called when routing.Table.Resolve or ResolvePublication may have a new result for name.
	OnRouteChange func(name []byte)
}

// Node is the protocol state of one relay.
type Node struct {
	table    *routing.Table
	links    []*link.Link
	nextTick time.Duration
	display  display
}

// New returns the state of a relay that starts at now.
func New(config Config, now time.Duration) *Node {
	now = now.Truncate(time.Microsecond)
	n := &Node{nextTick: now + routing.TickInterval}
	n.table = routing.NewTable(routing.Config{
		RelayID: config.RelayID, Seed: config.Seed, WallClockAtZero: config.WallClockAtZero,
		MaxRecords: config.MaxBroadcasts, Listener: &n.display,
	}, now)
	n.display = display{table: n.table, onRouteChange: config.OnRouteChange, groups: map[string]*watcherGroup{}}
	return n
}

// GetTable returns the routing table.
func (n *Node) GetTable() *routing.Table { return n.table }

// GetNextTick returns the latest time at which Advance must be called.
func (n *Node) GetNextTick() time.Duration { return n.nextTick }

// Advance sets the time of the following calls, and first applies the timeouts that are due.
func (n *Node) Advance(now time.Duration) {
	now = now.Truncate(time.Microsecond) // The resolution of the wire.
	n.table.SetTime(now)
	if now < n.nextTick {
		n.table.ExpireLeases()
		return
	}
	n.nextTick += (now - n.nextTick).Truncate(routing.TickInterval) + routing.TickInterval
	for _, l := range n.links {
		l.Tick()
	}
	n.table.Tick()
	n.display.retryHeldStarts()
}

// AddLink adds a session with a peer. There must be no other link to that peer.
func (n *Node) AddLink(config link.Config) *link.Link {
	l := link.New(n.table, config)
	n.links = append(n.links, l)
	return l
}

// RemoveLink closes a link.
func (n *Node) RemoveLink(removed *link.Link) {
	n.links = slices.DeleteFunc(n.links, func(l *link.Link) bool { return l == removed })
	removed.Close()
}
