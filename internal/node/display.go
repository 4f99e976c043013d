package node

import (
	"iter"

	"github.com/relaymesh/relaymesh/internal/routing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// display passes starts and ends to the watchers of matching prefixes. It implements routing.Listener.
type display struct {
	table           *routing.Table
	onRouteChange   func(name []byte)
	rootGroup       *watcherGroup // Of the empty prefix, which needs no lookup.
	groups          map[string]*watcherGroup
	hops            []uint64
	holdingWatchers []*Watcher // Those with heldStarts.
}

// watcherGroup is the watchers of one prefix. They share the encoding of each end.
type watcherGroup struct {
	watchers []*Watcher
	// endLog is the latest chunk of encoded ends. Its bytes do not change while readerCount is positive.
	endLog      []byte
	readerCount int // Watchers with queued ends.
}

const (
	maxEndLogBytes = 32 << 10
	// endOverheadBytes exceeds the size of an Ended without its suffix.
	endOverheadBytes = 16
)

func (g *watcherGroup) encodeEnd(suffix []byte, hops []uint64) []byte {
	if g.readerCount == 0 {
		g.endLog = g.endLog[:0] // Fresh memory would cost a page fault for every 60 ends.
	}
	if size := len(suffix) + endOverheadBytes; cap(g.endLog)-len(g.endLog) < size {
		g.endLog = make([]byte, 0, max(size, min(2*cap(g.endLog), maxEndLogBytes)))
	}
	start := len(g.endLog)
	g.endLog = v1.AppendAnnounce(g.endLog, false, suffix, hops)
	return g.endLog[start:]
}

// iterateGroups yields each group whose prefix matches name, with the rest of name.
func (d *display) iterateGroups(name []byte) iter.Seq2[*watcherGroup, []byte] {
	return func(yield func(*watcherGroup, []byte) bool) {
		if d.rootGroup != nil && (!yield(d.rootGroup, name) || len(d.groups) == 1) || len(d.groups) == 0 {
			return
		}
		for end := 1; end <= len(name); end++ {
			if end < len(name) && name[end] != '/' {
				continue
			}
			if group := d.groups[string(name[:end])]; group != nil && !yield(group, name[min(end+1, len(name)):]) {
				return
			}
		}
	}
}

func (d *display) reportRouteChange(index routing.Index) (name []byte) {
	if name = d.table.GetName(index); d.onRouteChange != nil {
		d.onRouteChange(name)
	}
	return name
}

func (d *display) HandleStart(index routing.Index) {
	for group := range d.iterateGroups(d.reportRouteChange(index)) {
		for _, w := range group.watchers {
			w.queueStart(index)
		}
	}
}

func (d *display) HandleReroute(index routing.Index) {
	for group := range d.iterateGroups(d.reportRouteChange(index)) {
		for _, w := range group.watchers {
			if w.hasExcluded {
				w.queueStart(index)
			}
		}
	}
}

func (d *display) HandleHiddenChange(index routing.Index) { d.reportRouteChange(index) }

func (d *display) HandleEnd(index routing.Index, hasPublisherLeft bool) {
	if d.hops = d.hops[:0]; hasPublisherLeft {
		d.hops = append(d.hops, d.table.GetPublication(index))
	}
	for group, suffix := range d.iterateGroups(d.reportRouteChange(index)) {
		var encoded []byte
		for _, w := range group.watchers {
			if !w.active.removeIndex(index) {
				continue
			}
			if encoded == nil {
				encoded = group.encodeEnd(suffix, d.hops)
			}
			if w.queueEnd(encoded); !hasPublisherLeft {
				w.recordFaultEnd(index)
			}
		}
	}
}
