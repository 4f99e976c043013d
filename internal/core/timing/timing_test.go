package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// The limits of docs/guarantees.md.
const (
	endLimit   = 5 * time.Second
	startLimit = 3 * time.Second
)

func TestTimersSatisfyTheirInequalities(t *testing.T) {
	for _, inequality := range []struct {
		lesser, greater time.Duration
		reason          string
	}{
		{Lease + Resolution + Tick, endLimit, "an expired lease ends its broadcast in time, with a tick to reach the subscriber"},
		{FreshAge + BackupStampInterval + Tick, Lease, "a broadcast that has just started survives until the next stamp from outside its tree"},
		{MaxHeartbeatStampAge + 3*Tick, RefreshAge, "stamps are hurried before they are expedited"},
		{RefreshAge + RetryInterval, FreshAge, "an expedited stamp arrives before the route stops counting as working"},
		{AcknowledgementTimeout + Hold + 2*Tick, RefreshAge, "a dead link's routes have moved before their leases need expedited stamps"},
		{BackupStampInterval + Tick, RefreshAge, "stamps from outside the tree renew a lease without an expedite request"},
		{StreamTimeout + Tick + 2*RetryInterval, Lease, "the routes of a stalled stream are replaced within their lease"},
		{2 * Lease, Retention, "an end is remembered for longer than any relay can pass on evidence of the publication"},
		{EndDeferral + Lease, Retention, "a deferred end is sent while its publication is remembered"},
		{Retention, CloseTimeout, "a suspended link outlasts the state that it has supplied"},

		{2 * Tick, SlowPublisherAge, "one late ping does not make a publisher slow"},
		{SlowPublisherAge + Tick, PublisherTimeout, "a publisher becomes slow before it becomes silent, and so stops aging the stamps"},
		{3*Tick + Resolution, SlowPublisherAge, "a publisher with the longest round trip that the promises assume is not slow"},
		{SilentPublisherAge - SlowPublisherLag, SlowPublisherAge + Tick, "a slow publisher ages the stamps no more than one that is about to become slow"},
		{SilentPublisherAge + Tick, FreshAge, "the broadcasts of every publisher that is not silent can start"},
		{PublisherTimeout, SilentPublisherAge, "input that arrives postpones the timeout"},

		{TakeoverDelay + Tick, StandbyTimeout, "the newest publication takes over before an older one stops waiting for it"},
		{StandbyTimeout + Tick, startLimit, "a standby starts in time although a newer publication never does"},
		{startLimit, NewPublicationAge, "a start that arrives in time is treated as new"},

		{2 * UrgentInterval, Hold, "a worsened distance reaches a child, and its answer returns, within the hold"},
		{Resolution, Hold, "the end of a hold is not delayed by the resolution of timeouts"},
		{Tick + StormFlushDelay, ClaimTimeout, "a claim that waits for one heartbeat causes no request for backups"},
		{2*ClaimTimeout + Hold, startLimit, "a claim that is requested from other peers still starts in time"},
		{2*ShortestRequestInterval + Tick, ShortestDuration, "one lost request for fewest hops changes no route"},
		{2 * (Hold + Tick), StableTree, "a count to infinity, whose steps take a hold and a heartbeat on each side, requests no routes of fewest hops"},
		{HandoverIdleTimeout, HandoverTimeout, "a drain without progress ends early"},
		{HandoverIdleTimeout + 2*Tick, FreshAge, "a relay that is drained and restarted finds its peers' leases fresh"},
		{HandoverTimeout + Tick, Lease, "a draining relay withdraws before the leases that it has renewed expire"},

		{StormFlushDelay, Tick / 2, "a storm's ends leave their trees well before the next heartbeat"},
		{4 * Tick, AcknowledgementTimeout, "three lost heartbeats suspend no link"},
		{2 * AcknowledgementTimeout, StreamTimeout, "retransmissions on a link that is acknowledged do not count as a stall"},
	} {
		assert.LessOrEqual(t, inequality.lesser, inequality.greater, inequality.reason)
	}
}

func TestClockRecordsOnlyStallsOfMoreThanTwoTicks(t *testing.T) {
	clock := NewClock(time.Second)
	clock.SetTime(time.Second + 2*Tick)
	clock.RecordTick()
	assert.Equal(t, Clock{Now: 6 * Tick, StartedAt: 4 * Tick, TickedAt: 6 * Tick, PreviousTickAt: 4 * Tick, StalledAt: Never, ResumedAt: Never}, *clock)

	clock.SetTime(7 * Tick)
	clock.SetTime(8*Tick + 1)
	assert.Equal(t, []Time{7 * Tick, 8*Tick + 1}, []Time{clock.StalledAt, clock.ResumedAt})
}
