// Package steering decides where and when a draining relay sends its clients. It has no I/O.
package steering

import (
	"cmp"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/wire/control"
)

const (
	// regionRoundTrip is how much farther than the nearest destination another may be, which keeps clients in their region.
	regionRoundTrip = 20 * time.Millisecond
	// AcceptDuration is what a busy relay of one core needs to accept a client.
	AcceptDuration = 5 * time.Millisecond
)

// Peer is the list of destinations of one working link.
type Peer struct {
	RoundTrip    time.Duration
	Destinations []control.Destination
}

// SelectDestinations returns the nearest destinations that peers list, sorted by address.
// ownAddress is not among them: if several relays state it, it is that of a load balancer.
func SelectDestinations(peers []Peer, ownAddress string) []control.Destination {
	return selectNearest(peers, func(destination control.Destination) bool { return destination.Address != ownAddress })
}

// SelectNeighbors is SelectDestinations for only those peers that list themselves. A relay that takes no
// clients passes these on, so that the edges of a gateway learn of each other, and no entry travels further.
func SelectNeighbors(peers []Peer) []control.Destination {
	return selectNearest(peers, func(destination control.Destination) bool { return destination.RoundTrip == 0 })
}

func selectNearest(peers []Peer, isCandidate func(control.Destination) bool) (selected []control.Destination) {
	for _, peer := range peers {
		for _, destination := range peer.Destinations {
			if isCandidate(destination) {
				destination.RoundTrip += peer.RoundTrip.Truncate(time.Millisecond) + time.Millisecond
				selected = append(selected, destination)
			}
		}
	}
	if len(selected) == 0 {
		return nil
	}
	compareRoundTrips := func(a, b control.Destination) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) }
	maxRoundTrip := slices.MinFunc(selected, compareRoundTrips).RoundTrip + regionRoundTrip
	selected = slices.DeleteFunc(selected, func(destination control.Destination) bool { return destination.RoundTrip > maxRoundTrip })
	slices.SortFunc(selected, func(a, b control.Destination) int {
		return cmp.Or(cmp.Compare(a.Address, b.Address), compareRoundTrips(a, b))
	})
	return slices.CompactFunc(selected, func(a, b control.Destination) bool { return a.Address == b.Address })
}

// LimitDestinations returns as many of destinations as one frame holds. They differ by peerID, so that all get clients.
func LimitDestinations(destinations []control.Destination, peerID uint64) []control.Destination {
	if len(destinations) <= control.MaxDestinations {
		return destinations
	}
	limited := make([]control.Destination, control.MaxDestinations)
	for index := range limited {
		limited[index] = destinations[(peerID+uint64(index))%uint64(len(destinations))]
	}
	return limited
}

// GetDepartureDelay returns when the client at index, of clientCount, is asked to leave. The delays are evenly spaced within window.
func GetDepartureDelay(index, clientCount int, window time.Duration) time.Duration {
	return time.Duration(index) * min(AcceptDuration, window/time.Duration(clientCount))
}
