package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/relaymesh/relaymesh/internal/lab/check"
)

const (
	maxGatewayLinks = 100
	// regionPairShare is the fraction of the pairs of regions that tiered links, besides a ring of all.
	regionPairShare = 0.6
	// A new relay of scale-free makes attachmentCount links, and prefers its own region by localAttachmentWeight.
	attachmentCount, localAttachmentWeight = 3, 4
	denseDegree, maxDenseLinks             = 66, 20_000
	// Where any relay may link to another region, one in relaysPerGateway, and at least minGatewayCount, count as gateways.
	relaysPerGateway, minGatewayCount = 12, 6
)

// worldFamilies holds the families whose relays are spread over regionSites.
var worldFamilies = map[string]func(*graph){
	"regional": (*graph).addRegions, "tiered": (*graph).addTiers, "flat": (*graph).addFlatGraph,
	"scale-free": (*graph).addScaleFreeGraph, "dense": (*graph).addDenseGraph, "deep": (*graph).addDeepGraph,
}

// ListWorldFamilies returns the families on which every scenario runs.
func ListWorldFamilies() []string { return slices.Sorted(maps.Keys(worldFamilies)) }

// placeRelays adds all relays, and returns the indexes of each region's, which are consecutive.
func (g *graph) placeRelays() [][]int {
	regions := make([][]int, g.settings.Regions)
	weights, remainingWeight := slices.Repeat([]float64{1}, len(regions)), float64(len(regions))
	if exponent := g.getVariation(g.settings.RegionZipf, defaultRegionZipf); exponent > 0 {
		remainingWeight = 0
		for region, rank := range g.random.Perm(len(regions)) {
			weights[region] = math.Pow(float64(rank+1), -exponent)
			remainingWeight += weights[region]
		}
	}
	for region := range regions {
		remainingCount := g.settings.Relays - len(g.relays)
		size := int(float64(remainingCount)*weights[region]/remainingWeight + 1e-6)
		remainingWeight -= weights[region]
		for offset := range min(max(size, 1), remainingCount-(len(regions)-1-region)) {
			name := regionSites[region].name
			regions[region] = append(regions[region], g.ensureRelay(fmt.Sprintf("%s-%d", name, offset+1), name))
			g.sites = append(g.sites, region)
		}
	}
	return regions
}

// linkRelays adds a link with the delay of the distance between a and b. It ignores a self-loop or a duplicate.
func (g *graph) linkRelays(a, b int) {
	if g.crossesRegions(a, b) {
		g.addWideAreaLink(a, b, computeRoundTrip(g.sites[a], g.sites[b])/2)
		return
	}
	roundTrip := minIntraRegionRoundTrip + g.random.Float64()*(maxIntraRegionRoundTrip-minIntraRegionRoundTrip)
	g.addLink(a, b, math.Round(roundTrip*5)/10, 0, 0)
}

func (g *graph) linkRing(relays []int) {
	for index, relay := range relays {
		g.linkRelays(relay, relays[(index+1)%len(relays)])
	}
}

// selectLeastLinked returns the two candidates with the fewest links. It breaks ties at random.
func (g *graph) selectLeastLinked(candidates []int) []int {
	sorted := slices.Clone(candidates)
	shuffleElements(g.random, sorted)
	slices.SortStableFunc(sorted, g.compareLinkCounts)
	return sorted[:min(2, len(sorted))]
}

func (g *graph) compareLinkCounts(a, b int) int {
	return cmp.Compare(len(g.neighbors[a]), len(g.neighbors[b]))
}

// addTiers gives each region the fewest gateways that maxGatewayLinks allows, and links every other relay to two of them.
func (g *graph) addTiers() {
	regions := g.placeRelays()
	gateways := make([][]int, len(regions))
	for region, relays := range regions {
		count := min(2, len(relays))
		// The links of a region's gateways lead to its edges, to the other regions and to each other.
		for count < maxGatewayLinks/2 && 2*(len(relays)-count+len(regions)-1) > count*(maxGatewayLinks-count) {
			count++
		}
		gateways[region] = relays[:count]
		for index, gateway := range gateways[region] {
			for _, other := range gateways[region][:index] {
				g.linkRelays(other, gateway)
			}
		}
		for other := range region {
			if other == region-1 || other == 0 && region == len(regions)-1 || g.random.Float64() < regionPairShare {
				near, far := g.selectLeastLinked(gateways[region]), g.selectLeastLinked(gateways[other])
				g.linkRelays(far[0], near[0])
				g.linkRelays(far[len(far)-1], near[len(near)-1])
			}
		}
	}
	for region, relays := range regions {
		for _, edge := range relays[len(gateways[region]):] {
			for _, gateway := range g.selectLeastLinked(gateways[region]) {
				g.linkRelays(gateway, edge)
			}
		}
	}
	g.gateways = slices.Concat(gateways...)
}

// addFlatGraph links all relays in a ring, and each to one in its region and to one anywhere.
func (g *graph) addFlatGraph() {
	regions := g.placeRelays()
	g.linkRing(slices.Concat(regions...))
	for relay := range g.relays {
		g.linkRelays(relay, selectElement(g.random, regions[g.sites[relay]]))
		g.linkRelays(relay, g.random.IntN(len(g.relays)))
	}
	g.electGateways()
}

// addScaleFreeGraph attaches each relay to earlier ones, with a probability in proportion to their links.
func (g *graph) addScaleFreeGraph() {
	g.placeRelays()
	order := g.random.Perm(len(g.relays))
	for position, relay := range order {
		for range min(attachmentCount, position) {
			selected, totalWeight := relay, 0
			for _, candidate := range order[:position] {
				weight := max(len(g.neighbors[candidate]), 1)
				if weight >= maxGatewayLinks || slices.Contains(g.neighbors[relay], candidate) {
					continue
				}
				if !g.crossesRegions(relay, candidate) {
					weight *= localAttachmentWeight
				}
				if totalWeight += weight; g.random.IntN(totalWeight) < weight {
					selected = candidate
				}
			}
			g.linkRelays(selected, relay)
		}
	}
	g.electGateways()
}

// addDenseGraph adds random links to a ring of all relays. Half of the draws stay within a region.
func (g *graph) addDenseGraph() {
	regions := g.placeRelays()
	g.linkRing(slices.Concat(regions...))
	for linkCount := min(len(g.relays)*min(denseDegree, len(g.relays)/2)/2, maxDenseLinks); len(g.links) < linkCount; {
		a, b := g.random.IntN(len(g.relays)), g.random.IntN(len(g.relays))
		if g.random.IntN(2) == 0 {
			b = selectElement(g.random, regions[g.sites[a]])
		}
		if max(len(g.neighbors[a]), len(g.neighbors[b])) < maxGatewayLinks {
			g.linkRelays(a, b)
		}
	}
	g.electGateways()
}

// addDeepGraph cuts the relays, from west to east, into layers of which only adjacent ones are linked.
// The first and the last layer are check.MaxHops links apart, and no two relays are more.
func (g *graph) addDeepGraph() {
	regions := g.placeRelays()
	slices.SortFunc(regions, func(a, b []int) int {
		return cmp.Compare(regionSites[g.sites[a[0]]].longitude, regionSites[g.sites[b[0]]].longitude)
	})
	order := slices.Concat(regions...)
	layers, positions := make([][]int, min(check.MaxHops+1, max(len(order)/2, 1))), make([]int, len(order))
	for position, relay := range order {
		layer := position * len(layers) / len(order)
		layers[layer], positions[relay] = append(layers[layer], relay), position
	}
	g.linkRing(layers[0])
	for index, layer := range layers[1:] {
		for _, relay := range layer {
			for _, previous := range g.selectLeastLinked(layers[index]) {
				g.linkRelays(previous, relay)
			}
		}
	}
	for source := range g.relays {
		hopCounts := g.computeHopCounts(source)
		for target, hopCount := range hopCounts {
			if hopCount > check.MaxHops {
				candidates := slices.DeleteFunc(slices.Clone(order), func(relay int) bool { return hopCounts[relay] >= check.MaxHops })
				g.linkRelays(target, slices.MinFunc(candidates, func(a, b int) int {
					return cmp.Compare(max(positions[a]-positions[target], positions[target]-positions[a]), max(positions[b]-positions[target], positions[target]-positions[b]))
				}))
			}
		}
	}
	g.electGateways()
}

// computeHopCounts returns the fewest links from source to each relay, or math.MaxInt.
func (g *graph) computeHopCounts(source int) []int {
	hopCounts := slices.Repeat([]int{math.MaxInt}, len(g.relays))
	hopCounts[source] = 0
	for queue := []int{source}; len(queue) > 0; queue = queue[1:] {
		for _, neighbor := range g.neighbors[queue[0]] {
			if hopCounts[neighbor] == math.MaxInt {
				hopCounts[neighbor], queue = hopCounts[queue[0]]+1, append(queue, neighbor)
			}
		}
	}
	return hopCounts
}

// electGateways makes gateways of the relays with the most links, among those with one to another region.
func (g *graph) electGateways() {
	candidates := g.listGateways()
	slices.SortStableFunc(candidates, func(a, b int) int { return g.compareLinkCounts(b, a) })
	g.gateways = candidates[:min(max(len(g.relays)/relaysPerGateway, minGatewayCount), len(candidates))]
}

// listGateways returns the family's own gateways, or else the relays with a link to another region.
func (g *graph) listGateways() []int {
	if g.gateways != nil {
		return g.gateways
	}
	var gateways []int
	for relay, neighbors := range g.neighbors {
		if slices.ContainsFunc(neighbors, func(neighbor int) bool { return g.crossesRegions(relay, neighbor) }) {
			gateways = append(gateways, relay)
		}
	}
	return gateways
}

// disableEdgeTransit turns transit off at every relay that is no gateway, has only neighbors with transit,
// and is not needed to connect those with transit. In tiered, these are all the edges.
func (g *graph) disableEdgeTransit() {
	gateways := g.listGateways()
	var edges []int
	for relay, neighbors := range g.neighbors {
		if !slices.Contains(gateways, relay) && !slices.ContainsFunc(neighbors, func(neighbor int) bool { return g.relays[neighbor].NoTransit }) &&
			g.isConnectedWithout(append(edges, relay)) {
			edges, g.relays[relay].NoTransit = append(edges, relay), true
		}
	}
}

// embedGraph gives the names of inner's relays to random relays of g, and adds inner's links between them.
func (g *graph) embedGraph(inner *graph) {
	hosts := g.random.Perm(len(g.relays))
	for index, relay := range inner.relays {
		host := &g.relays[hosts[index]]
		delete(g.relayByName, host.Name)
		host.Name, g.relayByName[relay.Name] = relay.Name, hosts[index]
	}
	for _, link := range inner.links {
		if link.A, link.B = hosts[link.A], hosts[link.B]; g.addLink(link.A, link.B, 0, 0, 0) {
			g.links[len(g.links)-1] = link
		}
	}
}
