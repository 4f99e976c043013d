package lease_test

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/field"
)

const originID = 1

type members = map[uint64]lease.State

// relay is a table, with what its listener has been told about the sets of originID.
type relay struct {
	*lease.Table
	set             *lease.Set // The latest.
	members         members
	isAwaitingStamp bool
}

func newRelay(clock *timing.Clock, relayID, incarnation uint64, isTransit bool) *relay {
	r := &relay{members: members{}}
	r.Table = lease.NewTable(clock, r, relayID, incarnation, isTransit)
	return r
}

func (r *relay) HandleNewSet(set *lease.Set) {
	if set.OriginID == originID {
		r.set = set
	}
}

func (*relay) PrefetchOwner(*lease.Set) {}

func (r *relay) HandleMemberChange(_ *lease.Set, member *lease.Member) {
	id, state := member.ID, member.State
	if r.members[id] = state; state == lease.Left {
		delete(r.members, id)
	}
}

func (r *relay) HandleRenewal(*lease.Set) {}

func (r *relay) HandleDoubtedMember(*lease.Set, *lease.Member) {}

func (r *relay) HandleExpediteRequest(*lease.Set, bool) {}

func (r *relay) IsAwaitingStamp(*lease.Set) bool { return r.isAwaitingStamp }

func (*relay) HandleOutranked(_, _ uint64) {}

func (*relay) HandleRank(uint64, lease.Rank) {}

func (r *relay) IsSetNeeded(*lease.Set) bool { return false }

func (r *relay) HandleRemovedSet(*lease.Set) { clear(r.members) }

func (r *relay) getHeardAt() timing.Time { return r.set.GetHeardAt(chain.MaxHops) }

// direction is one side's output on a link.
type direction struct {
	clock            *timing.Clock
	from, to         *relay
	sender, receiver *lease.Peer
}

func addLink(clock *timing.Clock, from, to *relay) direction {
	return direction{clock, from, to, from.AddPeer(func() {}), to.AddPeer(func() {})}
}

func (d direction) reverse() direction { return direction{d.clock, nil, d.from, d.receiver, d.sender} }

func (d direction) takeChanges() []byte {
	d.sender.QueueAllSets(true)
	return d.sender.AppendChanges(nil, lease.Dating{MaxTime: d.clock.Now})
}

func (d direction) takeStamps() []byte {
	return d.sender.AppendStamps(nil, lease.Dating{MaxTime: d.clock.Now})
}

// sendHeartbeat treats the receiver as a child in the origin's tree.
func (d direction) sendHeartbeat(t *testing.T) {
	if d.from != nil && d.from.set != nil {
		d.from.set.SetChild(d.sender, true)
	}
	require.NoError(t, d.receiver.HandleItems(d.takeChanges()))
	require.NoError(t, d.receiver.HandleStamps(d.takeStamps()))
	d.to.ApplyVersions()
}

// path is relays in a line from the origin.
type path struct {
	t      *testing.T
	clock  *timing.Clock
	origin *relay
	relays []*relay
	links  []direction
}

func newPath(t *testing.T, linkCount int) *path {
	p := &path{t: t, clock: timing.NewClock(0)}
	p.origin = newRelay(p.clock, originID, 7, true)
	p.relays = []*relay{p.origin}
	for range linkCount {
		p.addRelay(true)
	}
	return p
}

func (p *path) addRelay(isTransit bool) *relay {
	added := newRelay(p.clock, uint64(len(p.relays))+1, 7, isTransit)
	p.links, p.relays = append(p.links, addLink(p.clock, p.relays[len(p.relays)-1], added)), append(p.relays, added)
	return added
}

func (p *path) stampOrigin() {
	p.clock.Now += timing.Tick
	p.origin.StampLocalSet(p.clock.Now)
}

func (p *path) advanceTick() {
	p.stampOrigin()
	for _, d := range p.links {
		d.sendHeartbeat(p.t)
	}
}

func TestItemsHaveExpectedBytes(t *testing.T) {
	p := newPath(t, 1)
	d := p.links[0]
	p.origin.SetLocalState(5, lease.Live)
	p.origin.SetLocalState(3, lease.Slow)
	p.origin.StampLocalSet(0)
	p.clock.Now = 5 * time.Millisecond
	const (
		binding = "\x11\x12" + "\x00\x00\x00\x00\x00\x00\x00\x01" + "\x00\x00\x00\x00\x00\x00\x00\x07" + "\x00\x01" // Origin, incarnation, index, version.
		changes = "\x12\x04" + "\x00\x01" + "\x2a" + "\x0b"                                                         // 4*5+1 and 4*-2+2, in zigzag encoding.
		stamps  = "\x10\x05" + "\x90\x4e" + "\x00\x01\x02"                                                          // 5,000 µs; index and hops, version, 8 ms.
	)
	require.Equal(t, []byte(binding+changes+stamps), d.takeChanges())
	require.NoError(t, d.receiver.HandleItems([]byte(binding+changes+stamps)))
	d.to.ApplyVersions()
	require.Equal(t, members{5: lease.Live, 3: lease.Slow}, p.relays[1].members)
	require.Equal(t, -3*time.Millisecond, p.relays[1].getHeardAt(), "an age is rounded up")
}

// The later relays join after the log has been cut, and so need snapshots of several parts.
func TestEveryRelayConvergesOnTheOriginsSet(t *testing.T) {
	p, random := newPath(t, 1), rand.New(rand.NewPCG(1, 2))
	for tickCount := range 60 {
		for range 1 << random.IntN(14) {
			p.origin.SetLocalState(1<<52+random.Uint64N(5000)<<20, lease.State(random.IntN(4)))
		}
		if tickCount%20 == 19 {
			p.addRelay(true)
		}
		p.advanceTick()
		p.advanceTick()
		for _, r := range p.relays[1:] {
			require.True(t, maps.Equal(p.origin.members, r.members), "tick %d", tickCount)
			require.Equal(t, p.origin.set.CountStamped(), r.set.CountStamped())
			require.Equal(t, p.clock.Now, r.getHeardAt())
		}
	}
}

func TestStampWaitsForTheChangesThatItHasOvertaken(t *testing.T) {
	p := newPath(t, 1)
	d, receiver := p.links[0], p.relays[1]
	p.origin.SetLocalState(5, lease.Live)
	p.advanceTick()
	p.origin.SetLocalState(5, lease.Left)
	p.stampOrigin()
	changes := d.takeChanges()

	require.NoError(t, d.receiver.HandleStamps(append(d.takeStamps(), changes...)))
	require.Equal(t, timing.Tick, receiver.getHeardAt())
	require.Len(t, receiver.members, 1, "a message carries only stamps")
	require.NoError(t, d.receiver.HandleItems(changes))
	require.Equal(t, timing.Tick, receiver.getHeardAt(), "the members do not reflect the version yet")
	next := addLink(p.clock, receiver, newRelay(p.clock, 9, 9, true))
	next.sendHeartbeat(t)
	require.Equal(t, 2*timing.Tick, next.to.getHeardAt(), "the version and its stamp are forwarded before they are applied")
	receiver.ApplyVersions()
	require.Equal(t, 2*timing.Tick, receiver.getHeardAt())
	require.Empty(t, receiver.members)
}

func TestStampsStopAtTheHopLimit(t *testing.T) {
	p := newPath(t, chain.MaxHops+1)
	p.origin.SetLocalState(5, lease.Live)
	p.advanceTick()
	for hops := 1; hops <= chain.MaxHops; hops++ {
		set := p.relays[hops].set
		require.Equal(t, []timing.Time{timing.Never, p.clock.Now}, []timing.Time{set.GetHeardAt(hops - 1), set.GetHeardAt(hops)}, "hops %d", hops)
	}
	require.Equal(t, timing.Never, p.relays[chain.MaxHops+1].getHeardAt())
}

func TestStampIsDatedNoLaterThanTheLinkLastWorked(t *testing.T) {
	p := newPath(t, 1)
	d := p.links[0]
	p.advanceTick()
	p.clock.Now = 3 * time.Second
	p.origin.StampLocalSet(p.clock.Now)
	require.NoError(t, d.receiver.HandleStamps(d.sender.AppendStamps(nil, lease.Dating{MaxTime: time.Second})))
	require.Equal(t, time.Second, p.relays[1].getHeardAt())
	require.NoError(t, d.receiver.HandleStamps(d.sender.AppendStamps(nil, lease.Dating{Offset: time.Hour, MaxTime: 2 * time.Hour})))
	require.Equal(t, p.clock.Now, p.relays[1].getHeardAt(), "no stamp is dated in the future")
}

func TestRelayWithoutTransitForwardsNoMemberAndNoStamp(t *testing.T) {
	p := newPath(t, 0)
	leaf, behind := p.addRelay(false), p.addRelay(true)
	p.origin.SetLocalState(5, lease.Live)
	p.advanceTick()
	p.advanceTick()
	require.Len(t, leaf.members, 1)
	require.Empty(t, behind.members)
	require.Equal(t, timing.Never, behind.getHeardAt())
}

func TestDrainingRelayForwardsEndsAndNoStamp(t *testing.T) {
	p := newPath(t, 2)
	p.origin.SetLocalState(5, lease.Live)
	p.advanceTick()
	p.relays[1].Drain()
	p.origin.SetLocalState(5, lease.Left)
	p.advanceTick()
	require.Empty(t, p.relays[2].members)
	require.Equal(t, timing.Tick, p.relays[2].getHeardAt())
}

func TestRestartedOriginLeavesThePreviousSetItsLease(t *testing.T) {
	p := newPath(t, 2)
	p.origin.SetLocalState(5, lease.Live)
	p.advanceTick()
	require.Len(t, p.relays[2].members, 1)

	restarted := newRelay(p.clock, originID, 8, true)
	p.clock.StartedAt, p.links[0] = p.clock.Now, addLink(p.clock, restarted, p.relays[1])
	p.links[0].reverse().sendHeartbeat(t)
	for range timing.Lease / timing.Tick {
		restarted.Tick()
		p.advanceTick()
		require.Len(t, p.relays[2].members, 1, "its publisher may return")
	}
}

func TestSetThatWasForgottenIsSentAgain(t *testing.T) {
	p := newPath(t, 1)
	receiver := p.relays[1]
	p.origin.SetLocalState(5, lease.Live)
	p.advanceTick()
	for receiver.CountSets() > 1 {
		require.Less(t, p.clock.Now, 2*timing.Retention)
		p.stampOrigin()
		receiver.Tick()
	}
	require.Greater(t, p.clock.Now, timing.Retention)

	p.links[0].reverse().sendHeartbeat(t)
	p.advanceTick()
	require.Equal(t, members{5: lease.Live}, receiver.members)
	require.Equal(t, p.clock.Now, receiver.getHeardAt())
}

func FuzzHandleItems(f *testing.F) {
	const binding = "\x11\x12" + "\x00\x00\x00\x00\x00\x00\x00\x01" + "\x00\x00\x00\x00\x00\x00\x00\x07" + "\x00\x01"
	f.Add([]byte(binding + "\x12\x04\x00\x01\x2a\x0b" + "\x13\x03\x00\x05\x2a" + "\x14\x03\x00\x05\x0a" + "\x10\x04\x00\x00\x05\x00"))
	f.Add([]byte(binding + "\x12\x03\x00\x01\x02"))
	f.Fuzz(func(t *testing.T, items []byte) {
		p := newPath(t, 2)
		if err := p.links[0].receiver.HandleItems(items); err != nil && err != field.ErrIncomplete { //nolint:errorlint // It is never wrapped.
			require.ErrorIs(t, err, field.ErrMalformed)
		}
		p.links[1].sendHeartbeat(t) // What was accepted is forwarded in a valid form.
	})
}
