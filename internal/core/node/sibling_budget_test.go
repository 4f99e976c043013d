package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestRoundAppliesFewClaimsOfANameWithManyPublications(t *testing.T) {
	const claimCount = 1000
	m := nodetest.NewPath(t, 2, true)
	origin, edge := m.Relays[0], m.Relays[1]
	var claims []byte
	for index := range uint64(claimCount) {
		claims = v1.AppendAnnounce(claims, true, []byte("x"), []uint64{index + 1, origin.ID})
	}
	edge.GetEndpoint(origin).ReceiveAnnounce(claims)
	edge.Run()
	require.Less(t, edge.Table.GetStatistics().RecordCount, claimCount/3)
	m.RunUntilIdle()
	require.Equal(t, claimCount, edge.Table.GetStatistics().RecordCount)
}
