// Package mutation switches single protocol rules off, so that tests can show
// that they fail without the rule. It works only in builds with the tag
// "mutation"; in all others IsActive is a constant and the branches compile away.
package mutation

// Rule names a rule that can be switched off.
type Rule string

// The rules.
const (
	ChainTranslation Rule = "chain-translation" // The chain stays whole on a v1 link.
	LoopCheck        Rule = "loop-check"        // A chain never passes a relay twice.
	HopLimit         Rule = "hop-limit"         // A chain has at most 16 relays.
	ShortestRequest  Rule = "shortest-request"  // A tree at the hop limit makes all relays prefer fewer hops.
	End              Rule = "end"               // An end is final, unlike a withdrawal.
	Lease            Rule = "lease"             // A broadcast is announced only while its publisher was recently heard.
	TwoWayLease      Rule = "two-way-lease"     // A link that works in one direction only renews no lease.
	Stamps           Rule = "stamps"            // A lease is renewed without a route.
	StampHopLimit    Rule = "stamp-hop-limit"   // A stamp travels no further than a route.
	StampVersion     Rule = "stamp-version"     // A stamp applies after the changes that precede it.
	UrgentStamps     Rule = "urgent-stamps"     // An old stamp does not wait for the heartbeat.
	SlowPublisher    Rule = "slow-publisher"    // A slow publisher does not age the leases of others.
	PublisherTimeout Rule = "publisher-timeout" // A silent publisher leaves its origin's lease.
	StartupGate      Rule = "startup-gate"      // A start needs evidence from about the relay's own start.
	RestartGate      Rule = "restart-gate"      // A start after a reported end needs later evidence.
	Confirmation     Rule = "confirmation"      // After a gate, a publication needs the answer to a later request.
	TakeoverDelay    Rule = "takeover-delay"    // Standby publications settle before one is announced.
	BackupRequest    Rule = "backup-request"    // An overdue claim is requested from other peers.
	StampTimeout     Rule = "stamp-timeout"     // No new parent is taken once an origin's stamps have stopped.
	Hold             Rule = "hold"              // A worsened path takes no possible descendant as its parent.
	Handover         Rule = "handover"          // A draining relay keeps its claims until its peers have moved.
	LinkTimeout      Rule = "link-timeout"      // A link without acknowledgements is suspended.
	StreamTimeout    Rule = "stream-timeout"    // A link with a stalled stream is suspended.
)

// Rules lists every Rule.
var Rules = []Rule{
	ChainTranslation, LoopCheck, HopLimit, ShortestRequest, End, Lease, TwoWayLease, Stamps,
	StampHopLimit, StampVersion, UrgentStamps, SlowPublisher, PublisherTimeout,
	StartupGate, RestartGate, Confirmation, TakeoverDelay,
	BackupRequest, StampTimeout, Hold, Handover, LinkTimeout, StreamTimeout,
}
