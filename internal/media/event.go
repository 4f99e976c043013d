package media

// EventKind says what an Event reports.
type EventKind uint8

// The kinds of events.
const (
	// EventStart precedes the other events of a log, and recurs if the viewer returns to it. Range.Start is the first position that is due.
	EventStart EventKind = iota + 1
	// EventObject is the Object at Range.Start. A group's objects are in order and without a gap. Groups can interleave.
	EventObject
	// EventEmpty says that Range has no objects. If it begins within a group and reaches its end, that group is complete.
	EventEmpty
	// EventSkip says that Range is skipped for latency, which is no error. It extends to the end of a group.
	EventSkip
	// EventLoss says that Range cannot be delivered. It extends to the end of a group, and the next result will be an error.
	EventLoss
	// EventResult is the last event of a log, unless that is announced again. Log is 0 if a publication never answered.
	EventResult
	// EventRefusal says that the publisher or a relay has refused the track with Code. The viewer then waits for another publication.
	EventRefusal
)

// Event is one output of a Viewer. Objects belong to the log of the last EventStart.
type Event struct {
	Kind        EventKind
	Publication Publication
	ShownID     uint64 // See Viewer.SetAnnouncedAs.
	Log         LogID
	Range       Range
	Object      *Object  // For EventObject.
	Info        *LogInfo // For EventStart.
	Code        uint64   // For EventRefusal and EndFailed.
	Result      Result   // For EventResult.
	// Reason is for EventResult. It is 0 if the log's end is not known: it is no longer announced, or the viewer has reached SetEnd.
	// An EventRefusal has it if the viewer has had the end of the log, which no further announcement then resumes.
	Reason EndReason
	// PrecedesCompletion is for EventResult. The log has overtaken a completed one, whose result follows, so Reason does not end the track.
	PrecedesCompletion bool
	// OvertakesResults is for the EventResult of a failed log. Earlier logs have yet to get theirs.
	OvertakesResults bool
	IsRepeated       bool // The viewer has passed this object under an earlier ShownID.
	MayBeRepeated    bool // The viewer has passed this position in another log, and one of the two is unverified.
	IsSpliced        bool // For EventStart. The log continues the groups and indices of the previous one, after a move.
	IsAssumed        bool // For EventEmpty. See Record.IsAssumed.
}
