package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

func TestClaimThatOvertakesItsLiveSetMovesNoRoute(t *testing.T) {
	m := nodetest.NewMesh(t, 3)
	origin, r, direct := m.Relays[0], m.Relays[1], m.AddLink(0, 1, false)
	direct.SetDelay(2 * nodetest.Step)
	m.AddLinkWithoutLeases(0, 2)
	m.AddLinkWithoutLeases(1, 2).Link.SetPolicy(time.Second, false)
	m.AdvanceTime(2 * time.Second)
	origin.Publish(nodetest.GenerateNames(0, 100)...)
	m.AdvanceTime(2 * timing.Lease)
	rerouteCount := r.Table.GetStatistics().RerouteCount

	direct.EditFrame = func(frame *control.Frame) { frame.LeaseItems = nil }
	origin.Publish("new")
	m.AdvanceTime(timing.Tick)
	require.NotNil(t, r.FindAnnounced("new"))
	require.Equal(t, rerouteCount, r.Table.GetStatistics().RerouteCount)
}

// newUnsubscribedReleasePeer returns an origin and its output to a peer without leases, which holds a claim and has long declined its proofs.
func newUnsubscribedReleasePeer(t *testing.T) (*nodetest.Mesh, *nodetest.Endpoint) {
	m, outputs := newHubOfReleasePeers(t, 1)
	m.Relays[0].Publish("first")
	m.AdvanceTime(time.Second)
	outputs[0].Remote.EditFrame = func(frame *control.Frame) { frame.Probes, frame.Subscriptions, frame.Distances = nil, nil, nil }
	outputs[0].Link.GetPeer().HandleSubscription(control.ProofSubscription{Key: chain.EmptyKey})
	m.AdvanceTime(2 * timing.Lease)
	return m, outputs[0]
}

func TestClaimForTheReleaseComesWithAProof(t *testing.T) {
	m, _ := newUnsubscribedReleasePeer(t)
	m.Relays[0].Publish("second")
	require.NotNil(t, m.Relays[1].FindAnnounced("second"))
}

func TestReleaseKeepsAWorkingClaimThatItNoLongerAsksFor(t *testing.T) {
	m, output := newUnsubscribedReleasePeer(t)
	messageCount := 0
	output.OnAnnounce = func(data []byte) { messageCount += len(nodetest.DecodeAnnouncements(t, data)) }
	output.Link.GetPeer().HandleDistance(control.Distance{OriginID: m.Relays[0].ID, Cost: 10, Depth: 3})
	m.AdvanceTime(timing.Lease)
	require.Zero(t, messageCount)

	m.Relays[0].Unpublish("first")
	require.Zero(t, messageCount, "the end of an unused claim is deferred")
	m.AdvanceTime(timing.EndDeferral + timing.Tick)
	require.Equal(t, 1, messageCount)
}
