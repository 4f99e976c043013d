package ietf

import (
	"bytes"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// passedObject is the zero value if a subscription has had no object.
type passedObject struct {
	position media.Position
	location moqt.Location
	object   *media.Object
}

// logOverlap compares a further log of a publication with what a subscription has had of the previous one. After a failover, or a
// stop for lack of demand, it repeats the open groups. A publisher that numbers each subscription anew sends other objects instead.
type logOverlap struct {
	isPresent bool
	isAtStart bool         // The log has had no object yet.
	last      passedObject // The largest object of the previous log.
}

// showsRestart reports whether the object of event, at location, cannot belong to a continuation of a track that has reached largest.
func (l *logOverlap) showsRestart(event *media.Event, location, largest moqt.Location) bool {
	isBehind := l.isAtStart && (location.Group+1 < largest.Group || location.Group == 0 && largest.Group > 0)
	l.isAtStart = false
	if l.last.object != nil && event.Range.Start == l.last.position {
		return location != l.last.location || !bytes.Equal(event.Object.Payload, l.last.object.Payload)
	}
	return isBehind || event.MayBeRepeated && location.Compare(largest) > 0 // A new object has the position of one that was passed.
}
