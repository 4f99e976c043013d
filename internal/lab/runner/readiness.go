//go:build linux

package runner

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// waitForRelays polls checkRelay until it has returned nil for every local relay. A
// timeout returns the last error of the first relay that is not ready.
func (r *run) waitForRelays(description string, interval time.Duration, checkRelay func(context.Context, *relay) error) error {
	ctx, cancel := context.WithTimeout(r.ctx, r.options.ReadyTimeout)
	defer cancel()
	r.progress.beginStage(description, len(r.plan.localRelays))
	results := make([]error, len(r.plan.localRelays))
	var polling sync.WaitGroup
	for position, index := range r.plan.localRelays {
		polling.Go(func() {
			for {
				err := checkRelay(ctx, r.relays[index])
				if err == nil {
					results[position] = nil
					r.progress.advanceStage()
					return
				}
				if ctx.Err() == nil || results[position] == nil {
					results[position] = fmt.Errorf("relay %q: %w", r.plan.Relays[index].Name, err)
				}
				// All polls fall on the same instants, so that they share their threads' wake-ups.
				if !wait.Sleep(ctx, interval-getTime()%interval) {
					return
				}
			}
		})
	}
	polling.Wait()
	if failures := slices.DeleteFunc(results, func(err error) bool { return err == nil }); len(failures) > 0 && r.ctx.Err() == nil {
		return fmt.Errorf("%s: %d of %d relays are not ready after --ready-timeout %v: %w",
			description, len(failures), len(r.plan.localRelays), r.options.ReadyTimeout, failures[0])
	}
	return context.Cause(r.ctx)
}

// listWorkingNeighbors returns, for each relay, those joined to it by a link that works at the start.
func listWorkingNeighbors(workload *trace.Trace) [][]int {
	neighbors := make([][]int, len(workload.Relays))
	for _, link := range workload.Links {
		if link.Loss <= check.MaxWorkingLoss {
			neighbors[link.A], neighbors[link.B] = append(neighbors[link.A], link.B), append(neighbors[link.B], link.A)
		}
	}
	return neighbors
}

// waitForLinks returns once every observer is connected and every working link is up.
func (r *run) waitForLinks() error {
	neighbors := listWorkingNeighbors(r.plan.Trace)
	// A poll costs its relay time for each link and origin.
	interval := time.Duration(50+len(r.plan.localRelays)+len(r.network.links)/runtime.NumCPU()) * time.Millisecond
	return r.waitForRelays("connecting links", interval, func(ctx context.Context, checked *relay) error {
		if err := checked.observer.getConnectionError(); err != nil {
			return err
		}
		peers, err := r.options.getLauncher(checked.spec).ListPeers(ctx, checked.spec)
		if errors.Is(err, errors.ErrUnsupported) {
			return nil
		} else if err != nil {
			return err
		}
		for _, neighbor := range neighbors[checked.index] {
			if !slices.ContainsFunc(peers, func(peer admin.Peer) bool {
				return peer.State == admin.PeerUp && peer.Name == r.plan.relayNames[neighbor]
			}) {
				return fmt.Errorf("the link to %q is not up; see %s", r.plan.Relays[neighbor].Name, checked.getLogPath())
			}
		}
		return nil
	})
}

// listReachableBroadcasts returns the broadcasts whose origins are within check.MaxHops links of relay, through relays with transit.
func (p *plan) listReachableBroadcasts(relay int, neighbors [][]int, broadcastsByOrigin [][]int32) [][]int32 {
	isVisited := make([]bool, len(neighbors))
	isVisited[relay] = true
	var reachable [][]int32
	frontier := []int{relay}
	for range check.MaxHops + 1 {
		var next []int
		for _, origin := range frontier {
			reachable = append(reachable, broadcastsByOrigin[origin])
			if origin != relay && p.Relays[origin].NoTransit {
				continue
			}
			for _, neighbor := range neighbors[origin] {
				if !isVisited[neighbor] {
					isVisited[neighbor], next = true, append(next, neighbor)
				}
			}
		}
		frontier = next
	}
	return reachable
}

// waitForPreload returns once every local relay announces all that it can reach.
func (r *run) waitForPreload() error {
	neighbors := listWorkingNeighbors(r.plan.Trace)
	broadcastsByOrigin := make([][]int32, len(r.plan.Relays))
	for _, event := range r.plan.Events {
		if event.Time < 0 && event.Type == trace.Publish {
			broadcastsByOrigin[event.Relay] = append(broadcastsByOrigin[event.Relay], int32(event.Broadcast))
		}
	}
	// Each poll resumes at the first missing broadcast, so all polls together read the table once.
	remaining := make([][][]int32, len(r.plan.Relays))
	for _, index := range r.plan.localRelays {
		remaining[index] = r.plan.listReachableBroadcasts(index, neighbors, broadcastsByOrigin)
	}
	return r.waitForRelays("preloading", 50*time.Millisecond, func(_ context.Context, checked *relay) error {
		for groups := &remaining[checked.index]; len(*groups) > 0; *groups = (*groups)[1:] {
			group := &(*groups)[0]
			if *group = checked.observer.skipShownBroadcasts(*group); len(*group) > 0 {
				return fmt.Errorf("%q is not announced", r.plan.Names[(*group)[0]])
			}
		}
		return nil
	})
}

// waitForSubscribers returns once every subscriber in preload whose relay shows its broadcast has had a frame.
func (r *run) waitForSubscribers(preload []*trace.Event) error {
	eventCounts, readyCounts := make([]int, len(r.plan.Relays)), make([]int, len(r.plan.Relays))
	for _, event := range preload {
		if event.Type == trace.Subscribe {
			eventCounts[event.Relay]++
		}
	}
	return r.waitForRelays("subscribing", 50*time.Millisecond, func(_ context.Context, checked *relay) error {
		for readyCount := &readyCounts[checked.index]; *readyCount < eventCounts[checked.index]; *readyCount++ {
			next := checked.subscribers.getSubscriberGroup(*readyCount)
			if next == nil {
				return errors.New("a subscribe event has not been applied")
			}
			if broadcast := next.event.Broadcast; broadcast >= 0 && checked.observer.followBroadcast(broadcast, false) && !next.isReceiving() {
				return fmt.Errorf("a subscriber of %q has had no frame", r.plan.Names[broadcast])
			}
		}
		return nil
	})
}
