package fairshare

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachItemBelongsToTheTenantThatThenHoldsTheMost(t *testing.T) {
	actual := RankByTenant([]string{"aaa", "bb", "b", "bbbb", "cc"}, func(item string) (byte, int64) { return item[0], int64(len(item)) })
	require.Equal(t, []Ranked[string]{{"bbbb", 7}, {"b", 3}, {"aaa", 3}, {"cc", 2}, {"bb", 2}}, actual)
}
