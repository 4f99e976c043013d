package relay

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/bootclock"
	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/liveness"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// pingFixture is a relay with one publisher of the name "live", in virtual time.
type pingFixture struct {
	transport.ClientSession
	mesh        *nodetest.Mesh
	client      *client
	pings       *pingRound
	pinger      liveness.Pinger
	measurement liveness.Measurement
	isAnswering bool
	probeCount  int
}

func (f *pingFixture) GetPinger() *liveness.Pinger { return &f.pinger }

// NewEchoSessionConfig returns the configuration of a session whose requests are discarded.
func NewEchoSessionConfig() publisher.SessionConfig {
	return publisher.SessionConfig{Client: &requestSender{echoStream: &memoryStream{}}, HasEcho: true}
}

func newPingFixture(t *testing.T) *pingFixture {
	f := &pingFixture{mesh: nodetest.NewMesh(t, 1), isAnswering: true}
	f.pinger.GetMeasurement = func() liveness.Measurement { return f.measurement }
	f.pinger.SendProbe = func() {
		if f.probeCount++; f.isAnswering {
			f.measurement.InputCount++
			f.measurement.SampleID++
		}
	}
	r := &Relay{node: f.mesh.Relays[0].Node, clock: bootclock.New(time.Now())}
	f.client = &client{endpoint: endpoint{relay: r}, clientSession: f, publisher: r.node.Table.Publishers.OpenSession(NewEchoSessionConfig())}
	r.clientLoops = []*clientLoop{{relay: r, wake: func() {}, pings: pingRound{clients: []*client{f.client}, isPolledByCore: true}}}
	f.pings, f.client.evidence.input = &r.clientLoops[0].pings, &messageReader{}
	require.NoError(t, f.client.publisher.Publish([]byte("live"), 0))
	f.runTicks(4)
	return f
}

func (f *pingFixture) runTicks(tickCount int) {
	for range tickCount {
		f.client.relay.pingPublishersLocked()
		f.pings.sendProbeBatch(f.mesh.Now+batchInterval, func() processLoad { return processLoad{freeSlotCount: math.MaxInt} })
		time.Sleep(timing.Tick)
		f.mesh.AdvanceTime(timing.Tick - nodetest.Step)
		f.client.relay.pollPingsLocked(f.mesh.Now)
		f.mesh.AdvanceTime(nodetest.Step)
	}
}

func TestLateAnswersCauseNoFurtherProbes(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		f := newPingFixture(t)
		f.isAnswering, f.probeCount = false, 0
		f.runTicks(8)
		require.Equal(t, 8, f.probeCount)
	})
}

func TestEvidenceDoesNotOvertakeABacklogOfAnnouncements(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		f := newPingFixture(t)
		publication, backlogAt := f.mesh.Relays[0].FindAnnounced("live"), f.mesh.Now
		require.Equal(t, backlogAt-timing.Tick, publication.GetHeardAt())
		f.client.evidence.input.readable.isRaised.Store(true)
		f.runTicks(2)
		require.NoError(t, f.client.publisher.Publish([]byte("other"), 0))
		f.runTicks(1)
		require.Less(t, publication.GetHeardAt(), backlogAt)
		f.client.recordInputLocked(0, true)
		require.Greater(t, f.client.evidence.drainedAt, backlogAt)
	})
}

// Ping answers do not count during a backlog, because the relay does not know whether that has an end.
func TestBacklogOfStartsEndsNoBroadcastOfItsSession(t *testing.T) {
	var violation error
	bubble.RunTest(t, func(t *testing.T) {
		f := newPingFixture(t)
		f.client.evidence.input.stream = &memoryStream{input: v1.AppendAnnounce(nil, true, []byte("other"), nil)}
		f.client.evidence.input.readable.isRaised.Store(true)
		if f.runTicks(int(timing.Lease/timing.Tick) + 2); f.mesh.Relays[0].FindAnnounced("live") == nil {
			violation = errors.New("a broadcast has ended while its publisher answered each ping, and had only a start in its backlog")
		}
	})
	testsupport.ExpectFailure(t, violation)
}

func TestLateRelaySpreadsItsProbesAndKeepsItsPublishers(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		f := newPingFixture(t)
		others := newPingFixture(t)
		others.client.relay = f.client.relay
		others.setClientCount(240)
		f.pings.clients = append(f.pings.clients, others.pings.clients...)
		f.probeCount = 0
		for range 40 {
			f.pings.recentDuration = time.Hour
			f.runTicks(1)
			require.True(t, f.mesh.Relays[0].FindAnnounced("live").IsRouted())
		}
		require.Less(t, f.probeCount, 10)
		f.pings.recentDuration = 0
		f.runTicks(maxSkippedTicks * int(pingRecoveryInterval/timing.Tick+1))
		f.probeCount = 0
		f.runTicks(8)
		require.Equal(t, 8, f.probeCount)
	})
}

func TestLateRelayReadsAPublishersBacklogBeforeBulkWork(t *testing.T) {
	for backlogBytes, isDeferred := range map[int]bool{256: false, minLongBacklogBytes: true} {
		bubble.RunTest(t, func(t *testing.T) {
			f := newPingFixture(t)
			peer := f.mesh.AddRelay(node.Config{})
			f.mesh.AddLink(0, 1, false)
			f.runTicks(4)
			for range 2 {
				f.mesh.Now += timing.Tick + 100*time.Millisecond
				f.mesh.Relays[0].Advance(f.mesh.Now)
				peer.Advance(f.mesh.Now)
				f.mesh.RunUntilIdle()
			}
			f.client.recordInputLocked(backlogBytes, false)
			f.client.evidence.input.readable.isRaised.Store(true)
			f.client.pollPingLocked()
			peer.Publish("remote")
			require.Equal(t, isDeferred, f.mesh.Relays[0].FindAnnounced("remote") == nil)
		})
	}
}
