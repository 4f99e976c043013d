//go:build linux

package edge

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

const (
	connectionsPerPublisher = 10
	connectionsPerFollower  = 1000
	// overlapDuration is how long a client keeps its first session beside its second, as the Go package does.
	overlapDuration = 3 * time.Second
	// maxEndDelay is the promised time from a publisher's departure to the end of its names.
	maxEndDelay = 5 * time.Second
)

// migration moves the clients of one relay to another when the first drains.
type migration struct {
	source, destination *relay
	movedCount          atomic.Int64
}

// connectClient calls dial for the source now, and for the destination at GOAWAY or the end of the first session.
func (m *migration) connectClient(dial func(r *relay, options sessionOptions) error) error {
	t := m.source.trial
	return dial(m.source, sessionOptions{onDeparture: func(first *session) {
		if !m.source.isDraining.Load() {
			t.cancel(fmt.Errorf("a session ended before the drain: %w", context.Cause(first.Context())))
		}
		t.checkError(dial(m.destination, sessionOptions{}))
		time.AfterFunc(overlapDuration, func() { first.Close(transport.CodeCancelled, "") })
		m.movedCount.Add(1)
	}})
}

// measureReconnection takes Size connections through a storm, a drain, their reconnection to a peer on the same cores,
// and a second storm. A publisher has one permanent name, and three others, of which each storm ends one and starts the next.
func measureReconnection(t *trial) []Metric {
	publishers := make([]*publisher, max(t.Size/connectionsPerPublisher, 1))
	rooms := make([]*scope, len(publishers))
	var all []*broadcast
	for index := range publishers {
		prefix, p := fmt.Sprintf("live/room-%05d", index), &publisher{hops: []uint64{uint64(1000 + index)}}
		for member := range 4 {
			p.broadcasts = append(p.broadcasts, newBroadcast(fmt.Sprintf("%s/participant-%d", prefix, member), member < 2))
		}
		publishers[index], rooms[index], all = p, newScope(prefix, p.broadcasts...), append(all, p.broadcasts...)
	}
	table, first := newScope("live", all...), t.startMeasuredRelay(nil)
	second := t.startMeasuredRelay(first)
	clients := &migration{source: first, destination: second}
	watchersByRelay := map[*relay]*watcherSet{first: {}, second: {}}
	t.addClients(0, t.Size, func(index int) error {
		return clients.connectClient(func(r *relay, options sessionOptions) error {
			if index < len(publishers) {
				options.publisher = publishers[index]
				requestCount := options.publisher.requestCount.Load()
				_, err := t.dialSession(r, options)
				if err == nil {
					t.waitForCount("announce requests at a publisher", options.publisher.requestCount.Load, int(requestCount)+1)
				}
				return err
			}
			if index%connectionsPerFollower == 0 {
				return watchersByRelay[r].dialWatcher(r, table, options)
			}
			return watchersByRelay[r].dialWatcher(r, rooms[index%len(rooms)], options)
		})
	})
	before, after := watchersByRelay[first], watchersByRelay[second]
	before.waitForConvergence(t)
	idleCores, residentKiB := first.measureIdleCores(), first.readResidentKiB()
	first.measureStorm(publishers, func(index int) []*broadcast { return publishers[index].broadcasts[1:3] }, before)

	// A publisher whose first session ends before it has a second one has left, so the end of its names is correct.
	before.allowsRestarts.Store(true)
	after.allowsRestarts.Store(true)
	firstP99 := before.getStormP99Milliseconds()
	t.sockets.failedDialCount.Store(0)
	reconnection := second.measurePhase("reconnection", func() {
		first.startDrain()
		t.waitForCount("reconnected clients", clients.movedCount.Load, t.Size)
		after.waitForConvergence(t)
	})
	t.waitUntil(func() error {
		if !first.hasExited.Load() {
			return errors.New("the drained relay has not exited")
		}
		return nil
	})
	t.sleepFor(maxEndDelay)
	after.allowsRestarts.Store(false)
	after.waitForConvergence(t)
	second.measureStorm(publishers, func(index int) []*broadcast { return publishers[index].broadcasts[2:4] }, after)
	return []Metric{
		{"time until all have reconnected, s", reconnection.elapsed},
		{"CPU of the destination meanwhile, s", reconnection.relay},
		{"CPU of the generator meanwhile, s", reconnection.generator},
		{"connections", float64(t.Size)},
		{"failed dials", float64(t.sockets.failedDialCount.Load())},
		{"restarts at watchers", float64(before.restartCount.Load() + after.restartCount.Load())},
		{"storm p99 before the drain, ms", firstP99},
		{"storm p99 after the drain, ms", after.getStormP99Milliseconds()},
		{"idle cores", idleCores},
		{"RSS, MiB", residentKiB / 1024},
	}
}
