package relay

import (
	"context"
	"io"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/steering"
	"github.com/relaymesh/relaymesh/internal/wire/control"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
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

// sendGoaways spreads the departures of clients. Publishers leave first, in the first half of clientTimeout. The others
// have until half a clientTimeout before the end of moveDuration. The resulting window can delay all but browsers.
func (r *Relay) sendGoaways(clients []*client, clientTimeout, moveDuration time.Duration) *moveWindow {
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
	schedule := &goawaySchedule{moves: newMoveWindow(runtime.GOMAXPROCS(0)), deadline: time.Now(), deadlineStep: maxGoawayDelay / time.Duration(len(clients)+1)}
	if clientTimeout == 0 {
		moveDuration, schedule.deadlineStep = 0, 0
	}
	window := max(clientTimeout, moveDuration) - clientTimeout/2
	publisherDelay := min(time.Duration(len(publishers))*steering.AcceptDuration, clientTimeout/2, window/2)
	schedule.addClients(publishers, 0, clientTimeout/2)
	schedule.addClients(others, publisherDelay, window-publisherDelay)
	return schedule.moves
}

// goawaySchedule gives each client a deadline for its GOAWAY, so that clients which never finish their moves stop no others.
type goawaySchedule struct {
	moves        *moveWindow
	deadline     time.Time // Of the latest client.
	deadlineStep time.Duration
}

func (s *goawaySchedule) addClients(clients []*client, delay, window time.Duration) {
	var steeredCount atomic.Uint32
	steeredCount.Store(rand.Uint32()) // Relays with few clients would otherwise all name the same destination.
	for index, c := range clients {
		s.deadline = s.deadline.Add(s.deadlineStep)
		deadline := s.deadline
		time.AfterFunc(delay+steering.GetDepartureDelay(index, len(clients), window), func() { c.requestMove(s.moves, deadline, &steeredCount) })
	}
}

// requestMove does not pace what may be a browser. Those ignore GOAWAY, so they would only prolong the drain.
func (c *client) requestMove(moves *moveWindow, deadline time.Time, steeredCount *atomic.Uint32) {
	if !c.usesRecords() && (c.conn == nil || c.listenerSession.IsWebTransport) {
		c.sendGoaway(steeredCount)
		return
	}
	ctx, cancel := context.WithDeadline(c.session.Context(), deadline)
	defer cancel()
	c.relay.mutex.Lock()
	nameCount := c.countBroadcastsLocked()
	c.relay.mutex.Unlock()
	moves.runMove(ctx, nameCount, func() io.Reader { return c.sendGoaway(steeredCount) })
}

// sendGoaway names the current destinations in turn, each with the next ones as alternatives, since it may be full or have begun to drain.
func (c *client) sendGoaway(steeredCount *atomic.Uint32) (reply io.Reader) {
	return c.protocol.sendGoaway(func() string {
		destinations := *c.relay.health.destinations.Load()
		if len(destinations) == 0 {
			return ""
		}
		firstIndex := int(steeredCount.Add(1) % uint32(len(destinations)))
		var addresses []string
		for offset := range min(len(destinations), v1.MaxGoawayAddresses) {
			addresses = append(addresses, destinations[(firstIndex+offset)%len(destinations)].Address)
		}
		return v1.FormatGoawayURL(addresses)
	})
}
