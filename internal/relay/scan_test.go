package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/bootclock"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
)

func TestListOfRoutesVisitsFewNamesPerHoldOfTheMutex(t *testing.T) {
	core, names := nodetest.NewMesh(t, 1).Relays[0], nodetest.GenerateNames(0, 5000)
	core.Publish(names...)
	core.AddPublisher().Publish(names[:100]...)
	r := &Relay{node: core.Node, clock: bootclock.New(time.Now().Add(-core.Table.GetTime())), adminQuery: make(chan struct{}, 1)}
	batchSizes := []int{0}
	require.NoError(t, r.visitPublications(t.Context(), func(*claims.Publication) { batchSizes[0]++ }, func() { batchSizes = append([]int{0}, batchSizes...) }))
	for _, batchSize := range batchSizes {
		require.LessOrEqual(t, batchSize, 512)
	}
	listedNames, matchCount, err := r.listNames(t.Context(), func(string) bool { return true }, len(names))
	require.NoError(t, err)
	require.ElementsMatch(t, names, listedNames)
	require.Equal(t, len(names), matchCount)
}
