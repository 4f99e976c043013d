package relay_test

import (
	"fmt"
	"testing"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/relay"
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
