package sim

import (
	"slices"
	"time"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// The timers of an announce stream of moq-relay 0.17.10.
const (
	// externalUpdateHold delays a change of route. Only another external relay is told of one.
	externalUpdateHold = 300 * time.Millisecond
	// externalQuarantine follows an Ended, and delays an Active of the same publisher on a worse route.
	externalQuarantine = 2 * time.Second
)

// announceCursor is an announce stream that an external relay writes.
type announceCursor struct {
	v1.AnnounceRequest
	link        *externalLink
	sendMessage func(message v1.Announce)
	names       map[string]*cursorName
	dueAt       time.Duration // When a delayed message is due.
}

type cursorName struct {
	// sentHops is nil unless the name is active. bestHops is the last route while it was.
	sentHops, bestHops        []uint64
	updateAt, quarantineUntil time.Duration
}

func (c *externalCore) addCursor(cursor *announceCursor) {
	cursor.names, c.cursors = map[string]*cursorName{}, append(c.cursors, cursor)
	cursor.sendChanges()
}

func (l *externalLink) handleQuery(request v1.AnnounceRequest, stream *requestStream) {
	c := l.core
	cursor := &announceCursor{AnnounceRequest: request, link: l, sendMessage: func(message v1.Announce) {
		stream.sendAnswer(requestBytes, func() { stream.onAnnounce(message) })
	}}
	stream.onCancel = func() {
		c.cursors = slices.DeleteFunc(c.cursors, func(other *announceCursor) bool { return other == cursor })
	}
	c.addCursor(cursor)
}

func (a *announceCursor) sendChanges() {
	a.dueAt = never
	for _, name := range a.link.core.process.simulation.schedule.Names {
		a.sendChange(name)
	}
}

func (a *announceCursor) sendChange(name string) {
	if a.Prefix != "" && a.Prefix != name {
		return
	}
	var hops []uint64
	if best := a.link.core.findBestRoute(name, func(r *externalRoute) bool {
		return a.ExcludeHop == 0 || !slices.Contains(r.hops, a.ExcludeHop)
	}); best != nil {
		hops = append(slices.Clone(best.hops), a.link.core.process.id)
	}
	if a.names[name] == nil {
		a.names[name] = &cursorName{updateAt: never}
	}
	if a.applyRoute(a.names[name], hops) {
		a.sendMessage(v1.Announce{Active: hops != nil, Suffix: []byte(name[len(a.Prefix):]), Hops: hops})
	}
}

// applyRoute takes the best route of a name, or nil.
func (a *announceCursor) applyRoute(n *cursorName, hops []uint64) (isMessageDue bool) {
	now := a.link.core.process.getLocalTime()
	switch {
	case hops == nil && n.sentHops == nil:
		return false
	case hops == nil:
		n.quarantineUntil = now + externalQuarantine
	case n.sentHops == nil && now < n.quarantineUntil && a.isWorseRoute(hops, n.bestHops):
		a.dueAt = min(a.dueAt, n.quarantineUntil)
		return false
	case n.sentHops == nil:
		n.bestHops = hops
	case !a.link.isExternal() || slices.Equal(hops, n.sentHops):
		n.bestHops, n.updateAt = hops, never
		return false
	default:
		if n.bestHops, n.updateAt = hops, min(n.updateAt, now+externalUpdateHold); now < n.updateAt {
			a.dueAt = min(a.dueAt, n.updateAt)
			return false
		}
	}
	n.sentHops, n.updateAt = hops, never
	return true
}

func (a *announceCursor) isWorseRoute(hops, former []uint64) bool {
	c := a.link.core
	return hops[0] == former[0] && slices.Compare([]int{c.computeCost(hops), len(hops)}, []int{c.computeCost(former), len(former)}) > 0
}
