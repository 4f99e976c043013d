package media

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEvictedCatalogIsFetchedAgain(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.publisher.writeGroups(1, 1000)
	p.advanceTime(2 * Retention)
	for _, relay := range []*testNode{p.origin, p.edge} {
		relay.SetMaxBytes(1)
		require.Zero(t, relay.GetStatistics().CachedBytes)
	}
	require.Equal(t, makeReception(2), p.addEdgeViewer(ViewerConfig{}).getReception())
}

func TestBacklogBeyondARelaysCacheIsFetchedAgain(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.edge.config.MaxLogBytes = 10_000
	p.viewer.link.remote.holdsRecords = true
	p.publisher.writeObjects(100, 1000)
	require.LessOrEqual(t, p.edge.GetStatistics().CachedBytes, 10_000)
	p.viewer.link.remote.holdsRecords = false
	p.publisher.completeAndExit(p.origin)
	require.Equal(t, makeReception(100, ResultComplete), p.viewer.getReception())
}

func TestWritersLimitTellsBothEndsAndTheLog(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	var logged RangeSet
	p.publisher.node.config.MaxLogBytes = 10_000
	p.publisher.node.config.OnLoss = func(_ Track, _ LogID, ranges RangeSet) { logged.Add(ranges...) }
	p.publisher.link.holdsRecords = true
	p.publisher.writeGroups(10, 1000)
	require.Equal(t, 7000, p.publisher.GetUnsentBytes())
	p.publisher.link.holdsRecords = false
	p.publisher.End(EndCompleted, 0)
	p.runUntilIdle()
	require.Equal(t, makeReception(6, ResultMissing), p.viewer.getReception())
	require.Equal(t, ResultMissing, p.publisher.GetResult())
	require.Equal(t, RangeSet{{End: Position{6, 1}}}, logged)
	require.Zero(t, p.publisher.GetUnsentBytes())
}

func TestViewerThatJoinsATrimmedGroupIsToldOfTheLoss(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	for _, n := range p.nodes {
		n.config.MaxLogBytes = 10_000
	}
	p.advanceTime(testStep)
	p.publisher.writeObjects(20, 1000)
	later := p.addEdgeViewer(ViewerConfig{})
	p.publisher.writeGroups(2, 10)
	p.publisher.completeAndExit(p.origin)
	require.Equal(t, makeReception(24, ResultComplete), p.viewer.getReception())
	require.Equal(t, makeReception(2, ResultMissing), later.getReception())
}

// addTenantNode returns a relay whose tenants are the first letters of names.
func addTenantNode(t *testing.T) *testNode {
	return (&testMesh{TB: t}).addNode(Config{RelayID: 1, GetTenant: func(broadcast string) string { return broadcast[:1] }})
}

// writeLog writes objects that take 1,000 bytes each.
func (n *testNode) writeLog(t *testing.T, broadcast string, objectCount int) *Writer {
	source := n.AddSource(SourceConfig{Broadcast: broadcast})
	source.AddPublication(Publication{ID: 1}, nil)
	w := source.StartLog("video", WriterConfig{Header: LogHeader{ID: 1}})
	for range objectCount {
		require.NoError(t, w.AppendObject(&Object{Payload: make([]byte, 1000-recordOverheadBytes)}))
	}
	return w
}

func TestMemoryLimitEvictsFromTheLargestTenant(t *testing.T) {
	n := addTenantNode(t)
	established := n.writeLog(t, "a/only", 30)
	for _, broadcast := range []string{"b/1", "b/2", "b/3", "b/4", "b/5"} {
		n.writeLog(t, broadcast, 20)
	}
	n.SetMaxBytes(80_000)
	require.Equal(t, 75_000, n.GetStatistics().CachedBytes)
	require.Equal(t, 30_000, established.replica.byteCount)
}

func TestLargestObjectSurvivesTheRecordsAfterIt(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.publisher.link.holdsRecords = true
	p.publisher.writeObjects(1, MaxObjectBytes)
	p.publisher.writeGroups(10, 1000)
	p.publisher.link.holdsRecords = false
	p.publisher.completeAndExit(p.origin)
	require.Equal(t, makeReception(21, ResultComplete), p.viewer.getReception())
}

func TestEndedLogWaitsForAStalledConsumer(t *testing.T) {
	p := newTestPath(t, ViewerConfig{Preferences: Preferences{MaxLatency: MaxSuccessorDelay}})
	p.viewer.isStalled = true
	p.publisher.writeGroups(10, 10)
	p.publisher.completeAndExit(p.origin)
	p.advanceTime(2 * maxBacklogAge)
	p.viewer.isStalled = false
	p.runUntilIdle()
	require.Equal(t, makeReception(20, ResultComplete), p.viewer.getReception())
}

func TestTrimmedCacheReleasesTheArraysOfItsEvictedEntries(t *testing.T) {
	const groupCount = 16
	var c cache
	for index := range uint64(blockLength) { // Each block keeps its last entry.
		for group := range uint64(groupCount) {
			c.insertRecord(MakeObjectRecord(Position{group, index}, &Object{}), 0)
		}
	}
	getArrayEnds := func() (*arrival, *entry) {
		entries := c.blocks[0].entries
		return &c.arrivals[:cap(c.arrivals)][cap(c.arrivals)-1], &entries[:cap(entries)][cap(entries)-1]
	}
	fullArrivals, fullEntries := getArrayEnds()
	for c.entryCount > groupCount {
		c.removeEntry(c.findOldestEntry().Range.Start)
	}
	trimmedArrivals, trimmedEntries := getArrayEnds()
	require.NotSame(t, fullArrivals, trimmedArrivals)
	require.NotSame(t, fullEntries, trimmedEntries)
}

func TestRecordsThatAReaderAwaitsEvictNoOtherTenants(t *testing.T) {
	n := addTenantNode(t)
	established := n.writeLog(t, "a/only", 30)
	large := n.writeLog(t, "b/large", 200)
	n.AddSession(SessionConfig{}).addSubscription(1, large.replica).addRanges(allPositions)
	n.SetMaxBytes(80_000)
	require.Equal(t, 200_000, large.replica.byteCount)
	require.Equal(t, 30_000, established.replica.byteCount)
	n.Advance(congestionDelay)
	n.SetMaxBytes(80_000)
	require.Equal(t, 45_000, large.replica.byteCount)
}
