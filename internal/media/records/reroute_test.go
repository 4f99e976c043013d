package records

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	"github.com/relaymesh/relaymesh/internal/wire/mediawire"
)

var longGroupShape = trackShape{frameCount: 150, groupFrameCount: 150, frameBytes: 5000, interval: frameInterval}

// diamond routes a client's edge relay through transit. A longer route leads through standby.
type diamond struct {
	*mesh
	transit, standby, edge, client *meshNode
	transitLink                    *transporttest.Link // From transit to edge.
}

func runOnDiamond(t *testing.T, shape trackShape, test func(*testing.T, diamond)) {
	runOnMesh(t, func(t *testing.T, m *mesh) {
		m.publishShape(shape)
		d := diamond{mesh: m, transit: m.addRelay(), standby: m.addRelay(), edge: m.addRelay(), client: m.addClient()}
		d.transitLink = connectNodes(d.transit, d.edge, linkDelay, 0)
		connectChain(m.origin, m.addRelay(), d.standby, d.edge)
		connectChain(m.origin, d.transit, d.edge, d.client)
		test(t, d)
	})
}

func (d diamond) recordUntilCut(duration time.Duration) *recorder {
	r := d.client.startRecorder("data")
	time.Sleep(duration)
	d.transitLink.Cut()
	return r
}

func TestResumptionFindsTheCompletedTrackAfterALaterSubscriber(t *testing.T) {
	runOnDiamond(t, trackShape{frameCount: 20, groupFrameCount: 5, interval: 50 * time.Millisecond}, func(_ *testing.T, d diamond) {
		r := d.recordUntilCut(700 * time.Millisecond)
		time.Sleep(2 * time.Second)
		laterRecorder := d.startViewer(d.origin)
		time.Sleep(2 * time.Second)
		d.edge.setNextHop(d.standby)
		time.Sleep(5 * time.Second)
		r.requireCompletion(20)
		laterRecorder.requireCompletion(0)
	})
}

// resumeAfterRetention reroutes the edge through new relays, because the idle peer links time out meanwhile.
func (d diamond) resumeAfterRetention() {
	time.Sleep(2 * media.Retention)
	connectChain(d.origin, d.addRelay(), d.addRelay(), d.edge)
	time.Sleep(5 * time.Second)
}

// Behind the cut link, transit stays subscribed, so the origin keeps the track.
func TestResumptionAfterALongCutDeliversTheCompletedTrack(t *testing.T) {
	runOnDiamond(t, trackShape{frameCount: 20, groupFrameCount: 1, interval: 50 * time.Millisecond}, func(_ *testing.T, d diamond) {
		r := d.recordUntilCut(700 * time.Millisecond)
		d.resumeAfterRetention()
		r.requireCompletion(20)
	})
}

func TestResumptionAfterTheOriginHasReleasedTheCompletedTrackFails(t *testing.T) {
	runOnDiamond(t, trackShape{frameCount: 20, groupFrameCount: 1, interval: 50 * time.Millisecond}, func(t *testing.T, d diamond) {
		r := d.recordUntilCut(700 * time.Millisecond)
		time.Sleep(time.Minute) // The cut link times out.
		require.Zero(t, d.origin.readStatistics().LogCount)
		d.resumeAfterRetention()
		r.requireIncompleteDelivery()
	})
}

func TestRerouteBackfillsATrackThatTheNewPeerHasJoinedLater(t *testing.T) {
	runOnDiamond(t, endlessShape, func(_ *testing.T, d diamond) {
		r := d.recordUntilCut(1500 * time.Millisecond)
		time.Sleep(2 * time.Second)
		d.startViewer(d.standby)
		time.Sleep(4 * time.Second)
		d.edge.setNextHop(d.standby)
		d.requireEveryFrame(r, 0)
	})
}

func TestRerouteToAnotherPeerDoesNotRepeatTheCurrentGroup(t *testing.T) {
	runOnDiamond(t, longGroupShape, func(t *testing.T, d diamond) {
		connectNodes(d.origin, d.edge, linkDelay, 100_000)
		r := d.client.startRecorder("data")
		time.Sleep(8 * time.Second)
		d.transitLink.Close()
		d.edge.setNextHop(d.origin)
		time.Sleep(time.Second)
		require.Greater(t, r.countFrames(), 85)
		time.Sleep(10 * time.Second)
		r.requireCompletion(longGroupShape.frameCount)
	})
}

func TestPreviousPeerDeliversUntilTheNewOneContinuesALongGroup(t *testing.T) {
	runOnDiamond(t, longGroupShape, func(t *testing.T, d diamond) {
		connectNodes(d.origin, d.edge, linkDelay, 150_000)
		r := d.client.startRecorder("data")
		time.Sleep(8 * time.Second)
		d.edge.setNextHop(d.origin)
		time.Sleep(2 * time.Second)
		require.Greater(t, r.countFrames(), 95)
		time.Sleep(4 * time.Second)
		require.Zero(t, d.transit.readStatistics().SubscriptionCount)
	})
}

func TestBackfillAfterARerouteCompletesOnAPeerLinkWithLittleSpareCapacity(t *testing.T) {
	shape := trackShape{frameCount: 400, groupFrameCount: 10, frameBytes: 10_000, interval: frameInterval}
	runOnDiamond(t, shape, func(_ *testing.T, d diamond) {
		connectNodes(d.origin, d.edge, linkDelay, 108_000)
		r := d.recordUntilCut(4 * time.Second)
		time.Sleep(2300 * time.Millisecond)
		d.edge.setNextHop(d.origin)
		time.Sleep(time.Minute)
		r.requireCompletion(shape.frameCount)
	})
}

// overloadGate refuses queries and requests while isFull is set, as a relay without memory does.
type overloadGate struct {
	protocol     *Protocol
	isFull       bool
	refusalCount int
}

func (g *overloadGate) HandleInput(message mediawire.Message) bool {
	switch message.(type) {
	case media.Query, media.Request:
		if g.isFull {
			g.refusalCount++
			g.protocol.GetNeighbor().RejectMessage(message.(media.Message), uint64(transport.CodeOverloaded))
			return true
		}
	}
	g.protocol.ApplyMessage(message)
	return true
}

func (*overloadGate) HandleOutput(media.Message) {}
func (*overloadGate) HandleObject()              {}
func (*overloadGate) HandleShed(media.Track)     {}
func (*overloadGate) HandleClose()               {}

func TestEstablishedTrackOutlastsTheRefusalsOfAFullPeer(t *testing.T) {
	runOnDiamond(t, endlessShape, func(t *testing.T, d diamond) {
		gate, link := &overloadGate{isFull: true}, transporttest.NewPeerLink(t, transporttest.Options{Delay: linkDelay})
		d.standby.loop.Attach(link.Listener, driver.SessionConfig{}, func(session *driver.Session) driver.Protocol {
			gate.protocol = New(session, d.standby.Node, Config{IsPeer: true, Gate: gate})
			return gate.protocol
		}).AcceptGroups()
		d.edge.sessions[d.standby] = d.edge.attachSession(link.Dialer, Config{IsPeer: true})
		r := d.recordUntilCut(time.Second)
		d.edge.setNextHop(d.standby)
		time.Sleep(2 * time.Second)
		var refusalCount int
		d.standby.loop.Call(func() { refusalCount, gate.isFull = gate.refusalCount, false })
		require.Positive(t, refusalCount)
		d.requireEveryFrame(r, 0)
	})
}

// The track completes at a random time during reroutes and cuts, while other viewers join at random relays.
func TestCompletionDuringRandomOutagesDeliversEveryFrame(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runOnMesh(t, func(_ *testing.T, m *mesh) { runRandomCompletion(m, rand.New(rand.NewPCG(seed, 2))) })
		})
	}
}

func runRandomCompletion(m *mesh, random *rand.Rand) {
	shape := trackShape{frameCount: 20 + random.IntN(60), groupFrameCount: 1 + random.IntN(12), frameBytes: random.IntN(4000)}
	shape.interval = frameInterval
	m.publishShape(shape)
	f := faultInjector{random: random, relays: []*meshNode{m.origin, m.addRelay(), m.addRelay(), m.addRelay(), m.addRelay()}}
	for index, relay := range f.relays {
		for _, other := range f.relays[:index] {
			f.links = append(f.links, connectNodes(other, relay, time.Duration(1+random.IntN(80))*time.Millisecond, 0))
		}
	}
	f.convergeRoutes()
	r := m.startViewer(f.relays[len(f.relays)-1])
	time.Sleep(2 * time.Second)
	for range 12 {
		if f.injectFault(); random.IntN(6) == 0 {
			m.startViewer(f.relays[random.IntN(len(f.relays))])
		}
	}
	f.convergeRoutes()
	r.requireCompletion(shape.frameCount)
}

type faultInjector struct {
	random *rand.Rand
	relays []*meshNode
	links  []*transporttest.Link
}

func (f faultInjector) convergeRoutes() {
	for _, link := range f.links {
		link.Heal()
	}
	for index, relay := range f.relays[1:] {
		relay.setNextHop(f.relays[f.random.IntN(index+1)])
	}
	time.Sleep(8 * time.Second)
}

func (f faultInjector) injectFault() {
	random, relays := f.random, f.relays
	relay, nextHop := relays[1+random.IntN(len(relays)-1)], relays[random.IntN(len(relays))]
	switch fault := random.IntN(5); {
	case fault == 0 && relay != relays[len(relays)-1], fault == 1:
		relay.setNextHop(nil)
	case fault == 2:
		link := f.links[random.IntN(len(f.links))]
		link.Cut()
		time.AfterFunc(time.Duration(random.IntN(2200))*time.Millisecond, link.Heal)
	case nextHop != relay:
		relay.setNextHop(nextHop)
	}
	time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
}
