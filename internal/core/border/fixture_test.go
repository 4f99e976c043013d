package border

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const externalID, publisherID = 77, 9

var foreignHops = []uint64{publisherID, externalID}

// fixture is a link whose external relay the test scripts. It implements Transport.
type fixture struct {
	*Link
	mesh    *nodetest.Mesh
	relay   *nodetest.Relay
	queries []*Query
	tracks  []*TableTrack
	probes  []*Probe
	// cutAt is the last acknowledgement.
	cutAt timing.Time
}

func newFixture(t *testing.T) *fixture {
	m := nodetest.NewMesh(t, 1)
	m.AdvanceTime(timing.Lease)
	return addFixture(m, 0)
}

func addFixture(m *nodetest.Mesh, relayIndex int) *fixture {
	f := &fixture{mesh: m, relay: m.Relays[relayIndex], cutAt: timing.Infinity}
	f.Link = New(Config{
		Peer: claims.PeerConfig{ID: externalID, Owner: f}, Table: f.relay.Table, Announcer: f.relay.Announcer,
		Transport: f, IdleTimeout: maxShortIdleTimeout, MaxAnnouncements: math.MaxInt32,
	})
	return f
}

func (f *fixture) OpenQuery(q *Query) func() { f.queries = append(f.queries, q); return func() {} }
func (f *fixture) OpenTableTrack(t *TableTrack) func() {
	f.tracks = append(f.tracks, t)
	return func() {}
}
func (f *fixture) OpenProbe(p *Probe) func()           { f.probes = append(f.probes, p); return func() {} }
func (f *fixture) GetLastAcknowledgement() timing.Time { return min(f.mesh.Now, f.cutAt) }
func (*fixture) WakeExports()                          {}

func newMessage(name string, hops []uint64) v1.Announce {
	return v1.Announce{Active: hops != nil, Suffix: []byte(name), Hops: hops}
}

// announceNames ends names if hops is nil.
func (f *fixture) announceNames(hops []uint64, names ...string) {
	for _, name := range names {
		f.HandleAnnounce(newMessage(name, hops))
	}
	f.runUntilIdle()
}

func (f *fixture) runUntilIdle() {
	f.Run()
	f.mesh.RunUntilIdle()
}

// advanceTime calls answerRequests, unless it is nil, at each poll.
func (f *fixture) advanceTime(duration time.Duration, answerRequests func()) {
	for range duration / PollInterval {
		f.mesh.AdvanceTime(PollInterval)
		if f.runUntilIdle(); answerRequests != nil {
			answerRequests()
			f.runUntilIdle()
		}
	}
}

// offerNames returns a function that answers all requests as an external relay does that has a live publisher of names on hops.
func (f *fixture) offerNames(hops []uint64, names ...string) func() {
	return func() {
		for ; len(f.probes) > 0; f.probes = f.probes[1:] {
			f.probes[0].HandleEnd(true)
		}
		for ; len(f.queries) > 0; f.queries = f.queries[1:] {
			switch q := f.queries[0]; {
			case q.Request.Prefix == "":
				for _, name := range names {
					q.HandleAnnounce(newMessage(name, hops))
				}
			case slices.Contains(names, q.Request.Prefix):
				q.HandleAnnounce(newMessage("", hops))
			}
		}
	}
}

func (f *fixture) startNames(hops []uint64, names ...string) {
	f.announceNames(hops, names...)
	f.advanceTime(time.Second, f.offerNames(hops, names...))
}

// takeNextQuery advances the time to the next round.
func (f *fixture) takeNextQuery() *Query {
	for len(f.queries) == 0 {
		f.advanceTime(PollInterval, nil)
	}
	q := f.queries[0]
	f.queries = f.queries[1:]
	return q
}
