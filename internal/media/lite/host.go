// Package lite translates between the track log of package media and sessions that do not speak records. It is a set of
// state machines without I/O, locks or a clock. A Host supplies those, and serializes all calls with those of the media.Node.
//
// A subscription has one of three dialects, which docs/wire-v1.md specifies:
//
//   - Plain moq-lite-04 states no identity, gap or end. Each subscription to it is a new unverified log.
//   - The delivery report of the release 7e914c8 states them. Its code is in the files report_*.go.
//   - A tunnel carries records through an external relay, in reserved tracks. Its code is in the files tunnel_*.go.
//
// A feed copies one log from the remote side, through successive upstream subscriptions.
// A downstream serves one subscription of the remote side from a media.Viewer.
//
// moq-lite-05 and 06 are the plain dialect in other encodings. What they add is in track_query.go, upstream_track.go, timestamps.go and *fetch*.go.
// So is moq-lite-07, whose additions are in *_ranges.go, *_spans.go, group_clock.go and identity.go.
package lite

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Host is the transport session and the clock of a Session. No method blocks or calls back before it has returned.
type Host interface {
	GetTime() timing.Time
	GetRandomNumber() uint64
	NewTimer(run func()) Timer
	// NewTask returns a function that makes run be called soon, outside all state machines.
	NewTask(run func()) (schedule func())
	OpenStream() Stream
	// SetReader makes onReadable be called whenever bytes or an error have arrived on stream.
	SetReader(stream Stream, onReadable func())
	NewFlow(track media.Track, handler FlowHandler) Flow
	// ConfirmWrites calls onDone once later data should no longer overtake the data that was written before the call.
	ConfirmWrites(onDone func(isConfirmed bool))
	// ProbeSource calls onDone after a few round trips. isIdle means that the remote side has answered them and showed no backlog.
	ProbeSource(broadcast string, onDone func(isIdle bool))
	// NewGuard returns the Guard of a subscription that is about to be sent, or false if the session has no stream for it.
	NewGuard(track media.Track, publicationID uint64, onVerdict func(Verdict)) (guard Guard, isAdmitted bool)
}

// Timer calls a function once at its deadline. timing.Infinity stops it.
type Timer interface {
	SetDeadline(deadline timing.Time)
}

// Stream is a non-blocking stream. Its methods are those of driver.Stream.
type Stream interface {
	Peek() (data []byte, err error)
	Discard(byteCount int)
	SetPaused(isPaused bool)
	CancelRead(code transport.ErrorCode)
	Write(data []byte)
	WriteFrame(prefix, payload []byte)
	GetUnsentBytes() int
	IsWaitingForCredit() bool
	Finish()
	Reset(code transport.ErrorCode)
}

// Flow schedules the outgoing group streams of one subscription.
type Flow interface {
	SetPreferences(preferences media.Preferences)
	OpenGroup(sequence uint64) Stream
	// AdoptStream schedules the output of a fetch stream as that of a group.
	AdoptStream(stream Stream)
	// RequestTurn asks for one call of FlowHandler.HandleTurn.
	RequestTurn()
	// Close resets the flow's streams. No handler is called afterwards.
	Close(code transport.ErrorCode)
}

// FlowHandler is the owner of a Flow.
type FlowHandler interface {
	// HandleTurn is called when the transport can take about maxBytes.
	HandleTurn(maxBytes int)
	// HandleWriteEnd is called when the transport has taken all of a group stream, or that has failed.
	HandleWriteEnd(stream Stream, err error)
	// HandleFlowFailure is called after the flow was closed: with CodeOverloaded for lack of CPU time, or because it has stalled or is blocked.
	HandleFlowFailure(code transport.ErrorCode)
}

// Guard finds out which publication serves a plain subscription to an external relay, whose SUBSCRIBE_OK names none.
type Guard interface {
	// ConfirmSubscription follows SUBSCRIBE, and leads to a Verdict.
	ConfirmSubscription()
	// ConfirmGroup calls onConfirmed if the group that has just arrived belongs to the publication. Otherwise it leads to a Verdict.
	ConfirmGroup(onConfirmed func())
	// CheckRoute finds out whether the external relay still has a route to the publication.
	CheckRoute(onDone func(hasRoute bool))
	// Close follows the end of the subscription. No callback is called afterwards.
	Close()
}

// TrustingGuard is the Guard of any other session. It confirms before its methods return.
type TrustingGuard func(Verdict)

// ConfirmSubscription implements Guard.
func (onVerdict TrustingGuard) ConfirmSubscription() { onVerdict(VerdictConfirmed) }

// ConfirmGroup implements Guard.
func (TrustingGuard) ConfirmGroup(onConfirmed func()) { onConfirmed() }

// CheckRoute implements Guard.
func (TrustingGuard) CheckRoute(onDone func(hasRoute bool)) { onDone(true) }

// Close implements Guard.
func (TrustingGuard) Close() {}

// Verdict is a result of a Guard.
type Verdict uint8

// The verdicts.
const (
	VerdictConfirmed        Verdict = iota
	VerdictOtherPublication         // The external relay serves another publication from now on, or has no route.
	VerdictStaleGroup               // The lowest group so far may be that of an earlier publication.
	VerdictRevoked                  // The link needs the subscription's stream.
)

// Remote is the kind of the other side of a session.
type Remote uint8

// The kinds of remote sides.
const (
	RemoteClient   Remote = iota // A publisher or viewer of this relay.
	RemotePeer                   // A linked relay of the release 7e914c8.
	RemoteExternal               // A linked relay of another implementation.
	RemoteRelay                  // The relay of this client.
)

// State is what routing knows about a publication.
type State uint8

// The states.
const (
	StateAbsent    State = iota // It is unknown, or has lost its route.
	StateAnnounced              // This relay announces it, or the client's relay does.
	StateHidden                 // This relay has a route, but announces another publication.
	StateReplaced               // The client's relay announces another publication.
	StateLeft                   // Its publisher has ended it.
)

// Served is the publication that a SUBSCRIBE gets unless it names one.
type Served struct {
	Publication media.Publication // The zero value if there is none.
	Run         publisher.Run     // At a relay.
	// At a publisher, ActiveNumber is the number of the publication's Active in the session, and HopID the hop ID of that Active.
	ActiveNumber, HopID uint64
}

// Continues reports whether s is another publication of the run of previous, so that its publisher has moved.
func (s Served) Continues(previous Served) bool {
	id, previousID := s.Publication.ID, previous.Publication.ID
	return id > previousID && s.Run.Continues(previous.Run) || id < previousID && previous.Run.Continues(s.Run)
}

// Directory is what a Session knows of announcements.
type Directory interface {
	// FindServed returns the publication that a relay announces, or a client's own.
	FindServed(broadcast string) Served
	// FindPublication completes a publication ID. A client is asked only about the publications that it views.
	FindPublication(broadcast string, id uint64) (media.Publication, State)
	// FindNextHop is that of media.Router. A client is never asked.
	FindNextHop(broadcast string, publication media.Publication) media.Route
}

// Config configures a Session. Each function may be nil.
type Config struct {
	Remote    Remote
	Directory Directory
	// Version is v1.Lite04 unless Remote is RemoteClient.
	Version v1.Version
	// SendsOnlySubscribe keeps TRACK and FETCH from a publisher. Its timescale is then unknown, so its timestamps are dropped.
	SendsOnlySubscribe bool
	// ClockOffset is the Unix time at which Host.GetTime was 0. A version with timestamps needs it.
	ClockOffset time.Duration
	// Root is the path that the names in this side's SUBSCRIBEs are relative to. Those passed to HandleSubscribe are absolute.
	Root string
	// FirstSubscribeID is the lowest subscribe ID to use. Lower IDs are the caller's.
	FirstSubscribeID uint64
	// Admit is called for each subscription of the remote side, and Release at the end of each that it has admitted.
	Admit   func(track media.Track) (code transport.ErrorCode, isAdmitted bool)
	Release func(track media.Track)
	// OnShed is called when a subscription is reset for lack of CPU time, and OnStreamLimit when one cannot be sent for lack of streams.
	OnShed, OnStreamLimit func(track media.Track)
	// OnOversizedFrame is called when a frame is dropped because it exceeds the limit of its receiver.
	OnOversizedFrame func(track media.Track, payloadBytes, maxBytes uint64)
	// OnUnsupported is called when a subscription or a group of moq-lite-07 is refused for what it needs. That version needs it.
	OnUnsupported func(cause error)
	// AddHeldBytes charges the session for memory that the remote side makes it hold. A negative byteCount releases it.
	AddHeldBytes func(byteCount int)
	// OnObject is called for each received frame.
	OnObject func()
	// RestartRun makes subscribers see a restart of a local publication. It reports false if they have already seen one at its start.
	RestartRun func(broadcast string, publicationID uint64) bool
	// FindShownID returns the ID under which the client knows the announced publication, which differs after a move. 0 is unknown.
	FindShownID func(broadcast string) uint64
	// CountActives returns the number of Actives that a relay has read from its client.
	CountActives func() uint64
	// IsForeignRelay reports whether a client knows that its relay is another implementation.
	IsForeignRelay func() bool
	// IsReplaced reports whether a later session of this client takes over its names, so that a takeover here is no loss.
	IsReplaced func() bool
}

const (
	// pauseDuration is the silence after which a plain source is taken to have no further group in flight.
	// It also keeps the closing of streams from competing for CPU time with the announcements of a storm.
	pauseDuration = 500 * time.Millisecond
	// gapTimeout is how long a group may arrive after its successor.
	gapTimeout = 2 * time.Second
	// maxLatency is how long a client may leave a group unread that has a successor.
	maxLatency = 5 * time.Second
)
