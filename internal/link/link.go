// Package link is the protocol of one peer link, without I/O or a clock: bytes go
// in and out, and the routing table supplies the time. Each direction has an
// announce stream, in the negotiated version, and a control stream.
package link

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/routing"
)

// On a v1 link the control stream is group 0 of this track.
const (
	ControlBroadcast = ".relaymesh"
	ControlTrack     = "control"
)

// Config describes a link.
type Config struct {
	PeerID uint64
	IsV1   bool
	// Owner is returned by routing.Table.Resolve.
	Owner any
	// Wake asks for AppendOutput to be called. It must not call it itself.
	Wake func()
	// GetLastAcknowledgement returns when the transport last had a packet acknowledged.
	GetLastAcknowledgement func() time.Duration
	// GetMinRoundTrip returns the shortest round trip that the transport has measured.
	GetMinRoundTrip func() time.Duration
}

// Statistics are a link's counters.
type Statistics struct {
	SuspensionCount      uint64
	SentMessageCount     uint64 // On the announce stream.
	ReceivedMessageCount uint64
}

// translator converts between one version's announce stream and the table.
type translator interface {
	// handleMessage applies the first message of data and returns its size, or 0 if it is incomplete.
	handleMessage(data []byte) (byteCount int, err error)
	// appendUpdates appends messages until output has limit bytes or takeUpdate returns nil.
	appendUpdates(output []byte, limit int, takeUpdate func() *routing.Update) (extended []byte, messageCount uint64)
}

// Link is one session with a peer.
type Link struct {
	config     Config
	table      *routing.Table
	peer       *routing.Peer
	translator translator
	statistics Statistics

	liveness
	controlState
	window window

	update     routing.Update
	takeUpdate func() *routing.Update // takeNextUpdate, bound once.
	scope      routing.Scope          // Of the last output.
	hasBarrier bool                   // The current output has an update that proofs must follow.
}

// New adds a link to table, and queues the table and a first heartbeat for it.
func New(table *routing.Table, config Config) *Link {
	l := &Link{config: config, table: table, liveness: newLiveness(table.GetTime()), window: window{scale: 1}}
	l.takeUpdate = l.takeNextUpdate
	l.peer = table.AddPeer(routing.PeerConfig{ID: config.PeerID, UsesIndexes: !config.IsV1, Owner: config.Owner, Wake: config.Wake})
	if config.IsV1 {
		l.translator = &v1Translator{table: table, peer: l.peer}
	} else {
		l.translator = &v2Translator{table: table, peer: l.peer}
	}
	l.updateRoundTrip()
	l.requestHeartbeat()
	return l
}

// Close withdraws the peer's claims. The link must not be used afterwards.
func (l *Link) Close() { l.peer.Remove() }

// GetStatistics returns the link's counters.
func (l *Link) GetStatistics() Statistics { return l.statistics }

// CountClaims visits the whole table.
func (l *Link) CountClaims() routing.ClaimCounts { return l.peer.CountClaims() }

// Tick must be called every routing.TickInterval.
func (l *Link) Tick() {
	l.updateSuspension()
	l.updateRoundTrip()
	l.window.handleTick()
	l.peer.SetPendingInput(l.consumedOffset < l.reportedOffset)
	l.requestHeartbeat()
}

func (l *Link) updateRoundTrip() {
	l.window.roundTrip = l.config.GetMinRoundTrip()
	l.peer.SetRoundTrip(l.window.roundTrip)
}

// HandleAnnounceBytes applies the complete messages of data and returns their size.
// After an error the link must be closed.
func (l *Link) HandleAnnounceBytes(data []byte) (consumedBytes int, err error) {
	for consumedBytes < len(data) {
		byteCount, err := l.translator.handleMessage(data[consumedBytes:])
		if err != nil {
			return consumedBytes, err
		}
		if byteCount == 0 {
			break
		}
		consumedBytes += byteCount
		l.statistics.ReceivedMessageCount++
	}
	if consumedBytes > 0 {
		l.consumedOffset += uint64(consumedBytes)
		l.progressAt = l.table.GetTime()
		l.releaseProofs()
		if l.consumedOffset-l.confirmedOffset >= confirmationBytes {
			l.requestHeartbeat()
		}
	}
	return consumedBytes, nil
}

// AppendOutput appends what is due on both streams. It stops once about announceLimit
// bytes of announcements are appended, so the caller repeats it until it appends
// nothing. All of the output must be sent, control first.
func (l *Link) AppendOutput(control, announce []byte, announceLimit int) (extendedControl, extendedAnnounce []byte) {
	l.peer.ResetWake()
	if start := len(announce); announceLimit > 0 {
		credit := l.window.getCredit(l.producedOffset)
		if l.table.AreProofsLate() {
			credit = minWindowBytes - l.window.getUnconfirmedBytes(l.producedOffset)
		}
		if l.scope = routing.ScopeAll; credit <= 0 {
			l.scope, credit = l.peer.GetRepairScope(), repairWindowBytes-l.window.getUnconfirmedBytes(l.producedOffset)
		}
		if credit > 0 && l.scope != routing.ScopeEnds {
			announceLimit = min(announceLimit, credit)
		} else {
			l.scope = routing.ScopeEnds
		}
		var messageCount uint64
		announce, messageCount = l.translator.appendUpdates(announce, start+announceLimit, l.takeUpdate)
		l.statistics.SentMessageCount += messageCount
		l.producedOffset += uint64(len(announce) - start)
		l.window.handleOutput(l.producedOffset, l.table.GetTime())
		if l.hasBarrier {
			l.barrierOffset, l.hasBarrier = l.producedOffset, false
		}
	}
	return l.appendControlFrames(control), announce
}

func (l *Link) takeNextUpdate() *routing.Update {
	if !l.peer.TakeUpdate(&l.update, l.scope) {
		return nil
	}
	l.hasBarrier = l.hasBarrier || l.update.IsBarrier
	return &l.update
}
