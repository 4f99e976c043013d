// Package plan generates the peer lists of a two-tier mesh that survives the loss of any one relay. docs/topology.md describes it.
package plan

import (
	"cmp"
	"maps"
	"slices"

	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/identity"
)

const (
	// uplinkCount is the number of links from an edge to gateways, and between two regions.
	uplinkCount = 2
	// relaysPerGateway gives a gateway about 80 links to edges, since each edge has two.
	relaysPerGateway = 40
	// maxFullyLinkedRegions bounds a gateway's links to other regions. Further regions are linked at distances of powers of two.
	maxFullyLinkedRegions = 24
)

// Plan is a set of links.
type Plan struct {
	// Relays has an entry for each host. One end of each link dials it.
	Relays                  map[string]config.RelaySection
	RegionCount             int
	GatewayNames            []string
	LinkCount, MaxLinkCount int

	neighbors map[string][]string
	base      map[string]config.RelaySection
}

func (p *Plan) addLink(dialer, listener Host) {
	if dialer.Name == listener.Name || slices.Contains(p.neighbors[dialer.Name], listener.Name) {
		return
	}
	if slices.Contains(p.base[listener.Name].Peers, dialer.Address) { // A relay of 0.4 closes a link as soon as its own entry is gone.
		dialer, listener = listener, dialer
	}
	p.Relays[dialer.Name] = config.RelaySection{Peers: append(p.Relays[dialer.Name].Peers, listener.Address)}
	p.neighbors[dialer.Name], p.neighbors[listener.Name] = append(p.neighbors[dialer.Name], listener.Name), append(p.neighbors[listener.Name], dialer.Name)
	p.LinkCount, p.MaxLinkCount = p.LinkCount+1, max(p.MaxLinkCount, len(p.neighbors[dialer.Name]), len(p.neighbors[listener.Name]))
}

// BuildPlan links each edge to two gateways of its region, the gateways of a region with each other, and regions by two disjoint links.
// Adding or removing an edge changes no other relay's links, unless it changes the gateways.
// A link that base, the current plan, has too is dialed by the same end.
func BuildPlan(hosts []Host, base map[string]config.RelaySection) *Plan {
	p := &Plan{Relays: map[string]config.RelaySection{}, neighbors: map[string][]string{}, base: base}
	regions := map[string][]Host{}
	for _, host := range hosts {
		regions[host.Region], p.Relays[host.Name] = append(regions[host.Region], host), config.RelaySection{Peers: []string{}}
	}
	var regionGateways [][]Host
	for _, region := range slices.Sorted(maps.Keys(regions)) {
		gateways, edges := splitTiers(regions[region])
		for index, gateway := range gateways {
			for _, earlier := range gateways[:index] {
				p.addLink(gateway, earlier)
			}
			p.GatewayNames = append(p.GatewayNames, gateway.Name)
		}
		for _, edge := range edges {
			for _, gateway := range selectGateways(gateways, edge.Name) {
				p.addLink(edge, gateway)
			}
		}
		regionGateways = append(regionGateways, gateways)
	}
	p.RegionCount = len(regions)
	for index, gateways := range regionGateways {
		for distance := 1; distance <= len(regions)/2; distance++ {
			if len(regions) <= maxFullyLinkedRegions || distance&(distance-1) == 0 {
				p.linkRegions(gateways, regionGateways[(index+distance)%len(regions)])
			}
		}
	}
	return p
}

func (p *Plan) linkRegions(first, second []Host) {
	dialers, listeners := selectGateways(first, second[0].Region), selectGateways(second, first[0].Region)
	for index := range uplinkCount {
		p.addLink(dialers[index%len(dialers)], listeners[index%len(listeners)])
	}
}

// splitTiers adds the first other hosts to those that are marked, until the region has enough gateways. A region with two marks keeps exactly its marks.
func splitTiers(hosts []Host) (gateways, edges []Host) {
	for _, host := range hosts {
		if host.IsGateway {
			gateways = append(gateways, host)
		} else {
			edges = append(edges, host)
		}
	}
	if len(gateways) >= uplinkCount {
		return gateways, edges
	}
	addedCount := min(max(uplinkCount, (len(hosts)+relaysPerGateway-1)/relaysPerGateway)-len(gateways), len(edges))
	return append(gateways, edges[:addedCount]...), edges[addedCount:]
}

// selectGateways uses rendezvous hashing, so the result for one key depends on no other.
func selectGateways(gateways []Host, key string) []Host {
	ranked := slices.SortedFunc(slices.Values(gateways), func(a, b Host) int {
		return cmp.Compare(identity.DeriveRelayID(key+" "+a.Name), identity.DeriveRelayID(key+" "+b.Name))
	})
	return ranked[:min(uplinkCount, len(ranked))]
}
