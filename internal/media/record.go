package media

import "time"

// MaxObjectBytes is the limit of an object's payload. It is that of moq-relay.
const MaxObjectBytes = 32 << 20

// MaxExtensionBytes is the limit of Object.Extensions and TrackProperties.Extensions.
const MaxExtensionBytes = 16 << 10

// Track identifies a track of a broadcast, in any publication.
type Track struct {
	Broadcast, Name string
}

// LogID identifies one log of a Track. Its writer chooses it at random, from 1 to MaxNumber. 0 means none.
type LogID uint64

// Publication is one start of a name. The zero value means none.
type Publication struct {
	ID uint64
	// Origin is the ID of the relay at which it entered the mesh, as in its chain. It is 0 if the chain does not state that.
	Origin uint64
}

// AnyPublication lets a viewer without announcements follow what its relay announces. The relay's driver replaces it in a Query.
// Such a viewer learns of an end only from the log.
var AnyPublication = Publication{ID: MaxNumber}

// Object is a frame with the metadata of any protocol version. It is immutable, and all its readers share it.
type Object struct {
	Payload      []byte
	Extensions   []byte // Opaque to relays.
	Subgroup     uint64
	Timestamp    int64 // In units of TrackProperties.Timescale. It is valid if HasTimestamp is set.
	HasTimestamp bool
	Priority     uint8 // The publisher's. Higher is more urgent.
}

// RecordKind says what a Record states about its range.
type RecordKind uint8

// The kinds of records.
const (
	RecordObject RecordKind = iota + 1 // The range is one position, which has an object.
	RecordEmpty                        // The range has no object: it is the rest of a group, or unused numbers.
	RecordEnd                          // The range extends to Infinity and has no object.
)

// EndReason says why a log has ended. 0 means that it has not.
type EndReason uint8

// The reasons for an end.
const (
	EndCompleted EndReason = iota + 1 // The publisher completed the track.
	EndLeft                           // The publisher ended the broadcast without completing the track.
	EndFailed                         // The publisher failed the track with an error code.
	EndStopped                        // The writer had no demand, or lost continuity. Another log of the publication can follow.
)

// Record is an immutable statement of a log's writer about a range of positions.
type Record struct {
	Range  Range
	Object *Object // For RecordObject.
	Code   uint64  // For EndFailed: the application's error code. An assumed EndLeft has one if it can be an outage.
	Kind   RecordKind
	Reason EndReason // For RecordEnd. A RecordEmpty has EndFailed if its source has abandoned the group, and EndCompleted after MoQT's End of Track.
	// IsAssumed marks a RecordEmpty or RecordEnd that an adapter has inferred. It makes a result ResultUnverified.
	// An object overrides an assumed RecordEmpty, and reopens that record's part of its group.
	// An assumed RecordEnd is forgotten when the log gets a newer publication, or is verified and described as open.
	IsAssumed bool
}

// MakeObjectRecord returns the record of object at position.
func MakeObjectRecord(position Position, object *Object) Record {
	return Record{Kind: RecordObject, Range: Range{position, position.GetNextIndex()}, Object: object}
}

// MakeEmptyRecord returns the record that no object exists from start up to end.
func MakeEmptyRecord(start, end Position) Record {
	return Record{Kind: RecordEmpty, Range: Range{start, end}}
}

// MakeEndRecord returns the record that no object exists from start on.
func MakeEndRecord(start Position, reason EndReason, code uint64) Record {
	return Record{Kind: RecordEnd, Range: Range{start, Infinity}, Reason: reason, Code: code}
}

// TrackProperties are the publisher's statements about a whole log. Relays pass them on unchanged.
type TrackProperties struct {
	Timescale   uint64        // Timestamp units per second, or 0 without timestamps.
	MaxAge      time.Duration // The publisher's maximum latency or cache duration, or 0.
	Compression uint64        // The payloads' compression algorithm, or 0.
	Extensions  []byte        // Opaque to relays.
	Priority    uint8         // Higher is more urgent.
	IsOrdered   bool          // The publisher prefers the oldest group first.
	// IsNumberedByTime means that each group's number is the timestamp of its first object.
	IsNumberedByTime bool
}

// LogHeader is the part of a log's description that never changes.
type LogHeader struct {
	ID         LogID
	FirstGroup uint64 // Where the log begins. If adapters disagree, a node keeps the lowest.
	Properties TrackProperties
	// Previous is the publisher's previous log of the track, or 0. PreviousHead is its last head if it ended with EndStopped.
	// Otherwise it follows all groups, because a viewer also needs that end. Source.StartLog sets both.
	// In a partial log of MoQT, PreviousHead instead follows the group and ID of the largest object that the publisher has stated.
	Previous     LogID
	PreviousHead Position
	// HasConsecutiveGroups means that each group from FirstGroup to the newest has an object at index 0.
	HasConsecutiveGroups bool
	// IsUnverified means that an adapter copies the log from a source without identity. Its best result
	// is ResultUnverified, and another such log can have the same objects at the same positions.
	IsUnverified bool
	// IsPartial means that FirstGroup is where an adapter has joined the log, so a viewer may ask for earlier groups.
	IsPartial bool
}

// LogInfo describes a log at the time at which it is sent.
type LogInfo struct {
	LogHeader
	// Publications are those under which the writer has served the log, oldest first. There are 1 to MaxPublications.
	// Requests are routed to the last.
	Publications []Publication
	// Head is the position after the newest object, in the same group. It is the zero value if there is no object.
	Head      Position
	Age       time.Duration // Since the log began.
	EndAge    time.Duration // Since it ended, if HasEnded is set.
	HasEnded  bool
	IsStopped bool // It has ended with EndStopped.
	// IsHeadAssumed means that an adapter could not ask the writer for Head. A result up to it is ResultUnverified at best.
	IsHeadAssumed bool
	// IsOrderAssumed means that the writer has not stated the order of Publications, so the receiver decides on it anew.
	IsOrderAssumed bool
}

// Result is what a viewer or a writer knows about the delivery of a log. Higher values are worse.
type Result uint8

// The results.
const (
	ResultPending    Result = iota // There is no result yet.
	ResultComplete                 // Records cover every position, apart from groups that were skipped for latency.
	ResultUnverified               // Likewise, but an adapter has assumed some of them.
	ResultUnknown                  // Some positions are not covered. They may have had objects.
	ResultMissing                  // An object is known to exist and was not delivered.
)

func (r Result) String() string {
	return [...]string{"pending", "complete", "unverified", "unknown", "missing"}[r]
}
