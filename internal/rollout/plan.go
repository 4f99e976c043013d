// Package rollout replaces the relays of a mesh in batches, with a command of the operator.
// The planner (plan.go) and the health rules (health.go) have no I/O.
package rollout

import (
	"cmp"
	"slices"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
	"github.com/relaymesh/relaymesh/internal/source"
)

// tier is a relay's role in the mesh. An upgrade takes the tiers in ascending order, and a rollback in
// descending order, so that no gateway restarts among edges of the older build. See journal/upgrade-order.md.
type tier int

const (
	tierEdge    tier = iota
	tierBorder       // It has an external peer.
	tierGateway      // It carries transit, and has at least twice as many peers as the median relay.
)

func (t tier) String() string { return [...]string{"edge", "border", "gateway"}[t] }

// Limits bounds the size of a batch.
type Limits struct {
	// MaxBatchSize is 0 for no limit.
	MaxBatchSize int
	// MaxMoves bounds the publications of a batch of several relays, or is 0 for no limit. They are a storm of starts at
	// every relay of the mesh, and one that is not complete within their leases is a restart.
	MaxMoves int
	// MaxUnavailablePercent bounds the share of one tier that is unavailable among any relay and its peers.
	// One relay of each such group is always allowed.
	MaxUnavailablePercent int
}

// group identifies the relays of one tier among a relay and its peers. Their clients move to each other.
type group struct {
	centerName string
	tier       tier
}

// planner selects batches from one snapshot of a mesh.
type planner struct {
	relays       map[string]fleet.Relay
	connectivity fleet.Connectivity
	tiers        map[string]tier
	// uncertainNames have working links, but are not ready or did not answer, so they may or may not carry transit.
	uncertainNames                 []string
	groupSizes, unavailableCounts  map[group]int
	pairCount, guaranteedPairCount int
}

func newPlanner(relays []fleet.Relay) *planner {
	p := &planner{
		relays: fleet.IndexByName(relays), connectivity: fleet.NewConnectivity(relays),
		uncertainNames: fleet.ListSilentPeers(relays), groupSizes: map[group]int{}, unavailableCounts: map[group]int{},
	}
	p.tiers = classifyRelays(p.relays)
	for name, relay := range p.relays {
		for _, member := range p.listGroups(name) {
			if p.groupSizes[member]++; !isReady(relay) {
				p.unavailableCounts[member]++
			}
		}
		neighborNames := p.connectivity.ListNeighbors(name)
		for _, peerName := range listMeshPeers(relay) { // The loop above counts only the peers that answer and have a link.
			if peer := p.relays[peerName]; !isReady(peer) && (peer.Status == nil || !slices.Contains(neighborNames, peerName)) {
				p.groupSizes[group{name, p.tiers[peerName]}]++
				p.unavailableCounts[group{name, p.tiers[peerName]}]++
			}
		}
		if !isReady(relay) {
			p.uncertainNames = append(p.uncertainNames, name)
		}
	}
	p.pairCount, p.guaranteedPairCount = p.connectivity.CountConnectedPairs(nil), p.connectivity.CountConnectedPairs(p.uncertainNames)
	return p
}

func isReady(relay fleet.Relay) bool {
	return relay.Status != nil && relay.Status.GetState() == admin.StateReady
}

func isCordoned(relay fleet.Relay) bool {
	return relay.Status != nil && relay.Status.GetState() == admin.StateCordoned
}

// hasFailedSource reports whether relay is ready only by the earlier content of a source or a key set.
func hasFailedSource(relay fleet.Relay) bool {
	return isReady(relay) && slices.ContainsFunc(relay.Status.Sources, func(status source.Status) bool { return status.Error != "" })
}

// classifyRelays takes the peers of a silent relay to be those that list it.
func classifyRelays(relays map[string]fleet.Relay) map[string]tier {
	var peerCounts []int
	silentPeerCounts := map[string]int{}
	for _, relay := range relays {
		peerCounts = append(peerCounts, len(relay.Peers))
		for _, name := range listMeshPeers(relay) {
			if relays[name].Status == nil {
				silentPeerCounts[name]++
			}
		}
	}
	slices.Sort(peerCounts)
	isHub := func(peerCount int) bool { return peerCount >= 2*max(1, peerCounts[(len(peerCounts)-1)/2]) }
	tiers := map[string]tier{}
	for name, peerCount := range silentPeerCounts {
		if isHub(peerCount) {
			tiers[name] = tierGateway
		}
	}
	for name, relay := range relays {
		if !relay.Status.NoTransit && isHub(len(relay.Peers)) {
			tiers[name] = tierGateway
		} else if len(listExternalPeers(relay)) > 0 {
			tiers[name] = tierBorder
		}
	}
	return tiers
}

// listMeshPeers includes the peers without a link. One that has never connected has its peer address as a name.
func listMeshPeers(relay fleet.Relay) (names []string) {
	for _, peer := range relay.Peers {
		if !peer.External {
			names = append(names, cmp.Or(peer.Name, peer.Address))
		}
	}
	return names
}

func listExternalPeers(relay fleet.Relay) (names []string) {
	for _, peer := range relay.Peers {
		if peer.External {
			names = append(names, peer.Name)
		}
	}
	return names
}

func (p *planner) listGroups(name string) []group {
	groups := []group{{name, p.tiers[name]}}
	for _, neighborName := range p.connectivity.ListNeighbors(name) {
		groups = append(groups, group{neighborName, p.tiers[name]})
	}
	return groups
}

// keepsConnectivity reports whether each pair of relays that is within the hop limit stays so while names restart.
// The members of a batch stop and return in any order, so none is used for transit, and each must remain reachable.
func (p *planner) keepsConnectivity(names []string) bool {
	return p.connectivity.CountConnectedPairs(names) == p.pairCount &&
		(len(p.uncertainNames) == 0 || p.connectivity.CountConnectedPairs(slices.Concat(names, p.uncertainNames)) == p.guaranteedPairCount)
}

// findObstacle returns why the relay cannot restart even alone, or "".
func (p *planner) findObstacle(name string) string {
	if hasFailedSource(p.relays[name]) {
		return "its source fails, so it would refuse clients after a restart"
	}
	if !p.keepsConnectivity([]string{name}) {
		return "its restart would disconnect relays or exceed 16 hops"
	}
	for otherName, other := range p.relays {
		if otherName != name && isReady(other) {
			return ""
		}
	}
	if p.relays[name].Status.Counts.ClientSessions > 0 {
		return "its clients have no ready relay to move to"
	}
	return ""
}

// sortNames orders relays by tier, and then by the number of publications and sessions that their restart moves.
func (p *planner) sortNames(names []string, isRollback bool) []string {
	return slices.SortedFunc(slices.Values(names), func(a, b string) int {
		tierOrder := cmp.Compare(p.tiers[a], p.tiers[b])
		if isRollback {
			tierOrder = -tierOrder
		}
		first, second := p.relays[a].Status.Counts, p.relays[b].Status.Counts
		return cmp.Or(tierOrder, first.LocalPublications-second.LocalPublications, first.ClientSessions-second.ClientSessions, cmp.Compare(a, b))
	})
}

// selectBatch returns relays of one tier that can restart together, and to which no other of pendingNames
// can be added. Each of pendingNames must have answered. The result is empty if each of them has an obstacle.
func (p *planner) selectBatch(pendingNames []string, limits Limits, isRollback bool) (batch []string) {
	memberCounts, hasRestartingBorder := map[group]int{}, map[string]bool{}
	isFull := func(g group) bool {
		return memberCounts[g] > 0 && 100*(p.unavailableCounts[g]+memberCounts[g]+1) > limits.MaxUnavailablePercent*p.groupSizes[g]
	}
	moveCount := 0
	for _, name := range p.sortNames(pendingNames, isRollback) {
		nextMoveCount := moveCount + p.relays[name].Status.Counts.LocalPublications
		hasExcessMoves := limits.MaxMoves > 0 && nextMoveCount > limits.MaxMoves
		if len(batch) > 0 && (len(batch) == limits.MaxBatchSize || hasExcessMoves || p.tiers[name] != p.tiers[batch[0]]) {
			break
		}
		// The mesh behind an external relay is unknown, so that relay loses one link at a time.
		groups, externalNames := p.listGroups(name), listExternalPeers(p.relays[name])
		if slices.ContainsFunc(groups, isFull) || slices.ContainsFunc(externalNames, func(name string) bool { return hasRestartingBorder[name] }) {
			continue
		}
		if len(batch) == 0 && p.findObstacle(name) != "" || len(batch) > 0 && (hasFailedSource(p.relays[name]) || !p.keepsConnectivity(append(batch, name))) {
			continue
		}
		batch, moveCount = append(batch, name), nextMoveCount
		for _, member := range groups {
			memberCounts[member]++
		}
		for _, externalName := range externalNames {
			hasRestartingBorder[externalName] = true
		}
	}
	return batch
}
