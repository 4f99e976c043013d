package moqclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wait"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// confirmationTimeout is how long a relay may take to request the announcements, or to read them.
	confirmationTimeout  = 15 * time.Second
	announcePollInterval = 5 * time.Millisecond
	// probeTrack is reserved, so a subscription to it reaches no publisher.
	probeTrack = ".relaymesh-probe"
)

// CheckSubscribeGrant returns the relay's answer to a SUBSCRIBE for name that starts no track. That has
// transport.CodeUnauthorized if the credentials do not grant name, whether or not it is announced.
func (s *Session) CheckSubscribeGrant(ctx context.Context, name string) error {
	result := make(chan error, 1)
	subscription, err := s.Subscribe(name, probeTrack, Handler{OnFrame: func(Frame) {}, OnEnd: func(err error) { result <- err }})
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, subscription.Close)()
	return <-result
}

// ConfirmLiveness reports whether the relay answers a ping before ctx is done or the session ends.
func (s *Session) ConfirmLiveness(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.Context(), cancel)()
	if client, isClient := s.transport.(transport.ClientSession); isClient && ctx.Err() == nil {
		_ = client.GetPinger().WaitForRoundTrips(ctx, 1) // It fails only if ctx is done.
	}
	return ctx.Err() == nil && s.Context().Err() == nil
}

// GetFirstRefusal returns the first announcement that the relay has reported as refused, if there is one.
func (s *Session) GetFirstRefusal() (refusal v1.Refusal, isRefused bool) {
	if first := s.firstRefusal.Load(); first != nil {
		return *first, true
	}
	return v1.Refusal{}, false
}

// WaitUntilAnnounced blocks until the relay has requested the announcements and all of them are being sent.
func (s *Session) WaitUntilAnnounced(ctx context.Context) error {
	return s.waitForAnnouncer(ctx, func(a *announcer) bool { return len(a.announcedNumbers) == 0 || a.result != nil })
}

// ConfirmAnnouncements is WaitUntilAnnounced, and then blocks until a relay with records has read them.
func (s *Session) ConfirmAnnouncements(ctx context.Context) error {
	if err := s.WaitUntilAnnounced(ctx); err != nil || !s.HasRecords() {
		return err
	}
	s.publisher.mutex.Lock()
	activeCount := s.announcer.activeCount
	s.publisher.mutex.Unlock()
	s.requestReadCount(activeCount)
	return s.waitForAnnouncer(ctx, func(a *announcer) bool { return a.readCount >= activeCount || a.result != nil })
}

// FinishAnnouncements ends the announce stream with FIN. It blocks until the relay has read that, and
// until the refusal has arrived if the relay's answer says that there is one. It follows WaitUntilAnnounced.
func (s *Session) FinishAnnouncements(ctx context.Context) error {
	return s.waitForAnnouncer(ctx, func(a *announcer) bool {
		if a.result == nil {
			a.isFinishing = true
			a.notifyWriterLocked()
			return false
		}
		reset, hasCode := errors.AsType[*transport.Error](a.result)
		if _, isRefused := s.GetFirstRefusal(); isRefused || !hasCode {
			return s.Context().Err() == nil
		}
		return !reset.IsSession && transport.DecodeStreamCode(reset.Code) == transport.CodeCancelled
	})
}

// waitForAnnouncer calls isDoneLocked with the Publisher's mutex held. Each window of starts that the relay reads restarts confirmationTimeout.
func (s *Session) waitForAnnouncer(ctx context.Context, isDoneLocked func(*announcer) bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := time.AfterFunc(confirmationTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timeout.Stop()
	for readCount := uint64(0); ; {
		s.publisher.mutex.Lock()
		isDone := s.announcer != nil && isDoneLocked(s.announcer)
		if s.announcer != nil && s.announcer.readCount > readCount {
			readCount = s.announcer.readCount
			timeout.Reset(confirmationTimeout)
		}
		s.publisher.mutex.Unlock()
		if isDone {
			return nil
		}
		if !wait.Sleep(ctx, announcePollInterval) || s.Context().Err() != nil {
			return fmt.Errorf("the relay did not confirm the announcements: %w", errors.Join(context.Cause(ctx), context.Cause(s.Context())))
		}
	}
}

// getActiveNumberLocked returns the number of the latest Active of name on the first announce stream, or 0. It may be unsent.
func (s *Session) getActiveNumberLocked(name string) uint64 {
	a := s.announcer
	if a == nil {
		return 0
	}
	if _, isUnsent := a.announcedNumbers[name]; isUnsent && s.publisher.publications[name].number != 0 {
		return a.activeCount + 1
	}
	return a.activeNumbers[name]
}
