package claims_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func measureHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestTableReturnsItsMemoryAfterALargePublisherHasLeft(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	initialBytes := measureHeapBytes()
	m.Relays[0].Publish(nodetest.GenerateNames(0, 200_000)...)
	m.Relays[0].AddPublisher().Publish("remaining")
	peakBytes := measureHeapBytes() - initialBytes
	m.Relays[0].Session.Close()
	m.AdvanceTime(2 * timing.Retention)
	require.Less(t, measureHeapBytes()-initialBytes, peakBytes/10)
	require.Equal(t, 1, m.Relays[1].Table.GetStatistics().RecordCount)
}

func TestCheckOfACompleteTableListsNoMembers(t *testing.T) {
	const nameCount = 50_000
	m := nodetest.NewPath(t, 2, false)
	m.Relays[0].Publish(nodetest.GenerateNames(0, nameCount)...)
	m.AdvanceTime(2 * timing.Lease)
	require.Equal(t, nameCount, m.Relays[1].CountAnnounced())
	require.Less(t, testsupport.MeasureAllocatedBytes(func() { require.True(t, m.Relays[1].Table.BeginTransfer().CheckCompletion()) }), nameCount)
}
