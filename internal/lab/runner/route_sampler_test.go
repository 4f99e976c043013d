//go:build linux

package runner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestRouteSamplerConvertsHopIDsToRelayIndexes(t *testing.T) {
	sampler := newRouteSampler(&trace.Trace{Names: []string{"x"}, Events: []trace.Event{{Type: trace.Publish}}}, []string{"a", "b"})
	starts := []v1.Announce{{Hops: []uint64{9, identity.DeriveRelayID("b"), 5, identity.DeriveRelayID("a")}}, {}}
	require.Equal(t, []history.Route{{PublicationID: 9, Chain: []int{1, history.UnknownRelay, 0}}, {Chain: []int{}}}, sampler.convertRoutes(starts, []int32{0, 0}))
}

func TestRouteSampleOfALargeRunIsBoundedAndHasTheRepublishedName(t *testing.T) {
	const nameCount, relayCount, republished = 40_000, 600, 123
	workload := &trace.Trace{Names: make([]string, nameCount), Events: []trace.Event{{Type: trace.Publish, Broadcast: republished}}}
	var broadcasts []int32
	for broadcast := range nameCount {
		workload.Events, broadcasts = append(workload.Events, trace.Event{Type: trace.Publish, Broadcast: broadcast}), append(broadcasts, int32(broadcast))
	}
	sampler := newRouteSampler(workload, make([]string, relayCount))
	require.Len(t, sampler.convertRoutes(make([]v1.Announce, nameCount), broadcasts), maxSampledStarts/relayCount-1)
	require.True(t, sampler.broadcasts.Contains(republished))
}
