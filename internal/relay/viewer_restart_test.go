package relay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
)

// Each query states that a plain publisher has sent a much later group to its previous origin.
func TestViewerCannotRestartABroadcast(t *testing.T) {
	for _, kind := range []media.QueryKind{media.QueryCurrent, media.QueryHead, media.QueryLocate} {
		virtualnet.RunTest(t, func(t *testing.T) {
			origin, edge, viewer := startRelay(t, "origin"), startRelay(t, "edge"), &numberedViewer{}
			linkPath(t, origin, edge)
			origin.connectLite06(5).servePublication("live/a", &numberedTrack{})
			o := edge.observeAll()
			o.waitForEvents("live/a", active)
			edge.connectLite06(6).viewTrack("live/a", viewer)
			viewer.waitForNumber(t, 9)
			c := connectRecordClient(t, edge.GetClientAddress())
			query := makeQuery(1, "live/a", numberedTrackName)
			query.Kind, query.Via, query.Log, query.ResumeGroup = kind, media.AnyPublication, 1<<52+1, 1_000_000
			c.sendMessage(query)
			time.Sleep(3 * time.Second)
			require.Equal(t, []string{active}, o.getEvents("live/a"), "kind %d", kind)
		})
	}
}
