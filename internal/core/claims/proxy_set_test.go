package claims_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

const foreignOriginID, foreignPublicationID = 77, 9

// queryAge is that of the evidence from a border's query.
const queryAge = 1350 * time.Millisecond

// scriptedBorder has the names of one foreign publisher.
type scriptedBorder struct {
	*nodetest.Relay
	publicationID uint64
	peer          *claims.Peer
	members       map[string]*lease.ProxyMember
}

func addScriptedBorder(r *nodetest.Relay) scriptedBorder {
	b := scriptedBorder{r, foreignPublicationID, r.Table.AddExternalPeer(claims.PeerConfig{ID: foreignOriginID}), map[string]*lease.ProxyMember{}}
	b.peer.SetExternalDistance(foreignOriginID, 1)
	return b
}

func (b scriptedBorder) renewName(name string, heardAt timing.Time) {
	if b.members[name] == nil {
		b.members[name] = &lease.ProxyMember{ID: lease.GetProxyID(claims.ComputePublicationKey(name, b.publicationID))}
		b.peer.HandleClaim(chain.Chain{foreignOriginID}, b.publicationID, 0, []byte(name))
	}
	b.Table.Leases.RenewProxyMember(b.members[name], lease.ProxySource{OriginID: foreignOriginID, HopCount: 1, Path: b.publicationID}, heardAt)
	b.Table.Leases.StampProxySets()
}

func (b scriptedBorder) getHeardAt(name string) timing.Time {
	return b.Table.FindName([]byte(name)).GetHeardAt()
}

// Both ends of a path border one external relay, which has the publisher.
func TestProxySetsLeaseTheNamesOfAForeignPublisherSeparately(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		m := nodetest.NewPath(t, 4, isV1)
		edge, watcher := m.Relays[1], m.Relays[1].AddWatcher("")
		borders := []scriptedBorder{addScriptedBorder(m.Relays[0]), addScriptedBorder(m.Relays[3])}
		collectEvents := func(duration time.Duration, names ...string) (events []string) {
			for range duration / timing.Tick {
				for _, border := range borders {
					for _, name := range names {
						border.renewName(name, m.Now-queryAge)
					}
				}
				m.AdvanceTime(timing.Tick)
				events = append(events, watcher.ReadEvents()...)
			}
			return events
		}
		require.ElementsMatch(t, []string{"+x", "+y"}, collectEvents(10*time.Second, "x", "y"))
		require.Equal(t, chain.Chain{foreignOriginID, m.Relays[0].ID}, edge.FindAnnounced("x").GetChain())

		m.Relays[0].Restart()
		borders = borders[1:]
		require.Empty(t, collectEvents(20*time.Second, "x", "y"), "the crash of one border")
		require.Equal(t, chain.Chain{foreignOriginID, m.Relays[3].ID, m.Relays[2].ID}, edge.FindAnnounced("x").GetChain())
		require.Equal(t, []string{"-x"}, collectEvents(3500*time.Millisecond, "y"))
		require.Empty(t, collectEvents(20*time.Second, "y"))
	})
}

// measureSuccession returns the time in which the last relay of m starts a successor with a lower ID, whose evidence is always
// queryAge old. It follows 0.5 s after a predecessor whose evidence has had no age, as that of a probe.
func measureSuccession(m *nodetest.Mesh) time.Duration {
	border, edge := addScriptedBorder(m.Relays[0]), m.Relays[len(m.Relays)-1]
	for range 8 * time.Second / timing.Tick {
		border.renewName("x", m.Now)
		m.AdvanceTime(timing.Tick)
	}
	border.peer.HandleWithdrawal(border.FindAnnounced("x"))
	border.members["x"].Remove()
	border.Table.Leases.StampProxySets()
	m.AdvanceTime(2 * timing.Tick)
	clear(border.members)
	border.publicationID--
	startedAt := m.Now
	for m.Now-startedAt < timing.Retention {
		if p := edge.FindAnnounced("x"); p != nil && p.ID == border.publicationID {
			break
		}
		border.renewName("x", m.Now-queryAge)
		m.AdvanceTime(timing.Tick)
	}
	return m.Now - startedAt
}

func TestSuccessorOfAProbedForeignPublisherStartsInTime(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		require.LessOrEqual(t, measureSuccession(nodetest.NewPath(t, 3, isV1)), check.StartLimit)
	})
}

// The gate of the predecessor's end needs evidence from 0.4 s later, which is queryAge and a round trip old on its arrival.
func TestForeignSuccessorWithoutProbesStartsInTimeOnALongPath(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	m.Relays[0].GetEndpoint(m.Relays[1]).SetDelay(450 * time.Millisecond)
	var violation error
	if delay := measureSuccession(m); delay > check.StartLimit {
		violation = fmt.Errorf("the successor starts after %v", delay)
	}
	testsupport.ExpectFailure(t, violation)
}

func TestProxySetGivesNoMemberLaterEvidenceThanItsOwn(t *testing.T) {
	m := nodetest.NewMesh(t, 1)
	m.AdvanceTime(10 * time.Second)
	b := addScriptedBorder(m.Relays[0])
	b.renewName("x", 7*time.Second)
	b.renewName("y", 6900*time.Millisecond)
	assert.Equal(t, timing.Never, b.getHeardAt("y"), "a member that is older than the stamp")

	b.renewName("x", 7500*time.Millisecond)
	b.renewName("y", 7100*time.Millisecond)
	assert.Equal(t, 7100*time.Millisecond, b.getHeardAt("x"))
	assert.Equal(t, 7100*time.Millisecond, b.getHeardAt("y"))

	b.renewName("x", 9*time.Second)
	assert.Equal(t, 9*time.Second, b.getHeardAt("x"), "beside a member that lags far behind")
	assert.Equal(t, 7100*time.Millisecond, b.getHeardAt("y"))
	assert.False(t, b.Table.FindName([]byte("y")).IsEnded())
}

// Each end of the first link takes the other for a relay of 7e914c8.
func TestProofsCarryAProxySetAcrossALinkWithoutThem(t *testing.T) {
	m := nodetest.NewMesh(t, 3)
	first, probeCount := m.AddLink(0, 1, false), 0
	first.EditFrame = func(frame *control.Frame) {
		frame.Capabilities &^= control.CapabilityProxySets
		probeCount += len(frame.Probes)
	}
	first.Remote.EditFrame = first.EditFrame
	m.AddLink(1, 2, false)
	m.AdvanceTime(2 * time.Second)
	border, watcher := addScriptedBorder(m.Relays[0]), m.Relays[2].AddWatcher("")
	collectEvents := func(names ...string) (events []string) {
		for range 14 {
			for _, name := range names {
				border.renewName(name, m.Now-1600*time.Millisecond)
			}
			m.AdvanceTime(timing.Tick)
			events = append(events, watcher.ReadEvents()...)
		}
		return events
	}
	require.ElementsMatch(t, []string{"+x", "+y"}, collectEvents("x", "y"))

	first.Reconnect()
	probeCount = 0
	require.Empty(t, collectEvents("x", "y"))
	require.Positive(t, probeCount, "the new session must subscribe to the proofs")
	border.peer.HandleWithdrawal(border.FindAnnounced("x"))
	border.members["x"].Remove()
	require.Equal(t, []string{"-x"}, collectEvents("y"))
}

func TestRelayHasTheTableOnceItAnnouncesTheForeignNames(t *testing.T) {
	m := nodetest.NewMesh(t, 2)
	b, edge := addScriptedBorder(m.Relays[0]), m.Relays[1]
	m.AdvanceTime(10 * time.Second)
	m.AddLink(0, 1, false)
	for tickCount := 0; !edge.HasTable(); tickCount++ {
		require.Less(t, tickCount, 8)
		b.renewName("x", m.Now)
		m.AdvanceTime(timing.Tick)
	}
	require.NotNil(t, edge.FindAnnounced("x"))
}
