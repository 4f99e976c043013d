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
)

func TestStandbyWhoseEndIsDelayedDoesNotStart(t *testing.T) {
	for outageDuration := time.Duration(0); outageDuration <= timing.FreshAge; outageDuration += timing.Tick {
		runClients(t, func(t *testing.T, c *scriptedClient) {
			c.addPrimary("kept", "ended")
			c.endNames("ended")
			c.edge.Unpublish("kept", "ended")
			c.runOutage(outageDuration)
			c.blockAnnouncements(6 * time.Second)
			c.advanceTime(time.Second)
			require.Equal(t, []string{"-kept", "-ended", "+kept"}, c.events, "outageDuration %v", outageDuration)
			require.Empty(t, c.requests)
		})
	}
}

// The primary's end takes longer to reach the origin than the link's round trip suggests, as after a loss.
func TestStandbyPassesNoGateThatPrecedesThatOfItsOrigin(t *testing.T) {
	runClients(t, func(t *testing.T, c *scriptedClient) {
		c.addPrimary("kept", "ended")
		c.edge.GetEndpoint(c.origin).Delay = 500 * time.Millisecond
		c.endNames("ended")
		c.edge.Unpublish("kept", "ended")
		c.blockAnnouncements(timing.Tick)
		require.Empty(t, c.prefixes, "the origin has no gate yet")
		c.blockAnnouncements(maxStartDelay)
		c.advanceTime(time.Second)
		require.Equal(t, []string{"-kept", "-ended", "+kept"}, c.events)
	})
}

// The origin has its gate first, and the client confirms its name. It then ends that, before the end of the primary reaches the edge.
func TestStandbyPassesNoGateThatFollowsItsConfirmation(t *testing.T) {
	runClients(t, func(t *testing.T, c *scriptedClient) {
		c.setPathDelay(500 * time.Millisecond)
		c.origin.Publish("ended")
		c.advanceTime(2*timing.Lease - (c.mesh.Now+2*timing.Lease)%timing.Tick)
		c.events = nil
		c.origin.Unpublish("ended")
		c.advanceTime(timing.Tick)
		c.endNames("ended")
		c.blockAnnouncements(2500 * time.Millisecond)
		c.advanceTime(timing.Lease)
		require.Equal(t, []string{"-ended"}, c.events)
	})
}

func TestRequestsAccompanyPingsOnlyAroundAGate(t *testing.T) {
	runClients(t, func(t *testing.T, c *scriptedClient) {
		c.addPrimary("kept")
		require.NotZero(t, c.repeatedCount)
		c.repeatedCount = 0
		c.advanceTime(time.Minute)
		require.Zero(t, c.repeatedCount)
		require.Empty(t, c.requests)
	})
}

func TestStandbyKeepsItsRouteAndNeedsNoRequestWithoutAGate(t *testing.T) {
	runClients(t, func(t *testing.T, c *scriptedClient) {
		c.addPrimary("taken")
		c.startNames("taken")
		c.edge.Publish("kept")
		for tickCount := range 2 * timing.Lease / timing.Tick {
			if c.advanceTime(timing.Tick); tickCount == timing.Lease/timing.Tick {
				c.prefixes = nil // Each takeover was a gate.
			}
			for p := range c.edge.Table.FindName([]byte("kept")).IterateSiblings() {
				require.True(t, p.IsRouted())
			}
		}
		require.ElementsMatch(t, []string{"-kept", "+kept", "-taken", "+taken"}, c.events)
		require.Empty(t, c.prefixes)
	})
}

func TestStandbyStartsWhileItsSessionKeepsChangingOtherNames(t *testing.T) {
	for _, outageDuration := range []time.Duration{0, 2 * timing.Tick, timing.FreshAge} {
		runClients(t, func(t *testing.T, c *scriptedClient) {
			names := nodetest.GenerateNames(0, 20)
			c.establishNames(names...)
			c.addPrimary(append(names, "kept")...)
			c.runOutage(outageDuration)
			c.edge.Session.Close()
			for index, name := range names[:4] {
				c.endNames(name)
				c.startNames(nodetest.GenerateNames(100*(index+1), 100)...)
				c.advanceTime(timing.Tick)
			}
			require.Contains(t, c.events, "+kept")
		})
	}
}

func TestStandbyStartsAsSoonAsALateAnswerArrives(t *testing.T) {
	runClients(t, func(t *testing.T, c *scriptedClient) {
		c.addPrimary("kept")
		c.requestDelay = 6 * time.Second
		c.edge.Unpublish("kept")
		c.advanceTime(c.requestDelay - timing.Tick)
		require.Equal(t, []string{"-kept"}, c.events)
		c.advanceTime(3 * timing.Tick)
		require.Equal(t, []string{"-kept", "+kept"}, c.events)
	})
}

func TestListingsOmitTheOtherNamesOfALargeTable(t *testing.T) {
	var names []string
	for index := range 200 {
		names = append(names, fmt.Sprint("a/b/c", index))
	}
	for gatedCount, expected := range map[int][]string{10: names[:10], publisher.MaxOpenRequests + 1: {"a/b"}} {
		c := newClient(t, false)
		c.establishNames(names...)
		c.addPrimary(names[:gatedCount]...)
		c.edge.Session.Close()
		c.advanceTime(time.Second)
		require.ElementsMatch(t, expected, c.prefixes)
		require.Len(t, c.listStarts(), gatedCount)
	}
}

func TestStandbysOfALargeTableDoNotWaitForItsListing(t *testing.T) {
	for _, gatedCount := range []int{17, 20, 128} {
		c, names := newClient(t, false), nodetest.GenerateNames(0, 3000)
		c.establishNames(names...)
		c.addPrimary(names[len(names)-gatedCount:]...)
		c.listingRate = 25
		c.edge.Session.Close()
		c.advanceTime(maxStartDelay)
		require.Len(t, c.listStarts(), gatedCount)
	}
}

func TestRequestWithoutAStreamHasNoTimeoutAndLaterGatesShareTheNext(t *testing.T) {
	c, names := newClient(t, false), nodetest.GenerateNames(0, 10)
	c.establishNames(names...)
	c.addPrimary(names...)
	c.lacksStreamCredit = true
	for _, name := range names {
		c.edge.Unpublish(name)
	}
	c.advanceTime(2 * publisher.AnswerTimeout)
	c.lacksStreamCredit = false
	c.session.HandleRequestSent(c.requests[0].Request)
	c.advanceTime(time.Second)
	require.NoError(t, c.closeCause)
	require.ElementsMatch(t, names, c.listStarts())
	require.Len(t, c.prefixes, 2)
}

func TestGatesInQuickSuccessionShareRequests(t *testing.T) {
	runClients(t, func(t *testing.T, c *scriptedClient) {
		names := nodetest.GenerateNames(0, 200)
		c.establishNames(names...)
		c.addPrimary(names...)
		for _, name := range names {
			c.edge.Unpublish(name)
		}
		c.advanceTime(time.Second)
		require.ElementsMatch(t, names, c.listStarts())
		require.Len(t, c.prefixes, publisher.MaxOpenRequests+1)
	})
}

func TestAnswerFromBeforeAGateDoesNotPassIt(t *testing.T) {
	runClients(t, func(t *testing.T, c *scriptedClient) {
		c.addPrimary("kept", "ended")
		c.runOutage(6 * time.Second)
		c.listingRate = 0
		c.blockAnnouncements(2 * timing.Tick) // The client writes its answer.
		c.startNames(nodetest.GenerateNames(0, 10)...)
		c.endNames("ended")
		c.edge.Unpublish("kept", "ended")
		c.announceRate, c.listingRate = 1, 1
		c.advanceTime(2 * timing.Lease)
		require.Contains(t, c.events, "+kept")
		require.NotContains(t, c.events, "+ended")
	})
}

func TestOlderStandbyWaitsForTheConfirmationOfANewerOneAtEachRelay(t *testing.T) {
	for requestDelay, expectedCount := range map[time.Duration]int{1750 * time.Millisecond: 1, 2500 * time.Millisecond: 1, 4 * time.Second: 2} {
		runClients(t, func(t *testing.T, c *scriptedClient) {
			c.addPrimary("shared")
			c.establishNames("shared")
			c.origin.Publish("shared")
			c.advanceTime(5*time.Second - c.mesh.Now%timing.Tick)
			startCount := c.origin.Announcer.GetStatistics().StartCount
			c.events, c.requestDelay = nil, requestDelay
			c.origin.Unpublish("shared")
			c.advanceTime(3 * timing.Lease)
			require.Len(t, c.listStarts(), expectedCount, "requestDelay %v", requestDelay)
			require.EqualValues(t, expectedCount, c.origin.Announcer.GetStatistics().StartCount-startCount)
			require.Equal(t, c.origin.ID, c.edge.FindAnnounced("shared").GetOriginID())
		})
	}
}

// runPartialTakeover lets the primary of "moved" leave once the client has taken over at origin, but not yet at edge.
// The client can then answer nothing but pings.
func (c *scriptedClient) runPartialTakeover(isDelayMeasured bool) {
	const delay = 400 * time.Millisecond
	if isDelayMeasured {
		c.setPathDelay(delay)
	}
	c.addPrimary("moved")
	c.origin.GetEndpoint(c.edge).SetDelay(delay)
	c.advanceTime(time.Second)
	c.startNames("moved")
	for deadline := c.mesh.Now + timing.Lease; !c.origin.FindAnnounced("moved").IsLocal(); c.advanceTime(nodetest.Step) {
		require.Less(c.t, c.mesh.Now, deadline)
	}
	require.True(c.t, c.edge.FindAnnounced("moved").IsLocal())
	c.announceRate, c.listingRate = 0, 0
	c.edge.Unpublish("moved")
}

func TestPartialTakeoverKeepsItsLeaseAndPassesNoGateUntilItIsConfirmed(t *testing.T) {
	t.Run("measured delay", func(t *testing.T) { checkPartialTakeover(t, true) })
	t.Run("sudden delay", func(t *testing.T) { checkPartialTakeover(t, false) })
}

func checkPartialTakeover(t *testing.T, isDelayMeasured bool) {
	for isEnded, expected := range map[bool][]string{false: {"-moved", "+moved"}, true: {"-moved"}} {
		runClients(t, func(t *testing.T, c *scriptedClient) {
			if c.runPartialTakeover(isDelayMeasured); isEnded {
				c.endNames("moved")
			}
			for range 2 * timing.Lease / timing.Tick {
				c.advanceTime(timing.Tick)
				require.NotNil(t, c.origin.FindAnnounced("moved"))
			}
			require.Equal(t, []string{"-moved"}, c.events)
			c.announceRate, c.listingRate = unlimitedRate, unlimitedRate
			c.advanceTime(time.Second)
			require.Equal(t, expected, c.events)
		})
	}
}

func TestUnconfirmedPublicationKeepsItsLeaseAtADistantRelay(t *testing.T) {
	runClients(t, func(t *testing.T, c *scriptedClient) {
		c.establishNames("other")
		c.setPathDelay(900 * time.Millisecond)
		c.roundTrip, c.requestDelay = 700*time.Millisecond, time.Hour
		c.advanceTime(3*time.Second + 3*timing.Tick - nodetest.Step - c.mesh.Now%timing.Tick) // The evidence is oldest just before an answer.
		c.origin.Publish("other")                                                             // Other relays can have announced this one instead.
		c.origin.Unpublish("other")
		c.advanceTime(2 * time.Second)
		require.NotEmpty(t, c.requests)
		require.NotNil(t, c.edge.FindAnnounced("other"))
		c.events = nil
		c.advanceTime(10 * time.Second)
		require.Empty(t, c.events)
	})
}

// The older publisher passes the gate of the takeover long before the newer one.
func TestTakeoverWithSlowConfirmationsRestartsTheNameOnce(t *testing.T) {
	runClients(t, func(t *testing.T, c *scriptedClient) {
		c.addPrimary("shared")
		c.requestDelay = 6 * time.Second
		c.startNames("shared")
		c.advanceTime(time.Minute)
		require.Equal(t, []string{"-shared", "+shared"}, c.events)
		require.Equal(t, c.origin.ID, c.edge.FindAnnounced("shared").GetOriginID())
		require.EqualValues(t, 1, c.origin.Announcer.GetStatistics().FaultEndCount)
	})
}

// Each takeover holds the evidence of its publication, and the next begins before the client has answered.
func TestOverlappingTakeoversOfOneSessionStartInTime(t *testing.T) {
	runClients(t, func(t *testing.T, c *scriptedClient) {
		names := nodetest.GenerateNames(0, 40)
		c.addPrimary(names...)
		c.requestDelay = 2 * timing.Tick
		for _, name := range names {
			c.startNames(name)
			c.advanceTime(timing.Tick)
			require.Less(t, c.mesh.Now-c.edge.FindAnnounced("kept").GetHeardAt(), timing.SlowPublisherAge+timing.Tick)
			for p := range c.origin.Table.FindName([]byte(names[max(slices.Index(names, name)-2, 0)])).IterateSiblings() {
				require.False(t, p.IsSilent(), name)
			}
		}
		c.advanceTime(maxStartDelay)
		require.ElementsMatch(t, names, c.listStarts())
	})
}

// The edge reads the successor's claim 1 s after the end, which arrives in the live set.
func TestStandbyDoesNotStartBetweenAnEndAndTheClaimOfItsSuccessor(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	origin, edge := m.Relays[0], m.Relays[1]
	for _, r := range []*nodetest.Relay{edge, origin} {
		r.Publish("x")
		m.AdvanceTime(timing.Lease)
	}
	startCount := edge.Announcer.GetStatistics().StartCount
	edge.GetEndpoint(origin).ReadBytesPerSecond = 1
	origin.AddPublisher().Publish("x")
	origin.Unpublish("x")
	m.AdvanceTime(time.Second)
	edge.GetEndpoint(origin).ReadBytesPerSecond = 1 << 20
	m.AdvanceTime(time.Second)
	require.Equal(t, origin.FindAnnounced("x").ID, edge.FindAnnounced("x").ID)
	require.Equal(t, startCount+1, edge.Announcer.GetStatistics().StartCount)
}

// The edge ends the name at once, because its own publisher is silent. The origin has no gate until it hears its slow client in time again.
func TestPingThatEndsTheLagOfASlowSessionPassesNoGate(t *testing.T) {
	for recoveryDelay := timing.Tick; recoveryDelay <= time.Second; recoveryDelay += timing.Tick {
		for startDelay := time.Second; startDelay <= 2*time.Second; startDelay += timing.Tick {
			runClients(t, func(t *testing.T, c *scriptedClient) {
				c.setPathDelay(200 * time.Millisecond)
				previous := c.edge.AddPublisher()
				previous.Publish("contested")
				c.roundTrip = time.Second
				c.advanceTime(timing.Lease)
				previous.IsSilent, c.events = true, nil
				c.advanceTime(startDelay)
				c.startNames("contested")
				c.advanceTime(timing.Tick)
				c.endNames("contested")
				c.blockAnnouncements(recoveryDelay)
				c.roundTrip = 0
				c.blockAnnouncements(1500 * time.Millisecond)
				c.advanceTime(timing.Lease)
				require.Equal(t, []string{"-contested"}, c.events, "startDelay %v, recoveryDelay %v", startDelay, recoveryDelay)
			})
		}
	}
}
