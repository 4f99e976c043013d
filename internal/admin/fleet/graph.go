package fleet

import (
	"cmp"
	"maps"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/chain"
)

// noPath is the hop count between relays that no working links connect.
const noPath = -1

// graph holds the working links. A relay's index is its position in names, which is sorted.
type graph struct {
	names        []string
	neighbors    [][]neighbor
	hasNoTransit []bool
}

// neighbor is the far end of a link.
type neighbor struct {
	index    int
	isBackup bool // For the broadcasts that travel to the neighbor.
}

func buildGraph(relays []Relay, links []Link) graph {
	var names []string
	for _, relay := range relays {
		if relay.Status != nil {
			names = append(names, relay.Status.Name)
		}
	}
	links = slices.DeleteFunc(slices.Clone(links), func(link Link) bool { return !link.Working })
	for _, link := range links {
		names = append(names, link.Ends[:]...)
	}
	slices.Sort(names)
	names = slices.Compact(names)
	neighbors := make([][]neighbor, len(names))
	for _, link := range links {
		first, _ := slices.BinarySearch(names, link.Ends[0])
		second, _ := slices.BinarySearch(names, link.Ends[1])
		neighbors[first] = append(neighbors[first], neighbor{second, link.Policies[1].Backup})
		neighbors[second] = append(neighbors[second], neighbor{first, link.Policies[0].Backup})
	}
	hasNoTransit := make([]bool, len(names))
	for name, relay := range IndexByName(relays) {
		index, _ := slices.BinarySearch(names, name)
		hasNoTransit[index] = relay.Status.NoTransit
	}
	return graph{names, neighbors, hasNoTransit}
}

// path is the last link of a path from some origin.
type path struct {
	hopCount    int // noPath if there is none.
	backupCount int
	last        neighbor // Its index is the relay before the destination.
}

// findPaths returns the path from origin to each relay that has the fewest hops, or with avoidsBackups the fewest
// backup links and then the fewest hops. No path has a relay whose isStopped element is true.
func (g graph) findPaths(origin int, isStopped []bool, avoidsBackups bool) []path {
	paths := slices.Repeat([]path{{hopCount: noPath}}, len(g.names))
	paths[origin].hopCount = 0
	for queue := []int{origin}; len(queue) > 0; queue = queue[1:] {
		current := queue[0]
		for _, next := range g.neighbors[current] {
			candidate := path{paths[current].hopCount + 1, paths[current].backupCount, neighbor{current, next.isBackup}}
			if avoidsBackups && next.isBackup {
				candidate.backupCount++
			}
			known := paths[next.index]
			isBetter := known.hopCount == noPath || cmp.Or(candidate.backupCount-known.backupCount, candidate.hopCount-known.hopCount) < 0
			if isBetter && !isStopped[next.index] {
				if paths[next.index] = candidate; !g.hasNoTransit[next.index] {
					queue = append(queue, next.index)
				}
			}
		}
	}
	return paths
}

// measureReachability examines every pair of relays that are not stopped.
func (g graph) measureReachability(isStopped []bool) Reachability {
	var reachability Reachability
	var widestPaths []path
	widestRank := -1
	backupUses := map[[2]string]BackupUse{}
	for origin := range g.names {
		if isStopped[origin] {
			continue
		}
		shortest, preferred := g.findPaths(origin, isStopped, false), g.findPaths(origin, isStopped, true)
		rank := 0
		for destination, shortestPath := range shortest {
			if shortestPath.hopCount != noPath {
				rank++
			}
			switch {
			case isStopped[destination]:
			case shortestPath.hopCount == noPath:
				reachability.PairsWithoutPath++
			case shortestPath.hopCount > chain.MaxHops:
				reachability.PairsOverHopLimit++
			case preferred[destination].hopCount > chain.MaxHops:
				g.countBackupUses(backupUses, shortest, origin, destination)
			default:
				g.countBackupUses(backupUses, preferred, origin, destination)
			}
			if shortestPath.hopCount > reachability.LongestPathHops {
				reachability.LongestPathHops = shortestPath.hopCount
				reachability.LongestPathEnds = []string{g.names[origin], g.names[destination]}
			}
		}
		if !g.hasNoTransit[origin] { // A relay without transit also reaches relays that cannot reach each other.
			rank += len(g.names)
		}
		if rank > widestRank {
			widestPaths, widestRank = shortest, rank
		}
	}
	reachability.PairsWithoutPath /= 2 // Both were counted in each direction.
	reachability.PairsOverHopLimit /= 2
	for index, widestPath := range widestPaths {
		if widestPath.hopCount == noPath && !isStopped[index] {
			reachability.Disconnected = append(reachability.Disconnected, g.names[index])
		}
	}
	reachability.BackupUses = slices.SortedFunc(maps.Values(backupUses), func(a, b BackupUse) int { return slices.Compare(a.Ends[:], b.Ends[:]) })
	return reachability
}

// countBackupUses adds the pair to each backup link on its path. paths start at origin.
func (g graph) countBackupUses(uses map[[2]string]BackupUse, paths []path, origin, destination int) {
	for index := destination; index != origin; index = paths[index].last.index {
		if last := paths[index].last; last.isBackup {
			ends := [2]string{g.names[last.index], g.names[index]}
			uses[ends] = BackupUse{
				Ends: ends, PairCount: uses[ends].PairCount + 1,
				FirstPair: cmp.Or(uses[ends].FirstPair, [2]string{g.names[origin], g.names[destination]}),
			}
		}
	}
}
