// Package link is the protocol of one peer link, without I/O or goroutines. Each direction has an
// announce stream in the negotiated version, a control stream, and unordered messages for stamps.
package link

import (
	"cmp"
	"errors"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/core/translate"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// The control stream is group 0 of this track, which a link subscribes to with ControlSubscribeID. Messages are its later groups.
const (
	ControlBroadcast   = ".relaymesh"
	ControlTrack       = "control"
	ControlSubscribeID = 0
)

// Reasons for which a link closes itself, beside the peer's errors.
var (
	ErrTimedOut = errors.New("the link has been suspended for too long")
	ErrStalled  = errors.New("the remote side has stopped reading announcements")
	// ErrUnsupportedRelease refuses a peer that has not listed control.CapabilityLeases.
	ErrUnsupportedRelease = errors.New("the peer runs a release without live sets: upgrade all relays to version 0.3 first")
)

// Transport is a session whose methods neither block nor call back. The Send methods copy their data.
type Transport interface {
	// PeekControl and PeekAnnounce return the bytes that have arrived in order and have not been discarded.
	PeekControl() []byte
	DiscardControl(byteCount int)
	PeekAnnounce() []byte
	DiscardAnnounce(byteCount int)
	// GetReceivedAnnounceBytes counts the bytes that have arrived in order, discarded or not.
	GetReceivedAnnounceBytes() uint64

	SendControl(data []byte)
	SendAnnounce(data []byte)
	// SendMessage sends data as a unidirectional stream of its own.
	SendMessage(data []byte)
	// SetRoutine says whether the peer may leave the following output unread until its next round.
	SetRoutine(isRoutine bool)
	// GetInputWait returns how long the latest input has been left unread, or less.
	GetInputWait() time.Duration
	// CancelMessages stops the transmission and retransmission of all messages so far.
	CancelMessages()
	// GetAnnounceCredit returns how many bytes SendAnnounce should take now. After 0, Link.HandleWritable must follow.
	GetAnnounceCredit() int

	// GetLastAcknowledgement returns when a packet was last acknowledged.
	GetLastAcknowledgement() timing.Time
	GetMinRoundTrip() time.Duration
	// Close is called after the link has removed itself.
	Close(cause error)
}

// Config describes a link.
type Config struct {
	PeerID uint64
	IsV1   bool
	// NeedsAllClaims is set by the node.
	NeedsAllClaims bool
	// Owner is returned by claims.Publication.GetOwner.
	Owner any
	// Cost is added to the link's delay. A link that IsBackup is used only where no other path exists.
	Cost      time.Duration
	IsBackup  bool
	Transport Transport
	// StallTimeout is how long the peer may leave announcements unread. Zero means timing.CloseTimeout.
	StallTimeout time.Duration
	// OnSuspension, if not nil, is called when the link is suspended or resumes.
	OnSuspension func(isSuspended bool)
	// ExtraCapabilities are offered beside the link's own. OnNegotiation, if not nil, is called with those of the peer.
	ExtraCapabilities uint64
	OnNegotiation     func(capabilities uint64)
}

// Task is a kind of work that a link asks for. Lower ones run first.
type Task uint8

// Values of Task. The announce output has one for each claims.Class.
const (
	TaskReadControl Task = iota
	TaskReadAnnounce
	TaskWriteAnnounce
	TaskWriteControl = TaskWriteAnnounce + Task(claims.ClassCount)
	TaskCount        = TaskWriteControl + 1
)

// Scheduler runs the links of one relay.
type Scheduler interface {
	// QueueTask asks for l.RunTask(task). It is not called again before that.
	QueueTask(l *Link, task Task)
	// SetTimeout asks for Link.ApplyTimeouts of all links at the given time.
	SetTimeout(at timing.Time)
	// IsOverloaded reports whether bulk work has been waiting for CPU time.
	IsOverloaded() bool
	// GetPeakLateness returns by how much consecutive ticks have recently been late.
	GetPeakLateness() time.Duration
}

// Statistics are a link's counters.
type Statistics struct {
	SuspensionCount uint64
	// The messages are those of the announce stream, and the bytes those of all streams.
	SentMessageCount, ReceivedMessageCount uint64
	SentBytes, ReceivedBytes               uint64
}

// Link is one session with a peer.
type Link struct {
	config    Config
	table     *claims.Table
	clock     *timing.Clock
	scheduler Scheduler
	buffers   *Buffers

	// The peer's first control frame says what it supports, and creates these.
	peer       *claims.Peer
	leases     *lease.Peer
	translator translate.Translator

	queuedTasks uint8
	isClosed    bool
	statistics  Statistics

	liveness
	controlState
	announceState
	tableReports
	destinationLists
}

// New returns a link that will send its first heartbeat. All links of a relay share buffers.
func New(config Config, table *claims.Table, clock *timing.Clock, scheduler Scheduler, buffers *Buffers) *Link {
	l := &Link{config: config, table: table, clock: clock, scheduler: scheduler, buffers: buffers, liveness: newLiveness(clock.Now)}
	l.requestHeartbeat()
	l.HandleControlReadable()
	return l
}

// addPeer completes the negotiation.
func (l *Link) addPeer(capabilities uint64) {
	if l.config.OnNegotiation != nil {
		l.config.OnNegotiation(capabilities)
	}
	wakeControl := func() { l.queueTask(TaskWriteControl) }
	l.leases = l.table.Leases.AddPeer(wakeControl)
	l.leases.RelayID, l.leases.CancelStamps = l.config.PeerID, l.config.Transport.CancelMessages
	l.leases.SupportsProxySets = capabilities&control.CapabilityProxySets != 0
	l.leases.SupportsStampRequests = capabilities&control.CapabilityStampRequests != 0
	l.leases.SupportsRanks = capabilities&control.CapabilityRanks != 0
	l.leases.QueueAllSets(false)
	l.leases.SupportsExpedite = capabilities&control.CapabilityExpedite != 0
	l.supportsReports = capabilities&control.CapabilityTableReports != 0
	l.queueTableReport()
	l.peer = l.table.AddPeer(claims.PeerConfig{
		ID: l.config.PeerID, Owner: l.config.Owner, Cost: l.config.Cost, IsBackup: l.config.IsBackup, WakeControl: wakeControl,
		HasNarrowCosts: capabilities&control.CapabilityWideCosts == 0,
		WakeAnnounce:   func(class claims.Class) { l.queueTask(TaskWriteAnnounce + Task(class)) },
	}, l.leases, l.config.Transport.GetMinRoundTrip())
	if l.peer.SetSuspended(l.isSuspended); capabilities&control.CapabilityAllClaims != 0 {
		l.peer.RequestAllClaims()
	}
	l.translator, l.negotiatedAt = translate.New(l.table, l.peer, translate.Config{IsV1: l.config.IsV1, HasNameLog: capabilities&control.CapabilityNameLog != 0}), l.clock.Now
	l.HandleAnnounceReadable()
}

// Close withdraws the peer's claims. Later calls of any method do nothing.
func (l *Link) Close() {
	if l.isClosed {
		return
	}
	if l.isClosed = true; l.peer != nil {
		l.peer.Remove()
		l.table.Leases.RemovePeer(l.leases)
	}
}

// IsClosed reports whether Close has been called, by the caller or by the link itself.
func (l *Link) IsClosed() bool { return l.isClosed }

func (l *Link) closeWithError(cause error) {
	l.Close()
	l.config.Transport.Close(cause)
}

// GetPeer returns nil until the peer's first control frame has arrived.
func (l *Link) GetPeer() *claims.Peer { return l.peer }

// SetPolicy replaces Config.Cost and Config.IsBackup.
func (l *Link) SetPolicy(cost time.Duration, isBackup bool) {
	if l.config.Cost, l.config.IsBackup = cost, isBackup; l.peer != nil {
		l.peer.SetPolicy(cost, isBackup)
	}
}

// GetStatistics returns the link's counters.
func (l *Link) GetStatistics() Statistics {
	if l.translator != nil {
		l.statistics.SentMessageCount, l.statistics.ReceivedMessageCount = l.translator.CountMessages()
	}
	return l.statistics
}

func (l *Link) queueTask(task Task) {
	if l.queuedTasks&(1<<task) == 0 && !l.isClosed {
		l.queuedTasks |= 1 << task
		l.scheduler.QueueTask(l, task)
	}
}

// HandleControlReadable is called when control bytes have arrived.
func (l *Link) HandleControlReadable() { l.queueTask(TaskReadControl) }

// HandleAnnounceReadable is called when announce bytes have arrived.
func (l *Link) HandleAnnounceReadable() {
	l.queueTask(TaskReadAnnounce)
}

// RunTask does one quantum of a task, queues it again if more remains, and returns the bytes that it has handled.
func (l *Link) RunTask(task Task) (byteCount int) {
	var err error
	switch l.queuedTasks &^= 1 << task; {
	case l.isClosed:
	case task == TaskReadControl:
		byteCount, err = l.readControl()
	case task == TaskWriteControl:
		byteCount = l.writeControl()
	case l.peer == nil:
	case task == TaskReadAnnounce:
		byteCount, err = l.readAnnounce()
	default:
		byteCount = l.writeAnnounce(claims.Class(task - TaskWriteAnnounce))
	}
	if task <= TaskReadAnnounce {
		l.statistics.ReceivedBytes += uint64(byteCount)
	} else {
		l.statistics.SentBytes += uint64(byteCount)
	}
	if err != nil {
		l.closeWithError(err)
	}
	return byteCount
}

// Tick must be called every timing.Tick.
func (l *Link) Tick() {
	if l.isClosed {
		return
	}
	l.updateSuspension()
	l.requestHeartbeat()
	switch {
	case l.isSuspended && l.clock.Now-l.suspendedAt >= timing.CloseTimeout:
		l.closeWithError(ErrTimedOut)
	case l.isBlocked && l.HasOutput() && l.clock.Now-l.blockedAt >= cmp.Or(l.config.StallTimeout, timing.CloseTimeout):
		l.closeWithError(ErrStalled)
	case l.peer == nil:
	default:
		l.peer.SetBusy(l.IsPeerBusy())
		l.peer.SetRoundTrip(l.config.Transport.GetMinRoundTrip())
	}
}
