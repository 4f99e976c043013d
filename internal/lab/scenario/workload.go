package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

const (
	preloadTime    = -time.Second
	republishDelay = time.Second
)

// workloadState tracks the generated broadcasts. Those of explicit publish events
// are not in it, so churn and storms never end them.
type workloadState struct {
	nameRandom, publisherRandom, silenceRandom, standbyRandom *rand.Rand
	// origins lists the relays that get publishers, busiest first.
	origins            []int
	originDistribution zipfDistribution
	usedNames          map[string]bool
	livePublishers     []publisher
}

type publisher struct {
	relay int
	name  string
}

func (g *generator) scheduleWorkload() error {
	workload := g.Workload
	g.key = "workload"
	g.nameRandom, g.publisherRandom, g.usedNames = g.newRandom(nameStream), g.newRandom(publisherStream), map[string]bool{}
	g.silenceRandom, g.standbyRandom = g.newRandom(silenceStream), g.newRandom(standbyStream)
	for _, name := range workload.Origins {
		relay, err := g.findRelay("workload.origins", name)
		if err != nil {
			return err
		}
		g.origins = append(g.origins, relay)
	}
	if len(g.origins) == 0 {
		g.origins = g.publisherRandom.Perm(len(g.relays))
	}
	g.originDistribution = newZipfDistribution(len(g.origins), workload.OriginZipf)
	if workload.Subscribers > 0 && workload.Broadcasts == 0 {
		return g.newKeyError("workload.subscribers", "is %d, but workload.broadcasts is 0", workload.Subscribers)
	}
	g.scheduleAction(preloadTime, func() error {
		for range workload.Broadcasts {
			g.startBroadcast(false)
		}
		g.emitSubscriptions()
		return nil
	})
	random, churnEnd := g.newRandom(churnTimeStream), trace.FromMilliseconds(cmp.Or(workload.ChurnEndMS, g.DurationMS))
	if workload.StartsPerSecond > 0 {
		g.scheduleArrivals(random, 0, churnEnd, 1000/workload.StartsPerSecond, func() { g.startBroadcast(false) })
	}
	if workload.EndsPerSecond > 0 {
		g.scheduleArrivals(random, 0, churnEnd, 1000/workload.EndsPerSecond, func() { g.endBroadcast(trace.Event{}) })
	}
	if workload.ViewersPerSecond > 0 {
		g.scheduleViewers(churnEnd)
	}
	return nil
}

// scheduleViewers adds single subscribers until churnEnd. Each stays for an exponentially distributed time.
func (g *generator) scheduleViewers(churnEnd time.Duration) {
	random, distribution := g.newRandom(viewerStream), newZipfDistribution(max(g.Workload.Broadcasts, 1), g.Workload.ViewerZipf)
	g.scheduleArrivals(random, 0, churnEnd, 1000/g.Workload.ViewersPerSecond, func() {
		if len(g.livePublishers) > 0 {
			g.emitEvent(trace.Event{
				Type: trace.Subscribe, Relay: random.IntN(len(g.relays)), Name: g.livePublishers[distribution.drawRank(random)%len(g.livePublishers)].name,
				Duration: trace.FromMilliseconds(math.Ceil(min(random.ExpFloat64()*g.Workload.ViewerDurationMS, g.DurationMS))),
			})
		}
	})
}

// emitSubscriptions gives each preloaded broadcast a Zipf share of the
// subscribers, spread uniformly over the relays, as one event per relay.
func (g *generator) emitSubscriptions() {
	random := g.newRandom(subscriberStream)
	distribution := newZipfDistribution(len(g.livePublishers), g.Workload.ViewerZipf)
	countByRank := make([]int, len(g.livePublishers))
	for range g.Workload.Subscribers {
		countByRank[distribution.drawRank(random)]++
	}
	countByRelay := make([]int, len(g.relays))
	for rank, subscriberCount := range countByRank {
		for range subscriberCount {
			countByRelay[random.IntN(len(g.relays))]++
		}
		for relay := 0; subscriberCount > 0; relay++ {
			if count := countByRelay[relay]; count > 0 {
				g.emitEvent(trace.Event{Type: trace.Subscribe, Relay: relay, Name: g.livePublishers[rank].name, Count: count})
				subscriberCount, countByRelay[relay] = subscriberCount-count, 0
			}
		}
	}
}

func (g *generator) startBroadcast(isStorm bool) {
	name := drawName(g.nameRandom)
	for g.usedNames[name] {
		name = drawName(g.nameRandom)
	}
	g.usedNames[name] = true
	liveCount := len(g.livePublishers)
	g.publishName(name, isStorm)
	if len(g.livePublishers) > liveCount && g.standbyRandom.Float64() < g.Workload.StandbyShare {
		if relay := selectElement(g.standbyRandom, g.origins); relay != g.livePublishers[liveCount].relay && g.isAvailable(relay) {
			g.emitPublish(relay, name, false)
		}
	}
}

func (g *generator) emitPublish(relay int, name string, isStorm bool) {
	g.livePublishers = append(g.livePublishers, publisher{relay: relay, name: name})
	g.emitEvent(trace.Event{Type: trace.Publish, Relay: relay, Name: name, Storm: isStorm})
}

// publishName publishes at a Zipf-distributed origin, or at the next available one. With none available it does nothing.
func (g *generator) publishName(name string, isStorm bool) {
	rank := g.originDistribution.drawRank(g.publisherRandom)
	for offset := range g.origins {
		if relay := g.origins[(rank+offset)%len(g.origins)]; g.isAvailable(relay) {
			g.emitPublish(relay, name, isStorm)
			return
		}
	}
}

// endBroadcast unpublishes a random live broadcast, with the flags of event.
func (g *generator) endBroadcast(event trace.Event) {
	if len(g.livePublishers) == 0 {
		return
	}
	index, last := g.publisherRandom.IntN(len(g.livePublishers)), len(g.livePublishers)-1
	event.Type, event.Relay, event.Name = trace.Unpublish, g.livePublishers[index].relay, g.livePublishers[index].name
	g.livePublishers[index] = g.livePublishers[last]
	g.livePublishers = g.livePublishers[:last]
	event.Silent = g.silenceRandom.Float64() < g.Workload.SilentShare || event.Silent
	g.emitEvent(event)
}

// emitStorm issues an equal part of the ends and starts in each millisecond of storm.SpreadMS, or all now.
func (g *generator) emitStorm(endCount, startCount int, storm Event) error {
	if endCount > len(g.livePublishers) {
		return g.newKeyError(g.key+".ends", "is %d, but only %d broadcasts are live", endCount, len(g.livePublishers))
	}
	partCount := max(min(int(storm.SpreadMS), endCount+startCount), 1)
	emitPart := func(part int) {
		g.emitStormPart(endCount*(part+1)/partCount-endCount*part/partCount, startCount*(part+1)/partCount-startCount*part/partCount, storm.Silent)
	}
	for part := 1; part < partCount; part++ {
		g.scheduleAction(g.now+trace.FromMilliseconds(storm.SpreadMS*float64(part)/float64(partCount)), func() error {
			emitPart(part)
			return nil
		})
	}
	emitPart(0)
	return nil
}

// emitStormPart interleaves the ends and starts, so that neither kind is issued later
// than the other. It ends only broadcasts that were live before it.
func (g *generator) emitStormPart(endCount, startCount int, isSilent bool) {
	var started []publisher
	for endIndex, startIndex := 0, 0; endIndex < endCount || startIndex < startCount; {
		if endIndex < endCount && endIndex*startCount <= startIndex*endCount {
			g.endBroadcast(trace.Event{Storm: true, Silent: isSilent})
			endIndex++
			continue
		}
		liveCount := len(g.livePublishers)
		g.startBroadcast(true)
		started, g.livePublishers = append(started, g.livePublishers[liveCount:]...), g.livePublishers[:liveCount]
		startIndex++
	}
	g.livePublishers = append(g.livePublishers, started...)
}

// removePublishers forgets the publishers of a relay that went down and, with
// workload.republish, schedules their names at other relays. Go clients move by themselves instead.
func (g *generator) removePublishers(relay int) {
	if g.Clients == trace.GoClients {
		return
	}
	g.livePublishers = slices.DeleteFunc(g.livePublishers, func(live publisher) bool {
		if live.relay == relay && g.Workload.Republish {
			g.scheduleAction(g.now+republishDelay, func() error {
				g.publishName(live.name, false)
				return nil
			})
		}
		return live.relay == relay
	})
}
