package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
)

// Verdict says whether every running relay can reach every other within claims.MaxHops.
type Verdict string

// Verdicts.
const (
	VerdictSafe   Verdict = "safe"
	VerdictUnsafe Verdict = "unsafe"
	// VerdictUnknown means that the known links suffice, but Report.Warnings is not empty.
	VerdictUnknown Verdict = "unknown"
)

// Link is a link that at least one relay reports.
type Link struct {
	// Ends holds two relay names. The second is an address if that peer has never connected.
	Ends     [2]string `json:"ends"`
	Protocol string    `json:"protocol"`
	// Working is true if each end that answered reports the link as up.
	Working bool `json:"working"`
	// Policies holds what each of Ends sets for the broadcasts that arrive over the link.
	Policies [2]LinkPolicy `json:"policies"`
}

// LinkPolicy has the meaning of the same fields of admin.Peer.
type LinkPolicy struct {
	Cost   time.Duration `json:"cost_ns"`
	Backup bool          `json:"backup"`
}

// BackupUse is a backup link that some relays need, because they have no other path.
// Each pair is a sender and a receiver of broadcasts, in that order.
type BackupUse struct {
	Ends      [2]string `json:"ends"`
	PairCount int       `json:"pair_count"`
	// FirstPair is the first pair of relays, in name order, whose path has the link.
	FirstPair [2]string `json:"first_pair"`
}

// Reachability describes the shortest paths over working links that pass through no relay without transit.
type Reachability struct {
	// Disconnected lists the relays outside the largest set that one relay with transit reaches.
	Disconnected      []string    `json:"disconnected,omitempty"`
	PairsWithoutPath  int         `json:"pairs_without_path"`
	PairsOverHopLimit int         `json:"pairs_over_hop_limit"`
	LongestPathHops   int         `json:"longest_path_hops"`
	LongestPathEnds   []string    `json:"longest_path_ends,omitempty"`
	BackupUses        []BackupUse `json:"backup_uses,omitempty"`
}

// Report is the state of a mesh, and the effect of stopping the relays in Stopped.
type Report struct {
	Relays  []Relay      `json:"relays"`
	Links   []Link       `json:"links"`
	Current Reachability `json:"current"`
	Stopped []string     `json:"stopped,omitempty"`
	// AfterStop is nil if Stopped is empty.
	AfterStop *Reachability `json:"after_stop,omitempty"`
	// Warnings lists the reasons why the links may not show the whole mesh.
	Warnings []string `json:"warnings,omitempty"`
	// Verdict judges AfterStop, or Current if Stopped is empty.
	Verdict Verdict `json:"verdict"`
}

// AnalyzeMesh judges the mesh without the relays in stoppedNames. It returns an
// error if no relay reports one of those names.
func AnalyzeMesh(relays []Relay, stoppedNames []string) (Report, error) {
	report := Report{Relays: relays, Links: collectLinks(relays), Stopped: stoppedNames, Warnings: collectWarnings(relays, stoppedNames)}
	mesh := buildGraph(relays, report.Links)
	isStopped := make([]bool, len(mesh.names))
	report.Current = mesh.measureReachability(isStopped)
	result := report.Current
	if len(stoppedNames) > 0 {
		for _, name := range stoppedNames {
			index, found := slices.BinarySearch(mesh.names, name)
			if !found {
				return Report{}, fmt.Errorf("no running relay is named %q (%d of %d admin addresses answered)", name, len(IndexByName(relays)), len(relays))
			}
			isStopped[index] = true
		}
		result = mesh.measureReachability(isStopped)
		report.AfterStop = &result
	}
	switch {
	case result.PairsWithoutPath > 0 || result.PairsOverHopLimit > 0:
		report.Verdict = VerdictUnsafe
	case len(report.Warnings) > 0:
		report.Verdict = VerdictUnknown
	default:
		report.Verdict = VerdictSafe
	}
	return report, nil
}

// IndexByName returns the relays that answered.
func IndexByName(relays []Relay) map[string]Relay {
	relaysByName := map[string]Relay{}
	for _, relay := range relays {
		if relay.Status != nil {
			relaysByName[relay.Status.Name] = relay
		}
	}
	return relaysByName
}

func collectLinks(relays []Relay) []Link {
	relaysByName := IndexByName(relays)
	// isUpAt is true if the relay reports an up link to peerName, or did not answer.
	isUpAt := func(relayName, peerName string) bool {
		relay, answered := relaysByName[relayName]
		return !answered || slices.ContainsFunc(relay.Peers, func(peer admin.Peer) bool {
			return peer.Name == peerName && peer.State == admin.PeerUp
		})
	}
	linksByEnds := map[[2]string]Link{}
	for name, relay := range relaysByName {
		for _, peer := range relay.Peers {
			ends := [2]string{name, peer.Address}
			if peer.Name != "" {
				ends = [2]string{min(name, peer.Name), max(name, peer.Name)}
			}
			policies := linksByEnds[ends].Policies
			policies[slices.Index(ends[:], name)] = LinkPolicy{Cost: peer.Cost, Backup: peer.Backup}
			linksByEnds[ends] = Link{
				Ends:     ends,
				Protocol: cmp.Or(peer.Protocol, linksByEnds[ends].Protocol),
				Policies: policies,
				Working:  isUpAt(ends[0], ends[1]) && isUpAt(ends[1], ends[0]),
			}
		}
	}
	links := slices.AppendSeq([]Link{}, maps.Values(linksByEnds))
	slices.SortFunc(links, func(a, b Link) int { return slices.Compare(a.Ends[:], b.Ends[:]) })
	return links
}

func collectWarnings(relays []Relay, stoppedNames []string) []string {
	relaysByName := IndexByName(relays)
	var warnings []string
	for _, relay := range relays {
		if relay.Status == nil {
			warnings = append(warnings, fmt.Sprintf("%s did not answer: %s", relay.Address, relay.Error))
			continue
		}
		name := relay.Status.Name
		if other := relaysByName[name]; relay.IsOtherProcess(other) {
			warnings = append(warnings, fmt.Sprintf("%s and %s both report the name %s", relay.Address, other.Address, name))
		}
		if relay.Status.GetState() != admin.StateReady && !slices.Contains(stoppedNames, name) {
			warnings = append(warnings, fmt.Sprintf("%s is %s", name, relay.Status.GetState()))
		}
		for _, peer := range relay.Peers {
			// An external relay has no admin server that could be listed.
			if _, answered := relaysByName[peer.Name]; !answered && !peer.External && peer.HasSession() {
				warnings = append(warnings, fmt.Sprintf("%s is a peer in the mesh, but no admin address answered for it", peer.Name))
			}
		}
	}
	slices.Sort(warnings)
	return slices.Compact(warnings)
}
