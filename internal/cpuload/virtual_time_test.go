package cpuload

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestOnlyVirtualTimeHasNoLoad(t *testing.T) {
	require.False(t, IsTimeVirtual())
	synctest.Test(t, func(t *testing.T) {
		require.True(t, IsTimeVirtual())
		require.Zero(t, ReadCPUTime())
		require.Zero(t, CountRunnableGoroutines())
	})
}
