package media

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Timers.
const (
	// Retention is how long a node keeps a group after the next one has begun, and a log after its last use.
	Retention = 15 * time.Second
	// SettleTimeout is the time without progress after which a viewer or a writer reports what it knows.
	SettleTimeout = 15 * time.Second
	// RetryInterval is the period at which queries are repeated and routes are read again.
	RetryInterval = time.Second
)

// DefaultMaxLogBytes is the default of Config.MaxLogBytes.
const DefaultMaxLogBytes = 32 << 20

// Route is the next hop towards a publication. At most one field is set. The zero value means that there is none now.
type Route struct {
	Session *Session
	Source  *Source
	// HasEnded means that the publication entered the mesh at this process, and that its publisher is gone.
	HasEnded bool
}

// Router is all that a Node knows of routing.
type Router interface {
	// FindNextHop returns the route of a publication, or else the next hop towards its origin, also after it has ended
	// or if it is unknown here. A client returns its current session. A Source that has the publication takes precedence.
	FindNextHop(broadcast string, publication Publication) Route
	// ListPublications returns the publications of a name that are live or have ended within Retention. A client returns nil.
	// The result is only read until the next call. It may be incomplete, as after a restart: see SessionConfig.IsSearchable.
	ListPublications(broadcast string) []Publication
}

// Config configures a Node.
type Config struct {
	Router      Router
	RelayID     uint64 // 0 for a client.
	MaxBytes    int    // The limit of all cached records, or 0 for none.
	MaxLogBytes int    // The limit of one log's cached records, or 0 for DefaultMaxLogBytes.
	// ForwardsMaxLatency lets upstream nodes skip groups for this node's viewers. A client sets it. A relay fills its cache instead.
	ForwardsMaxLatency bool
	// OnBroadcastUse, if not nil, is called when the node gets its first state for a name's tracks, and when it drops the last.
	// HandleRouteChange is only needed between the two.
	OnBroadcastUse func(broadcast string, isUsed bool)
	// GetTenant, if not nil, returns the owner of a name. MaxBytes evicts from the tenant that has the most bytes.
	GetTenant func(broadcast string) string
	// OnLoss, if not nil, is called when this node is the first to find that requested ranges cannot be delivered.
	OnLoss func(track Track, log LogID, ranges RangeSet)
}

// Statistics are a Node's gauges and counters.
type Statistics struct {
	TrackCount, LogCount, QueryCount int
	SubscriptionCount                int // Of sessions and viewers.
	UpstreamCount                    int // The node's own subscriptions.
	CachedBytes                      int
	EvictedBytes                     uint64 // Because of a memory limit.
	SkippedGroupCount                uint64
}

// Node is the cache and the forwarding state of one relay or client.
type Node struct{}

// NewNode returns a node without state.
func NewNode(config Config, now timing.Time) *Node { panic("not implemented") }

// Advance sets the time of the following calls.
func (n *Node) Advance(now timing.Time) { panic("not implemented") }

// Run does the work that input and timers have made due.
func (n *Node) Run() { panic("not implemented") }

// GetDeadline returns when Run is due, or timing.Infinity. Any other call, including a Take method, can make it due at once.
func (n *Node) GetDeadline() timing.Time { panic("not implemented") }

// HandleRouteChange says that the Router may have new results for a name.
func (n *Node) HandleRouteChange(broadcast string) { panic("not implemented") }

// HandleAllRoutesChange says that the Router may have new results for any name.
func (n *Node) HandleAllRoutesChange() { panic("not implemented") }

// HasTrack reports whether the node has any state for track.
func (n *Node) HasTrack(track Track) bool { panic("not implemented") }

// HasOnlyCopy reports whether the node is the origin of a log that ended within Retention, or that is still being read.
func (n *Node) HasOnlyCopy() bool { panic("not implemented") }

// SetMaxBytes replaces Config.MaxBytes.
func (n *Node) SetMaxBytes(maxBytes int) { panic("not implemented") }

// GetStatistics returns the current statistics.
func (n *Node) GetStatistics() Statistics { panic("not implemented") }

// SessionConfig configures a Session.
type SessionConfig struct {
	// OnReady is called when TakeMessage has a result after it had none.
	OnReady func()
	// OnDeliveryReady is called when TakeDelivery may have a result for id after it had none.
	OnDeliveryReady func(id SubscriptionID)
	// IsSearchable lets the node ask this neighbor for publications that its own Router lacks. A relay sets it for its peers.
	IsSearchable bool
}

// Session is a Node's side of a connection to a neighbor. Both sides can subscribe.
type Session struct{}

// Delivery is a record to send.
type Delivery struct {
	Subscription SubscriptionID
	Record       Record
	Priority     uint8 // The subscription's.
	// IsLastOfGroup means that nothing else of the group of Record.Range.Start is requested now, so its stream can be finished.
	IsLastOfGroup bool
}

// AddSession adds a neighbor.
func (n *Node) AddSession(config SessionConfig) *Session { panic("not implemented") }

// HandleMessage applies a message. The caller has authorized its Track. An error is a protocol violation, and changes nothing.
func (s *Session) HandleMessage(message Message) error { panic("not implemented") }

// HandleRecord applies a record of one of this side's subscriptions. It ignores one that has ended. An error is a protocol violation.
func (s *Session) HandleRecord(id SubscriptionID, record Record) error { panic("not implemented") }

// PushRecord stores a record of a log that an Answer has described, without a subscription. It is for
// an adapter whose source sends from the Query on. It ignores a log that the node does not have.
func (s *Session) PushRecord(track Track, log LogID, record Record) error { panic("not implemented") }

// RejectMessage replaces HandleMessage for a message that is not admitted. It replies to a Query or a Request with code.
func (s *Session) RejectMessage(message Message, code uint64) { panic("not implemented") }

// ResetSubscription ends one of the neighbor's subscriptions with code.
func (s *Session) ResetSubscription(id SubscriptionID, code uint64) { panic("not implemented") }

// TakeMessage returns the next control message to send, or nil.
func (s *Session) TakeMessage() Message { panic("not implemented") }

// TakeDelivery returns a subscription's next record. Call it only when the transport can send. It does not allocate.
// The records of a group follow each other without a gap, unless the neighbor has requested it in parts.
func (s *Session) TakeDelivery(id SubscriptionID) (delivery Delivery, isFound bool) {
	panic("not implemented")
}

// IsGroupPending reports whether a subscription of the neighbor awaits any position of group. That can become false without
// Delivery.IsLastOfGroup when this side sends a RecordEnd, an Unavailable or a Reset, or receives a Cancel.
func (s *Session) IsGroupPending(id SubscriptionID, group uint64) bool { panic("not implemented") }

// HasSubscription reports whether id is an open subscription of the neighbor.
func (s *Session) HasSubscription(id SubscriptionID) bool { panic("not implemented") }

// CountRequests returns the number of the neighbor's open subscriptions and unanswered queries.
func (s *Session) CountRequests() int { panic("not implemented") }

// Close removes the session. If isInterrupted is set, the neighbor may resume elsewhere, so writers continue for Retention.
func (s *Session) Close(isInterrupted bool) { panic("not implemented") }

// ViewerConfig configures a Viewer.
type ViewerConfig struct {
	Track       Track
	Preferences Preferences
	// Start, if HasStart is set, is the first position in the first log. Otherwise, and in later logs, the viewer starts
	// at the first group of a log that is younger than itself, and at the newest group of an older one.
	Start    Position
	HasStart bool
	// ReplaysOpenGroups passes each open group again from its start, with IsRepeated, when a log continues under a new publication ID.
	ReplaysOpenGroups bool
	// OnReady is called when TakeEvent may have a result after it had none.
	OnReady func()
}

// EventKind says what an Event reports.
type EventKind uint8

// The kinds of events.
const (
	// EventStart precedes the other events of a log, and recurs if it is announced again. Range.Start is the first position to come.
	EventStart EventKind = iota + 1
	// EventObject is the Object at Range.Start. A group's objects are in order and without a gap. Groups can interleave.
	EventObject
	// EventEmpty says that Range has no objects. If it begins within a group and reaches its end, that group is complete.
	EventEmpty
	// EventSkip says that Range is skipped for latency, which is no error. It extends to the end of a group.
	EventSkip
	// EventLoss says that Range cannot be delivered. It extends to the end of a group, and the result will be an error.
	EventLoss
	// EventResult is the last event of a log, unless that is announced again. Log is 0 if a publication never answered.
	EventResult
	// EventRefusal says that the publisher or a relay has refused the track with Code. The viewer then waits for another publication.
	EventRefusal
)

// Event is one output of a Viewer. The objects of two logs never interleave: a successor waits for a bounded time.
type Event struct {
	Kind        EventKind
	Publication Publication
	Log         LogID
	Range       Range
	Object      *Object  // For EventObject.
	Info        *LogInfo // For EventStart.
	Code        uint64   // For EventRefusal and EndFailed.
	Result      Result   // For EventResult.
	// Reason is for EventResult. It is 0 if the log's end is not known: it is no longer announced, or the viewer has reached SetEnd.
	Reason        EndReason
	IsRepeated    bool // The viewer has passed this object under an earlier publication ID.
	MayBeRepeated bool // The viewer has passed this position of another unverified log.
}

// Viewer follows one track. It has a cursor for each log that an announcement has selected.
type Viewer struct{}

// AddViewer adds a viewer, which waits for SetAnnounced. It ignores logs that have ended before this call, unless config.HasStart is set.
func (n *Node) AddViewer(config ViewerConfig) *Viewer { panic("not implemented") }

// SetAnnounced sets the publication to follow, or none. The log of the previous one is finished up to its end or its present head.
func (v *Viewer) SetAnnounced(publication Publication) { panic("not implemented") }

// SetPreferences replaces ViewerConfig.Preferences.
func (v *Viewer) SetPreferences(preferences Preferences) { panic("not implemented") }

// SetEnd limits the viewer to the positions before end. The default is Infinity. It can be moved until the result.
func (v *Viewer) SetEnd(end Position) { panic("not implemented") }

// TakeEvent returns the next event. Call it only when the consumer can accept an object. It does not allocate for an object.
func (v *Viewer) TakeEvent() (event Event, isFound bool) { panic("not implemented") }

// Close removes the viewer.
func (v *Viewer) Close() { panic("not implemented") }

// SourceConfig configures a Source.
type SourceConfig struct {
	Broadcast string
	// OnReady is called when TakeDemand may have a result after it had none.
	OnReady func()
}

// Demand asks a Source for a new log. It is answered with StartLog or RefuseTrack, at any later time.
type Demand struct {
	TrackName   string
	ResumeGroup uint64 // See Query.
}

// Source is one local publisher of a name: one call of Publish, or an adapter's view of a foreign publication. It outlives sessions.
type Source struct{}

// AddSource adds a source without publications.
func (n *Node) AddSource(config SourceConfig) *Source { panic("not implemented") }

// AddPublication states that publication is this source's newest. origin is the session to its origin, which is offered each log.
// It is nil within a relay. Repeating a publication replaces its session, as after a reconnection when the name has already ended.
func (s *Source) AddPublication(publication Publication, origin *Session) { panic("not implemented") }

// TakeDemand returns the next track that a viewer waits for.
func (s *Source) TakeDemand() (demand Demand, isFound bool) { panic("not implemented") }

// RefuseTrack answers a Demand with an error code.
func (s *Source) RefuseTrack(trackName string, code uint64) { panic("not implemented") }

// StartLog begins the next log of a track. It ends an open one with EndStopped.
func (s *Source) StartLog(trackName string, config WriterConfig) *Writer { panic("not implemented") }

// Close ends the open logs with EndLeft, and starts no more. The node serves the ended logs until their retention has passed.
func (s *Source) Close() { panic("not implemented") }

// WriterConfig configures a Writer.
type WriterConfig struct {
	Header LogHeader
	// OnChange is called when HasDemand, GetPreferences or GetResult has a new result, or GetUnsentBytes a lower one.
	OnChange func()
}

// Writer creates the records of one log. It never waits: the node's limits evict the oldest records.
type Writer struct{}

// AppendObject adds object to the open group, or starts the next group with it. It fails after End, and above MaxObjectBytes.
func (w *Writer) AppendObject(object *Object) error { panic("not implemented") }

// FinishGroup completes the group of AppendObject, if one is open.
func (w *Writer) FinishGroup() { panic("not implemented") }

// WriteRecord adds a RecordObject or a RecordEmpty at any position. It ignores positions that are stored.
func (w *Writer) WriteRecord(record Record) error { panic("not implemented") }

// End ends the log after its last written position. Earlier positions without a record are lost.
// EndCompleted first completes the group of AppendObject. Further calls have no effect.
func (w *Writer) End(reason EndReason, code uint64) { panic("not implemented") }

// HasDemand reports whether the log has a subscriber, or may soon have one again. Otherwise the caller ends it with EndStopped.
func (w *Writer) HasDemand() bool { panic("not implemented") }

// GetPreferences returns the combined preferences of all viewers, with the highest priority.
func (w *Writer) GetPreferences() Preferences { panic("not implemented") }

// GetUnsentBytes returns the payload bytes of the cached objects that no subscriber has taken yet.
func (w *Writer) GetUnsentBytes() int { panic("not implemented") }

// GetResult returns ResultPending until the log has ended and its origins have acknowledged it, or SettleTimeout has passed without
// progress, which gives ResultUnknown. ResultMissing means that a limit dropped an object, or that it followed a takeover.
func (w *Writer) GetResult() Result { panic("not implemented") }
