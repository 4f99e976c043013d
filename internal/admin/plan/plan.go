// Package plan generates the peer lists of a two-tier mesh that survives the loss of any one relay. docs/topology.md describes it.
package plan

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"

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
	defaultPeerPort       = "4444"
	gatewayMark           = "gateway"
)

// Host is one relay.
type Host struct {
	Name, Address, Region string
	IsGateway             bool
}

// ParseHosts reads lines of the form "[NAME=]HOST[:PORT] REGION [gateway]", whose fields may also be separated by commas. path is for errors.
func ParseHosts(path, content string) ([]Host, error) {
	var hosts []Host
	lineNumbers := map[string]int{} // By name and by address.
	for index, line := range strings.Split(content, "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(strings.ReplaceAll(line, ",", " "))
		isHeader := len(hosts) == 0 && len(fields) > 1 && strings.EqualFold(fields[1], "region") && !strings.ContainsAny(fields[0], ".:=")
		if len(fields) == 0 || isHeader {
			continue
		}
		host, err := parseHost(fields)
		if earlier := cmp.Or(lineNumbers[host.Name], lineNumbers[host.Address]); err == nil && earlier != 0 {
			err = fmt.Errorf("line %d has the name %q or the address %q too", earlier, host.Name, host.Address)
		}
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, index+1, err)
		}
		hosts, lineNumbers[host.Name], lineNumbers[host.Address] = append(hosts, host), index+1, index+1
	}
	if len(hosts) == 0 {
		return nil, fmt.Errorf("%s lists no host", path)
	}
	return hosts, nil
}

func parseHost(fields []string) (Host, error) {
	if len(fields) < 2 || len(fields) > 3 || len(fields) == 3 && fields[2] != gatewayMark {
		return Host{}, fmt.Errorf("expected [NAME=]HOST[:PORT] REGION [%s], got %q", gatewayMark, strings.Join(fields, " "))
	}
	name, address, hasName := strings.Cut(fields[0], "=")
	if !hasName {
		address = name
	}
	hostName, _, err := net.SplitHostPort(address)
	if err != nil {
		hostName = strings.Trim(address, "[]")
		address = net.JoinHostPort(hostName, defaultPeerPort)
	}
	if _, err := netip.ParseAddr(hostName); err == nil && !hasName {
		return Host{}, fmt.Errorf("expected the relay's name before an IP address, as in fra-1=%s", fields[0])
	} else if !hasName {
		name, _, _ = strings.Cut(hostName, ".")
	}
	host := Host{Name: name, Address: address, Region: fields[1], IsGateway: len(fields) == 3}
	return host, cmp.Or(identity.ValidateName(name), config.CheckPeerAddress(address))
}

// Plan is a set of links.
type Plan struct {
	// Relays has an entry for each host. One end of each link dials it.
	Relays                  map[string]config.RelaySection
	RegionCount             int
	GatewayNames            []string
	LinkCount, MaxLinkCount int

	neighbors map[string][]string
}

func (p *Plan) addLink(dialer, listener Host) {
	if dialer.Name == listener.Name || slices.Contains(p.neighbors[dialer.Name], listener.Name) {
		return
	}
	p.Relays[dialer.Name] = config.RelaySection{Peers: append(p.Relays[dialer.Name].Peers, listener.Address)}
	p.neighbors[dialer.Name], p.neighbors[listener.Name] = append(p.neighbors[dialer.Name], listener.Name), append(p.neighbors[listener.Name], dialer.Name)
	p.LinkCount, p.MaxLinkCount = p.LinkCount+1, max(p.MaxLinkCount, len(p.neighbors[dialer.Name]), len(p.neighbors[listener.Name]))
}

// BuildPlan links each edge to two gateways of its region, the gateways of a region with each other, and regions by two disjoint links.
// Adding or removing an edge changes no other relay's links, unless it changes the gateways.
func BuildPlan(hosts []Host) *Plan {
	p := &Plan{Relays: map[string]config.RelaySection{}, neighbors: map[string][]string{}}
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
