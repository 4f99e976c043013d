// Package external runs a border.Link on a session with a moq-lite-04 relay of another implementation.
//
// Methods whose name ends in Locked require Config.Locker. No stream method is called while it is held.
package external

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/border"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// ReservedPrefix begins the broadcast and track names that only relays may use.
	ReservedPrefix = v1.ReservedPrefix

	maxBatchBytes = 64 << 10
)

// ErrClosed is the result of Link.Run after Link.CloseLocked.
var ErrClosed = errors.New("the link was closed")

// Config configures a Link, which sets Transport and OnRestart of border.Config.
type Config struct {
	border.Config
	Session transport.PeerSession
	// Clock is that of the table.
	Clock interface {
		ConvertToElapsed(at time.Time) time.Duration
	}
	// StreamLimit is the number of concurrent bidirectional streams that the external relay grants.
	StreamLimit int
	// Locker guards Table and the Link. Its Lock method sets the table's time, and its Unlock method reviews the table.
	Locker sync.Locker
	// StallTimeout is how long the external relay may leave a stream unread.
	StallTimeout time.Duration
}

// Link is one session with an external relay.
type Link struct {
	Config
	// PeerID is the external relay's own ID in hop lists.
	PeerID uint64

	ctx            context.Context
	cancel         context.CancelCauseFunc
	runSignal      chan struct{}
	exportSignal   chan struct{}
	groupReceivers sync.Map // A groupReceiver for each subscribe ID that waits for its group.
	mediaStreams   streamBudget
	announceInput  *announceInput // Set before the first hint.

	// The fields below are guarded by Locker.
	border       *border.Link
	foreignNames map[string]*foreignName
	received     InputStatistics
}

// InputStatistics count the ANNOUNCE messages of a stream.
type InputStatistics struct{ ReceivedMessageCount, ReceivedBytes uint64 }

// Statistics are a link's sizes, and its counters of ANNOUNCE messages.
type Statistics struct {
	border.Statistics
	InputStatistics
}

// NewLinkLocked adds a link to the table. The caller must call Run and CloseLocked.
func NewLinkLocked(config Config) *Link {
	l := &Link{
		Config: config, PeerID: config.Peer.ID, foreignNames: map[string]*foreignName{},
		runSignal: make(chan struct{}, 1), exportSignal: make(chan struct{}, 1),
	}
	l.ctx, l.cancel = context.WithCancelCause(config.Session.Context())
	config.Transport, config.OnRestart = streamOpener{l}, l.handleRestartLocked
	l.border = border.New(config.Config)
	l.mediaStreams.setLimit(l.computeMediaLimitLocked())
	sendSignal(l.runSignal)
	return l
}

// Run serves the link until it fails or is closed, and returns the cause.
// announceOutput is the stream of the external relay's ANNOUNCE_REQUEST.
func (l *Link) Run(announceOutput transport.SendStream) error {
	go func() { l.cancel(fmt.Errorf("reading announcements: %w", l.readAnnouncements())) }()
	go func() { l.cancel(fmt.Errorf("writing announcements: %w", l.writeExports(announceOutput))) }()
	polls, sweeps := time.Tick(border.PollInterval), time.Tick(foreignNameSweepInterval)
	for {
		select {
		case <-l.runSignal:
			l.applyInput(func() {})
		case <-polls:
			l.applyInput(func() { l.mediaStreams.setLimit(l.computeMediaLimitLocked()) })
		case <-sweeps:
			l.runUnderLock(l.sweepForeignNamesLocked)
		case <-l.ctx.Done():
			return context.Cause(l.ctx)
		}
	}
}

// CloseLocked removes the link's claims from the table. It does not close the session.
func (l *Link) CloseLocked() {
	l.cancel(ErrClosed)
	l.border.Close()
}

// HandleRouteChangeLocked must be called when announce.Announcer.Resolve may have a new result for name.
func (l *Link) HandleRouteChangeLocked(name string) {
	l.border.HandleRouteChange(name)
	sendSignal(l.runSignal)
}

// HandleDrainLocked must be called after claims.Table.HandOverRoutes.
func (l *Link) HandleDrainLocked() {
	l.border.HandleDrain()
	sendSignal(l.runSignal)
}

// SetPolicyLocked replaces the link's cost and backup flag.
func (l *Link) SetPolicyLocked(cost time.Duration, isBackup bool) { l.border.SetPolicy(cost, isBackup) }

// GetLastRefusalLocked returns the last claim of the external relay that the table refused.
func (l *Link) GetLastRefusalLocked() claims.RefusedClaim { return l.border.GetLastRefusal() }

// GetStatisticsLocked visits each origin.
func (l *Link) GetStatisticsLocked() Statistics {
	return Statistics{l.border.GetStatistics(), l.received}
}

// runUnderLock calls action under the lock, unless the link has ended.
func (l *Link) runUnderLock(action func()) {
	l.Locker.Lock()
	defer l.Locker.Unlock()
	if l.ctx.Err() == nil {
		action()
	}
}

// applyInput is runUnderLock for an action that may give the border work.
func (l *Link) applyInput(action func()) {
	l.runUnderLock(func() {
		action()
		l.border.Run()
	})
}

func sendSignal(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// readAnnouncements excludes no hop. moq-relay applies an exclusion once per broadcast,
// so it would withhold for good a name that it first learned through this relay.
func (l *Link) readAnnouncements() error {
	requestTime := time.Now()
	stream, err := l.openRequest(l.ctx, v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{}))
	if err != nil {
		return err
	}
	go l.elicitReset()
	l.announceInput = newAnnounceInput(stream, requestTime)
	return l.readAnnounceStream(l.announceInput, maxBatchBytes, &l.received, l.border.HandleAnnounce)
}

// readAnnounceStream counts each message in statistics, and calls handleMessage under the lock.
func (l *Link) readAnnounceStream(stream io.Reader, bufferBytes int, statistics *InputStatistics, handleMessage func(v1.Announce)) (err error) {
	reader := v1.NewBatchReader(v1.SkipOversizedMessages(stream, bufferBytes), bufferBytes)
	for consumedBytes := 0; err == nil && l.ctx.Err() == nil; {
		var data []byte
		if data, err = reader.ReadBatch(consumedBytes); err == nil {
			l.applyInput(func() { consumedBytes, err = parseAnnouncements(data, statistics, handleMessage) })
		}
	}
	return errors.Join(err, context.Cause(l.ctx))
}

func parseAnnouncements(data []byte, statistics *InputStatistics, handleMessage func(v1.Announce)) (consumedBytes int, err error) {
	var message v1.Announce
	for {
		byteCount, err := v1.ParseAnnounce(data[consumedBytes:], &message)
		switch {
		case errors.Is(err, v1.ErrIncomplete):
			return consumedBytes, nil
		case err == nil:
			handleMessage(message)
		case !errors.Is(err, v1.ErrNameLimit):
			return consumedBytes, err
		}
		consumedBytes += byteCount
		statistics.ReceivedMessageCount++
		statistics.ReceivedBytes += uint64(byteCount)
	}
}

// writeExports returns the error that ends the link.
func (l *Link) writeExports(stream transport.SendStream) error {
	stream.SetPriority(transport.PriorityAnnounce)
	for {
		select {
		case <-l.exportSignal:
		case <-l.ctx.Done():
			return context.Cause(l.ctx)
		}
		var output []byte
		l.runUnderLock(func() { output = l.border.AppendExports(nil, maxBatchBytes) })
		if err := l.writeWithTimeout(stream, output); err != nil {
			return err
		}
	}
}

// elicitReset resets an empty stream, which the external relay answers with a reset. The transport
// learns from it how that relay encodes error codes, before this one has to refuse a subscription.
func (l *Link) elicitReset() {
	if stream, err := l.Session.OpenStream(l.ctx); err == nil {
		stream.CancelWrite(transport.CodeCancelled)
		_ = stream.SetReadDeadline(time.Now().Add(l.StallTimeout)) // It fails only on a stream whose reads fail too.
		_, _ = stream.Read(make([]byte, 1))
		stream.CancelRead(transport.CodeCancelled)
	}
}

// openRequest opens a bidirectional stream, which is reset when ctx is done, and writes request.
func (l *Link) openRequest(ctx context.Context, request []byte) (transport.Stream, error) {
	stream, err := l.Session.OpenStream(ctx)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { transport.ResetStream(stream, transport.CodeCancelled) })
	stream.SetPriority(transport.PriorityAnnounce)
	_, err = stream.Write(request)
	return stream, err
}

// writeWithTimeout fails if the external relay does not take data within StallTimeout.
func (l *Link) writeWithTimeout(stream transport.SendStream, data []byte) error {
	_ = stream.SetWriteDeadline(time.Now().Add(l.StallTimeout)) // It fails only on a stream whose writes fail too.
	_, err := stream.Write(data)
	return err
}
