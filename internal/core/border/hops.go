package border

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/chain"
)

// meshMarker precedes the sender's ID in the hop list that an external relay gets.
// A list that contains it can be verified by a table track. It is below every relay ID.
const meshMarker = 0x726d7368

// announcement is the interpretation of a hop list from an external relay.
type announcement struct {
	publication uint64
	// firstHop is the publication ID as announced. That of a foreign hint can be a later generation.
	firstHop uint64
	// relays is the chain, origin first, without meshMarker.
	relays chain.Chain
	// externalIndex is the index in relays after the last mesh relay, or 0 if there is none.
	externalIndex int
	// isAnonymous is set if the list has the hop 0.
	isAnonymous bool
}

func (a announcement) isFromMesh() bool { return a.externalIndex > 0 }

func (a announcement) hasSameHops(other announcement) bool {
	return a.firstHop == other.firstHop && slices.Equal(a.relays, other.relays)
}

// getResponderID returns the last mesh relay of the route, or 0.
func (a announcement) getResponderID() uint64 {
	if !a.isFromMesh() {
		return 0
	}
	return a.relays[a.externalIndex-1]
}

// getExternalRelays returns the relays of the route that follow the responder, or all if it has none.
func (a announcement) getExternalRelays() chain.Chain { return a.relays[a.externalIndex:] }

// parseHops interprets a hop list. The first ID, that of a foreign publisher too,
// is the publication ID, so that external relays recognize the routes that the mesh
// offers them as the same content. A publisher without an ID gets that of its relay.
func parseHops(hops []uint64) (parsed announcement, isValid bool) {
	for index, hop := range hops {
		if parsed.publication == 0 {
			parsed.publication, parsed.firstHop = hop, hop
		}
		switch {
		case hop == meshMarker:
			parsed.externalIndex = len(parsed.relays) + 1
		case hop == 0:
			parsed.isAnonymous = true
		case index > 0 || len(hops) == 1:
			parsed.relays = append(parsed.relays, hop)
		}
	}
	return parsed, len(parsed.relays) > parsed.externalIndex
}
