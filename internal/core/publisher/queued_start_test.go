package publisher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

func TestNameWhoseStartAndEndWaitInItsClientDoesNotReappear(t *testing.T) {
	for _, startDelay := range []time.Duration{0, timing.Tick, time.Second, 3 * time.Second, 12 * time.Second} {
		runClients(t, func(t *testing.T, c *scriptedClient) {
			c.addPrimary("moved")
			c.startNames("moved")
			c.endNames("moved")
			c.edge.Unpublish("moved")
			c.blockAnnouncements(startDelay)
			c.announceRate = 1
			c.advanceTime(timing.Tick)
			require.ErrorIs(t, c.session.Publish([]byte("moved"), 0), publisher.ErrDuplicate)
			c.blockAnnouncements(2 * time.Second)
			c.advanceTime(time.Second)
			require.Equal(t, []string{"-moved"}, c.events, "startDelay %v", startDelay)
			require.Empty(t, c.requests)
		})
	}
}

func TestListingConfirmsAStartDuringItsBacklog(t *testing.T) {
	c := newClient(t, false)
	c.addPrimary("moved")
	c.edge.Unpublish("moved")
	c.startNames("moved")
	c.startNames(nodetest.GenerateNames(0, 2000)...)
	c.announceRate = 100
	c.advanceTime(time.Second)
	require.Contains(t, c.events, "+moved")
}

// The session has no broadcast, and so gets no pings, during an outage in which the primary leaves too.
func TestQueuedFirstStartsOfASessionDoNotReappear(t *testing.T) {
	for _, outageDuration := range []time.Duration{time.Second, 2 * timing.Retention, time.Minute} {
		runClients(t, func(t *testing.T, c *scriptedClient) {
			c.endNames("kept", "ended")
			c.addPrimary("first", "second")
			c.startNames("first", "second")
			c.endNames("second")
			c.edge.Session.Close()
			c.runOutage(outageDuration)
			c.announceRate = 2
			c.advanceTime(timing.Tick)
			c.blockAnnouncements(2 * time.Second)
			c.advanceTime(time.Second)
			require.Equal(t, []string{"first"}, c.listStarts(), "outageDuration %v", outageDuration)
		})
	}
}

func TestUnusedNameOfAnIdleSessionNeedsNoRequestAfterManyEnds(t *testing.T) {
	c, names := newClient(t, false), nodetest.GenerateNames(0, 34_000)
	c.endNames("kept", "ended")
	c.addPrimary(names[:30_000]...)
	c.edge.Session.Close()
	c.advanceTime(2 * timing.Retention)
	c.startNames(names[30_000:]...)
	c.advanceTime(timing.Tick)
	require.Len(t, c.listStarts(), 4000-len(c.prefixes))
	require.Less(t, len(c.prefixes), 10, "only the archive's false positives need a request")
}

func TestNameThatEndsAndStartsInOneBatchRestartsAfterItsConfirmation(t *testing.T) {
	runClients(t, func(t *testing.T, c *scriptedClient) {
		c.endNames("kept")
		c.startNames("kept")
		c.advanceTime(timing.Tick)
		require.Equal(t, []string{"-kept"}, c.events)
		require.Len(t, c.requests, 1)
		c.advanceTime(2 * timing.Tick)
		require.Equal(t, []string{"-kept", "+kept"}, c.events)
	})
}

func TestOneEchoCoversLaterStartsOfNamesThatEndedBeforeIt(t *testing.T) {
	c, names := newClient(t, true), nodetest.GenerateNames(0, 5000)
	c.addPrimary(names...)
	c.edge.Session.Close()
	c.startNames(names[0])
	c.advanceTime(2 * timing.Tick)
	c.startNames(names[1:]...)
	c.advanceTime(timing.Tick)
	require.Len(t, c.listStarts(), len(names))
	require.Len(t, c.prefixes, 1)
}
