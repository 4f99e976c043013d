//go:build linux

package runner

import (
	"fmt"
	"sync"

	"github.com/relaymesh/relaymesh/internal/lab/history"
)

// observer is the view of a session that follows all names at one relay, and that an observerProcess holds.
type observer struct {
	relay   *relay
	process *observerProcess
	// instanceMutex is held while a process is observed, so that the commands for two processes stay in order.
	instanceMutex sync.Mutex

	mutex           sync.Mutex // Guards the fields below.
	isShown         []bool     // By broadcast.
	isFollowed      []bool     // By broadcast: the relay has subscribers for it.
	connectionError string     // Empty while connected.
}

func newObserver(observed *relay) *observer {
	nameCount := len(observed.run.plan.Names)
	return &observer{
		relay: observed, isShown: make([]bool, nameCount), isFollowed: make([]bool, nameCount),
		connectionError: "no handshake has completed",
	}
}

// observeInstance returns when target has exited.
func (o *observer) observeInstance(target *instance) {
	o.instanceMutex.Lock()
	defer o.instanceMutex.Unlock()
	o.process.sendMessage(observerCommand{Relay: o.relay.index, Address: target.spec.ClientAddress})
	<-target.ctx.Done()
	o.process.sendMessage(observerCommand{Relay: o.relay.index})
}

// applyRecord updates the view and the history.
func (o *observer) applyRecord(record *observerRecord) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if record.IsDialError || record.Type == history.Connected || record.Type == history.Disconnected {
		clear(o.isShown)
		o.connectionError = record.Error
	}
	if record.IsDialError {
		return
	}
	o.relay.records.addObservation(record.Observation)
	isActive, hasFollowed := record.Type == history.Active, false
	for _, broadcast := range record.Broadcasts {
		o.isShown[broadcast] = isActive
		hasFollowed = hasFollowed || o.isFollowed[broadcast]
	}
	if isActive && hasFollowed {
		o.relay.subscribers.wakeSessions()
	}
}

func (o *observer) getConnectionError() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.connectionError != "" {
		return fmt.Errorf("the observer is not connected: %s", o.connectionError)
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
