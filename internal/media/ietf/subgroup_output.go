package ietf

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// maxOpenSubgroups limits the streams of one subscription in each direction.
const maxOpenSubgroups = 2048

// subgroupOutput is the state of a subscription's data streams.
type subgroupOutput struct {
	subgroups     []outgoingSubgroup // Those that are open, or that the transport has not taken entirely.
	trackAlias    uint64
	streamCount   uint64
	hasProperties bool
	// isCountUnknown is set once a stream has been reset, because its header may never arrive.
	isCountUnknown bool
}

type outgoingSubgroup struct {
	moqt.Subgroup
	// stream is nil once the client has stopped it or it has expired. The subgroup's further objects are then skipped.
	stream     *driver.Stream
	isFinished bool
}

func (d *subscription) writeObject(o *logObject) {
	if !d.isPaused && d.filter.Contains(o.Location) && (!o.IsDatagram || !d.sendDatagram(o)) {
		d.writeToSubgroup(o)
	}
	for id := range iterateSubgroupIDs(o.finished) {
		d.finishSubgroups(func(g *outgoingSubgroup) bool { return g.Group == o.Group && g.ID == id })
	}
}

// sendDatagram reports false if the object needs a stream, because the session takes no datagram of its size.
func (d *subscription) sendDatagram(o *logObject) bool {
	s := d.session
	s.scratch = moqt.AppendDatagramPrefix(s.scratch[:0], d.trackAlias, &o.Object)
	if err := s.config.Datagrams.SendDatagram(s.scratch, o.Payload); err != nil {
		s.config.LogProblem("sending a datagram's object on a stream", "name", d.requested.Broadcast, "bytes", len(o.Payload), "error", err)
		return false
	}
	d.flow.CountDatagram(len(o.Payload))
	return true
}

func (d *subscription) writeToSubgroup(o *logObject) {
	if o.IsDatagram {
		o.Subgroup, o.flags = o.Object.Object, flagFirstObject
	}
	index := len(d.subgroups) - 1
	for ; index >= 0 && !o.IsDatagram; index-- {
		if g := &d.subgroups[index]; g.Group == o.Group && g.ID == o.Subgroup && !g.isFinished && g.CanAppend(o.Object.Object) {
			break
		}
	}
	if index < 0 || o.IsDatagram {
		index = d.openSubgroup(o)
	}
	s, g := d.session, &d.subgroups[index]
	if g.stream == nil {
		return
	}
	s.scratch = g.AppendObjectPrefix(s.scratch[:0], &o.Object)
	if g.stream.WriteFrame(s.scratch, o.Payload); o.IsDatagram {
		g.isFinished = true
		g.stream.Finish()
	}
}

func (d *subscription) openSubgroup(o *logObject) (index int) {
	if len(d.subgroups) >= maxOpenSubgroups {
		d.removeSubgroups(transport.CodeReaderTooSlow, func(g *outgoingSubgroup) bool { return g == &d.subgroups[0] })
	}
	g := outgoingSubgroup{stream: d.flow.OpenGroup(o.Group, d), Subgroup: moqt.Subgroup{
		TrackAlias: d.trackAlias, Group: o.Group, ID: o.Subgroup, Priority: o.Priority, HasPriority: o.HasPriority,
		HasProperties: d.hasProperties, IsGroupEnd: o.IsGroupEnd, HasFirstObject: o.flags&flagFirstObject != 0,
	}}
	d.session.scratch = g.AppendHeader(d.session.scratch[:0])
	g.stream.Write(d.session.scratch)
	d.subgroups, d.streamCount = append(d.subgroups, g), d.streamCount+1
	return len(d.subgroups) - 1
}

// handleEmpty ends a group, after its End of Group or End of Track object if it has one.
func (d *subscription) handleEmpty(event *media.Event) {
	if event.Reason == media.EndFailed {
		d.finishSubgroups(func(g *outgoingSubgroup) bool { return g.endsIn(event.Range) && isInFinishedMask(event.Code, g.ID) })
		d.cancelGroups(event.Range, transport.CodeCancelled)
		return
	}
	if event.Code != 0 && len(d.info.Properties.Extensions) > 0 {
		d.writeObject(decodeMarker(event))
	}
	d.finishGroups(event.Range)
}

// endsIn reports whether r has the rest of the subgroup's group.
func (g *outgoingSubgroup) endsIn(r media.Range) bool {
	return g.Group >= r.Start.Group && g.Group < r.End.Group
}

func (d *subscription) finishGroups(r media.Range) {
	d.finishSubgroups(func(g *outgoingSubgroup) bool { return g.endsIn(r) })
}

func (d *subscription) finishSubgroups(isSelected func(*outgoingSubgroup) bool) {
	for index := len(d.subgroups) - 1; index >= 0; index-- {
		switch g := &d.subgroups[index]; {
		case g.isFinished || !isSelected(g):
		case g.stream == nil:
			d.subgroups = slices.Delete(d.subgroups, index, index+1)
		default:
			g.isFinished = true
			g.stream.Finish()
		}
	}
}

func (d *subscription) cancelGroups(r media.Range, code transport.ErrorCode) {
	d.cancelSubgroups(code, func(g *outgoingSubgroup) bool { return g.endsIn(r) })
}

// cancelSubgroups resets the selected streams that have not had all of their objects.
func (d *subscription) cancelSubgroups(code transport.ErrorCode, isSelected func(*outgoingSubgroup) bool) {
	d.removeSubgroups(code, func(g *outgoingSubgroup) bool { return !g.isFinished && isSelected(g) })
}

func (d *subscription) removeSubgroups(code transport.ErrorCode, isSelected func(*outgoingSubgroup) bool) {
	for index := len(d.subgroups) - 1; index >= 0; index-- {
		if g := &d.subgroups[index]; isSelected(g) {
			if d.isCountUnknown = true; g.stream != nil {
				g.stream.Reset(code)
			}
			d.subgroups = slices.Delete(d.subgroups, index, index+1)
		}
	}
}

// HandleWriteEnd implements driver.WriteObserver for the data streams.
func (d *subscription) HandleWriteEnd(stream *driver.Stream, err error) {
	index := slices.IndexFunc(d.subgroups, func(g outgoingSubgroup) bool { return g.stream == stream })
	if d.isCountUnknown = d.isCountUnknown || err != nil; d.subgroups[index].isFinished {
		d.subgroups = slices.Delete(d.subgroups, index, index+1)
	} else {
		d.subgroups[index].stream = nil
	}
	d.sendDoneIfFlushed()
}
