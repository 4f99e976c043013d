package relay_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
)

func TestOneCredentialAtSeveralRelaysAtOnceLeavesRoomInTheTable(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const capacity, relayCount, nameCount = 10_000, 3, 5000
		var relays []*testRelay
		for index := range relayCount {
			relays = append(relays, startRelay(t, fmt.Sprint("relay", index), func(options *relay.Options) { options.Settings.MaxBroadcasts = capacity }))
		}
		linkPath(t, relays...)
		for _, r := range relays {
			r.waitForState(admin.StateReady)
		}
		setAllCuts := func(isCut bool) {
			for _, r := range relays {
				r.setCut(relays[1], isCut)
				relays[1].setCut(r, isCut)
			}
		}
		setAllCuts(true) // No relay learns of the others' starts before it has admitted its own.
		for index, r := range relays {
			r.publishNames("", generateNames(fmt.Sprint("large", index, "/"), nameCount)...)
		}
		for _, r := range relays {
			waitUntilEqual(t, nameCount, func() int { return r.getStatus().Counts.LocalPublications })
		}
		setAllCuts(false)
		// A relay keeps its names if the others' ends have made room before its next tick.
		waitUntilEqual(t, true, func() bool {
			localCount, announcedCount := 0, 0
			for _, r := range relays {
				counts := r.getStatus().Counts
				localCount, announcedCount = localCount+counts.LocalPublications, announcedCount+counts.AnnouncedBroadcasts
			}
			return localCount <= capacity*19/20 && announcedCount == relayCount*localCount
		})
		relays[0].publishNames("label", "other")
		waitUntilEqual(t, true, func() bool {
			detail, err := relays[2].GetRoute(t.Context(), "other")
			return err == nil && detail.State == admin.RouteLive
		})
		relays[2].subscribeVideo("other").waitForFrames("label")
	})
}

// The hub has the starts of both origins before either has learned of the other's.
func TestOneCredentialAtSeveralRelaysAtOnceDisplacesNoStartOfAnother(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const capacity = 4000
		limitTable := func(options *relay.Options) { options.Settings.MaxBroadcasts = capacity }
		first, hub, second := startRelay(t, "first", limitTable), startRelay(t, "hub", limitTable), startRelay(t, "second", limitTable)
		linkPath(t, first, hub, second)
		hub.socket.applyChange(func() { hub.socket.delay = 400 * time.Millisecond })
		time.Sleep(5 * time.Second)
		other := connectClient(t, hub.GetClientAddress())
		observer := other.observePrefix("other")
		for _, origin := range []*testRelay{first, second} {
			origin.publishNames("", generateNames(origin.settings.Name, capacity/2)...)
		}
		for endTime := time.Now().Add(3 * time.Second); hub.getStatus().Counts.TableFreeCapacity > 0 && time.Now().Before(endTime); {
			time.Sleep(10 * time.Millisecond)
		}
		require.NoError(t, other.Publish(nil, "other/x"))
		time.Sleep(3 * time.Second)
		var violation error
		if len(observer.listNames()) == 0 {
			hub.waitForLog("max-broadcasts")
			violation = errors.New("the only name of another credential has not started")
		}
		testsupport.ExpectFailure(t, violation)
	})
}
