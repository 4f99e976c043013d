//go:build linux

package edge

import (
	"errors"
	"fmt"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

const (
	viewedTrackCount  = 10
	gatewayChildCount = 20
	// A capacity is the largest load with a p99 below maxP99Milliseconds.
	maxP99Milliseconds = 100
	// A capacity search ends at maxCapacityFactor times its first size.
	maxCapacityFactor = 50
	// Each step of a capacity search aims at targetUtilization of the relay's cores, within these factors.
	minStepFactor, maxStepFactor = 1.1, 3
	targetUtilization            = 0.95
)

// load is a set of subscriptions through a relay.
type load struct {
	relay  *relay
	source *mediaSource
	// resizeLoad adds or removes subscriptions, and returns their total number. It cannot add any after it has removed some.
	resizeLoad func(oldSize, size int) (subscriptionCount int)
	// describeCapacity and listCosts return the main metrics of a capacity search and of a fixed size.
	describeCapacity func(size int, result deliveryResult) Metric
	listCosts        func(size int, result deliveryResult) []Metric
}

// newViewerLoad is sized in viewers. Each has a session, on which it watches one name and subscribes to it.
func newViewerLoad(t *trial, format mediaFormat) load {
	r := t.startMeasuredRelay(nil)
	source := publishTracks(r, format, viewedTrackCount, viewedTrackCount, r)
	initialKiB := r.readResidentKiB()
	var watchers watcherSet
	viewers := make([]*viewer, maxCapacityFactor*t.Size)
	return load{
		relay: r, source: source,
		resizeLoad: func(oldSize, size int) int {
			t.addClients(oldSize, size, func(index int) error {
				// An overloaded relay may close a session, which appears as missing frames.
				v, err := source.dialViewer(r, sessionOptions{onDeparture: func(*session) {}})
				if err != nil {
					return err
				}
				viewers[index] = v
				viewed := source.broadcasts[index%viewedTrackCount]
				return errors.Join(watchers.addWatcher(v.session, newScope(viewed.name, viewed)), v.subscribeToTrack(index%viewedTrackCount))
			})
			for index := size; index < oldSize; index++ {
				viewers[index].Close(transport.CodeCancelled, "")
			}
			watchers.waitForConvergence(t)
			return size
		},
		describeCapacity: func(size int, _ deliveryResult) Metric { return Metric{"viewers", float64(size)} },
		listCosts: func(size int, result deliveryResult) []Metric {
			return append(result.listMetrics(t), Metric{"RSS per viewer, KiB", (r.readResidentKiB() - initialKiB) / float64(size)})
		},
	}
}

// newTransitLoad is sized in video tracks. The relay has no clients: it is between an origin and childCount edges,
// each of which has one viewer of every track.
func newTransitLoad(t *trial, childCount, maxTrackCount int) load {
	coreCount := 1 + (len(t.RelayCores)-1)/childCount
	origin := t.startAuxiliaryRelay(nil, len(t.RelayCores))
	transit := t.startMeasuredRelay(origin)
	children, viewers := make([]*relay, childCount), make([]*viewer, childCount*coreCount)
	for index := range children {
		children[index] = t.startAuxiliaryRelay(transit, coreCount)
	}
	source := publishTracks(origin, videoFormat, maxTrackCount, 1+(maxTrackCount-1)/6, children...)
	t.addClients(0, len(viewers), func(index int) (err error) {
		viewers[index], err = source.dialViewer(children[index%childCount], sessionOptions{usesEventLoop: true})
		return err
	})
	getGigabits := func(result deliveryResult) float64 { return float64(result.receivedCount*source.frameBytes) * 8 / 1e9 }
	describeRate := func(_ int, result deliveryResult) Metric {
		return Metric{"Gbit/s", getGigabits(result) / t.Window.Seconds()}
	}
	return load{
		relay: transit, source: source,
		resizeLoad: func(oldSize, size int) int {
			for index := oldSize * childCount; index < size*childCount && t.ctx.Err() == nil; index++ {
				t.checkError(viewers[index%len(viewers)].subscribeToTrack(index / childCount))
			}
			for index := size * childCount; index < oldSize*childCount; index++ {
				transport.ResetStream(viewers[index%len(viewers)].streamByTrack[index/childCount], transport.CodeCancelled)
			}
			return size * childCount
		},
		describeCapacity: describeRate,
		listCosts: func(size int, result deliveryResult) []Metric {
			return append([]Metric{{"Gbit per core-second", getGigabits(result) / result.relay}, describeRate(size, result)}, result.listMetrics(t)...)
		},
	}
}

func (l load) measureSize(oldSize, size int) deliveryResult {
	subscriptionCount := l.resizeLoad(oldSize, size)
	l.relay.trial.waitForCount("subscriptions with a frame", l.source.servedCount.Load, subscriptionCount)
	return l.source.measureDelivery(l.relay, subscriptionCount)
}

func measureLoad(t *trial, measured load) []Metric {
	measured.resizeLoad(0, t.Size)
	t.sleepFor(settlingDuration - time.Second)
	return measured.listCosts(t.Size, measured.measureSize(t.Size, t.Size))
}

// measureCapacity grows the load until a size fails twice, and then reduces it by minStepFactor until a size passes.
func measureCapacity(t *trial, measured load) []Metric {
	var passed deliveryResult
	currentSize, passedSize := 0, 0
	checkSize := func(size int) bool {
		for range 2 {
			result := measured.measureSize(currentSize, size)
			if currentSize = size; result.p99Milliseconds < maxP99Milliseconds {
				passed, passedSize = result, size
				return true
			}
		}
		return false
	}
	for size := t.Size; size <= maxCapacityFactor*t.Size && t.ctx.Err() == nil && checkSize(size); {
		utilization := passed.relay / passed.elapsed / float64(len(t.RelayCores))
		size = 1 + int(float64(size)*min(max(targetUtilization/utilization, minStepFactor), maxStepFactor))
	}
	for t.ctx.Err() == nil {
		if size := int(float64(currentSize) / minStepFactor); size <= max(passedSize, t.Size/2) || checkSize(size) {
			break
		}
	}
	if passedSize == 0 {
		t.cancel(fmt.Errorf("the p99 exceeds %d ms at a size of %d; pass a smaller --size", maxP99Milliseconds, currentSize))
	}
	return append([]Metric{measured.describeCapacity(passedSize, passed)}, passed.listMetrics(t)...)
}

// measureChain subscribes to Size tracks at once through three relays.
func measureChain(t *trial) []Metric {
	coreCount := len(t.RelayCores)
	origin := t.startAuxiliaryRelay(nil, coreCount)
	transit := t.startMeasuredRelay(origin)
	edge := t.startAuxiliaryRelay(transit, coreCount)
	viewers := make([]*viewer, 10*coreCount)
	source := publishTracks(origin, labFormat, t.Size, len(viewers), edge)
	t.addClients(0, len(viewers), func(index int) (err error) {
		viewers[index], err = source.dialViewer(edge, sessionOptions{})
		return err
	})
	t.sleepFor(3 * time.Second) // relaymesh limits new subscriptions for 2.1 s after a table.
	initialKiB := transit.readResidentKiB()
	usage := transit.measurePhase("subscribe", func() {
		for index := 0; index < t.Size && t.ctx.Err() == nil; index++ {
			t.checkError(viewers[index%len(viewers)].subscribeToTrack(index))
		}
		t.waitForCount("subscriptions with a frame", source.servedCount.Load, t.Size)
	})
	result, trackCount := source.measureDelivery(transit, t.Size), float64(t.Size)
	return append([]Metric{
		{"subscriptions per core-second of three relays", trackCount / (usage.relay + usage.otherRelays)},
		{"CPU per subscription, µs", 1e6 * usage.relay / trackCount},
		{"time until all have a frame, s", usage.elapsed},
		{"RSS per track, KiB", (transit.readResidentKiB() - initialKiB) / trackCount},
	}, result.listMetrics(t)...)
}
