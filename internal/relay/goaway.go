package relay

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/steering"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// updateDestinationsLocked tells the peers where their drains may send clients: to this relay
// while it is ready, or to its ready peers if it has no public-address. It runs at each tick.
func (r *Relay) updateDestinationsLocked() {
	var offered []control.Destination
	if r.health.publicAddress == "" {
		offered = steering.SelectNeighbors(r.listPeerDestinationsLocked())
	} else if r.getStateLocked() == admin.StateReady {
		offered = []control.Destination{{Address: r.health.publicAddress}}
	}
	for _, p := range r.peers {
		if p.link.GetPeer() != nil {
			p.link.SetDestinations(steering.LimitDestinations(offered, p.id))
		}
	}
	if r.health.isStopping {
		r.health.destinations.Store(new(r.selectDestinationsLocked()))
	}
}

func (r *Relay) listPeerDestinationsLocked() (peers []steering.Peer) {
	for _, p := range r.peers {
		if destinations := p.link.GetDestinations(); len(destinations) > 0 && p.getStateLocked() == admin.PeerUp {
			peers = append(peers, steering.Peer{RoundTrip: p.peerSession.GetMinRoundTrip(), Destinations: destinations})
		}
	}
	return peers
}

func (r *Relay) selectDestinationsLocked() []control.Destination {
	return steering.SelectDestinations(r.listPeerDestinationsLocked(), r.health.publicAddress)
}

// sendGoaways spreads the departures of clients. Publishers leave in the first half of clientTimeout,
// after which the routes are handed over. The others have until half a clientTimeout before the end of moveDuration.
func (r *Relay) sendGoaways(clients []*client, clientTimeout, moveDuration time.Duration) {
	var publishers, others []*client
	r.lockAndAdvance()
	r.updateDestinationsLocked() // The other relays of a batch begin to drain at the same time.
	for _, c := range clients {
		if _, isPublisher := r.publishingClients[c]; isPublisher {
			publishers = append(publishers, c)
		} else {
			others = append(others, c)
		}
	}
	r.unlockAndRun()
	scheduleGoaways(publishers, clientTimeout/2)
	if clientTimeout == 0 {
		moveDuration = 0
	}
	scheduleGoaways(others, max(clientTimeout, moveDuration)-clientTimeout/2)
}

func scheduleGoaways(clients []*client, window time.Duration) {
	var steeredCount atomic.Uint32
	steeredCount.Store(rand.Uint32()) // Relays with few clients would otherwise all name the same destination.
	for index, c := range clients {
		time.AfterFunc(steering.GetDepartureDelay(index, len(clients), window), func() { c.sendGoaway(&steeredCount) })
	}
}

// sendGoaway names the current destinations in turn.
func (c *client) sendGoaway(steeredCount *atomic.Uint32) {
	c.protocol.sendGoaway(func() string {
		destinations := *c.relay.health.destinations.Load()
		if len(destinations) == 0 {
			return ""
		}
		return "//" + destinations[steeredCount.Add(1)%uint32(len(destinations))].Address
	})
}
