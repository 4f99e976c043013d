package node_test

import (
	"testing"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

func TestStartPassesATableThatAnOverloadedPeerReadsSlowly(t *testing.T) {
	m := nodetest.NewMesh(t, 2)
	origin, reader := m.Relays[0], m.Relays[1]
	origin.Publish(nodetest.GenerateNames(0, 20_000)...)
	m.AdvanceTime(7 * time.Second)
	output := m.AddLink(0, 1, true)
	output.SetDelay(100 * time.Millisecond)
	output.Remote.ReadBytesPerSecond = 100_000
	output.Remote.EditFrame = func(frame *control.Frame) { frame.IsOverloaded = true }
	m.AdvanceTime(2 * time.Second)

	origin.Publish("new")
	m.AdvanceUntil(2*time.Second, "the start has passed the table", func() bool { return reader.FindAnnounced("new") != nil })
	m.AdvanceUntil(12*time.Second, "the table has arrived at the reader's rate", func() bool { return reader.CountAnnounced() == 20_001 })
}

func TestStartPassesATableWhateverTheWallClockOfItsOrigin(t *testing.T) {
	for _, clockStep := range []time.Duration{-time.Minute, time.Minute} {
		m := nodetest.NewMesh(t, 3)
		origin, reader := m.Relays[0], m.Relays[2]
		origin.RestartWithClockStep(clockStep)
		m.AddLink(0, 1, false)
		origin.Publish(nodetest.GenerateNames(0, 10_000)...)
		m.AdvanceTime(7 * time.Second)
		m.AddLink(1, 2, true).BytesPerSecond = 100_000
		m.AdvanceTime(time.Second)

		origin.AddPublisher().Publish("new")
		m.AdvanceUntil(2*time.Second, "the start has passed the table", func() bool { return reader.FindAnnounced("new") != nil })
	}
}
