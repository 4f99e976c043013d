package external

import (
	"context"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/routing"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// isExportableLocked reports whether the external relay may use the record's route.
func (l *Link) isExportableLocked(p *routing.Publication) bool {
	return p.IsExportable(l.PeerID) && p.ID != l.PeerID
}

// getExportLocked returns the publication to announce for b, or 0. announced is its announced record, or nil.
//
// An external relay passes each Ended on to its subscribers at once. So the
// announcement outlasts the loss of the route and a change of the chain.
func (l *Link) getExportLocked(b *broadcast, announced *routing.Publication) uint64 {
	for r := range b.responders {
		if r.isDeliveringEnd && r.publication == b.exported {
			return b.exported // The Ended would abort the proof track before its last frame.
		}
	}
	if announced == nil {
		return 0
	}
	publication := announced.ID
	isUnrouted := !announced.IsRouted() && !l.Table.IsDraining()
	if l.isExportableLocked(announced) || isUnrouted && publication == b.exported {
		return publication
	}
	return 0
}

// IsExportSuperseded reports whether the external relay has yet to be told that name shows
// another publication. It would pass the frames of a new subscription on as the previous one's.
func (l *Link) IsExportSuperseded(name string) (isSuperseded bool) {
	l.runUnderLock(func() {
		if b := l.broadcasts[name]; b != nil && b.exported != 0 {
			announced := l.Announcer.FindAnnounced(b.name)
			isSuperseded = announced != nil && announced.ID != b.exported
		}
	})
	return isSuperseded
}

// writeExports returns the error that ends the link.
func (l *Link) writeExports(stream transport.SendStream) error {
	stream.SetPriority(transport.PriorityAnnounce)
	for {
		select {
		case <-l.exportSignal:
		case <-l.ctx.Done():
			return context.Cause(l.ctx)
		}
		var output []byte
		l.runUnderLock(func() { output = l.takeExportsLocked() })
		if err := l.writeWithTimeout(stream, output); err != nil {
			return err
		}
	}
}

// buildHopsLocked adds the anonymous hop 0 to a route that may have come through an external relay. moq-relay ranks such
// a route last. It takes any other of moq-lite-04 for one link, and would prefer it to the route from which it derives.
func (l *Link) buildHopsLocked(p *routing.Publication) []uint64 {
	hops := v1.AppendHops(nil, p.ID, p.GetChain(), meshMarker, l.Table.GetRelayID())
	if p.MayCrossExternalRelay() {
		hops = slices.Insert(hops, len(hops)-2, 0)
	}
	return hops
}

func (l *Link) takeExportsLocked() (output []byte) {
	for b := range l.dueExports {
		if len(output) >= maxBatchBytes {
			sendSignal(l.exportSignal)
			break
		}
		delete(l.dueExports, b)
		announced := l.Announcer.FindAnnounced(b.name)
		publication := l.getExportLocked(b, announced)
		if publication == b.exported {
			continue
		}
		if b.exported != 0 {
			output = v1.AppendAnnounce(output, false, b.name, nil)
			l.statistics.SentMessageCount++
			l.statistics.Claims.Exported--
		}
		if b.exported = publication; publication != 0 {
			output = v1.AppendAnnounce(output, true, b.name, l.buildHopsLocked(announced))
			l.statistics.SentMessageCount++
			l.statistics.Claims.Exported++
		}
	}
	l.statistics.SentBytes += uint64(len(output))
	return output
}
