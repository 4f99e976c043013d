package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

const (
	gatewaysPerRegion = 4
	linksPerGateway   = 3
	intraRegionDegree = 5
	maxFullMeshRelays = 1000

	// The size of the graph that topology.embed_in adds around a smaller one.
	minEmbeddingRelays, embeddingRegions = 36, 4

	// Default variations of the world families other than regional.
	defaultRegionZipf, defaultLossSpread, defaultJitterShare = 0.7, 1, 0.05

	// Round trips in milliseconds.
	minIntraRegionRoundTrip = 1
	maxIntraRegionRoundTrip = 3
	minInterRegionRoundTrip = 17
	maxInterRegionRoundTrip = 340
)

type regionSite struct {
	name                string
	latitude, longitude float64
}

var regionSites = [...]regionSite{
	{"frankfurt", 50.1, 8.7}, {"virginia", 39.0, -77.5}, {"oregon", 45.8, -119.7}, {"tokyo", 35.7, 139.7},
	{"singapore", 1.4, 103.8}, {"mumbai", 19.1, 72.9}, {"london", 51.5, -0.1}, {"dallas", 32.8, -96.8},
	{"saopaulo", -23.6, -46.6}, {"johannesburg", -26.2, 28.0}, {"sydney", -33.9, 151.2}, {"seoul", 37.6, 127.0},
}

// computeCentralAngle returns the great-circle distance between two sites, in radians.
func computeCentralAngle(a, b regionSite) float64 {
	const radiansPerDegree = math.Pi / 180
	sinA, cosA := math.Sincos(a.latitude * radiansPerDegree)
	sinB, cosB := math.Sincos(b.latitude * radiansPerDegree)
	return math.Acos(sinA*sinB + cosA*cosB*math.Cos((a.longitude-b.longitude)*radiansPerDegree))
}

// computeRoundTrip maps distance linearly to whole milliseconds, so that the
// nearest and farthest pairs of sites get the minimum and maximum round trips.
func computeRoundTrip(regionA, regionB int) float64 {
	nearest, farthest := math.Pi, 0.0
	for index, a := range regionSites {
		for _, b := range regionSites[:index] {
			angle := computeCentralAngle(a, b)
			nearest, farthest = min(nearest, angle), max(farthest, angle)
		}
	}
	fraction := (computeCentralAngle(regionSites[regionA], regionSites[regionB]) - nearest) / (farthest - nearest)
	return math.Round(minInterRegionRoundTrip + fraction*(maxInterRegionRoundTrip-minInterRegionRoundTrip))
}

// graph is a topology under construction. neighbors is indexed like relays.
type graph struct {
	settings    Topology
	random      *rand.Rand
	relays      []trace.Relay
	links       []trace.Link
	neighbors   [][]int
	relayByName map[string]int
	// variationRandom draws each link's loss and jitter.
	variationRandom *rand.Rand
	// sites holds the index into regionSites of each relay of a world family.
	sites         []int
	isWorldFamily bool
	// gateways is nil unless the family names its own.
	gateways []int
}

// getVariation returns setting or, if that is nil, the family's default.
func (g *graph) getVariation(setting *float64, defaultValue float64) float64 {
	if setting != nil {
		return *setting
	}
	if g.settings.Family == "regional" || !g.isWorldFamily {
		return 0
	}
	return defaultValue
}

// buildFamily returns the relays and links of settings.
func (s *Scenario) buildFamily(settings Topology) (*graph, error) {
	g := &graph{settings: settings, random: s.newRandom(topologyStream), variationRandom: s.newRandom(variationStream), relayByName: map[string]int{}}
	switch addFamily := worldFamilies[settings.Family]; {
	case addFamily != nil:
		if settings.Relays < settings.Regions {
			return nil, s.newKeyError("topology.relays", "is %d, less than topology.regions %d", settings.Relays, settings.Regions)
		}
		g.isWorldFamily = true
		addFamily(g)
	case settings.Family == "full_mesh" && settings.Relays > maxFullMeshRelays:
		return nil, s.newKeyError("topology.relays", "is %d, expected at most %d in a full mesh", settings.Relays, maxFullMeshRelays)
	case slices.Contains([]string{"full_mesh", "ring", "line", "hub", "explicit"}, settings.Family):
		g.addSimpleFamily()
	default:
		return nil, s.newKeyError("topology.family", "is %q, expected %s, ring, line, full_mesh, hub or explicit", settings.Family, strings.Join(ListWorldFamilies(), ", "))
	}
	for _, link := range settings.Links {
		delay := g.drawDelay()
		if link.DelayMS != nil {
			delay = *link.DelayMS
		}
		if link.A == "" || link.B == "" || !g.addWideAreaLink(g.ensureRelay(link.A, "main"), g.ensureRelay(link.B, "main"), delay) {
			return nil, s.newKeyError("topology.links", "link a=%q b=%q is incomplete, a self-loop or a duplicate", link.A, link.B)
		}
		added := &g.links[len(g.links)-1]
		added.Cost, added.IsBackup = trace.FromMilliseconds(link.CostMS), link.Backup
	}
	if len(g.relays) == 0 {
		return nil, s.newKeyError("topology.relays", "the topology has no relay; set topology.relays or topology.links")
	}
	return g, nil
}

// buildGraph returns the whole topology, with versions and policy.
func (s *Scenario) buildGraph() (*graph, error) {
	settings := s.Topology
	g, err := s.buildFamily(settings)
	if err != nil {
		return nil, err
	}
	if settings.EmbedIn != "" {
		if worldFamilies[settings.EmbedIn] == nil || worldFamilies[settings.Family] != nil {
			return nil, s.newKeyError("topology.embed_in", "is %q with topology.family %q; embed_in alone must be one of %s",
				settings.EmbedIn, settings.Family, strings.Join(ListWorldFamilies(), ", "))
		}
		inner, outer := g, settings
		outer.Family, outer.Links, outer.Relays, outer.Regions = settings.EmbedIn, nil, max(len(inner.relays), minEmbeddingRelays), min(settings.Regions, embeddingRegions)
		if g, err = s.buildFamily(outer); err != nil {
			return nil, err
		}
		g.embedGraph(inner)
	}
	if !settings.EdgeTransit {
		g.disableEdgeTransit()
	}
	for _, name := range settings.NoTransit {
		relay, exists := g.relayByName[name]
		if !exists {
			return nil, s.newKeyError("topology.no_transit", "relay %q is not in the topology", name)
		}
		g.relays[relay].NoTransit = true
	}
	v1Count := int(math.Round(settings.V1Share * float64(len(g.relays))))
	for rank, index := range s.newRandom(versionStream).Perm(len(g.relays)) {
		g.relays[index].Build = settings.Build
		if len(settings.Versions) > 0 {
			g.relays[index].Version = settings.Versions[index%len(settings.Versions)]
		} else if rank < v1Count {
			g.relays[index].Version = 1
		}
	}
	return g, nil
}

// ensureRelay returns the index of the relay called name, adding it to region if it is new.
func (g *graph) ensureRelay(name, region string) int {
	if _, exists := g.relayByName[name]; !exists {
		g.relayByName[name] = len(g.relays)
		g.relays = append(g.relays, trace.Relay{Name: name, Region: region, Version: 2})
		g.neighbors = append(g.neighbors, nil)
	}
	return g.relayByName[name]
}

// addLink returns false, and adds nothing, for a self-loop or a duplicate.
func (g *graph) addLink(a, b int, delayMS, jitterMS, loss float64) bool {
	if a == b || slices.Contains(g.neighbors[a], b) {
		return false
	}
	g.neighbors[a], g.neighbors[b] = append(g.neighbors[a], b), append(g.neighbors[b], a)
	g.links = append(g.links, trace.Link{A: a, B: b, LinkProperties: trace.LinkProperties{
		Delay:         trace.FromMilliseconds(delayMS * g.settings.DelayScale),
		Jitter:        trace.FromMilliseconds(jitterMS * g.settings.DelayScale),
		Loss:          loss,
		MbitPerSecond: trace.DefaultMbitPerSecond,
	}})
	return true
}

func (g *graph) addWideAreaLink(a, b int, delayMS float64) bool {
	jitterMS := g.settings.JitterMS + delayMS*g.getVariation(g.settings.JitterShare, defaultJitterShare)*g.variationRandom.Float64()
	loss := g.settings.Loss
	if spread := g.getVariation(g.settings.LossSpread, defaultLossSpread); spread > 0 {
		// The variation never turns a working link into one that does not count as working.
		loss = min(math.Round(1e4*loss*(1+spread*(2*g.variationRandom.Float64()-1)))/1e4, max(loss, check.MaxWorkingLoss))
	}
	return g.addLink(a, b, delayMS, jitterMS, loss)
}

func (g *graph) drawDelay() float64 {
	return g.settings.DelayMS + math.Round(g.random.Float64()*max(g.settings.MaxDelayMS-g.settings.DelayMS, 0))
}

func (g *graph) addSimpleFamily() {
	for relay := range g.settings.Relays {
		g.ensureRelay(fmt.Sprintf("r%d", relay), "main")
		for other := range relay {
			isLinked := g.settings.Family == "full_mesh" ||
				g.settings.Family == "hub" && other == 0 ||
				(g.settings.Family == "line" || g.settings.Family == "ring") && other == relay-1 ||
				g.settings.Family == "ring" && other == 0 && relay == g.settings.Relays-1
			if isLinked {
				g.addWideAreaLink(other, relay, g.drawDelay())
			}
		}
	}
}

// addRegions builds a ring with random chords in each region, and links gateways of different regions.
func (g *graph) addRegions() {
	regionCount := g.settings.Regions
	gateways := make([][]int, regionCount)
	for region, relays := range g.placeRelays() {
		size := len(relays)
		targetLinkCount := len(g.links) + intraRegionDegree*size/2
		g.linkRing(relays)
		for attempt := 0; len(g.links) < targetLinkCount && attempt < 100*size; attempt++ {
			g.linkRelays(selectElement(g.random, relays), selectElement(g.random, relays))
		}
		gatewayCount := min(gatewaysPerRegion, size)
		for index := range gatewayCount {
			gateways[region] = append(gateways[region], relays[index*size/gatewayCount])
		}
	}

	remoteRegions := map[int][]int{}
	canLink := func(gateway, region int) bool {
		return len(remoteRegions[gateway]) < linksPerGateway && !slices.Contains(remoteRegions[gateway], region)
	}
	linkRegions := func(regionA, regionB int) {
		a, b := selectElement(g.random, gateways[regionA]), selectElement(g.random, gateways[regionB])
		if regionA != regionB && canLink(a, regionB) && canLink(b, regionA) {
			g.linkRelays(a, b)
			remoteRegions[a], remoteRegions[b] = append(remoteRegions[a], regionB), append(remoteRegions[b], regionA)
		}
	}
	// The ring of regions guarantees a connected graph.
	for region := range regionCount {
		linkRegions(region, (region+1)%regionCount)
	}
	for range 1000 * regionCount {
		linkRegions(g.random.IntN(regionCount), g.random.IntN(regionCount))
	}
}

func (g *graph) crossesRegions(a, b int) bool { return g.relays[a].Region != g.relays[b].Region }

// isConnectedWithout reports whether the relays outside excluded can all reach each other, through relays with transit.
func (g *graph) isConnectedWithout(excluded []int) bool {
	isVisited := make([]bool, len(g.relays))
	for _, relay := range excluded {
		isVisited[relay] = true
	}
	var stack []int
	for relay := 0; relay < len(g.relays) && len(stack) == 0; relay++ {
		if !isVisited[relay] && !g.relays[relay].NoTransit {
			stack = append(stack, relay)
		}
	}
	for len(stack) > 0 {
		relay := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; !isVisited[relay] {
			if isVisited[relay] = true; !g.relays[relay].NoTransit {
				stack = append(stack, g.neighbors[relay]...)
			}
		}
	}
	return !slices.Contains(isVisited, false)
}
