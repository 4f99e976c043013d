package eventfeed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const (
	// probeDelay is the head start of each candidate over the next.
	probeDelay        = 100 * time.Millisecond
	maxReportedErrors = 5
	// crawlInterval is how soon a relay that has joined is a candidate, and has its name in events.
	crawlInterval = 30 * time.Second
)

// Selector knows the relays that can serve a stream. It is safe for concurrent use.
type Selector struct {
	timeout time.Duration

	mutex     sync.Mutex
	addresses []string // In the order of preference.
	names     map[admin.RelayID]string
}

// NewSelector returns a selector of the relays at addresses. The timeout applies to each relay separately.
func NewSelector(addresses []string, timeout time.Duration) *Selector {
	return &Selector{timeout: timeout, addresses: addresses}
}

// TrackRelays takes the candidates and the names of origins from queryRelays, at once and then in the background until ctx ends.
func (s *Selector) TrackRelays(ctx context.Context, logger *slog.Logger, queryRelays func(context.Context) []fleet.Relay) {
	for _, relay := range s.storeRelays(queryRelays(ctx)) {
		if err := relay.CheckAPIVersion(); err != nil {
			logger.Warn("a relay cannot serve events", "address", admin.RedactAddress(relay.Address), "error", err)
		}
	}
	go func() {
		for wait.Sleep(ctx, crawlInterval) {
			s.storeRelays(queryRelays(ctx))
		}
	}()
}

func (s *Selector) storeRelays(relays []fleet.Relay) []fleet.Relay {
	var usable, others []string
	for _, relay := range relays {
		if relay.CheckAPIVersion() == nil {
			usable = append(usable, relay.Address)
		} else {
			others = append(others, relay.Address)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.addresses = slices.Concat(usable, others); len(usable) > 0 {
		s.names = fleet.CollectNames(relays)
	}
	return relays
}

func (s *Selector) findName(id admin.RelayID) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.names[id]
}

// isCurrent reports whether a relay in state knows the broadcasts of the mesh, and will go on to.
func isCurrent(state admin.State) bool {
	return state == admin.StateReady || state == admin.StateCordoned || state == admin.StateShortOfMemory
}

// listCandidates puts the relay that has the position first, unless it is among the failed ones, which come last.
func (s *Selector) listCandidates(previous string, failed []string) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	candidates := slices.DeleteFunc(slices.Clone(s.addresses), func(address string) bool { return address == previous || slices.Contains(failed, address) })
	if previous != "" && !slices.Contains(failed, previous) {
		candidates = slices.Insert(candidates, 0, previous)
	}
	return append(candidates, failed...)
}

type probe struct {
	address string
	state   admin.State
	err     error
}

func (s *Selector) probeRelay(ctx context.Context, address string) probe {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	status, err := admin.Client{Address: address}.GetStatus(ctx)
	if err == nil {
		err = fleet.Relay{Status: &status}.CheckAPIVersion()
	}
	return probe{address, status.GetState(), err}
}

// selectRelay returns the first candidate that answers with a current state. Without one it returns any that answers, unless mustBeCurrent.
func (s *Selector) selectRelay(ctx context.Context, previous string, failed []string, mustBeCurrent bool) (string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	candidates := s.listCandidates(previous, failed)
	results := make(chan probe, len(candidates))
	var fallback string
	var errs []error
	for startedCount, finishedCount := 0, 0; finishedCount < len(candidates); {
		var nextStart <-chan time.Time
		if startedCount < len(candidates) {
			go func(address string) { results <- s.probeRelay(ctx, address) }(candidates[startedCount])
			startedCount, nextStart = startedCount+1, time.After(probeDelay)
		}
		select {
		case <-nextStart:
		case result := <-results:
			switch finishedCount++; {
			case result.err != nil:
				errs = append(errs, fmt.Errorf("%s: %w", admin.RedactAddress(result.address), result.err))
			case isCurrent(result.state):
				return result.address, nil
			case !mustBeCurrent && (fallback == "" || result.address == previous):
				fallback = result.address
			}
		}
	}
	if fallback != "" {
		return fallback, nil
	}
	return "", fmt.Errorf("no relay serves events (%d tried): %v", len(candidates), errors.Join(errs[:min(len(errs), maxReportedErrors)]...)) //nolint:errorlint // A timeout of one relay is not that of a stream.
}
