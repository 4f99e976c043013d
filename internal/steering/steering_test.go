package steering_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/steering"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

func listAddresses(destinations []control.Destination) (addresses []string) {
	for _, destination := range destinations {
		addresses = append(addresses, destination.Address)
	}
	return addresses
}

func TestClientsLeaveTheirRegionOnlyIfItHasNoDestination(t *testing.T) {
	siblings := []control.Destination{{Address: "own:1", RoundTrip: time.Millisecond}, {Address: "sibling:1", RoundTrip: 4 * time.Millisecond}}
	peers := []steering.Peer{
		{RoundTrip: 90 * time.Millisecond, Destinations: []control.Destination{{Address: "distant:1"}}},
		{RoundTrip: 2 * time.Millisecond, Destinations: siblings},
		{RoundTrip: 3 * time.Millisecond, Destinations: siblings},
		{Destinations: []control.Destination{{Address: "neighbor:1"}}},
	}
	require.Equal(t, []string{"neighbor:1", "sibling:1"}, listAddresses(steering.SelectDestinations(peers, "own:1")))
	require.Equal(t, []string{"distant:1"}, listAddresses(steering.SelectDestinations(peers[:1], "own:1")))
	require.Empty(t, steering.SelectDestinations(peers[:1], "distant:1"))
	require.Equal(t, []control.Destination{{Address: "neighbor:1", RoundTrip: time.Millisecond}}, steering.SelectNeighbors(peers))
}

func TestEachOfManyNeighborsIsListedEquallyOften(t *testing.T) {
	const neighborCount = 50
	var neighbors []control.Destination
	for index := range neighborCount {
		neighbors = append(neighbors, control.Destination{Address: fmt.Sprint("edge:", index)})
	}
	counts := map[string]int{}
	for peerID := range uint64(neighborCount) {
		for _, address := range listAddresses(steering.LimitDestinations(neighbors, peerID)) {
			counts[address]++
		}
	}
	for _, neighbor := range neighbors {
		require.Equal(t, control.MaxDestinations, counts[neighbor.Address])
	}
}

func TestDeparturesUseOnlyAsMuchOfTheWindowAsTheyNeed(t *testing.T) {
	require.Equal(t, 45*time.Millisecond, steering.GetDepartureDelay(9, 10, 3*time.Second))
	require.Equal(t, 1500*time.Millisecond, steering.GetDepartureDelay(5000, 10_000, 3*time.Second))
	require.Zero(t, steering.GetDepartureDelay(5000, 10_000, 0))
}
