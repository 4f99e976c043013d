package media

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReturnFromACopyToTheOriginalLogRepeatsOnlyTheLastGroup(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.publisher.writeGroups(3, 1)

	adapter := &testSource{node: p.addNode(Config{}), header: LogHeader{FirstGroup: 3, IsUnverified: true}}
	adapter.source, p.sources = adapter.node.AddSource(SourceConfig{Broadcast: testTrack.Broadcast}), append(p.sources, adapter)
	adapterLink := p.edge.routeThrough(adapter.node)
	adapter.source.AddPublication(p.publisher.publication, adapterLink.remote.Session)
	p.peerLink.closeLink(true)
	p.advanceTime(3 * RetryInterval)
	p.publisher.writeGroups(10, 1)
	adapter.writeGroups(10, 1)
	require.Len(t, p.viewer.listEvents(EventObject), 2*13)

	adapterLink.closeLink(true)
	p.edge.routeThrough(p.origin)
	p.advanceTime(3 * RetryInterval)
	p.publisher.writeGroups(2, 1)
	p.publisher.completeAndExit(p.origin)
	require.Len(t, p.viewer.listEvents(EventObject), 2*(15+1))
	results := p.viewer.getReception().results
	require.Equal(t, ResultUnverified, results[len(results)-1])
}

func TestEndOfAnIdleTrackMayPrecedeItsLastObjects(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	local := &testViewer{Viewer: p.origin.AddViewer(ViewerConfig{Track: testTrack})}
	local.SetAnnounced(p.publisher.publication)
	p.viewers = append(p.viewers, local)
	p.advanceTime(2 * SettleTimeout)
	p.publisher.link.holdsRecords = true
	p.publisher.writeGroups(1, 1)
	p.publisher.End(EndCompleted, 0)
	p.advanceTime(RetryInterval)
	p.publisher.link.holdsRecords = false
	p.advanceTime(RetryInterval)
	require.Equal(t, makeReception(2, ResultComplete), local.getReception())
}
