package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

const releaseTableNameCount = 2000

// countNamesAtReadiness returns the names of an edge when it reports a table. Its gateway links to the origin linkDelay after it.
func countNamesAtReadiness(t *testing.T, linkDelay time.Duration) int {
	m := nodetest.NewMesh(t, 3)
	origin, edge := m.Relays[0], m.Relays[2]
	origin.Publish(nodetest.GenerateNames(0, releaseTableNameCount)...)
	m.AddLink(1, 2, true).ReconnectAsRelease()
	m.AdvanceTime(linkDelay)
	m.AddLink(0, 1, true).BytesPerSecond = 50_000
	m.AdvanceUntil(time.Minute, "the edge has the table", edge.HasTable)
	return edge.CountAnnounced()
}

func TestTableIsNotCompleteBehindAReleaseThatHasJustStarted(t *testing.T) {
	require.Equal(t, releaseTableNameCount, countNamesAtReadiness(t, 1500*time.Millisecond))
}

func TestTableIsNotCompleteBehindAReleaseWhoseLinksAreLate(t *testing.T) {
	var violation error
	if nameCount := countNamesAtReadiness(t, 5*time.Second); nameCount < releaseTableNameCount {
		violation = fmt.Errorf("the edge reports a table with %d of %d names", nameCount, releaseTableNameCount)
	}
	testsupport.ExpectFailure(t, violation)
}
