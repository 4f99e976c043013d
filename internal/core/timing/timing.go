// Package timing has the timers of the protocol. Its test states how they depend on each other.
package timing

import (
	"math"
	"time"
)

// Time is a reading of the relay's own monotonic clock.
type Time = time.Duration

// Never precedes every Time and Infinity follows it, with room for arithmetic.
const (
	Never    Time = math.MinInt64 / 4
	Infinity Time = math.MaxInt64 / 4
)

// Tick is the period of heartbeats, stamps and publisher pings.
const Tick = 250 * time.Millisecond

// Leases. The age of a lease is the time since its publisher was last known to be alive.
const (
	// Lease is the age at which a broadcast ends.
	Lease = 4550 * time.Millisecond
	// MaxExpiryLead is the most by which a relay that is short of CPU time shortens a lease, so that its end is in time.
	MaxExpiryLead = 3 * Tick
	// OriginTimeout is the time without any evidence from an unreachable origin before that applies. It outlasts a cut of 2.5 s and the recovery.
	OriginTimeout = 3500 * time.Millisecond
	// Resolution is the least time between two timeouts that are applied outside a tick.
	Resolution = 50 * time.Millisecond
	// FreshAge is the age up to which a broadcast starts. An older lease could expire before its renewal.
	FreshAge = 3 * time.Second
	// RefreshAge is the age from which a relay asks for expedited stamps.
	RefreshAge = 2250 * time.Millisecond
	// UrgentStampAge is the age from which a lease may not outlast a short cut.
	UrgentStampAge = 1500 * time.Millisecond
	// MaxHeartbeatStampAge is the age that a stamp which has come a long way may reach by waiting for a heartbeat, beside its round trip.
	MaxHeartbeatStampAge = UrgentStampAge - 2*Tick
	// StampRound is the period at which a relay reads and forwards such stamps.
	StampRound = Tick / 4
	// LongPathDelay is the one-way delay from which a lease can reach RefreshAge without a fault or overload.
	LongPathDelay = 400 * time.Millisecond
	// BackupStampInterval is the period of an origin's stamps on a link outside its tree.
	BackupStampInterval = time.Second
	// StampTimeout is the time without a new stamp after which no path to the origin is taken to work.
	StampTimeout = BackupStampInterval + Tick
	// RenewalTimeout is how long a lease waits for evidence after a pause of LongPause or more, before it expires. Behind
	// a long link it waits for a round trip and a Tick, but at most for MaxRenewalTimeout, because overdue ends have 1 s.
	RenewalTimeout    = 400 * time.Millisecond
	MaxRenewalTimeout = 800 * time.Millisecond
	LongPause         = 2 * time.Second
	// EndDuration is the time that the end of one publication takes at a relay that is short of CPU time.
	EndDuration = 100 * time.Microsecond
	// Retention is how long a publication is remembered after its end, and a live set after its last stamp.
	Retention = 15 * time.Second
)

// Publishers.
const (
	// SlowPublisherAge is the age from which a publisher's lease is SlowPublisherLag behind its origin's stamps.
	// With one ping per tick, that takes a round trip of more than three ticks.
	SlowPublisherAge = 875 * time.Millisecond
	SlowPublisherLag = time.Second
	// PublisherTimeout is the time without input after which a publisher is silent.
	PublisherTimeout = 1250 * time.Millisecond
	// SilentPublisherAge is the age at which a publisher is silent although its input arrives.
	SilentPublisherAge = 2 * time.Second
	// IncarnationInterval is the least time between two replacements of a live set that another process of the relay has ended.
	IncarnationInterval = time.Second
)

// Several publishers of one name.
const (
	// NewPublicationAge is the age up to which a publication has just started rather than become reachable.
	NewPublicationAge = 3 * time.Second
	// TakeoverDelay lets publications that become reachable together cause one restart.
	TakeoverDelay = time.Second
	// StandbyTimeout is how long a publication that could start waits for a newer one.
	StandbyTimeout = 2750 * time.Millisecond
)

// Routes.
const (
	// Hold is how long a relay whose path has worsened takes no parent that could be its descendant.
	Hold = 150 * time.Millisecond
	// StableTree is how long a depth must hold to be no step of a count to infinity.
	StableTree = 2500 * time.Millisecond
	// RetryInterval is the period of a repeated request.
	RetryInterval = 500 * time.Millisecond
	// ClaimTimeout is how long a start may be known from a live set before other peers are asked for its claim.
	ClaimTimeout = 750 * time.Millisecond
	// EndDeferral is how long the message for an end waits if a live set has delivered that end.
	// It outlasts the starts that come with a storm.
	EndDeferral = 3 * time.Second
	// ShortestRequestInterval is the period of a request for routes of fewest hops, which holds for ShortestDuration.
	ShortestRequestInterval = 5 * time.Second
	ShortestDuration        = 3 * ShortestRequestInterval
	// HandoverTimeout is how long a draining relay waits for its peers to move, and HandoverIdleTimeout how long if none does.
	HandoverTimeout     = 2500 * time.Millisecond
	HandoverIdleTimeout = time.Second
)

// Links.
const (
	// UrgentInterval is the least time between two transmissions of distances, or of stamps, on one link.
	UrgentInterval = 25 * time.Millisecond
	// StormFlushDelay is how long a storm of ends waits on a link outside its trees.
	StormFlushDelay = 100 * time.Millisecond
	// AcknowledgementTimeout suspends a link whose transport is silent. Both sides of a one-way cut observe it.
	AcknowledgementTimeout = 1250 * time.Millisecond
	// StreamTimeout suspends a link on which one stream delivers nothing.
	StreamTimeout = 2500 * time.Millisecond
	// MaxTimeoutExtension is the most that both timeouts grow, for one Lease, after the peer has sent a heartbeat late.
	MaxTimeoutExtension = 2 * time.Second
	// MaxStarvationExtension replaces it while a side of the link lacks CPU time.
	MaxStarvationExtension = CloseTimeout / 3
	// StableLink is how long after a suspension the trees avoid a link. One that loses most packets resumes every few seconds.
	StableLink = 4 * time.Second
	// CloseTimeout is how long a link may stay suspended.
	CloseTimeout = 30 * time.Second
)

// Clock is the time of the current event, and what the relay knows about its own stalls.
type Clock struct {
	Now       Time
	StartedAt Time
	// TickedAt is the latest tick. PreviousTickAt precedes the arrival of all current input, unless a stall was noticed.
	TickedAt, PreviousTickAt Time
	// StalledAt and ResumedAt bound the last period in which the relay was not running.
	StalledAt, ResumedAt Time
	// ResumptionDelay is the time from the end of the last LongPause until the relay could send anything.
	ResumptionDelay time.Duration
	// ExpiryLead is the time that ends need to leave the relay, beyond what a lease allows for.
	ExpiryLead time.Duration
	stalls     []stall // The latest ones, oldest first.
}

// NewClock returns the clock of a relay that starts at now.
func NewClock(now Time) *Clock {
	return &Clock{Now: now, StartedAt: now, TickedAt: now, PreviousTickAt: now, StalledAt: Never, ResumedAt: Never}
}

// SetTime sets the time of the following events. It must not decrease.
func (c *Clock) SetTime(now Time) {
	if now-max(c.TickedAt, c.ResumedAt) > 2*Tick {
		c.recordStall(now)
	}
	c.Now = now
}

// IsInFirstLease is true while publications of the relay's previous process can have a lease. Their claims do not return to this relay.
func (c *Clock) IsInFirstLease() bool { return c.Now-c.StartedAt < Lease }

// RecordTick must follow SetTime once per Tick.
func (c *Clock) RecordTick() { c.PreviousTickAt, c.TickedAt = c.TickedAt, c.Now }
