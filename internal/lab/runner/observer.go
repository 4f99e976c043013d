//go:build linux

package runner

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// observer follows all names at one relay and records what it receives, unfiltered.
type observer struct {
	relay *relay
	// instanceMutex is held while a process is observed, so that the records of two processes never interleave.
	instanceMutex sync.Mutex

	mutex           sync.Mutex // Guards the fields below.
	isShown         []bool     // By broadcast.
	isFollowed      []bool     // By broadcast: the relay has subscribers for it.
	connectionError error      // Nil while connected.
}

func newObserver(observed *relay) *observer {
	nameCount := len(observed.run.plan.Names)
	return &observer{
		relay: observed, isShown: make([]bool, nameCount), isFollowed: make([]bool, nameCount),
		connectionError: errors.New("no handshake has completed"),
	}
}

// observeInstance returns when target has exited.
func (o *observer) observeInstance(target *instance) {
	o.instanceMutex.Lock()
	defer o.instanceMutex.Unlock()
	o.relay.run.runClient(target.ctx, target, client{serveSession: o.serveSession, handleDialError: o.resetView})
}

func (o *observer) serveSession(ctx context.Context, session *moqclient.Session) {
	o.relay.records.addObservation(history.Observation{Time: getTime(), Type: history.Connected})
	o.resetView(nil)
	err := session.Watch(ctx, "", o.recordBatch)
	o.relay.records.addObservation(history.Observation{Time: getTime(), Type: history.Disconnected})
	o.resetView(err)
}

func (o *observer) resetView(connectionError error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	clear(o.isShown)
	o.connectionError = connectionError
}

// recordBatch is the lab's hot path: a storm brings millions of messages in a fraction of a second.
func (o *observer) recordBatch(batch []v1.Announce) {
	now := getTime()
	broadcasts := o.relay.run.plan.pathIndex.findBroadcasts(batch)
	o.relay.run.announcementCount.Add(int64(len(batch)))
	hasFollowedStart := false
	o.mutex.Lock()
	defer o.mutex.Unlock()
	first := 0
	for index, broadcast := range broadcasts {
		message := &batch[index]
		if broadcast == unknownBroadcast {
			o.relay.run.cancel(fmt.Errorf("relay %q announced %q, which the trace never publishes", o.relay.spec.Name, message.Suffix))
			return
		}
		o.isShown[broadcast] = message.Active
		hasFollowedStart = hasFollowedStart || message.Active && o.isFollowed[broadcast]
		if index+1 == len(batch) || batch[index+1].Active != message.Active {
			observation := history.Observation{Time: now, Type: history.Ended, Broadcasts: broadcasts[first : index+1]}
			if message.Active {
				observation.Type = history.Active
			}
			o.relay.records.addObservation(observation)
			first = index + 1
		}
	}
	if hasFollowedStart {
		o.relay.subscribers.wakeSessions()
	}
}

func (o *observer) getConnectionError() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.connectionError != nil {
		return fmt.Errorf("the observer is not connected: %w", o.connectionError)
	}
	return nil
}

// skipShownBroadcasts returns broadcasts from the first one that the relay does not show.
func (o *observer) skipShownBroadcasts(broadcasts []int32) []int32 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for len(broadcasts) > 0 && o.isShown[broadcasts[0]] {
		broadcasts = broadcasts[1:]
	}
	return broadcasts
}

// followBroadcast reports whether the relay shows broadcast, and makes its later starts wake the subscribers.
func (o *observer) followBroadcast(broadcast int) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isFollowed[broadcast] = true
	return o.isShown[broadcast]
}
