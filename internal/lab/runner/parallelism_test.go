//go:build linux

package runner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

func TestProcessorCountFollowsLoad(t *testing.T) {
	require.Equal(t, 3, chooseProcessorCount(32, 2), "mostly idle")
	require.Equal(t, 4, chooseProcessorCount(4, 2.5), "within the utilization bounds")
	require.Equal(t, minProcessorCount, chooseProcessorCount(32, 0))
	for count := 1; count <= 64; count++ {
		require.Greater(t, chooseProcessorCount(count, 0.9*float64(count)), count, "saturated")
	}
}

func TestBurstTimesAreStormsAndFaults(t *testing.T) {
	events := slices.Concat(
		slices.Repeat([]trace.Event{{Type: trace.Publish, Time: -1}}, stormEventCount),
		slices.Repeat([]trace.Event{{Type: trace.Publish, Time: time.Second}}, stormEventCount),
		slices.Repeat([]trace.Event{{Type: trace.Unpublish, Time: 2 * time.Second}}, 3*stormEventCount),
		[]trace.Event{{Type: trace.Mark, Time: 3 * time.Second}, {Type: trace.Kill, Time: 4 * time.Second}, {Type: trace.Cut, Time: 5 * time.Second}},
	)
	require.Equal(t, []time.Duration{2 * time.Second, 4 * time.Second, 5 * time.Second}, listBurstTimes(events))
}
