package publisher_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestOutageOfLessThanALeaseEndsNoName(t *testing.T) {
	runClients(t, func(t *testing.T, c *scriptedClient) {
		for duration := timing.Tick; duration <= 3500*time.Millisecond; duration += timing.Tick {
			c.runOutage(duration)
			c.advanceTime(2 * timing.Lease)
			require.Empty(t, c.events, "duration %v", duration)
			require.Empty(t, c.requests, "duration %v", duration)
		}
	})
}

func TestOutageOfLessThanALeaseEndsNoNameOfALargeTable(t *testing.T) {
	for duration := 2750 * time.Millisecond; duration <= 4*time.Second; duration += timing.Tick {
		c := newClient(t, false)
		c.establishNames(nodetest.GenerateNames(0, 1000)...)
		c.listingRate = 25
		c.runOutage(duration)
		c.advanceTime(timing.Retention)
		require.Empty(t, c.events, "duration %v", duration)
		require.Empty(t, c.requests, "duration %v", duration)
	}
}

// The listing overflows the uplink's queue, so its rest and the answers to pings wait for retransmissions.
func TestListingThatStallsAfterAnOutageEndsNoName(t *testing.T) {
	c := newClient(t, false)
	c.establishNames(nodetest.GenerateNames(0, 1000)...)
	c.listingRate = 100
	c.runOutage(timing.FreshAge)
	c.advanceTime(2 * timing.Tick)
	c.runOutage(1500 * time.Millisecond)
	c.advanceTime(timing.Lease)
	require.Empty(t, c.events)
}

func TestShortOutageEndsNoNameOfAClientThatCannotAnswer(t *testing.T) {
	for duration := 2 * timing.Tick; duration <= 2500*time.Millisecond; duration += 2 * timing.Tick {
		runClients(t, func(t *testing.T, c *scriptedClient) {
			c.requestDelay = time.Hour
			c.runOutage(duration)
			c.advanceTime(2 * publisher.AnswerTimeout)
			require.Empty(t, c.events, "duration %v", duration)
			require.NoError(t, c.closeCause)
		})
	}
}

func TestShortOutageCausesNoListingOfALargeTable(t *testing.T) {
	c := newClient(t, false)
	c.establishNames(nodetest.GenerateNames(0, 300)...)
	c.runOutage(2500 * time.Millisecond)
	c.advanceTime(timing.Lease)
	require.Empty(t, c.events)
	require.Empty(t, c.prefixes)
}

func TestAnswersBetweenTwoShortOutagesRenewTheLease(t *testing.T) {
	runClients(t, func(t *testing.T, c *scriptedClient) {
		c.runOutage(2 * time.Second)
		c.advanceTime(2 * timing.Tick)
		c.runOutage(2 * time.Second)
		c.advanceTime(timing.Lease)
		require.Empty(t, c.events)
	})
}

// Between the outages the client answers pings, but does not repeat the end.
func TestNameThatEndsInTheFirstOfTwoShortOutagesEndsInTime(t *testing.T) {
	for duration := 2 * timing.Tick; duration <= 2*time.Second; duration += timing.Tick {
		runClients(t, func(t *testing.T, c *scriptedClient) {
			c.endNames("ended")
			c.runOutage(duration)
			c.blockAnnouncements(time.Second)
			c.runOutage(maxEndDelay - time.Second - duration)
			require.Contains(t, c.events, "-ended", "duration %v", duration)
		})
	}
}

// The last evidence before the outage is as old as that of a congested client, because a ping was lost.
func TestNameThatEndsInTheFirstOfTwoOutagesAfterALostPingEndsInTime(t *testing.T) {
	runClients(t, func(t *testing.T, c *scriptedClient) {
		c.roundTrip = 2 * timing.Tick
		c.advanceTime(time.Second)
		c.roundTrip += timing.Tick
		c.advanceTime(timing.Tick)
		c.roundTrip -= timing.Tick
		c.endNames("ended")
		c.runOutage(1500 * time.Millisecond)
		c.blockAnnouncements(2 * timing.Tick)
		c.runOutage(maxEndDelay - 2*time.Second)
		require.Contains(t, c.events, "-ended")
	})
}

// The hold ends shortly before the lease would, because a live client may be unable to answer.
func TestNameThatEndsInTheFirstOfTwoOutagesEndsInTimeAfterALateAnswer(t *testing.T) {
	c := newClient(t, true)
	c.endNames("ended")
	c.runOutage(2500 * time.Millisecond)
	c.blockAnnouncements(1500 * time.Millisecond)
	c.runOutage(maxEndDelay - 4*time.Second)
	var violation error
	if !slices.Contains(c.events, "-ended") {
		violation = fmt.Errorf("the name is still announced %v after its end", maxEndDelay)
	}
	testsupport.ExpectFailure(t, violation)
}

func TestOneAnswerBetweenTwoShortOutagesRenewsNoName(t *testing.T) {
	for duration := 2 * timing.Tick; duration <= 2500*time.Millisecond; duration += timing.Tick {
		for _, nameCount := range []int{0, 300} {
			runClients(t, func(t *testing.T, c *scriptedClient) {
				c.establishNames(nodetest.GenerateNames(0, nameCount)...)
				c.endNames("ended")
				c.runOutage(duration)
				c.blockAnnouncements(timing.Tick)
				c.runOutage(maxEndDelay - timing.Tick - duration)
				require.Contains(t, c.events, "-ended", "duration %v, nameCount %d", duration, nameCount)
			})
		}
	}
}

func TestOnlyConfirmedNamesReturnAfterALongOutage(t *testing.T) {
	runClients(t, func(t *testing.T, c *scriptedClient) {
		c.startNames("new", "transient")
		c.endNames("ended", "transient")
		c.runOutage(6 * time.Second)
		c.blockAnnouncements(time.Second)
		c.announceRate = 1
		c.advanceTime(timing.Lease)
		require.ElementsMatch(t, []string{"-kept", "-ended", "+kept", "+new"}, c.events)
		require.Empty(t, c.requests)
	})
}

// The client's retransmission timeout has grown since the first outage, and it sends nothing but acknowledgements.
func TestNameThatEndsInTheFirstOfTwoOutagesDoesNotReturn(t *testing.T) {
	runClients(t, func(t *testing.T, c *scriptedClient) {
		c.endNames("ended")
		c.announceRate, c.listingRate = 0, 0
		c.runOutage(8 * time.Second)
		c.advanceTime(2 * timing.Tick)
		c.runOutage(1500 * time.Millisecond)
		c.advanceTime(9 * time.Second)
		require.Equal(t, []string{"-kept", "-ended"}, c.events)
	})
}

// The lease expires at edge, where evidence is older, but not at origin.
func TestNameThatHasExpiredOnlyAtADistantRelayDoesNotReturn(t *testing.T) {
	for duration := 2 * time.Second; duration <= 4*time.Second; duration += timing.Tick {
		runClients(t, func(t *testing.T, c *scriptedClient) {
			c.setPathDelay(950 * time.Millisecond)
			c.endNames("ended")
			c.runOutage(duration)
			c.blockAnnouncements(2 * timing.Lease)
			c.advanceTime(timing.Lease)
			require.NotContains(t, c.events, "+ended", "duration %v", duration)
			require.NotNil(t, c.edge.FindAnnounced("kept"), "duration %v", duration)
		})
	}
}

// replaceNamesDuringOutage returns all names. The listing has the new publications, and arrives twice as fast as their ends and starts.
func (c *scriptedClient) replaceNamesDuringOutage(newHopID uint64) []string {
	names := nodetest.GenerateNames(0, 320)
	c.establishNames(names...)
	c.hopID = newHopID
	for _, name := range names {
		c.endNames(name)
		c.startNames(name)
	}
	c.runOutage(6 * time.Second)
	c.announceRate, c.listingRate = 40, 40
	c.advanceTime(7 * time.Second)
	return append(names, "kept", "ended")
}

func TestPublicationThatIsReplacedDuringALongOutageDoesNotReturn(t *testing.T) {
	runClients(t, func(t *testing.T, c *scriptedClient) {
		names := c.replaceNamesDuringOutage(c.hopID + 1)
		require.ElementsMatch(t, names, c.listStarts())
	})
}

func TestPublicationThatIsReplacedUnderTheSameHopIDDoesNotReturn(t *testing.T) {
	c := newClient(t, false)
	names := c.replaceNamesDuringOutage(c.hopID)
	require.Equal(t, len(names), c.edge.CountAnnounced())
	var violation error
	if startCount := len(c.listStarts()); startCount > len(names) {
		violation = fmt.Errorf("%d names have %d starts", len(names), startCount)
	}
	testsupport.ExpectFailure(t, violation)
}

func TestNamesThatEndDuringAnOutageDoNotReturnWhileTheirEndsArriveSlowly(t *testing.T) {
	for _, endsPerTick := range []int{10, 60} {
		runClients(t, func(t *testing.T, c *scriptedClient) {
			names := nodetest.GenerateNames(0, 500)
			c.establishNames(names...)
			c.endNames(append(names, "ended")...)
			c.runOutage(6 * time.Second)
			c.announceRate = endsPerTick
			c.advanceTime(timing.Retention)
			require.Equal(t, []string{"kept"}, c.listStarts())
			require.NoError(t, c.closeCause)
		})
	}
}

func TestNameReturnsInTimeWhileItsSessionKeepsChangingOthers(t *testing.T) {
	for _, endsPerTick := range []int{1, 15, 20, 100} {
		runClients(t, func(t *testing.T, c *scriptedClient) {
			names := nodetest.GenerateNames(0, 4*endsPerTick)
			c.establishNames(names...)
			c.runOutage(6 * time.Second)
			for batch := range slices.Chunk(names, endsPerTick) {
				c.endNames(batch...)
				c.startNames(batch[0])
				c.advanceTime(timing.Tick)
			}
			require.Contains(t, c.events, "+kept")
		})
	}
}

func TestLargeTableReturnsAsItsSlowListingArrives(t *testing.T) {
	c, names := newClient(t, false), nodetest.GenerateNames(0, 3000)
	c.establishNames(names[:1000]...)
	c.startNames(names[1000:]...)
	c.runOutage(6 * time.Second)
	c.listingRate = 25
	c.advanceTime(time.Second)
	require.NotEmpty(t, c.listStarts())
	c.advanceTime(2 * publisher.AnswerTimeout)
	require.Equal(t, len(names)+2, c.edge.CountAnnounced())
	require.Len(t, c.prefixes, 2, "the queued starts follow the first request")
	require.NoError(t, c.closeCause)
}

func TestNameThatIsListedAfterManyRefusedOnesReturns(t *testing.T) {
	c := newClient(t, false)
	for _, name := range nodetest.GenerateNames(0, 20_000) {
		c.hopIDs[name] = 0
	}
	c.runOutage(6 * time.Second)
	c.advanceTime(maxStartDelay)
	require.ElementsMatch(t, []string{"kept", "ended"}, c.listStarts())
}

// Until the end arrives, the relay has the same input as if the client had kept the name, which must then start.
func TestNameThatEndsAfterItsConfirmationEndsWhenThatEndArrives(t *testing.T) {
	runClients(t, func(t *testing.T, c *scriptedClient) {
		c.runOutage(6 * time.Second)
		c.advanceTime(2 * timing.Tick)
		c.endNames("ended")
		c.blockAnnouncements(maxStartDelay)
		require.NotNil(t, c.edge.FindAnnounced("ended"))
		c.advanceTime(timing.Tick)
		require.Nil(t, c.edge.FindAnnounced("ended"))
	})
}

func TestClientThatIgnoresAListingIsClosedAlthoughItKeepsEndingNames(t *testing.T) {
	c, names := newClient(t, false), nodetest.GenerateNames(0, int(publisher.AnswerTimeout/time.Second))
	c.establishNames(names...)
	c.requestDelay = time.Hour
	c.runOutage(6 * time.Second)
	for _, name := range names {
		c.endNames(name)
		c.advanceTime(time.Second)
	}
	require.NoError(t, c.closeCause)
	c.advanceTime(timing.Tick)
	require.ErrorIs(t, c.closeCause, publisher.ErrRequestTimeout)
	require.Empty(t, c.listStarts())
}

func TestClientThatRefusesAListingIsClosedOnceANameIsMissing(t *testing.T) {
	c := newClient(t, false)
	c.requestDelay = time.Hour
	c.runOutage(time.Second)
	c.advanceTime(timing.Tick)
	c.session.HandleRefusal(c.requests[0].Request)
	c.advanceTime(timing.Lease)
	require.NoError(t, c.closeCause)
	c.runOutage(6 * time.Second)
	c.advanceTime(timing.Tick)
	require.ErrorIs(t, c.closeCause, publisher.ErrRequestRefused)
}

// Each packet takes 1 s on the client's uplink.
func TestGapsOfACongestedLinkNeedNoRequest(t *testing.T) {
	runClients(t, func(t *testing.T, c *scriptedClient) {
		c.roundTrip = 750 * time.Millisecond
		c.advanceTime(time.Second)
		for range 20 {
			c.runOutage(3 * timing.Tick)
			c.advanceTime(timing.Tick)
		}
		require.Empty(t, c.events)
		require.Empty(t, c.prefixes)
	})
}

// The first gap looks like an outage and begins a hold. A loss then causes a gap that spans the timeout of that hold.
func TestOnsetOfCongestionEndsNoName(t *testing.T) {
	runClients(t, func(t *testing.T, c *scriptedClient) {
		c.roundTrip, c.requestDelay = 750*time.Millisecond, time.Hour
		for _, gap := range []time.Duration{time.Second, time.Second, 2750 * time.Millisecond} {
			c.runOutage(gap - timing.Tick)
			c.advanceTime(timing.Tick)
		}
		c.advanceTime(timing.Lease)
		require.Empty(t, c.events)
	})
}

func TestWaitForTheFirstPingAnswerIsNoOutage(t *testing.T) {
	c := newClient(t, true)
	c.endNames("kept", "ended")
	c.advanceTime(2*timing.Retention - c.mesh.Now%timing.Tick)
	c.startNames("new")
	c.advanceTime(timing.Tick)
	c.roundTrip, c.prefixes = 3*timing.Tick, nil
	c.runOutage(3 * timing.Tick) // The first ping leaves at the next tick.
	c.advanceTime(timing.Lease)
	require.Empty(t, c.prefixes)
}
