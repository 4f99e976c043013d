package relay_test

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestLeaseReportsFollowEachOriginsPublishers(t *testing.T) {
	runVirtualCases(t, versionMixes, func(t *testing.T, mix versionMix) {
		relays := mix.startRelays(t, "lost", "edge", "live")
		lost, edge, live := relays[0], relays[1], relays[2]
		linkPath(t, relays...)
		lost.publishNames("", "room/lost")
		live.publishNames("", "room/live")
		edge.publishNames("", "room/local")

		var mutex sync.Mutex
		originIDs, heardAt := map[string]uint64{}, map[uint64]time.Time{}
		session := connectClient(t, edge.GetClientAddress())
		go func() {
			_ = session.WatchLeases(t.Context(), v1.StreamLeasedAnnounce, "room", nil, func(batch []v1.Announce) {
				mutex.Lock()
				defer mutex.Unlock()
				for _, message := range batch {
					if delete(originIDs, string(message.Suffix)); message.Active {
						originIDs[string(message.Suffix)] = message.Hops[1]
						assert.Contains(t, heardAt, message.Hops[1], "a lease precedes the start")
					}
				}
			}, func(leases []moqclient.Lease) {
				mutex.Lock()
				defer mutex.Unlock()
				for _, lease := range leases {
					if lease.PublicationID == 0 {
						heardAt[lease.OriginID] = lease.HeardAt
					}
				}
			})
		}()
		waitUntilEqual(t, 3, func() int { return readLocked(&mutex, func() int { return len(originIDs) }) })
		lostID := readLocked(&mutex, func() uint64 { return originIDs["lost"] })

		lost.killRelay()
		killTime := time.Now()
		waitUntil(t, "the lost broadcast has ended, and the others have newer leases", func() bool {
			return readLocked(&mutex, func() bool {
				return len(originIDs) == 2 && heardAt[originIDs["live"]].After(killTime) && heardAt[originIDs["local"]].After(killTime)
			})
		})
		assert.Less(t, readLocked(&mutex, func() time.Time { return heardAt[lostID] }), killTime)
	})
}

func TestSilentPublisherDoesNotAgeTheLeaseOfItsOrigin(t *testing.T) {
	runVirtualCases(t, versionMixes, func(t *testing.T, mix versionMix) {
		relays := mix.startRelays(t, "origin", "edge")
		linkPath(t, relays...)
		relays[0].publishNames("", "room/live")
		silent := relays[0].publishNames("", "room/silent", "unwatched")

		var mutex sync.Mutex
		var originHeardAt time.Time // When "silent" was last active.
		publicationIDs, ownHeardAt := map[string]uint64{}, map[uint64]time.Time{}
		session := connectClient(t, relays[1].GetClientAddress())
		go func() {
			_ = session.WatchLeases(t.Context(), v1.StreamLeasedAnnounce, "room", nil, func(batch []v1.Announce) {
				mutex.Lock()
				defer mutex.Unlock()
				for _, message := range batch {
					if delete(publicationIDs, string(message.Suffix)); message.Active {
						publicationIDs[string(message.Suffix)] = message.Hops[0]
					}
				}
			}, func(leases []moqclient.Lease) {
				mutex.Lock()
				defer mutex.Unlock()
				for _, lease := range leases {
					if lease.PublicationID != 0 {
						ownHeardAt[lease.PublicationID] = lease.HeardAt
					} else if publicationIDs["silent"] != 0 {
						originHeardAt = lease.HeardAt
					}
				}
			})
		}()
		countNames := func() int { return readLocked(&mutex, func() int { return len(publicationIDs) }) }
		waitUntilEqual(t, 2, countNames)
		expectedIDs := readLocked(&mutex, func() map[string]uint64 { return maps.Clone(publicationIDs) })

		require.NoError(t, silent.socket.Close())
		silenceTime := time.Now()
		waitUntilEqual(t, 1, countNames)
		mutex.Lock()
		defer mutex.Unlock()
		assert.Greater(t, originHeardAt, silenceTime)
		assert.WithinRange(t, ownHeardAt[expectedIDs["silent"]], silenceTime.Add(-5*time.Second), silenceTime)
		assert.Subset(t, slices.Collect(maps.Values(expectedIDs)), slices.Collect(maps.Keys(ownHeardAt)))
	})
}
