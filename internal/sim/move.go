package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

const (
	// movingPublishersLabel is the label of a mark with which publishers have hop IDs, and move when they lose
	// their relay and at random. An unpublish event then refers to the client that was started at its relay.
	movingPublishersLabel = "moving-publishers"
	// timelyMovesLabel is the label of a mark which says that each move can reach all relays within the lease.
	timelyMovesLabel = "timely-moves"
	// movingTablesLabel is the label of a mark with which the clients that start together at one relay move together, like the names of one session.
	movingTablesLabel = "moving-tables"
	// reconnectLabel is the label of a mark at which each moving client replaces its session by another at the same relay.
	reconnectLabel = "reconnect"
)

const (
	// sessionOverlap is how long the Go package keeps a working session after its move.
	sessionOverlap = 3 * time.Second
	// maxMoveDelay bounds the time in which a client notices the loss of its relay and connects again.
	maxMoveDelay    = 2 * time.Second
	maxMoveInterval = 20 * time.Second
	// maxRingDelay bounds the paths of a schedule with timelyMovesLabel.
	maxRingDelay = 400 * time.Millisecond
	// tableMoveProbability is that of a table to move without a fault too.
	tableMoveProbability = 0.3
)

// KindMove is a restart that only the move of a publisher explains.
const KindMove check.Kind = "move"

type clientKey struct {
	relay int
	name  string
}

// moves is the state of a simulation with movingPublishersLabel.
type moves struct {
	movingClients   map[clientKey]*movingClient // Nil without that label.
	moveRandom      random
	hasTimelyMoves  bool
	lastChanges     map[string]time.Duration // When a client last started or ended each name.
	hasMovingTables bool
	// namesByID has what the current build has minted, by relay ID and publication ID.
	namesByID map[[2]uint64]string
}

// movingClient is one run of a publisher. Each of its sessions is a publisher.
type movingClient struct {
	simulation    *simulation
	source        random
	startedAt     time.Duration
	name          string
	hopID         uint64
	hasOneAddress bool
	hasLeft       bool
	sessions      []*publisher // Oldest first.
	run           publication  // It has the publishers of all of its IDs.
}

func newMoves(seed uint64, schedule *trace.Trace) (m moves) {
	if hasMark(schedule, movingPublishersLabel) {
		m = moves{
			movingClients: map[clientKey]*movingClient{}, moveRandom: newRandom(seed, "moves"), hasTimelyMoves: hasMark(schedule, timelyMovesLabel) && !hasRelease03(schedule),
			lastChanges: map[string]time.Duration{}, hasMovingTables: hasMark(schedule, movingTablesLabel), namesByID: map[[2]uint64]string{},
		}
	}
	return m
}

// applyClientEvent is applyEvent for the publish and unpublish events of moving clients.
func (s *simulation) applyClientEvent(event *trace.Event) {
	key, p := clientKey{event.Relay, event.Name}, s.relays[event.Relay].latest
	if previous := s.movingClients[key]; previous != nil {
		previous.endRun(event.Silent)
	}
	if event.Type != trace.Publish {
		return
	}
	if replaced := p.publishers[event.Name]; replaced != nil {
		replaced.client.endRun(false)
	}
	s.recordEvent(*event)
	if p.hasExited || p.isDraining { // The order of the publish events defines the indexes of names.
		s.recordEvent(trace.Event{Type: trace.Unpublish, Time: s.now, Relay: event.Relay, Name: event.Name})
		return
	}
	source := s.moveRandom
	if s.hasMovingTables {
		source = newRandom(s.seed, fmt.Sprint("table", event.Relay, s.now))
	}
	c := &movingClient{simulation: s, source: source, startedAt: s.now, name: event.Name, hopID: 1 + source.Uint64N(1<<52), hasOneAddress: source.drawBool(0.3)}
	s.movingClients[key], s.lastChanges[event.Name] = c, s.now
	c.addSession(p)
	if !s.hasMovingTables || source.drawBool(tableMoveProbability) {
		c.scheduleStep(source.drawDuration(0, maxMoveInterval), c.moveInGoodOrder)
	}
}

func (c *movingClient) scheduleStep(delay time.Duration, runStep func()) {
	c.simulation.queue.pushEvent(c.simulation.now+delay, event{kind: eventPublish, target: &callback{func() {
		if !c.hasLeft {
			runStep()
		}
	}}})
}

func (c *movingClient) addSession(p *process) {
	p.addPublisher(c.name)
	p.publishers[c.name].client, c.sessions = c, append(c.sessions, p.publishers[c.name])
}

func (c *movingClient) getLatestSession() *publisher { return c.sessions[len(c.sessions)-1] }

func (p *publisher) isConnected() bool { return p.process.publishers[p.name] == p }

// listNextRelays returns those that accept the client. The checker allows a relay one publisher of a name.
func (c *movingClient) listNextRelays() []*relay {
	s := c.simulation
	return slices.DeleteFunc(slices.Clone(s.relays), func(r *relay) bool {
		p, first := r.latest, s.movingClients[clientKey{r.index, c.name}]
		isExcluded := first != c && (c.hasOneAddress || first != nil && first.hasOneAddress)
		return p.hasExited || p.isDraining || p.isPaused || p.publishers[c.name] != nil || isExcluded
	})
}

// wouldExcludeAnother reports whether a move would take a relay that another client of the name needs in order to return within its lease.
func (c *movingClient) wouldExcludeAnother() bool {
	s, disconnectedCount := c.simulation, 0
	for _, r := range s.relays {
		if other := s.movingClients[clientKey{r.index, c.name}]; other != nil && !other.hasLeft && !other.hasOneAddress && !other.getLatestSession().isConnected() {
			disconnectedCount++
		}
	}
	return s.hasTimelyMoves && len(c.listNextRelays()) <= disconnectedCount
}

// connectToNextRelay reports whether a relay has accepted the client.
func (c *movingClient) connectToNextRelay() bool {
	s, candidates := c.simulation, c.listNextRelays()
	if len(candidates) == 0 {
		return false
	}
	next := drawElement(c.source, candidates...)
	arrival := trace.Event{Type: trace.Publish, Time: s.now, Relay: next.index, Name: c.name}
	if s.recordEvent(arrival); s.options.Log != nil {
		s.logEvent(&arrival)
	}
	c.addSession(next.latest)
	return true
}

// moveInGoodOrder stands for the GOAWAY of a long drain.
func (c *movingClient) moveInGoodOrder() {
	s, previous := c.simulation, c.getLatestSession()
	if s.now >= s.epilogueAt {
		return
	}
	if previous.isConnected() && !c.wouldExcludeAnother() && c.connectToNextRelay() {
		c.retireSession(previous)
	}
	c.scheduleStep(c.source.drawDuration(0, drawElement(c.source, time.Second, maxMoveInterval)), c.moveInGoodOrder)
}

// retireSession closes previous once the latest session has had its overlap, and is still connected.
func (c *movingClient) retireSession(previous *publisher) {
	next := c.getLatestSession()
	c.scheduleStep(sessionOverlap, func() {
		if next.isConnected() && !next.process.hasExited {
			c.closeSession(previous, false)
		} else if previous.isConnected() && c.simulation.now < c.simulation.epilogueAt {
			c.retireSession(previous)
		}
	})
}

func (s *simulation) reconnectClients() {
	for _, r := range s.relays {
		for _, name := range slices.Sorted(maps.Keys(r.latest.publishers)) {
			if session := r.latest.publishers[name]; session == session.client.getLatestSession() {
				s.recordEvent(trace.Event{Type: trace.Publish, Time: s.now, Relay: r.index, Name: name})
				session.client.addSession(r.latest)
			}
		}
	}
}

// notifyMovingClients precedes the drain or the exit of p.
func (p *process) notifyMovingClients() {
	if p.simulation.movingClients != nil {
		for _, name := range slices.Sorted(maps.Keys(p.publishers)) {
			p.publishers[name].client.handleLostSession(p.publishers[name])
		}
	}
}

// registerReplacedIDs follows each round, in which an origin can give a publication a new ID to keep its rank.
func (p *process) registerReplacedIDs() {
	table, hasTable := p.getPublisherTable()
	if !hasTable || p.simulation.movingClients == nil {
		return
	}
	previousCount := p.recordCount
	if p.recordCount = table.countRecords(); p.recordCount == previousCount && p.simulation.hasMovingTables && !p.isTickDue { // Most rounds of a large table only read a ping.
		return
	}
	for _, session := range p.sessions {
		if session.handle == nil || table.hasPublication(session.publicationID) {
			continue
		}
		for _, state := range p.core.inspectName([]byte(session.name)) {
			if !state.isEnded && table.hasPublication(state.id) && table.findOwner(state.id) == session {
				p.simulation.registerID(session, state.id)
			}
		}
	}
}

func (p *publisher) getHopID() uint64 {
	if p.client == nil {
		return 0
	}
	return p.client.hopID
}

func (c *movingClient) handleLostSession(lost *publisher) {
	var reconnect func()
	reconnect = func() {
		if c.getLatestSession() == lost && !c.connectToNextRelay() {
			c.scheduleStep(maxReconnectDelay, reconnect)
		}
	}
	c.scheduleStep(c.source.drawDuration(0, drawElement(c.source, maxReconnectDelay, maxMoveDelay)), reconnect)
}

func (c *movingClient) closeSession(session *publisher, isSilent bool) {
	if s, p := c.simulation, session.process; session.isConnected() {
		s.recordEvent(trace.Event{Type: trace.Unpublish, Time: s.now, Relay: p.index, Name: c.name, Silent: isSilent})
		p.removePublisher(c.name, isSilent)
	}
}

func (c *movingClient) endRun(isSilent bool) {
	if !c.hasLeft {
		c.hasLeft, c.simulation.lastChanges[c.name] = true, c.simulation.now
	}
	for _, session := range c.sessions {
		c.closeSession(session, isSilent)
	}
}

// checkMove judges an end of name. A relay that drains gets no new claims. One that has just started
// lacks the publications of its previous process, so it may first show a standby, or a session that is about to close.
func (o *observer) checkMove(name string) {
	p, s := o.process, o.process.simulation
	if !s.hasTimelyMoves || p.isDraining || s.now-s.lastChanges[name] <= recoveryDuration {
		return
	}
	if s.now-p.startedAt > check.StaleLimit || s.countSessionsSince(name, p.startedAt) == 1 && s.hasConnectedSession(name) {
		s.reportViolation(KindMove, "%s ends %q, whose publishers have only moved since %v", p.name, name, s.lastChanges[name])
	}
}

func (s *simulation) countSessionsSince(name string, since time.Duration) (count int) {
	for _, c := range s.movingClients {
		for _, session := range c.sessions {
			if c.name == name && session.leftAt > since {
				count++
			}
		}
	}
	return count
}

func (s *simulation) hasConnectedSession(name string) bool {
	return slices.ContainsFunc(s.relays, func(r *relay) bool { return r.latest.publishers[name] != nil })
}
