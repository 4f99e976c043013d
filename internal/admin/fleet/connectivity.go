package fleet

import (
	"math/bits"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/chain"
)

// Connectivity answers repeated questions about the working links of one snapshot of a mesh.
type Connectivity struct{ graph graph }

// NewConnectivity returns the Connectivity of relays and of the peers to which they have working links.
func NewConnectivity(relays []Relay) Connectivity {
	return Connectivity{buildGraph(relays, collectLinks(relays))}
}

// ListNeighbors returns the far ends of the working links of the relay name.
func (c Connectivity) ListNeighbors(name string) (names []string) {
	if index, found := slices.BinarySearch(c.graph.names, name); found {
		for _, next := range c.graph.neighbors[index] {
			names = append(names, c.graph.names[next.index])
		}
	}
	return names
}

// CountConnectedPairs returns the number of pairs of relays that are at most chain.MaxHops apart
// if the relays in noTransitNames carry no transit either. Those still count as ends of pairs.
func (c Connectivity) CountConnectedPairs(noTransitNames []string) int {
	relayCount := len(c.graph.names)
	hasNoTransit := slices.Clone(c.graph.hasNoTransit)
	for _, name := range noTransitNames {
		if index, found := slices.BinarySearch(c.graph.names, name); found {
			hasNoTransit[index] = true
		}
	}
	// A row has one bit for each origin, so that one pass over the links extends the paths of all origins by a hop.
	wordCount := (relayCount + 63) / 64
	getRow := func(matrix []uint64, index int) []uint64 { return matrix[index*wordCount:][:wordCount] }
	received := make([]uint64, relayCount*wordCount)
	for index := range relayCount {
		getRow(received, index)[index/64] = 1 << (index % 64)
	}
	exported := slices.Clone(received)
	for hopCount, hasChanged := 0, true; hopCount < chain.MaxHops && hasChanged; hopCount++ {
		for index, neighbors := range c.graph.neighbors {
			row := getRow(received, index)
			for _, next := range neighbors {
				for wordIndex, word := range getRow(exported, next.index) {
					row[wordIndex] |= word
				}
			}
		}
		hasChanged = false
		for index := range relayCount {
			if !hasNoTransit[index] && !slices.Equal(getRow(exported, index), getRow(received, index)) {
				hasChanged = true
				copy(getRow(exported, index), getRow(received, index))
			}
		}
	}
	bitCount := 0
	for _, word := range received {
		bitCount += bits.OnesCount64(word)
	}
	return (bitCount - relayCount) / 2
}
