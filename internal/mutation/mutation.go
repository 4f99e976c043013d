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
	ShortestRequest  Rule = "shortest-request"  // A route at the hop limit makes all relays prefer fewer hops.
	End              Rule = "end"               // An end is final, unlike a withdrawal.
	UpstreamEnd      Rule = "upstream-end"      // Ends also go to peers that hold no claim of ours.
	Grace            Rule = "grace"             // A lost route is hidden from subscribers for a while.
	Handover         Rule = "handover"          // A draining relay keeps its claims until its peers have moved.
	Proof            Rule = "proof"             // All uses of proofs: the next four rules.
	RerouteProof     Rule = "reroute-proof"     // Adoption after a loss needs a later proof.
	StartupProof     Rule = "startup-proof"     // Adoption needs a proof from after the relay's start.
	RestartProof     Rule = "restart-proof"     // A start after a reported end needs a later proof.
	Lease            Rule = "lease"             // A broadcast is shown only while recently proven.
	TwoWayLease      Rule = "two-way-lease"     // A link that works in one direction only renews no lease.
	Barrier          Rule = "barrier"           // A proof takes effect after the removals that precede it.
	TakeoverDelay    Rule = "takeover-delay"    // Standby publications settle before one is shown.
	PublisherTimeout Rule = "publisher-timeout" // A silent publisher is a loss.
	ProofTimeout     Rule = "proof-timeout"     // A route that delivers no proofs yields to one that does.
	LinkTimeout      Rule = "link-timeout"      // A link without acknowledgements is suspended.
	StreamTimeout    Rule = "stream-timeout"    // A link with a stalled stream is suspended.
)

// Rules lists every Rule.
var Rules = []Rule{
	ChainTranslation, LoopCheck, HopLimit, ShortestRequest, End, UpstreamEnd, Grace, Handover, Proof, RerouteProof, StartupProof,
	RestartProof, Lease, TwoWayLease, Barrier, TakeoverDelay, PublisherTimeout, ProofTimeout, LinkTimeout, StreamTimeout,
}
