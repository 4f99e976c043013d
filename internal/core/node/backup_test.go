package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
)

func TestOverdueStartOfALargeOriginIsRequestedFromAnotherPeer(t *testing.T) {
	for _, tested := range []struct{ nameCount, edgeCount int }{{9000, 0}, {200, 100}} {
		m := nodetest.NewMesh(t, 3+tested.edgeCount)
		origin, gateway := m.Relays[0], m.Relays[2]
		for index := range tested.edgeCount {
			m.AddLink(2, 3+index, false)
		}
		direct := m.AddLink(2, 0, false)
		m.AddLink(0, 1, false)
		m.AddLink(1, 2, false)
		origin.Publish(nodetest.GenerateNames(0, tested.nameCount)...)
		m.AdvanceTime(3 * time.Second)

		direct.ReadBytesPerSecond = 1
		origin.Publish("late")
		m.AdvanceUntil(1500*time.Millisecond, "the start has taken the other path", func() bool { return gateway.FindAnnounced("late") != nil })
	}
}

func TestOverdueStartIsRequestedBesideABusySupplier(t *testing.T) {
	m := nodetest.NewMesh(t, 4)
	origin, receiver := m.Relays[0], m.Relays[3]
	m.AddLink(0, 1, false)
	input := m.AddLink(3, 1, false)
	m.AddLink(0, 2, false).SetDelay(nodetest.Step)
	m.AddLink(2, 3, false)
	origin.Publish("live")
	m.AdvanceTime(3 * time.Second)

	input.ReadBytesPerSecond = 1
	m.Relays[1].Publish(nodetest.GenerateNames(0, 3000)...)
	origin.Publish("late")
	m.AdvanceTime(500 * time.Millisecond)
	require.True(t, input.Link.IsPeerBusy())
	m.AdvanceUntil(1500*time.Millisecond, "the start has taken the other path", func() bool { return receiver.FindAnnounced("late") != nil })
}
