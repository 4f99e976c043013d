package eventfeed

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/events"
)

func TestFullBacklogKeepsTheDirectoryExact(t *testing.T) {
	for seed := range uint64(50) {
		random, b := rand.New(rand.NewPCG(seed, 0)), newBacklog(4)
		expected, actual := map[string]uint64{}, map[string]uint64{}
		applyNextEvent := func() bool {
			event, hasEvent := b.takeEvent()
			if hasEvent {
				require.Equal(t, event.Type == events.TypeStart, actual[event.Name] == 0, "seed %d: %+v", seed, event)
				if actual[event.Name] = event.PublicationID; event.Type == events.TypeEnd {
					delete(actual, event.Name)
				}
			}
			return hasEvent
		}
		for id := uint64(1); id < 200; id++ {
			event := events.Event{Type: events.TypeStart, Name: fmt.Sprint(random.IntN(3)), PublicationID: id}
			if expected[event.Name] != 0 {
				event.Type = []string{events.TypeMove, events.TypeEnd}[random.IntN(2)]
			}
			if expected[event.Name] = id; event.Type == events.TypeEnd {
				delete(expected, event.Name)
			}
			if b.addEvent(event); random.IntN(3) == 0 {
				applyNextEvent()
			}
			require.LessOrEqual(t, len(b.events), 6)
		}
		for hasEvent := true; hasEvent; {
			hasEvent = applyNextEvent()
		}
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}
