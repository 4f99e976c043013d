//go:build linux

package edge

import (
	"errors"
	"fmt"
	"time"
)

const (
	viewedTrackCount  = 10
	gatewayChildCount = 20
	// A capacity is the largest load with a p99 below maxP99Milliseconds.
	maxP99Milliseconds = 100
	// A capacity search ends at maxCapacityFactor times its first size.
	maxCapacityFactor = 50
	// Each step of a capacity search aims at targetUtilization of the relay's cores, within these factors.
	minStepFactor, maxStepFactor = 1.1, 1.8
	targetUtilization            = 0.95
)

// load is a set of subscriptions through a relay that can grow.
type load struct {
	relay  *relay
	source *mediaSource
	// growTo adds subscriptions, and returns their total number.
	growTo func(oldSize, size int) (subscriptionCount int)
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
	return load{
		relay: r, source: source,
		growTo: func(oldSize, size int) int {
			t.addClients(oldSize, size, func(index int) error {
				// An overloaded relay may close a session, which appears as missing frames.
				v, err := source.dialViewer(r, sessionOptions{onDeparture: func(*session) {}})
				if err != nil {
					return err
				}
				viewed := source.broadcasts[index%viewedTrackCount]
				return errors.Join(watchers.addWatcher(v.session, newScope(viewed.name, viewed)), v.subscribeToTrack(index%viewedTrackCount))
			})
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
	children, viewers := make([]*relay, childCount), make([]*viewer, childCount*len(t.RelayCores))
	for index := range children {
		children[index] = t.startAuxiliaryRelay(transit, coreCount)
	}
	source := publishTracks(origin, videoFormat, maxTrackCount, 1+(maxTrackCount-1)/6, children...)
	t.addClients(0, len(viewers), func(index int) (err error) {
		viewers[index], err = source.dialViewer(children[index%childCount], sessionOptions{})
		return err
	})
	getGigabits := func(result deliveryResult) float64 { return float64(result.receivedCount*source.frameBytes) * 8 / 1e9 }
	describeRate := func(_ int, result deliveryResult) Metric {
		return Metric{"Gbit/s", getGigabits(result) / t.Window.Seconds()}
	}
	return load{
		relay: transit, source: source,
		growTo: func(oldSize, size int) int {
			for index := oldSize * childCount; index < size*childCount && t.ctx.Err() == nil; index++ {
				t.checkError(viewers[index%len(viewers)].subscribeToTrack(index / childCount))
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
	subscriptionCount := l.growTo(oldSize, size)
	l.relay.trial.waitForCount("subscriptions with a frame", l.source.servedCount.Load, subscriptionCount)
	return l.source.measureDelivery(l.relay, subscriptionCount)
}

func measureLoad(t *trial, measured load) []Metric {
	measured.growTo(0, t.Size)
	t.sleepFor(settlingDuration - time.Second)
	return measured.listCosts(t.Size, measured.measureSize(t.Size, t.Size))
}

// measureCapacity grows the load until a size fails twice, and reports the size before that.
func measureCapacity(t *trial, measured load) []Metric {
	var passed deliveryResult
	passedSize := 0
	for size := t.Size; size <= maxCapacityFactor*t.Size && t.ctx.Err() == nil; {
		result := measured.measureSize(passedSize, size)
		if result.p99Milliseconds >= maxP99Milliseconds {
			result = measured.measureSize(size, size)
		}
		if result.p99Milliseconds >= maxP99Milliseconds {
			break
		}
		passed, passedSize = result, size
		utilization := result.relay / result.elapsed / float64(len(t.RelayCores))
		size = 1 + int(float64(size)*min(max(targetUtilization/utilization, minStepFactor), maxStepFactor))
	}
	if passedSize == 0 {
		t.cancel(fmt.Errorf("the p99 exceeds %d ms at the first size, %d; pass a smaller --size", maxP99Milliseconds, t.Size))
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
