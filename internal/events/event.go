// Package events turns the starts and ends at one relay into a resumable stream for backends. docs/events.md describes it.
package events

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
)

// Values of Event.Type.
const (
	TypeStart = "start"
	TypeEnd   = "end"
	// TypeMove keeps a broadcast live under another publication, usually at another origin.
	TypeMove          = "move"
	TypeSnapshotBegin = "snapshot_begin"
	TypeSnapshotEnd   = "snapshot_end"
	TypeHeartbeat     = "heartbeat"
)

// Values of Event.Cause. changeLabels has further ones.
const (
	// CauseSnapshot is that of each start in a snapshot.
	CauseSnapshot = "snapshot"
	// CauseNoPosition and CausePositionLost say why a snapshot begins.
	CauseNoPosition   = "no_position"
	CausePositionLost = "position_lost"
	CauseFailover     = "failover"
	CauseRecovery     = "recovery"
	CauseMove         = "move"
	CauseTakeover     = "takeover"
	CauseDeparture    = "departure"
	CauseTimeout      = "timeout"
)

var changeLabels = [...]struct{ eventType, cause string }{
	announce.StartPublish:  {TypeStart, "publish"},
	announce.StartTakeover: {TypeStart, CauseTakeover},
	announce.StartFailover: {TypeStart, CauseFailover},
	announce.StartRecovery: {TypeStart, CauseRecovery},
	announce.Move:          {TypeMove, CauseMove},
	announce.EndDeparture:  {TypeEnd, CauseDeparture},
	announce.EndTimeout:    {TypeEnd, CauseTimeout},
	announce.EndTakeover:   {TypeEnd, CauseTakeover},
	announce.EndBlock:      {TypeEnd, "block"},
}

// DescribeChange returns Event.Type and Event.Cause for change.
func DescribeChange(change announce.Change) (eventType, cause string) {
	return changeLabels[change].eventType, changeLabels[change].cause
}

// Event is one line of the stream.
type Event struct {
	Type  string `json:"type"`
	Name  string `json:"name,omitempty"`
	Cause string `json:"cause,omitempty"`
	// Time is when the relay saw the change. In a snapshot it is when the origin accepted the publication, if that is known.
	Time time.Time `json:"time,omitzero"`
	// Origin is the name of the relay with OriginID, if that is known.
	Origin        string `json:"origin,omitempty"`
	OriginID      uint64 `json:"origin_id,omitempty"`
	PublicationID uint64 `json:"publication_id,omitempty"`
	// Run tells whether two publications of a name are one broadcast.
	Run publisher.Run `json:"run,omitempty"`
	// Position resumes the stream after this event. A snapshot has one only at its end.
	Position string `json:"position,omitempty"`
	// Relay and State describe the relay that serves the stream, in a heartbeat and at both ends of a snapshot.
	Relay string `json:"relay,omitempty"`
	State string `json:"state,omitempty"`
	// LacksTable is set beside any State while that relay is isolated or has not caught up with its peers.
	LacksTable bool `json:"lacks_table,omitempty"`
}

// Record is a change, or a live broadcast.
type Record struct {
	Name         string
	ID, OriginID uint64
	Run          publisher.Run
	// Elapsed is the time on the relay's clock.
	Elapsed time.Duration
	Change  announce.Change
}
