package cpuload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoopIsStarvedOnlyWhileItIsOverdueAndWaitsForAProcessor(t *testing.T) {
	var m Migrator
	m.SetDueTime(time.Second)
	for _, step := range []struct {
		nowMS, cpuMS int
		isStarved    bool
	}{
		{1099, 10, false},
		{1100, 10, true},
		{1199, 11, false}, // The next processor gets as much time.
		{1200, 11, true},
		{1300, 100, false}, // It is catching up.
		{1400, 104, true},
	} {
		isStarved := m.isStarved(time.Duration(step.nowMS)*time.Millisecond, func() time.Duration { return time.Duration(step.cpuMS) * time.Millisecond })
		require.Equal(t, step.isStarved, isStarved, "%+v", step)
	}
	m.SetDueTime(2 * time.Second)
	require.False(t, m.isStarved(2*time.Second, ReadCPUTime))
}
