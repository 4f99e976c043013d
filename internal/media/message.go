package media

import "time"

// Limits of a message. A Session sends no more, and rejects more.
const (
	MaxRanges       = 1024 // Of a RangeSet.
	MaxPublications = 16   // Of a LogInfo.
)

// Message is a control message: Query, Answer, Refusal, Request, Cancel, Unavailable, Progress, Reset, Offer or Acknowledgement, by value.
// The messages of one direction of a session must arrive reliably and in order. Records must arrive reliably, in any order.
type Message interface{ isMessage() }

// QueryID identifies a Query among those of its sender. It is not 0.
type QueryID uint64

// SubscriptionID is the alias of a log in one direction of a session. The subscriber counts them from 1, and reuses none.
type SubscriptionID uint64

// QueryKind says what a Query asks for.
type QueryKind uint8

// The kinds of queries.
const (
	// QueryCurrent asks for the newest log of Publication. If there is none, or that is Log and has ended, the publisher starts one.
	QueryCurrent QueryKind = iota + 1
	// QueryHead asks for a head of Log that its writer had after the query was sent, or for the fact that Log has ended.
	QueryHead
	// QueryLocate asks whether Via continues Log, or any log of Publication if Log is 0. It starts no log.
	// If Via is the zero value, the receiver tries the publications that it knows of.
	QueryLocate
)

// Query asks for a LogInfo. Its sender repeats it with the same ID every RetryInterval until it has an Answer or a Refusal.
// A receiver that cannot tell does not reply.
type Query struct {
	ID          QueryID
	Kind        QueryKind
	Track       Track
	Publication Publication
	Log         LogID
	// Via is for QueryLocate. In a QueryHead it is the zero value, or has the ID of a takeoverNotice. Its Origin
	// is then the ID of the successor's publication, or for a revocation that of the log. Version 0.4 ignores that.
	Via Publication
	// ResumeGroup is for QueryCurrent: 1 plus the first group that a viewer asks for or lacks of an earlier log, or 0.
	// If Log is unverified, it also states that the same publisher has sent that group before it moved.
	// For QueryHead it is 0, or 1 plus an age of the log in milliseconds, which asks for Answer.StartGroup. Version 0.4 ignores that.
	ResumeGroup uint64
	Priority    uint8 // For QueryCurrent: that of the first viewer.
	// ResumeDigest is for an unverified Log: the Object.ComputeDigest of the first object of ResumeGroup, or 0.
	ResumeDigest uint64
	// Subscription is for QueryCurrent: an unused ID that the Answer may open, or 0.
	Subscription SubscriptionID
}

// Answer is the positive reply to a Query.
type Answer struct {
	Query QueryID
	Log   LogInfo
	// Subscription, if not 0, is that of the Query. It is now open, as after a Request for all groups from StartGroup on.
	Subscription SubscriptionID
	// StartGroup is for a QueryHead with a ResumeGroup: 1 plus the group that was the newest at that age, or lostStartGroup.
	StartGroup uint64
}

// Refusal is the negative reply to a Query.
type Refusal struct {
	Query QueryID
	// IsAbsent means that the publication has no such log and starts none, which is no error. Otherwise Code is the error.
	IsAbsent  bool
	IsAssumed bool // An adapter has inferred IsAbsent, so the result is ResultUnverified.
	// With IsAssumed, Code is not 0 if the lack of a route gives the same refusal. If a QueryHead with
	// a ResumeGroup gets IsAbsent, it is 1 plus the milliseconds that have at least passed since the log ended.
	Code uint64
}

// Preferences say how a subscriber's records are scheduled when it cannot take them all at once.
type Preferences struct {
	// MaxLatency is how long the subscriber may be behind on a group that has a successor, while the log
	// has not ended and the subscriber or its link is busy. The rest of the group is then skipped. With 0 nothing is skipped.
	MaxLatency time.Duration
	Priority   uint8 // Higher goes first.
	IsOrdered  bool  // The oldest group always goes first. Otherwise the newest does during congestion.
	// IsFarBehind means that a viewer needs groups of an ordered log that may have expired upstream. MaxLatency is then 0.
	IsFarBehind bool
}

// Request opens a subscription, or adds ranges to it and replaces its Publication and Preferences.
// The receiver sends each position once per request for it, as a record or in an Unavailable.
// It may add the positions between many ranges.
// SUBSCRIBE is an unbounded range, and FETCH a bounded one. A subscription lasts until Cancel or Reset.
type Request struct {
	Subscription SubscriptionID
	Track        Track
	Log          LogID
	Publication  Publication // The last of the log's publications that the sender knows of.
	Ranges       RangeSet    // Without any, the request also states that the subscriber is making progress.
	Preferences  Preferences
}

// Cancel ends a subscription from the subscriber's side. Its records in flight may be discarded.
type Cancel struct {
	Subscription SubscriptionID
	// Linger is how long the writer should continue, because a viewer may resume or be about to subscribe. It is at most Retention.
	Linger time.Duration
	// IsInterrupted means that a viewer has lost or changed its route, and may resume on another one.
	IsInterrupted bool
	// IsDisplaced means that the last viewer stopped at Head because the log was no longer announced.
	IsDisplaced bool
	Head        Position
}

// Unavailable says that requested ranges will not be sent. It answers one subscription, and is never cached.
type Unavailable struct {
	Subscription SubscriptionID
	Ranges       RangeSet // Unbounded if the log itself is gone.
	IsSkipped    bool     // The cause is Preferences.MaxLatency. Otherwise no copy is left.
	HasObject    bool     // The first position of Ranges is known to have an object.
}

// Progress says that a large object is arriving somewhere upstream, so the subscriber should not give up.
type Progress struct {
	Subscription SubscriptionID
}

// Reset ends a subscription from the sender's side with an error, such as overload. It reaches the viewers as EventRefusal.
type Reset struct {
	Subscription SubscriptionID
	Code         uint64
}

// Offer tells an origin of a log of its publisher. If the log has ended, the origin requests what it lacks of Ranges,
// and then sends an Acknowledgement. A relay ignores it unless it is the origin of one of Log.Publications.
type Offer struct {
	Track  Track
	Log    LogInfo
	Ranges RangeSet // What the writer retains of an ended log. It is empty before the end.
}

// Acknowledgement says that an origin has received all ranges of an Offer.
type Acknowledgement struct {
	Track      Track
	Log        LogID
	HasEvicted bool // Version 0.4 sets it if a peer still lacks a record that the origin has evicted.
}

func (Query) isMessage()           {}
func (Answer) isMessage()          {}
func (Refusal) isMessage()         {}
func (Request) isMessage()         {}
func (Cancel) isMessage()          {}
func (Unavailable) isMessage()     {}
func (Progress) isMessage()        {}
func (Reset) isMessage()           {}
func (Offer) isMessage()           {}
func (Acknowledgement) isMessage() {}
