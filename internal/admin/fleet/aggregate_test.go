package fleet_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/activity"
	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/admintest"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
)

func TestAggregatorCountsEachRelayOnceAndNamesTheOthers(t *testing.T) {
	newSource := func(name string, entries ...admin.HistoryEntry) *admintest.Source {
		group := activity.Group{Name: "x", Viewers: 2, Bytes: 10}
		return &admintest.Source{
			Status: admin.Status{Name: name, APIVersion: admin.APIVersion}, Audience: activity.Audience{Total: group, Groups: []activity.Group{group}},
			Routes: []admin.RouteDetail{{Route: admin.Route{Name: "x"}, HistoryEntries: entries}},
			Peers:  []admin.Peer{{Name: "unlisted"}, {Name: "foreign", External: true, State: admin.PeerUp}},
		}
	}
	timeout := admin.HistoryEntry{PublicationID: 1, Outcome: "timeout", EndTime: time.Unix(20, 0).UTC()}
	atOrigin := admin.HistoryEntry{PublicationID: 1, Outcome: "timeout", EndTime: time.Unix(10, 0).UTC(), Publisher: &activity.Publisher{Subject: "alice"}}
	edge, release := newSource("edge", timeout, timeout), &admintest.Source{Status: admin.Status{Name: "release", Version: "7e914c8"}}
	var addresses []string
	for _, source := range []*admintest.Source{edge, edge, newSource("origin", atOrigin), release, {Err: errors.New("stalled")}} {
		addresses = append(addresses, source.StartServer(t))
	}
	aggregator := fleet.Aggregator{Relays: fleet.QueryRelays(t.Context(), addresses, time.Minute), IsWholeFleet: true, Timeout: time.Minute}

	audience := aggregator.SumAudience(t.Context(), activity.AudienceQuery{}, 10)
	assert.Equal(t, []activity.Group{{Name: "x", Viewers: 4, Bytes: 20}}, audience.Groups)
	require.Len(t, audience.Failures, 4)
	for index, expected := range [][2]string{{"release", "7e914c8"}, {"", "stalled"}, {"unlisted", "no admin address"}, {"foreign", "another implementation"}} {
		assert.Equal(t, expected[0], audience.Failures[index].Name)
		assert.Contains(t, audience.Failures[index].Error, expected[1])
	}

	timeout.Publisher = atOrigin.Publisher
	assert.Equal(t, []fleet.HistoryEntry{{HistoryEntry: atOrigin, RelayCount: 2}, {HistoryEntry: timeout, RelayCount: 1}}, aggregator.MergeHistory(t.Context(), "x").Entries)
}
