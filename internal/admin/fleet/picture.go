package fleet

import (
	"maps"
	"slices"

	"github.com/relaymesh/relaymesh/internal/admin"
)

// DescribeMesh returns the relays that have answered and their named peers, in name order.
func DescribeMesh(relays []Relay) []admin.MeshRelay {
	nodes := map[string]admin.MeshRelay{}
	for id, name := range CollectNames(relays) {
		nodes[name] = admin.MeshRelay{Name: name, ID: id}
	}
	for name, relay := range IndexByName(relays) {
		node := admin.MeshRelay{Name: name, ID: relay.Status.ID, State: relay.Status.GetState(), Version: relay.Status.Version, Sessions: relay.Status.Counts.ClientSessions}
		for _, peer := range relay.Peers {
			if peer.Name != "" {
				node.Links = append(node.Links, admin.MeshLink{Peer: peer.Name, State: peer.State, RTT: peer.RTT})
			}
		}
		nodes[name] = node
	}
	var sorted []admin.MeshRelay
	for _, name := range slices.Sorted(maps.Keys(nodes)) {
		sorted = append(sorted, nodes[name])
	}
	return sorted
}
