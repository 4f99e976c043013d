package external

import (
	"slices"
)

// meshMarker precedes the sender's ID in the hop list that an external relay gets.
// A list that contains it can be verified by a proof track. It is below every relay ID.
const meshMarker = 0x726d7368

// announcement is the interpretation of a hop list from an external relay.
type announcement struct {
	publication uint64
	// firstHop is the publication ID as announced. That of a foreign hint can be a later generation.
	firstHop uint64
	// relays is the chain, origin first, without meshMarker.
	relays []uint64
	// externalIndex is the index in relays after the last mesh relay, or 0 if there is none.
	externalIndex int
}

func (a announcement) isFromMesh() bool { return a.externalIndex > 0 }

func (a announcement) hasSameHops(other announcement) bool {
	return a.firstHop == other.firstHop && slices.Equal(a.relays, other.relays)
}

// getResponderID returns the last mesh relay of a route from the mesh.
func (a announcement) getResponderID() uint64 { return a.relays[a.externalIndex-1] }

func (a announcement) leadsTo(responderID uint64) bool {
	return a.isFromMesh() && a.getResponderID() == responderID
}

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
		case hop != 0 && (index > 0 || len(hops) == 1):
			parsed.relays = append(parsed.relays, hop)
		}
	}
	return parsed, len(parsed.relays) > parsed.externalIndex
}

// completeChain returns the whole chain, given the part that ends with the responder.
// An external relay may serve a subscription from another route than it has announced.
// The relays between it and the responder are then unknown, and assumed to be none.
func (a announcement) completeChain(responderChain []uint64) []uint64 {
	externalRelays := a.relays[a.externalIndex:]
	if !a.leadsTo(responderChain[len(responderChain)-1]) {
		externalRelays = externalRelays[len(externalRelays)-1:]
	}
	return slices.Concat(responderChain, externalRelays)
}
