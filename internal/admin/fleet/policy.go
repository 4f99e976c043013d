package fleet

import "slices"

// Policy is the transit policy around one relay.
type Policy struct {
	NoTransit bool
	// Links is keyed by the peer's name.
	Links map[string]LinkPolicy
	// NoTransitPeers lists the peers that are known to carry no transit.
	NoTransitPeers []string
}

// CollectPolicy returns the policy around center, as far as relays, which include it, report it.
func CollectPolicy(center Relay, relays []Relay) Policy {
	if center.Status == nil {
		return Policy{}
	}
	policy := Policy{NoTransit: center.Status.NoTransit, Links: map[string]LinkPolicy{}}
	relaysByName := IndexByName(relays)
	for _, link := range collectLinks(relays) {
		if index := slices.Index(link.Ends[:], center.Status.Name); index >= 0 {
			peerName := link.Ends[1-index]
			policy.Links[peerName] = link.Policies[index]
			if status := relaysByName[peerName].Status; status != nil && status.NoTransit {
				policy.NoTransitPeers = append(policy.NoTransitPeers, peerName)
			}
		}
	}
	return policy
}
