package relay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
)

func TestPublisherOfHalfOfTheTableCanMoveToAnotherRelay(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const nameCount = 3000
		limitTable := func(options *relay.Options) { options.Settings.MaxBroadcasts = 2 * nameCount }
		first, fallback, names := startRelay(t, "first", limitTable), startRelay(t, "fallback", limitTable), generateNames("live", nameCount)
		linkPath(t, first, fallback)
		require.NoError(t, first.newCredential()().Publish(nil, names...))
		fallback.observeAll().waitForActiveCount(nameCount)
		require.NoError(t, fallback.newCredential()().Publish(nil, names...))
		waitUntilEqual(t, nameCount, func() int { return fallback.getStatus().Counts.LocalPublications })
	})
}

func TestFreeCapacityOmitsStandbys(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a")
		r.publishNames("standby", "x", "y")
		r.publishNames("primary", "x", "y")
		waitUntilEqual(t, 4, func() int { return r.getStatus().Counts.TableRecords })
		status := r.getStatus()
		require.Equal(t, status.MaxBroadcasts-2, status.Counts.TableFreeCapacity)
	})
}
