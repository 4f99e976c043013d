//go:build linux

package runner

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// The automatic subscribe sample keeps about this much per host. Each event may
// add a flow of frames, which wakes every relay on its route once per frame.
const (
	automaticSubscribeEvents = 250
	automaticSubscriptions   = 2500
)

// plan is what one host derives from the trace before it starts anything.
type plan struct {
	*trace.Trace
	hostIndex   int
	hostByRelay []int
	localRelays []int
	// loads is the result of estimateLoads, or nil with one host. localLoad is its sum over localRelays.
	loads     []int64
	localLoad int64
	// relayNames and paths are the trace's relay and broadcast names as the relays see them.
	relayNames []string
	paths      []string
	pathIndex  *pathIndex
	// localEvents holds the events that this host applies.
	localEvents []*trace.Event
	// isDedicated holds the publish events whose publisher needs a session of its own.
	isDedicated map[*trace.Event]bool
	// leavesSilently holds those of them whose publisher stops sending, which takes a socket of its own.
	leavesSilently  map[*trace.Event]bool
	subscribeSample float64
	burstTimes      []time.Duration

	subscriptionCount, linkEndCount, peakNameCount, peakDedicatedCount, dedicatedSubscriberCount int
}

// newPlan returns the share of the host options.HostIndex.
func newPlan(workload *trace.Trace, options Options) *plan {
	hostCount := options.getHostCount()
	p := &plan{Trace: workload, hostIndex: options.HostIndex, hostByRelay: make([]int, len(workload.Relays)), burstTimes: listBurstTimes(workload.Events)}
	p.subscribeSample = *cmp.Or(options.SubscribeSample, new(chooseSubscribeSample(workload, hostCount)))
	if hostCount > 1 {
		p.loads = estimateLoads(workload, p.subscribeSample, options.HasDedicatedPublishers)
		p.hostByRelay = assignHosts(workload.Relays, p.loads, hostCount)
	}
	for relay, load := range p.loads {
		if p.isLocal(relay) {
			p.localLoad += load
		}
	}
	for index, relay := range workload.Relays {
		p.relayNames = append(p.relayNames, hashInvalidName(identity.ValidateName(relay.Name) == nil, relay.Name))
		if p.isLocal(index) {
			p.localRelays = append(p.localRelays, index)
		}
	}
	for _, name := range workload.Names {
		p.paths = append(p.paths, hashInvalidName(v1.CheckName([]byte(name)) == nil, name))
	}
	p.pathIndex = newPathIndex(p.paths)
	for _, link := range workload.Links {
		for _, relay := range []int{link.A, link.B} {
			if p.isLocal(relay) {
				p.linkEndCount++
			}
		}
	}
	p.selectEvents(options.Seed)
	p.dedicatedSubscriberCount = int(options.DedicatedSubscriberShare * float64(p.subscriptionCount))
	p.findDedicatedPublishers(options.HasDedicatedPublishers)
	return p
}

func (p *plan) isLocal(relay int) bool { return p.hostByRelay[relay] == p.hostIndex }

// hashInvalidName substitutes a digest for a name that a trace allows and a relay does not.
func hashInvalidName(isValid bool, name string) string {
	if isValid {
		return name
	}
	digest := sha256.Sum256([]byte(name))
	return fmt.Sprintf("sha256-%x", digest[:16])
}

func chooseSubscribeSample(workload *trace.Trace, hostCount int) float64 {
	var eventCount, subscriptionCount float64
	for _, event := range workload.Events {
		if event.Type == trace.Subscribe {
			eventCount++
			subscriptionCount += float64(event.Count)
		}
	}
	return min(1, float64(hostCount)*automaticSubscribeEvents/eventCount, float64(hostCount)*automaticSubscriptions/subscriptionCount)
}

func (p *plan) selectEvents(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	for index := range p.Events {
		event := &p.Events[index]
		switch {
		case event.Type == trace.Subscribe && random.Float64() >= p.subscribeSample: // Drawn first, so that all hosts agree.
			continue
		case event.Type.HasRelay() && !p.isLocal(event.Relay), event.Type.HasLink() && !p.isLocal(event.A) && !p.isLocal(event.B):
			continue
		case event.Type == trace.Subscribe:
			p.subscriptionCount += event.Count
		}
		p.localEvents = append(p.localEvents, event)
	}
}

// findDedicatedPublishers finds the publishers that will leave silently or be replaced, or with includesAll every local one.
func (p *plan) findDedicatedPublishers(includesAll bool) {
	p.isDedicated, p.leavesSilently = map[*trace.Event]bool{}, map[*trace.Event]bool{}
	publishers := make([]map[int]*trace.Event, len(p.Relays))
	for relay := range publishers {
		publishers[relay] = map[int]*trace.Event{}
	}
	isPaused := make([]bool, len(p.Relays))
	sessionDeltas := map[int]int{} // -1 for each line that closes a local dedicated session.
	liveCount := 0
	for index := range p.Events {
		event := &p.Events[index]
		live := publishers[event.Relay]
		switch event.Type {
		case trace.Publish, trace.Unpublish:
			if previous := live[event.Broadcast]; previous != nil {
				if (includesAll || event.Type == trace.Publish || event.Silent || isPaused[event.Relay]) && p.isLocal(event.Relay) {
					p.isDedicated[previous], p.leavesSilently[previous] = true, event.Silent || isPaused[event.Relay]
					sessionDeltas[event.Line]--
				}
				delete(live, event.Broadcast)
				liveCount--
			}
			if event.Type == trace.Publish {
				live[event.Broadcast] = event
				liveCount++
				if includesAll && p.isLocal(event.Relay) {
					p.isDedicated[event] = true
				}
			}
			p.peakNameCount = max(p.peakNameCount, liveCount)
		case trace.Kill, trace.Stop:
			liveCount -= len(live)
			clear(live)
			isPaused[event.Relay] = false
		case trace.Start, trace.Pause, trace.Resume:
			isPaused[event.Relay] = event.Type == trace.Pause
		}
	}
	sessionCount := 0
	for _, event := range p.localEvents {
		if sessionCount += sessionDeltas[event.Line]; p.isDedicated[event] {
			sessionCount++
		}
		p.peakDedicatedCount = max(p.peakDedicatedCount, sessionCount)
	}
}
