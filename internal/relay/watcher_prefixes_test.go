package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
)

func TestStartsOfOneGrantedPrefixDelayNeitherEndsNorStartsOfAnother(t *testing.T) {
	m := nodetest.NewMesh(t, 1)
	r := m.Relays[0]
	w := &announceWriter{client: &client{endpoint: endpoint{relay: &Relay{node: r.Node}}}}
	for _, prefix := range []string{"a", "b"} {
		w.sources = append(w.sources, r.Announcer.AddWatcher(announce.WatcherConfig{Prefix: prefix, Encoder: announce.V1Encoder{SuffixPrefix: prefix}, Wake: func() {}}))
	}
	takeEvents := func() (events []string) {
		output := w.takeOutputLocked(nil, maxChunkBytes/2)
		for _, message := range nodetest.DecodeAnnouncements(t, output) {
			events = append(events, fmt.Sprintf("%s %t", message.Suffix, message.Active))
		}
		return events
	}
	r.Publish("b/old")
	require.Equal(t, []string{"b/old true"}, takeEvents())

	for index := range 10_000 {
		require.NoError(t, r.Session.Publish(fmt.Appendf(nil, "a/%d", index), 0))
	}
	m.AdvanceTime(time.Second)
	r.Unpublish("b/old")
	r.Publish("b/new")
	events := append(takeEvents(), takeEvents()...)
	require.Equal(t, "b/old false", events[0])
	require.Contains(t, events, "b/new true")
}
