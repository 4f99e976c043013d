package relay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
)

func TestListOfRoutesVisitsFewNamesPerHoldOfTheMutex(t *testing.T) {
	core, names := nodetest.NewMesh(t, 1).Relays[0], nodetest.GenerateNames(0, 5000)
	core.Publish(names...)
	core.AddPublisher().Publish(names[:100]...)
	r, visitCounts := &Relay{node: core.Node}, map[string]int{}
	for cursor, isFirst := 0, true; isFirst || cursor != 0; isFirst = false {
		previousCount := len(visitCounts)
		cursor = r.scanNamesLocked(cursor, func(name string) { visitCounts[name]++ })
		require.LessOrEqual(t, len(visitCounts)-previousCount, 512)
	}
	for _, name := range names {
		require.Equal(t, 1, visitCounts[name], name)
	}
}
