package scenario

import (
	"cmp"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

const (
	minRandomFaultDuration = 200 * time.Millisecond
	maxRandomFaultDuration = 8 * time.Second
)

// inverseTypes maps an event type to the one that ends its effect after duration_ms.
var inverseTypes = map[trace.EventType]trace.EventType{
	trace.Publish: trace.Unpublish, trace.Kill: trace.Start, trace.Stop: trace.Start,
	trace.Pause: trace.Resume, trace.Cut: trace.Heal, trace.Impair: trace.Impair,
}

func (g *generator) scheduleEvent(name string, event Event) {
	for repetition := range max(event.Repeat, 1) {
		timeMS := min(event.TimeMS+float64(repetition)*event.IntervalMS, 2*trace.MaxMilliseconds)
		g.scheduleAction(trace.FromMilliseconds(timeMS), func() error { return g.runEvent(name, event) })
	}
}

func (g *generator) runEvent(name string, event Event) error {
	switch event.Type {
	case "mark":
		g.emitEvent(trace.Event{Type: trace.Mark, Label: cmp.Or(event.Label, name)})
		return nil
	case "storm":
		return g.emitStorm(event.Ends, event.Starts, event)
	case "end_all":
		return g.emitStorm(len(g.livePublishers), 0, event)
	case "random_faults":
		end := g.now + trace.FromMilliseconds(cmp.Or(event.DurationMS, g.DurationMS))
		g.scheduleArrivals(g.faultRandom, g.now, end, event.IntervalMS, g.emitRandomFault)
		return nil
	}
	eventType, duration := trace.EventType(event.Type), trace.FromMilliseconds(event.DurationMS)
	if eventType.HasLink() {
		links, err := g.selectLinks(event)
		for _, link := range links {
			link.Type, link.OneWay = eventType, event.OneWay
			if eventType == trace.Impair {
				link.Impairment = &trace.Impairment{
					Delay: convertDuration(event.DelayMS), Jitter: convertDuration(event.JitterMS),
					Loss: event.Loss, MbitPerSecond: event.MbitPerSecond,
				}
			}
			g.emitWithInverse(link, duration)
		}
		return err
	}
	relays, err := g.selectRelays(event)
	if err != nil {
		return err
	}
	if event.Type == "upgrade" {
		return g.scheduleUpgrade(relays, event)
	}
	for _, relay := range relays {
		g.emitWithInverse(trace.Event{
			Type: eventType, Relay: relay, Name: event.Name, Count: event.Count, Silent: event.Silent, Version: event.Version, Build: event.Build,
		}, duration)
	}
	return nil
}

func convertDuration(milliseconds *float64) *time.Duration {
	if milliseconds == nil {
		return nil
	}
	return new(trace.FromMilliseconds(*milliseconds))
}

// emitWithInverse emits event and, if duration is positive, its inverse that much
// later. Silent, Version and Build go to whichever of the two defines them.
func (g *generator) emitWithInverse(event trace.Event, duration time.Duration) {
	if duration > 0 {
		inverse := event
		inverse.Type = inverseTypes[event.Type]
		if event.Type == trace.Impair {
			previous := g.linkProperties[event.Link]
			inverse.Impairment = &trace.Impairment{
				Delay: &previous.Delay, Jitter: &previous.Jitter, Loss: &previous.Loss, MbitPerSecond: &previous.MbitPerSecond,
			}
		}
		g.scheduleEmit(duration, inverse)
	}
	event.Silent = event.Silent && event.Type == trace.Unpublish
	if event.Type != trace.Start {
		event.Version, event.Build = 0, ""
	}
	g.emitEvent(event)
}

// scheduleUpgrade restarts the relays as event.Version, or else as their first version, one batch
// every interval_ms. A batch never partitions the mesh, unless a single relay does.
func (g *generator) scheduleUpgrade(relays []int, event Event) error {
	shuffleElements(g.faultRandom, relays)
	for batchTime := g.now; len(relays) > 0; batchTime += trace.FromMilliseconds(event.IntervalMS) {
		if batchTime > trace.FromMilliseconds(g.DurationMS) {
			return g.newKeyError(g.key, "%d relays are not upgraded by duration_ms %v; raise it or batch_size", len(relays), g.DurationMS)
		}
		batch := []int{relays[0]}
		relays = slices.DeleteFunc(relays[1:], func(relay int) bool {
			fitsBatch := len(batch) < event.BatchSize && g.isConnectedWithout(append(batch, relay))
			if fitsBatch {
				batch = append(batch, relay)
			}
			return fitsBatch
		})
		g.scheduleAction(batchTime, func() error {
			for _, relay := range batch {
				g.emitEvent(trace.Event{Type: trace.Stop, Relay: relay})
				g.emitEvent(trace.Event{Type: trace.Start, Relay: relay, Version: cmp.Or(event.Version, g.relays[relay].Version), Build: event.Build})
			}
			return nil
		})
	}
	return nil
}

// emitRandomFault starts one temporary fault, unless the relay or link drawn is still in another.
func (g *generator) emitRandomFault() {
	random := g.faultRandom
	duration := (minRandomFaultDuration + time.Duration(random.Int64N(int64(maxRandomFaultDuration-minRandomFaultDuration)))).Round(time.Millisecond)
	event := trace.Event{Type: selectElement(random, []trace.EventType{trace.Kill, trace.Stop, trace.Pause, trace.Cut, trace.Impair})}
	if event.Type.HasRelay() {
		if event.Relay = random.IntN(len(g.relays)); event.Type != trace.Pause {
			event.Version = 1 + random.IntN(2)
		}
		if g.isAvailable(event.Relay) {
			g.emitWithInverse(event, duration)
		}
		return
	}
	if len(g.links) == 0 {
		return
	}
	event.Link = random.IntN(len(g.links))
	event.A, event.B = g.links[event.Link].A, g.links[event.Link].B
	if event.Type == trace.Cut {
		event.OneWay = random.IntN(2) == 0
	} else {
		event.Impairment = &trace.Impairment{Loss: new(selectElement(random, []float64{0.02, 0.05, 0.1}))}
	}
	if g.faultEndTimes[event.Link] < g.now {
		g.faultEndTimes[event.Link] = g.now + duration
		g.emitWithInverse(event, duration)
	}
}
