package rollout

import (
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
)

// minTablePercent allows for the starts and ends between the queries of two relays.
const minTablePercent = 95

// Build is what a relay runs. As an expectation, an empty field matches any value.
type Build struct {
	Version  string `json:"version,omitempty"`
	Protocol string `json:"protocol,omitempty"`
}

func getBuild(status *admin.Status) Build { return Build{status.Version, status.Protocol} }

// findMismatch returns how actual differs from the expectation b, or "".
func (b Build) findMismatch(actual Build) string {
	switch {
	case b.Version != "" && b.Version != actual.Version:
		return fmt.Sprintf("runs version %q, expected %q", actual.Version, b.Version)
	case b.Protocol != "" && b.Protocol != actual.Protocol:
		return fmt.Sprintf("runs protocol %q, expected %q", actual.Protocol, b.Protocol)
	}
	return ""
}

// observation is what is known of one process of a relay.
type observation struct {
	Build
	Address string `json:"address"`
	// Time is when the answer that had Uptime had arrived, at the latest.
	Time   time.Time     `json:"time"`
	Uptime time.Duration `json:"uptime_ns"`
	links
	BroadcastCount int `json:"broadcasts"`
}

// links are the working links of one process.
type links struct {
	NeighborNames []string `json:"neighbors"`
	// DialedNames are the neighbors that its settings name, as far as they have not dialed first.
	DialedNames []string `json:"dialed,omitempty"`
}

// snapshot is the mesh as the queries between startTime and endTime showed it.
type snapshot struct {
	*planner
	startTime, endTime time.Time
	silentNames        []string
	// answers has one element for each admin address.
	answers []fleet.Relay
}

func newSnapshot(relays []fleet.Relay, startTime, endTime time.Time) snapshot {
	return snapshot{newPlanner(relays), startTime, endTime, fleet.ListSilentPeers(relays), relays}
}

// observeRelay requires that the relay has answered.
func (s snapshot) observeRelay(name string) *observation {
	relay := s.relays[name]
	observed := &observation{
		Build: getBuild(relay.Status), Address: relay.Address, Time: s.endTime, Uptime: relay.Status.Uptime,
		links: links{NeighborNames: s.connectivity.ListNeighbors(name)}, BroadcastCount: relay.Status.Counts.AnnouncedBroadcasts,
	}
	for _, peer := range relay.Peers {
		if peer.Dialer && peer.State == admin.PeerUp && !relay.Status.DiscoversPeers {
			observed.DialedNames = append(observed.DialedNames, peer.Name)
		}
	}
	return observed
}

// isSameProcess reports whether status, which was requested at queryTime or later, is of the observed process.
// Two builds may report one version, so only the uptime shows a restart. The margin covers the drift of the two clocks.
func (o *observation) isSameProcess(status *admin.Status, queryTime time.Time) bool {
	expectedUptime := o.Uptime + queryTime.Sub(o.Time)
	return status.Uptime >= expectedUptime-expectedUptime/1000
}

// describeState returns why relay is not ready, or "".
func describeState(relay fleet.Relay) string {
	switch {
	case relay.Status == nil:
		return "does not answer"
	case !isReady(relay):
		return fmt.Sprintf("has the state %q", relay.Status.GetState())
	}
	return ""
}

// findProcessProblem returns why relay is not a ready successor of previous with the expected build, or "".
func findProcessProblem(relay fleet.Relay, queryTime time.Time, previous *observation, expected Build) string {
	if relay.Status != nil && previous.isSameProcess(relay.Status, queryTime) {
		return "has not restarted"
	}
	if problem := describeState(relay); problem != "" {
		return problem
	}
	return expected.findMismatch(getBuild(relay.Status))
}

// findReplacementProblem also requires the links that previous had to relays that still run, and their table.
// A relay of 7e914c8 reports that it is ready before it has that.
func (s snapshot) findReplacementProblem(name string, previous *observation, expected Build) string {
	relay := s.relays[name]
	if problem := findProcessProblem(relay, s.startTime, previous, expected); problem != "" {
		return problem
	}
	neighborNames, expectedCount, hadReadyNeighbor := s.connectivity.ListNeighbors(name), previous.BroadcastCount, false
	for _, neighborName := range previous.NeighborNames {
		neighbor := s.relays[neighborName]
		isRunning := neighbor.Status != nil && neighbor.Status.GetState() != admin.StateDraining
		isExpected := isRunning && isLinkConfigured(relay, neighbor, previous) || slices.Contains(listExternalPeers(relay), neighborName)
		if isExpected && !slices.Contains(neighborNames, neighborName) {
			return fmt.Sprintf("has no working link to %q", neighborName)
		}
		if isReady(neighbor) {
			expectedCount, hadReadyNeighbor = min(expectedCount, neighbor.Status.Counts.AnnouncedBroadcasts), true
		}
	}
	if hadReadyNeighbor && len(neighborNames) == 0 { // The addresses of a DNS name may change, but one of them must work.
		return "has no working link"
	}
	hasReadyNeighbor := slices.ContainsFunc(neighborNames, func(name string) bool { return isReady(s.relays[name]) })
	if count := relay.Status.Counts.AnnouncedBroadcasts; hasReadyNeighbor && 100*count < minTablePercent*expectedCount {
		return fmt.Sprintf("announces %d broadcasts, expected %d", count, expectedCount)
	}
	return ""
}

// isLinkConfigured reports whether either end should restore a link that previous had. One that
// was dialed to replace another address of a DNS name ends with its process, and nobody lists it then.
func isLinkConfigured(successor, neighbor fleet.Relay, previous *observation) bool {
	return slices.Contains(previous.DialedNames, neighbor.Status.Name) && !successor.Status.DiscoversPeers ||
		slices.ContainsFunc(successor.Peers, func(peer admin.Peer) bool { return peer.Name == neighbor.Status.Name }) ||
		slices.ContainsFunc(neighbor.Peers, func(peer admin.Peer) bool { return peer.Name == successor.Status.Name && peer.Dialer })
}

// isOutOfMesh reports whether an answering neighbor of the earlier process shows that the silent relay name has no link.
func (s snapshot) isOutOfMesh(name string, earlier *observation) bool {
	hasWitness := slices.ContainsFunc(earlier.NeighborNames, func(name string) bool { return s.relays[name].Status != nil })
	return len(s.connectivity.ListNeighbors(name)) == 0 && (hasWitness || len(earlier.NeighborNames) == 0)
}

// listUnqueriedPeers returns the peer addresses for which no relay knows a name, and on whose host no admin address was tried.
func (s snapshot) listUnqueriedPeers() (addresses []string) {
	isKnown := map[string]bool{} // By peer address, and by host of an admin address.
	for _, answer := range s.answers {
		host, _, _ := net.SplitHostPort(answer.Address)
		isKnown[host] = true
		for _, peer := range answer.Peers {
			isKnown[peer.Address] = isKnown[peer.Address] || peer.Name != ""
		}
	}
	for _, address := range s.silentNames {
		if host, _, err := net.SplitHostPort(address); err == nil && !isKnown[address] && !isKnown[host] {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// hasClosedPort reports whether the host of an admin address has answered that nothing listens there.
func (s snapshot) hasClosedPort(address string) bool {
	return slices.ContainsFunc(s.answers, func(answer fleet.Relay) bool { return answer.Address == address && answer.IsRefused })
}

// findEarlyProblem returns what has gone wrong with a relay that awaits its replacement, or "". A supervisor restarts a crashed one between two snapshots.
func (s snapshot) findEarlyProblem(name string, ready *observation) string {
	if relay := s.relays[name]; isReady(relay) && !ready.isSameProcess(relay.Status, s.startTime) {
		return "has restarted"
	}
	return describeState(s.relays[name])
}

// findRegression returns what has gone wrong with the replaced relay since verified, or "".
func (s snapshot) findRegression(name string, verified *observation) string {
	relay := s.relays[name]
	switch {
	case relay.Status != nil && !verified.isSameProcess(relay.Status, s.startTime):
		return "has restarted again"
	case isCordoned(relay):
		return ""
	}
	return describeState(relay)
}
