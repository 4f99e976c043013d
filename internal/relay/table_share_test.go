package relay_test

import (
	"fmt"
	"testing"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/relay"
)

func TestOneCredentialAtSeveralRelaysAtOnceLeavesRoomInTheTable(t *testing.T) {
	t.Parallel()
	const capacity, relayCount = 10_000, 3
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
		r.publishNames("", generateNames(fmt.Sprint("large", index, "/"), capacity/2)...)
	}
	for _, r := range relays {
		waitUntilEqual(t, capacity/2, func() int { return r.getStatus().Counts.LocalPublications })
	}
	setAllCuts(false)
	for _, r := range relays {
		r.waitForLog("its share of the routing table")
	}
	relays[0].publishNames("label", "other")
	const guaranteedCount = capacity / 5 / relayCount
	relays[2].observeAll().waitForActiveCount(relayCount*guaranteedCount + 1)
	relays[2].subscribeVideo("other").waitForFrames("label")
}
