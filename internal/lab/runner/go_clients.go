//go:build linux

package runner

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"

	goclient "github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// fallbackCount is the number of other relays whose addresses a Go client has.
const fallbackCount = 3

// validateGoPublishers rejects the events that the Go package cannot issue, or that the checker cannot attribute after a move.
func validateGoPublishers(workload *trace.Trace) error {
	originByBroadcast := map[int]int{}
	for _, event := range workload.Events {
		if event.Silent {
			return fmt.Errorf("trace line %d has a silent departure, which clients %q cannot make", event.Line, trace.GoClients)
		}
		if event.Type != trace.Publish {
			continue
		}
		if origin, exists := originByBroadcast[event.Broadcast]; exists && origin != event.Relay {
			return fmt.Errorf("trace line %d publishes %q at a second relay, but with clients %q a name has one publisher", event.Line, event.Name, trace.GoClients)
		}
		originByBroadcast[event.Broadcast] = event.Relay
	}
	return nil
}

// isSteeringDestination reports whether a draining peer may send its Go clients to relay, which then has no link to another region.
// With several hosts that needs publicAddresses.
func (r *run) isSteeringDestination(relay int) bool {
	return r.plan.Clients == trace.GoClients && (r.cluster == nil || r.publicAddresses != nil) && !slices.ContainsFunc(r.plan.Links, func(link trace.Link) bool {
		return (link.A == relay || link.B == relay) && r.plan.Relays[link.A].Region != r.plan.Relays[link.B].Region
	})
}

// dialGoClient returns a client that starts at home and falls back to the next relays of this host, or nil if ctx ends first.
// The client stops with ctx.
func (r *run) dialGoClient(ctx context.Context, home *relay, logger *slog.Logger) *goclient.Client {
	options, local := goclient.Options{TLS: r.issuer.clientTLS, Logger: logger}, r.plan.localRelays
	for offset := 1; offset <= min(fallbackCount, len(local)-1); offset++ {
		fallback := r.relays[local[(slices.Index(local, home.index)+offset)%len(local)]]
		options.FallbackAddresses = append(options.FallbackAddresses, fallback.spec.ClientAddress.String())
	}
	<-home.current.Load().listening
	for isRunning := r.dialLimiter.Wait(ctx) == nil; isRunning; isRunning = wait.Sleep(ctx, redialDelay) {
		if dialed, err := goclient.Dial(ctx, home.spec.ClientAddress.String(), options); err == nil {
			context.AfterFunc(ctx, func() { _ = dialed.Shutdown(ctx) })
			return dialed
		}
	}
	return nil
}

// goPublisher is the client of the Go package that publishes all names of one relay of the trace, wherever it has moved.
type goPublisher struct {
	frameSource
	home   *relay
	client *goclient.Client

	mutex      sync.Mutex // Guards the fields below, and orders their records.
	relay      int
	broadcasts map[int]struct{}
}

// newGoPublisher returns nil if the run ends before the client has connected.
func newGoPublisher(home *relay) *goPublisher {
	p := &goPublisher{frameSource: newFrameSource(home.run.options.Frames), home: home, relay: home.index, broadcasts: map[int]struct{}{}}
	if p.client = home.run.dialGoClient(home.run.ctx, home, slog.New(sessionLogHandler{slog.DiscardHandler, p.recordMove})); p.client == nil {
		return nil
	}
	return p
}

// applyEvents applies and records publish and unpublish events. It passes each sequence of one type to the client at once.
func (p *goPublisher) applyEvents(events []*trace.Event) {
	p.mutex.Lock()
	p.home.records.addAppliedAt(new(p.relay), events...)
	for _, event := range events {
		if delete(p.broadcasts, event.Broadcast); event.Type == trace.Publish {
			p.broadcasts[event.Broadcast] = struct{}{}
		}
	}
	p.mutex.Unlock()
	var paths []string
	for index, event := range events {
		var next *publisher
		if event.Type == trace.Publish {
			next = &publisher{line: event.Line}
		}
		if event.Broadcast >= 0 {
			paths = append(paths, p.home.run.plan.paths[event.Broadcast])
			p.replacePublisher(paths[len(paths)-1], next)
		}
		switch {
		case index+1 < len(events) && events[index+1].Type == event.Type:
			continue
		case next == nil:
			p.client.Unpublish(paths...)
		default: // The plan's paths are valid.
			_ = p.client.Publish(p.writeFrames, paths...)
		}
		paths = nil
	}
}

// recordMove records that the client is about to announce its names to the relay at address.
func (p *goPublisher) recordMove(address string) {
	destination := slices.IndexFunc(p.home.run.relays, func(candidate *relay) bool {
		return candidate != nil && candidate.spec.ClientAddress.String() == address
	})
	if destination < 0 {
		destination = slices.IndexFunc(p.home.run.publicAddresses, func(candidate netip.AddrPort) bool { return candidate.String() == address })
	}
	if destination < 0 {
		p.home.run.cancel(fmt.Errorf("a publisher has moved to %s, which is no relay of the run", address))
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for broadcast := range p.broadcasts {
		p.home.records.addApplied(&trace.Event{Type: trace.Move, Relay: p.relay, To: destination, Broadcast: broadcast})
	}
	p.relay = destination
}

// sessionLogHandler passes the relay's address in each "session started" record of a Go client to handleSession.
type sessionLogHandler struct {
	slog.Handler
	handleSession func(address string)
}

func (sessionLogHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h sessionLogHandler) Handle(_ context.Context, record slog.Record) error {
	for attribute := range record.Attrs {
		if record.Message == "session started" && attribute.Key == "relay" {
			h.handleSession(attribute.Value.String())
		}
	}
	return nil
}

// runGoViewer watches and views the broadcast of member with viewer, which may be nil, until ctx ends.
// An end, a new publication ID and a return of Subscribe are each a restart if a frame of the same publisher follows.
// After a restart it discards the frames that the package marks as repeated, so a wrong mark counts as a loss or a wrong frame, and a missing one as a duplicate.
func (r *run) runGoViewer(ctx context.Context, viewer *goclient.Client, member subscriber) {
	if viewer == nil || r.subscribeLimiter.Wait(ctx) != nil {
		return
	}
	path := r.plan.paths[member.event.Broadcast]
	r.clients.Go(func() {
		_ = viewer.Watch(ctx, path, func(events []goclient.Event) { // It returns at the end of ctx.
			if slices.ContainsFunc(events, func(event goclient.Event) bool { return event.Name == path && !event.IsActive }) {
				member.updateChecker((*sequenceChecker).recordInterruption)
			}
		})
	})
	options := goclient.SubscribeOptions{OnReport: func(report goclient.Report) {
		member.updateChecker(func(checker *sequenceChecker) { checker.results.recordReport(report) })
	}}
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, redialDelay) {
		member.updateChecker((*sequenceChecker).beginSubscription)
		var publicationID, publicationCount uint64
		_, err := viewer.SubscribeWithOptions(ctx, path, trackName, options, func(frame goclient.Frame) {
			member.updateChecker(func(checker *sequenceChecker) { checker.results.recordFrame(frame) })
			if frame.PublicationID != publicationID {
				publicationID, publicationCount = frame.PublicationID, publicationCount+1
				member.updateChecker((*sequenceChecker).recordInterruption)
			}
			if !frame.IsRepeated || publicationCount == 1 {
				member.recordFrame(frame.Payload, r.options.Frames)
			} else {
				member.updateChecker(func(checker *sequenceChecker) { checker.checkRepeatedFrame(frame.Payload) })
			}
		})
		if ctx.Err() == nil {
			member.updateChecker(func(checker *sequenceChecker) { checker.results.recordReturn(err) })
		}
	}
}
