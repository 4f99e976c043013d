package relay_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestLeaseReportsFollowEachOriginsPublishers(t *testing.T) {
	runCases(t, versionMixes, func(t *testing.T, mix versionMix) {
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
			_ = session.WatchLeases(t.Context(), "room", func(batch []v1.Announce) {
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
					heardAt[lease.OriginID] = lease.HeardAt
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
		assert.WithinRange(t, readLocked(&mutex, func() time.Time { return heardAt[lostID] }), killTime.Add(-5*time.Second), killTime)
	})
}
