package peerquic

import (
	"flag"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// These tests run in virtual time, so their durations do not depend on the machine.
// With -v they print the figures of docs/transport.md.
var runCount = flag.Int("runs", 1, "seeds per simulated congestion scenario")

const millisecond = time.Millisecond

func (p pathProperties) String() string {
	name := fmt.Sprintf("rtt=%s,loss=%g", p.roundTrip, p.loss)
	if p.mbitPerSecond > 0 {
		name += fmt.Sprintf(",mbit=%g", p.mbitPerSecond)
	}
	if p.queueDelay > 0 {
		name += fmt.Sprintf(",queue=%s", p.queueDelay)
	}
	if p.maxPause > 0 {
		name += fmt.Sprintf(",pause=%s", p.maxPause)
	}
	if p.maxReordering > 0 {
		name += fmt.Sprintf(",reordering=%s", p.maxReordering)
	}
	return name
}

// figures are a scenario's measurements by name, one value per seed.
type figures map[string][]float64

func (f figures) addValue(name string, value float64) { f[name] = append(f[name], value) }

func (f figures) addBurst(name string, duration time.Duration, overhead float64) {
	f.addValue(name+" ms", duration.Seconds()*1000)
	f.addValue(name+" overhead", overhead)
}

func (f figures) getMedian(name string) float64 {
	return slices.Sorted(slices.Values(f[name]))[len(f[name])/2]
}

// runScenario runs measure for each seed in a subtest, and then check.
func runScenario(t *testing.T, properties pathProperties, priority transport.Priority,
	measure func(*testing.T, *simulatedLink, figures), check func(*testing.T, figures),
) {
	t.Run(properties.String(), func(t *testing.T) {
		results := figures{}
		for seed := range *runCount {
			runLink(t, seed, properties, priority, func(t *testing.T, link *simulatedLink) { measure(t, link, results) })
		}
		var summary []string
		for name, values := range results {
			summary = append(summary, fmt.Sprintf("%s %.4g [%.4g, %.4g]", name, results.getMedian(name), slices.Min(values), slices.Max(values)))
		}
		slices.Sort(summary)
		t.Logf("%s: median [min, max]: %q", t.Name(), summary)
		check(t, results)
	})
}

// measureStorms sends five storms, each after an interval of heartbeats.
func (l *simulatedLink) measureStorms(t *testing.T, interval time.Duration, results figures) {
	for range 5 {
		time.Sleep(interval)
		duration, overhead := l.sendBurst(t, stormBytes)
		results.addBurst("storm", duration, overhead)
	}
}

func getMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

func TestTableThenStormOnLossyPath(t *testing.T) {
	paths := []pathProperties{{roundTrip: 150 * millisecond, loss: 0.01, maxPause: 100 * millisecond}}
	for _, roundTrip := range []time.Duration{17 * millisecond, 80 * millisecond, 150 * millisecond, 250 * millisecond, 340 * millisecond} {
		paths = append(paths, pathProperties{roundTrip: roundTrip, loss: 0.01}, pathProperties{roundTrip: roundTrip, loss: 0.05})
	}
	for _, path := range paths {
		runScenario(t, path, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink, results figures) {
			duration, overhead := link.sendBurst(t, tableBytes)
			results.addBurst("table", duration, overhead)
			link.measureStorms(t, 10*time.Second, results)
		}, func(t *testing.T, results figures) {
			roundTrip := path.roundTrip + 2*path.maxPause
			assert.Less(t, results.getMedian("table ms"), getMilliseconds(4*roundTrip+200*millisecond))
			maxStormDuration := roundTrip/2 + 15*millisecond
			if path.loss == 0.05 { // Half of the storms lose both copies of a packet.
				maxStormDuration += roundTrip
			}
			assert.Less(t, results.getMedian("storm ms"), getMilliseconds(maxStormDuration))
		})
	}
}

func TestStormWithoutDuplicatesNeedsOneRetransmission(t *testing.T) {
	for _, roundTrip := range []time.Duration{17 * millisecond, 150 * millisecond, 340 * millisecond} {
		runScenario(t, pathProperties{roundTrip: roundTrip, loss: 0.01}, transport.PriorityMedia, func(t *testing.T, link *simulatedLink, results figures) {
			link.measureStorms(t, 10*time.Second, results)
		}, func(t *testing.T, results figures) {
			assert.Less(t, results.getMedian("storm ms"), getMilliseconds(roundTrip*3/2+15*millisecond))
			assert.Less(t, results.getMedian("storm overhead"), 1.1)
		})
	}
}

func TestUnmeasuredPathCarriesStormInOneFlightWithoutDuplicates(t *testing.T) {
	runLink(t, 0, pathProperties{roundTrip: 340 * millisecond}, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink) {
		time.Sleep(30 * time.Second)
		duration, overhead := link.sendBurst(t, stormBytes)
		assert.Less(t, duration, 180*millisecond)
		assert.Less(t, overhead, 1.1)
	})
}

func TestSmallBurstIsDuplicatedBeforeAnyLoss(t *testing.T) {
	for roundTrip, expectedOverhead := range map[time.Duration]float64{2 * millisecond: 1.1, 20 * millisecond: 2.1} {
		runLink(t, 0, pathProperties{roundTrip: roundTrip}, transport.PriorityControl, func(t *testing.T, link *simulatedLink) {
			time.Sleep(time.Second)
			_, overhead := link.sendBurst(t, 40_000)
			assert.InDelta(t, expectedOverhead, overhead, 0.1)
		})
	}
}

func TestHeavyRandomLossIsNotCongestion(t *testing.T) {
	for _, loss := range []float64{0.05, 0.1} {
		runScenario(t, pathProperties{roundTrip: 250 * millisecond, loss: loss}, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink, results figures) {
			duration, overhead := link.sendBurst(t, tableBytes)
			results.addBurst("table", duration, overhead)
			link.measureStorms(t, 10*time.Second, results)
		}, func(t *testing.T, results figures) {
			assert.Less(t, results.getMedian("table ms"), 2500.0)
			assert.Less(t, results.getMedian("storm ms"), 700.0)
		})
	}
}

func TestBottleneckOverheadOfTableAndStorms(t *testing.T) {
	for _, path := range []pathProperties{
		{roundTrip: 17 * millisecond, mbitPerSecond: 10},
		{roundTrip: 80 * millisecond, mbitPerSecond: 10},
		{roundTrip: 340 * millisecond, mbitPerSecond: 10},
		{roundTrip: 80 * millisecond, mbitPerSecond: 10, loss: 0.01},
		{roundTrip: 340 * millisecond, mbitPerSecond: 10, loss: 0.01},
		{roundTrip: 150 * millisecond, mbitPerSecond: 100, loss: 0.01},
	} {
		runScenario(t, path, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink, results figures) {
			duration, overhead := link.sendBurst(t, tableBytes)
			results.addBurst("table", duration, overhead)
			link.measureStorms(t, 30*time.Second, results)
		}, func(t *testing.T, results figures) {
			assert.LessOrEqual(t, slices.Max(results["table overhead"]), 1.2)
			if path.mbitPerSecond == 10 { // At 100 Mbit/s the queue holds a storm and its duplicates.
				assert.LessOrEqual(t, results.getMedian("storm overhead"), 1.2)
			}
			idealMilliseconds := tableBytes * 8e-3 / path.mbitPerSecond
			assert.Less(t, results.getMedian("table ms"), 1.2*idealMilliseconds+getMilliseconds(4*path.roundTrip))
		})
	}
}

func TestSustainedTransferFillsPath(t *testing.T) {
	for _, path := range []pathProperties{
		{roundTrip: 2 * millisecond, mbitPerSecond: 1000},
		{roundTrip: 80 * millisecond, mbitPerSecond: 100, loss: 0.01},
		{roundTrip: 80 * millisecond, mbitPerSecond: 10},
		{roundTrip: 80 * millisecond, mbitPerSecond: 10, loss: 0.01},
		{roundTrip: 80 * millisecond, mbitPerSecond: 10, loss: 0.05},
		{roundTrip: 80 * millisecond, mbitPerSecond: 10, loss: 0.1},
		{roundTrip: 80 * millisecond, mbitPerSecond: 10, queueDelay: 10 * millisecond},
		{roundTrip: 17 * millisecond, mbitPerSecond: 10, queueDelay: 5 * millisecond},
		{roundTrip: 80 * millisecond, mbitPerSecond: 100, queueDelay: 5 * millisecond},
		{roundTrip: 80 * millisecond, mbitPerSecond: 10, queueDelay: 5 * time.Second},
		{roundTrip: 80 * millisecond, mbitPerSecond: 1},
	} {
		runScenario(t, path, transport.PriorityMedia, func(_ *testing.T, link *simulatedLink, results figures) {
			period := max(time.Duration(100/path.mbitPerSecond*float64(time.Second)), 40*path.roundTrip) // At least 12.5 MB.
			if path.loss == 0.1 {
				period *= 5 // Random loss alone makes the overhead 1.17, and a short mean of it too noisy.
			}
			go writeUntilError(link.stream)
			time.Sleep(period / 2)
			mbitPerSecond, overhead := link.measureGoodput(period)
			results.addValue("Mbit/s", mbitPerSecond)
			results.addValue("overhead", overhead)
			results.addValue("round trip ms", getMilliseconds(link.sender.GetStatistics().SmoothedRoundTrip))
		}, func(t *testing.T, results figures) {
			assert.Greater(t, results.getMedian("Mbit/s"), 0.75*path.mbitPerSecond)
			assert.LessOrEqual(t, slices.Max(results["overhead"]), 1.2)
			assert.Less(t, results.getMedian("round trip ms"), 400.0)
		})
	}
}

func TestSustainedTransferFollowsPathChanges(t *testing.T) {
	for _, loss := range []float64{0, 0.01} {
		checkPathChanges(t, pathProperties{roundTrip: 20 * millisecond, loss: loss, mbitPerSecond: 10}, []pathProperties{
			{roundTrip: 250 * millisecond, loss: loss, mbitPerSecond: 10},
			{roundTrip: 40 * millisecond, loss: loss, mbitPerSecond: 10},
			{roundTrip: 40 * millisecond, loss: loss, mbitPerSecond: 30},
			{roundTrip: 40 * millisecond, loss: loss, mbitPerSecond: 3},
		})
	}
}

func checkPathChanges(t *testing.T, path pathProperties, changes []pathProperties) {
	runScenario(t, path, transport.PriorityMedia, func(_ *testing.T, link *simulatedLink, results figures) {
		go writeUntilError(link.stream)
		time.Sleep(3 * time.Second)
		for _, change := range changes {
			link.setProperties(change)
			time.Sleep(2*time.Second + 24*change.roundTrip)
			mbitPerSecond, _ := link.measureGoodput(3 * time.Second)
			results.addValue(change.String(), mbitPerSecond)
		}
	}, func(t *testing.T, results figures) {
		for _, change := range changes {
			assert.Greater(t, results.getMedian(change.String()), 0.7*change.mbitPerSecond, change.String())
		}
	})
}

func TestStormAfterDisruptionIsNotThrottled(t *testing.T) {
	path := pathProperties{roundTrip: 150 * millisecond}
	for name, disruption := range map[string]pathProperties{
		"blackout":           {roundTrip: path.roundTrip, loss: 1},
		"paused peer":        {roundTrip: path.roundTrip, maxPause: 2 * time.Second},
		"starved peer":       {roundTrip: path.roundTrip, loss: 0.01, mbitPerSecond: 16, queueDelay: 5 * time.Second, maxPause: 50 * millisecond},
		"full socket buffer": {roundTrip: path.roundTrip, mbitPerSecond: 16, queueDelay: 400 * millisecond, maxPause: 50 * millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, path, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink, results figures) {
				time.AfterFunc(160*millisecond, func() { link.setProperties(disruption) })
				time.AfterFunc(3*time.Second, func() { link.setProperties(path) })
				duration, overhead := link.sendBurst(t, tableBytes)
				results.addBurst("table", duration, overhead)
				time.Sleep(5 * time.Second)
				duration, overhead = link.sendBurst(t, stormBytes)
				results.addBurst("storm", duration, overhead)
			}, func(t *testing.T, results figures) {
				assert.Less(t, results.getMedian("table ms"), 8000.0)
				assert.Less(t, results.getMedian("storm ms"), 90.0)
			})
		})
	}
}

// startRenoFlow sends over path with quic-go's own controller, and returns the receiver's counter.
func startRenoFlow(t *testing.T, path *simulatedPath) *simulatedLink {
	options := createOptions(t, path.authority, "reno")
	sender, receiver := path.startLibraryPeer(t, "192.0.2.2", options), path.startLibraryPeer(t, "198.51.100.2", options)
	listener, err := receiver.Listen(receiver.tlsConfig, nil)
	require.NoError(t, err)
	dialed, err := sender.Dial(t.Context(), listener.Addr(), sender.tlsConfig, nil)
	require.NoError(t, err)
	sendStream, err := dialed.OpenUniStream()
	require.NoError(t, err)
	go writeUntilError(sendStream)
	accepted, err := listener.Accept(t.Context())
	require.NoError(t, err)
	receiveStream, err := accepted.AcceptUniStream(t.Context())
	require.NoError(t, err)
	flow := &simulatedLink{simulatedPath: path}
	go func() { _, _ = io.Copy(flow, receiveStream) }()
	return flow
}

func TestSharesBottleneckWithReno(t *testing.T) {
	for _, roundTrip := range []time.Duration{17 * millisecond, 80 * millisecond, 250 * millisecond} {
		runScenario(t, pathProperties{roundTrip: roundTrip, mbitPerSecond: 10}, transport.PriorityMedia, func(t *testing.T, link *simulatedLink, results figures) {
			reno := startRenoFlow(t, link.simulatedPath)
			time.Sleep(2 * time.Second)
			go writeUntilError(link.stream)
			time.Sleep(5 * time.Second)
			renoBytesBefore := reno.receivedBytes.Load()
			mbitPerSecond, _ := link.measureGoodput(30 * time.Second)
			results.addValue("our Mbit/s", mbitPerSecond)
			results.addValue("Reno Mbit/s", float64(reno.receivedBytes.Load()-renoBytesBefore)*8e-6/30)
		}, func(t *testing.T, results figures) {
			assert.Greater(t, results.getMedian("our Mbit/s"), 2.0)
			assert.Greater(t, results.getMedian("Reno Mbit/s"), 2.0)
		})
	}
}

// A path that slows down while it is idle receives one flight at its old window.
func TestNewBottleneckWastesOneFlight(t *testing.T) {
	for _, loss := range []float64{0, 0.01} {
		path := pathProperties{roundTrip: 150 * millisecond, loss: loss}
		runScenario(t, path, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink, results figures) {
			link.sendBurst(t, tableBytes)
			link.setProperties(pathProperties{roundTrip: path.roundTrip, loss: loss, mbitPerSecond: 10})
			for _, name := range []string{"first table", "second table"} {
				time.Sleep(10 * time.Second)
				duration, overhead := link.sendBurst(t, tableBytes)
				results.addBurst(name, duration, overhead)
			}
		}, func(t *testing.T, results figures) {
			assert.Less(t, results.getMedian("first table overhead"), 1.9)
			assert.Less(t, results.getMedian("second table overhead"), 1.2)
		})
	}
}

func TestSmallBurstIsDuplicatedDespiteBottleneck(t *testing.T) {
	path := pathProperties{roundTrip: 150 * millisecond, loss: 0.01, mbitPerSecond: 10}
	runLink(t, 0, path, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink) {
		link.sendBurst(t, tableBytes)
		time.Sleep(5 * time.Second)
		_, overhead := link.sendBurst(t, 10_000)
		assert.InDelta(t, 2.1, overhead, 0.1)
	})
}

func TestSlowBottleneckWithLongQueueIsLearned(t *testing.T) {
	path := pathProperties{roundTrip: 80 * millisecond, mbitPerSecond: 2, queueDelay: 500 * millisecond}
	runScenario(t, path, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink, results figures) {
		for range 4 {
			link.measureStorms(t, 10*time.Second, results)
		}
	}, func(t *testing.T, results figures) {
		assert.Less(t, results.getMedian("storm overhead"), 1.2)
	})
}

func TestRareStormsDoNotOverflowKnownBottleneck(t *testing.T) {
	for _, path := range []pathProperties{
		{roundTrip: 17 * millisecond, mbitPerSecond: 10},
		{roundTrip: 80 * millisecond, mbitPerSecond: 10},
		{roundTrip: 80 * millisecond, mbitPerSecond: 10, loss: 0.01},
		{roundTrip: 80 * millisecond, mbitPerSecond: 10, queueDelay: 10 * millisecond},
		{roundTrip: 340 * millisecond, mbitPerSecond: 10, loss: 0.01},
		{roundTrip: 80 * millisecond, mbitPerSecond: 2},
		{roundTrip: 150 * millisecond, mbitPerSecond: 2},
	} {
		runScenario(t, path, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink, results figures) {
			link.sendBurst(t, tableBytes)
			link.measureStorms(t, 5*time.Minute, results)
		}, func(t *testing.T, results figures) {
			maxOverhead := 1.2
			if path.queueDelay > 0 { // The first flight is sized for a queue of 20 ms.
				maxOverhead = 1.4
			}
			assert.LessOrEqual(t, slices.Max(results["storm overhead"]), maxOverhead)
		})
	}
}

func TestRemovedBottleneckCostsOneRoundTrip(t *testing.T) {
	path := pathProperties{roundTrip: 150 * millisecond, mbitPerSecond: 10}
	// The phase of the heartbeats decides whether the probe ends with a lone packet.
	for phase := time.Duration(0); phase < 250*millisecond; phase += 20 * millisecond {
		runLink(t, 0, path, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink) {
			link.sendBurst(t, tableBytes)
			link.setProperties(pathProperties{roundTrip: path.roundTrip})
			time.Sleep(2*time.Minute + phase)
			for _, expectedDelay := range []time.Duration{path.roundTrip * 3 / 2, path.roundTrip / 2} {
				duration, _ := link.sendBurst(t, stormBytes)
				assert.Less(t, duration, expectedDelay+15*millisecond, "phase %v", phase)
				time.Sleep(10 * time.Second)
			}
		})
	}
}
