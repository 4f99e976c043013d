package eventfeed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
	"github.com/relaymesh/relaymesh/internal/events"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const (
	// probeDelay is the head start of the first candidate. Each further one has 5% less, so all of a large fleet are tried within 2 s.
	probeDelay        = 100 * time.Millisecond
	maxReportedErrors = 5
	// crawlInterval is how soon a relay that has joined is a candidate, and has its name in events.
	crawlInterval = 30 * time.Second
)

// Client is the part of admin.Client that a Follower uses.
type Client interface {
	GetStatus(ctx context.Context) (admin.Status, error)
	ListPeers(ctx context.Context) ([]admin.Peer, error)
	OpenEventStream(ctx context.Context, request events.Request) (io.ReadCloser, error)
}

// Selector knows the relays that can serve a stream. It is safe for concurrent use.
type Selector struct {
	// NewClient may be replaced before the first use.
	NewClient func(address string) Client
	timeout   time.Duration

	mutex                sync.Mutex
	addresses            []string // In the order of preference.
	names, addressesByID map[admin.RelayID]string
}

// NewSelector returns a selector of the relays at addresses. The timeout applies to each relay separately.
func NewSelector(addresses []string, timeout time.Duration) *Selector {
	return &Selector{NewClient: func(address string) Client { return admin.Client{Address: address} }, timeout: timeout, addresses: addresses}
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
	addressesByID := map[admin.RelayID]string{}
	for _, relay := range relays {
		if relay.CheckAPIVersion() == nil {
			if addressesByID[relay.Status.ID] == "" { // A relay with two addresses would confirm itself.
				usable, addressesByID[relay.Status.ID] = append(usable, relay.Address), relay.Address
			}
		} else {
			others = append(others, relay.Address)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.addresses = slices.Concat(usable, others); len(usable) > 0 {
		s.names, s.addressesByID = fleet.CollectNames(relays), addressesByID
	}
	return relays
}

func (s *Selector) findName(id admin.RelayID) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.names[id]
}

func (s *Selector) countCandidates() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.addresses)
}

// search describes the relay that a Follower needs.
type search struct {
	// previous is the relay that has the position, or empty.
	previous         string
	followed, failed []string
	// originID is a relay that has broadcasts which the followed relays may lack, or 0.
	originID      admin.RelayID
	mustBeHealthy bool
}

// listCandidates puts request.previous and the origin first, and the failed relays last. The others begin in the middle
// of the largest gap between followed relays, because neighbors in the list tend to be on one side of a partition.
func (s *Selector) listCandidates(request search) (candidates []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var indexes []int
	for index, address := range s.addresses {
		if slices.Contains(request.followed, address) {
			indexes = append(indexes, index)
		}
	}
	firstIndex, maxGap := 0, 0
	for position, index := range indexes {
		if gap := (indexes[(position+1)%len(indexes)]-index+len(s.addresses)-1)%len(s.addresses) + 1; gap > maxGap {
			firstIndex, maxGap = (index+gap/2)%len(s.addresses), gap
		}
	}
	isListed := map[string]bool{"": true}
	for _, address := range slices.Concat(request.followed, request.failed) {
		isListed[address] = true
	}
	for _, address := range slices.Concat([]string{request.previous, s.addressesByID[request.originID]}, s.addresses[firstIndex:], s.addresses[:firstIndex]) {
		if !isListed[address] {
			isListed[address], candidates = true, append(candidates, address)
		}
	}
	return slices.DeleteFunc(append(candidates, request.failed...), func(address string) bool { return slices.Contains(request.followed, address) })
}

// health is what a probe shows of a relay.
type health struct {
	// hasTable means that the relay has a working link, and the names of its peers.
	hasTable, isDraining bool
	heartbeatInterval    time.Duration
}

// isHealthy reports whether the relay knows the broadcasts of the mesh, and will go on to.
func (h health) isHealthy() bool { return h.hasTable && !h.isDraining }

type probe struct {
	address string
	health  health
	err     error
}

func (s *Selector) probeRelay(ctx context.Context, address string) probe {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	client := s.NewClient(address)
	status, err := client.GetStatus(ctx)
	if err == nil {
		err = fleet.Relay{Status: &status}.CheckAPIVersion()
	}
	var peers []admin.Peer
	if err == nil {
		peers, err = client.ListPeers(ctx)
	}
	state := status.GetState()
	result := health{isDraining: state == admin.StateDraining, heartbeatInterval: events.FastHeartbeatInterval}
	if status.APIVersion < admin.FastHeartbeatAPIVersion {
		result.heartbeatInterval = events.HeartbeatInterval
	}
	result.hasTable = !status.LacksTable && state != admin.StateSynchronizing && state != admin.StateAwaitingSource &&
		slices.ContainsFunc(peers, func(peer admin.Peer) bool { return peer.State == admin.PeerUp })
	return probe{address, result, err}
}

// selectRelay returns the first healthy candidate that answers. Without one it returns any that answers, unless request.mustBeHealthy.
// While other relays are followed, it waits at most probeInterval for a silent candidate, so that their loss starts a new search.
func (s *Selector) selectRelay(ctx context.Context, request search) (probe, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	candidates := s.listCandidates(request)
	results := make(chan probe, len(candidates))
	var fallback probe
	var errs []error
	delay := probeDelay
	for startedCount, finishedCount := 0, 0; finishedCount < len(candidates); {
		var nextStart, expiry <-chan time.Time
		if startedCount < len(candidates) {
			go func(address string) { results <- s.probeRelay(ctx, address) }(candidates[startedCount])
			startedCount, nextStart = startedCount+1, time.After(delay)
		} else if len(request.followed) > 0 {
			expiry = time.After(probeInterval)
		}
		select {
		case <-nextStart:
			delay -= delay / 20
		case <-expiry:
			finishedCount = len(candidates)
		case result := <-results:
			switch finishedCount++; {
			case result.err != nil:
				errs = append(errs, fmt.Errorf("%s: %w", admin.RedactAddress(result.address), result.err))
			case result.health.isHealthy():
				return s.preferPrevious(ctx, request, result), nil
			case !request.mustBeHealthy && (fallback.address == "" || result.address == request.previous):
				fallback = result
			}
		}
	}
	if fallback.address != "" {
		return fallback, nil
	}
	return fallback, fmt.Errorf("no relay serves events (%d tried): %v", len(candidates), errors.Join(errs[:min(len(errs), maxReportedErrors)]...)) //nolint:errorlint // A timeout of one relay is not that of a stream.
}

// preferPrevious probes request.previous again: after an outage of the local network, any earlier probe can be the first to get through.
func (s *Selector) preferPrevious(ctx context.Context, request search, found probe) probe {
	if request.previous == "" || request.previous == found.address || slices.Contains(request.failed, request.previous) {
		return found
	}
	ctx, cancel := context.WithTimeout(ctx, probeInterval)
	defer cancel()
	if previous := s.probeRelay(ctx, request.previous); previous.err == nil && previous.health.isHealthy() {
		return previous
	}
	return found
}
