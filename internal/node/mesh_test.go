package node_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/link"
	"github.com/relaymesh/relaymesh/internal/node"
	"github.com/relaymesh/relaymesh/internal/routing"
)

// mesh joins nodes by links without delay or loss.
type mesh struct {
	tb         testing.TB
	now        time.Duration
	cutAt      time.Duration            // If not 0, no link has delivered anything since.
	roundTrips map[[2]int]time.Duration // By the nodes of addLink.
	nodes      []*node.Node
	publishers []*routing.Publisher
	directions []*direction
	awake      []*direction

	control, announce []byte
	routeChangeCounts []int // Calls of OnRouteChange, by node.
}

// direction carries the output of one link to its counterpart.
type direction struct {
	sender, receiver *link.Link
	announceBytes    int
	controlBytes     int
	lacksDetails     bool
}

func getRelayID(index int) uint64 { return 1<<40 + uint64(index) }

func newMesh(tb testing.TB, nodeCount int) *mesh {
	m := &mesh{tb: tb, roundTrips: map[[2]int]time.Duration{}, routeChangeCounts: make([]int, nodeCount)}
	for index := range nodeCount {
		n := node.New(node.Config{
			RelayID: getRelayID(index), WallClockAtZero: time.Unix(1_800_000_000, 0),
			OnRouteChange: func([]byte) { m.routeChangeCounts[index]++ },
		}, 0)
		m.nodes, m.publishers = append(m.nodes, n), append(m.publishers, n.GetTable().OpenPublisher(nil))
	}
	return m
}

// addLink returns the direction from a to b.
func (m *mesh) addLink(a, b int, isV1 bool) *direction {
	addSide := func(local, remote int) *direction {
		d := &direction{}
		d.sender = m.nodes[local].AddLink(link.Config{
			PeerID: getRelayID(remote), IsV1: isV1, Wake: func() { m.awake = append(m.awake, d) },
			GetLastAcknowledgement: func() time.Duration { return cmp.Or(m.cutAt, m.now) },
			GetMinRoundTrip:        func() time.Duration { return m.roundTrips[[2]int{a, b}] },
		})
		m.directions = append(m.directions, d)
		return d
	}
	forward, backward := addSide(a, b), addSide(b, a)
	forward.receiver, backward.receiver = backward.sender, forward.sender
	return forward
}

// deliverOutput runs until no link has urgent output.
func (m *mesh) deliverOutput() {
	for ; len(m.awake) > 0 && m.cutAt == 0; m.awake = m.awake[1:] {
		for d := m.awake[0]; ; {
			if m.control, m.announce = d.sender.AppendOutput(m.control[:0], m.announce[:0], 64<<10); len(m.control)+len(m.announce) == 0 {
				break
			}
			if d.lacksDetails {
				m.control = removeDetails(m.tb, m.control)
			}
			d.controlBytes, d.announceBytes = d.controlBytes+len(m.control), d.announceBytes+len(m.announce)
			controlCount, controlErr := d.receiver.HandleControlBytes(m.control)
			announceCount, announceErr := d.receiver.HandleAnnounceBytes(m.announce)
			if controlCount+announceCount != len(m.control)+len(m.announce) {
				m.tb.Fatalf("input was not consumed: control error %v, announce error %v", controlErr, announceErr)
			}
		}
	}
}

func (m *mesh) advanceTime(duration time.Duration) {
	m.deliverOutput()
	for range duration / routing.TickInterval {
		m.now += routing.TickInterval
		for index, n := range m.nodes {
			m.publishers[index].HandleHeard(m.now)
			n.Advance(m.now)
		}
		m.deliverOutput()
	}
}

func (m *mesh) publish(origin int, names ...string) {
	for _, name := range names {
		require.NoError(m.tb, m.publishers[origin].Publish([]byte(name)))
	}
	m.deliverOutput()
}

func (m *mesh) unpublish(origin int, names ...string) {
	for _, name := range names {
		m.publishers[origin].Unpublish([]byte(name))
	}
	m.deliverOutput()
}

func generateNames(start, count int) []string {
	names := make([]string, count)
	for i := range names {
		names[i] = fmt.Sprintf("events/customer-%d/room-%08x/camera.hang", (start+i)%97, uint32(start+i)*2654435761)
	}
	return slices.Clip(names)
}
