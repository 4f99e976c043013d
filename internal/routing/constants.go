package routing

import (
	"math"
	"time"
)

// Time is a reading of the relay's own monotonic clock.
type Time = time.Duration

// Never precedes every Time, with room for arithmetic.
const Never Time = math.MinInt64 / 4

// MaxHops is the greatest number of relays in an accepted chain.
const MaxHops = 16

// TickInterval is the period of Table.Tick, of heartbeats and of publisher pings.
const TickInterval = 250 * time.Millisecond

const (
	// leaseDuration is how long a broadcast may be shown after its publisher was
	// last known to be alive. With expiryResolution it leaves 400 ms of the
	// promised 5 s for delivery to the subscriber.
	leaseDuration = 4550 * time.Millisecond

	// graceDuration is how long a broadcast without a route is still shown.
	graceDuration = 2500 * time.Millisecond

	// recordRetention is how long a record outlives its end or loss. It only has
	// to exceed leaseDuration: an older claim cannot have a usable proof.
	recordRetention = 10 * time.Second

	// publisherTimeout is the silence after which a publisher's broadcasts are lost.
	publisherTimeout = 1250 * time.Millisecond

	// probeInterval is the retry period of an unanswered probe.
	probeInterval = 500 * time.Millisecond

	// refreshAge is the proof age at which a relay stops waiting for pushed proofs
	// and probes. The rest of the lease covers failure detection and a reroute.
	refreshAge = 2 * time.Second

	// freshAge is the proof age up to which a route is adopted or a broadcast started.
	// An older proof could expire before its successor arrives, and cause a restart.
	freshAge = 3 * time.Second

	// proofTimeout is how long a selected chain may deliver no new proof beyond a
	// heartbeat for each hop, before any claim with a later proof is better.
	proofTimeout = time.Second

	// driftTolerance is how much earlier than requested the clocks along a chain may date a probe's answer.
	driftTolerance = 20 * time.Millisecond

	// rerouteTolerance is how much a proof may predate a loss if its claim arrived
	// after that loss. The sender has then rerouted on a proof of its own, and need
	// not be asked again. It is below the link timeout, so a crashed origin's last
	// proof never qualifies.
	rerouteTolerance = 750 * time.Millisecond

	// newPublicationAge is the age, by its ID, up to which a publication counts as
	// just started rather than as newly reachable.
	newPublicationAge = 3 * time.Second

	// takeoverDelay is how long a newly reachable publication waits before it
	// displaces a shown one, so that several that arrive together cause one restart.
	takeoverDelay = time.Second

	// standbyTimeout is how long a proven publication waits for the proof of a newer one.
	standbyTimeout = 2500 * time.Millisecond

	// stallThreshold is the lateness of a tick from which the relay assumes that it
	// was not running itself.
	stallThreshold = 250 * time.Millisecond
)

const (
	// maxEndedSiblings bounds the tombstones of one name, and with it the cost of
	// a publisher that starts and ends in a loop.
	maxEndedSiblings = 16

	// maxSiblings bounds the publications of one name.
	maxSiblings = 1024
)
