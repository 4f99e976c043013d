package relay_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

var v1PeerOptions = scriptedPeerOptions{protocol: transport.ProtocolV1}

// buildChain returns a v1 hop list of hopCount relays that ends with sender.
func buildChain(publicationID uint64, hopCount int, sender uint64) []uint64 {
	hops := []uint64{publicationID}
	for index := range hopCount - 1 {
		hops = append(hops, identity.MinRelayID+uint64(index))
	}
	return append(hops, sender)
}

func TestV1PeerDecodesLargestValuesFromV2(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		origin := slices.MaxFunc(generateNames("a", 10_000), func(a, b string) int {
			return int(identity.DeriveRelayID(a) - identity.DeriveRelayID(b))
		})
		relays := versionMix{"v2"}.startRelays(t, origin, "b")
		linkPath(t, relays...)
		p := startScriptedPeer(t, relays[1], v1PeerOptions)
		name := strings.Repeat(strings.Repeat("é", 15)+"x/", v1.MaxPathSegments-1) + strings.Repeat("y", 32)
		require.Len(t, name, v1.MaxNameBytes)

		publisher := relays[0].publishNames("origin", name)
		waitUntil(t, "the claim arrives", func() bool { return len(p.decodeV1Input()) == 1 })
		publicationID := relays[0].getRoute(name).Selected.PublicationID
		run := p.decodeV1Input()[0].Hops[2]
		assert.LessOrEqual(t, run, v1.MaxPortableID)
		publisher.Unpublish(name)
		waitUntilEqual(t, []v1.Announce{
			{Active: true, Suffix: []byte(name), Hops: []uint64{publicationID, 0, run, identity.DeriveRelayID(origin), identity.DeriveRelayID("b")}},
			{Suffix: []byte(name), Hops: []uint64{publicationID}},
		}, p.decodeV1Input)
		assert.NoError(t, context.Cause(p.session.Context()))
	})
}

func TestLargestPublicationIDStaysPortable(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		relays := versionMix{"v2", "v1"}.startRelays(t, "b", "c")
		linkPath(t, relays...)
		observer := relays[1].observeAll()
		p := startScriptedPeer(t, relays[0], scriptedPeerOptions{protocol: transport.ProtocolV2, wallClock: time.Now().AddDate(200, 0, 0)})
		p.publishName("x")
		observer.waitForEvents("x", active)
		selected := relays[1].getRoute("x").Selected
		assert.Equal(t, []uint64{p.id, identity.DeriveRelayID("b")}, selected.Chain)
		assert.InDelta(t, v1.MaxPortableID, selected.PublicationID, 1<<32)
		assert.LessOrEqual(t, selected.PublicationID, v1.MaxPortableID)
		assert.Equal(t, 1, relays[1].countLinks("b"))
	})
}

func TestInconsistentChainsAreRefusedAndCounted(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		relays := versionMix{"v2", "v1"}.startRelays(t, "a", "b", "c")
		a, c := relays[0], relays[2]
		linkPath(t, relays...)
		observers := []*observer{a.observeAll(), c.observeAll()}
		c.publishNames("origin", "y")
		p := startScriptedPeer(t, a, v1PeerOptions)

		const publicationID = identity.RelayIDLimit + 1
		p.writeV1Announce(true, "repeated", publicationID, identity.MinRelayID, identity.MinRelayID, p.id)
		p.writeV1Announce(true, "long", buildChain(publicationID, 17, p.id)...)
		p.writeV1Announce(true, "wrong-sender", publicationID, identity.MinRelayID)
		p.writeV1Announce(true, "looped", publicationID, identity.DeriveRelayID("a"), p.id)
		p.writeV1Announce(false, "looped") // The withdrawal of a refused claim has no effect.
		p.writeV1Announce(false, "never-announced")
		p.publishName("valid")
		for _, observer := range observers {
			observer.waitForEvents("valid", active)
			observer.waitForEvents("y", active)
			assert.Equal(t, []string{"valid", "y"}, observer.listNames())
		}
		refusals := a.getStatus().Counters.RefusedClaims
		assert.Equal(t, []uint64{2, 1, 1}, []uint64{refusals["loop"], refusals["too_long"], refusals["wrong_sender"]})
		assert.Equal(t, 2, relays[1].getStatus().Counts.TableRecords)
		assert.NoError(t, context.Cause(p.session.Context()))
	})
}

func TestRefusedReplacementWithdrawsPreviousClaim(t *testing.T) {
	runVirtualCases(t, map[string]func(publicationID, sender uint64) []uint64{
		"loop": func(publicationID, sender uint64) []uint64 {
			return []uint64{publicationID, identity.DeriveRelayID("a"), sender}
		},
		"hop limit": func(publicationID, sender uint64) []uint64 { return buildChain(publicationID, 17, sender) },
	}, func(t *testing.T, buildReplacement func(publicationID, sender uint64) []uint64) {
		relays := versionMix{"v2"}.startRelays(t, "a", "b")
		linkPath(t, relays...)
		observers := []*observer{relays[0].observeAll(), relays[1].observeAll()}
		waitForEvents := func(expected ...string) {
			for _, observer := range observers {
				observer.waitForEvents("x", expected...)
			}
		}
		p := startScriptedPeer(t, relays[0], scriptedPeerOptions{protocol: transport.ProtocolV1})
		p.publishName("x")
		waitForEvents(active)
		publicationID := relays[0].getRoute("x").Selected.PublicationID

		p.writeV1Announce(false, "x", 0)
		p.writeV1Announce(true, "x", buildReplacement(publicationID, p.id)...)
		for _, r := range relays {
			waitUntil(t, "the route is withdrawn", func() bool { return r.getStatus().Counts.NamesInGrace == 1 })
		}
		p.dropsStamps.Store(true)
		waitForEvents(active, ended)
		p.dropsStamps.Store(false)
		assert.Len(t, relays[0].getRoute("x").Refused, 1)
		p.writeV1Announce(false, "x", 0)
		p.writeV1Announce(true, "x", publicationID, p.id)
		waitForEvents(active, ended, active)
	})
}

func TestPeerThatNeverReadsAffectsOnlyItsLink(t *testing.T) {
	runVirtualCases(t, peerProtocols, func(t *testing.T, protocol string) {
		relays := versionMix{"v2"}.startRelays(t, "a", "b")
		a, b := relays[0], relays[1]
		linkPath(t, a, b)
		observer := b.observeAll()
		const nameCount = 1000 // They exceed the link's window.
		publisher := a.publishNames("origin", generateLongNames(nameCount)...)
		observer.waitForActiveCount(nameCount)

		startScriptedPeer(t, a, scriptedPeerOptions{protocol: protocol, neverReads: true})
		waitUntil(t, "claims are sent", func() bool { return a.getPeer("p").ClaimsExported > 0 })
		a.publishNames("origin", "later")
		observer.waitForEvents("later", active)
		a.waitForPeerState("p", admin.PeerSuspended)
		assert.Less(t, a.getPeer("p").ClaimsExported, nameCount)
		publisher.Close()
		observer.waitForActiveCount(1)
		assert.Equal(t, 1, a.countLinks("b"))
	})
}

func TestPeerThatConfirmsUnreadInputIsClosed(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a", func(options *relay.Options) { options.StallTimeout = 2 * time.Second })
		const nameCount = 10_000 // They exceed a peer's stream window.
		r.publishNames("origin", generateLongNames(nameCount)...)
		p := startScriptedPeer(t, r, scriptedPeerOptions{protocol: transport.ProtocolV1, neverReads: true})
		inventedInput := slices.Repeat(v1.AppendAnnounce(nil, false, []byte(generateLongNames(1)[0]), nil), 100)
		waitUntilEqual(t, describeClose(transport.CodeReaderTooSlow), func() string {
			p.runInCore(func() { p.addAnnounceInput(inventedInput) })
			return describeError(context.Cause(p.session.Context()))
		})
		assert.Equal(t, nameCount, r.getStatus().Counts.AnnouncedBroadcasts)
	})
}

func TestMalformedPeerInputClosesOnlyItsSession(t *testing.T) {
	runVirtualCases(t, peerProtocols, func(t *testing.T, protocol string) {
		relays := versionMix{"v2"}.startRelays(t, "a", "b")
		linkPath(t, relays...)
		observer := relays[0].observeAll()
		relays[1].publishNames("origin", "y")
		p := startScriptedPeer(t, relays[0], scriptedPeerOptions{protocol: protocol})
		p.publishName("x")
		observer.waitForActiveCount(2)

		p.writeAnnounceBytes(slices.Repeat([]byte{0xff}, 64))
		relays[0].waitForLog(`msg="peer session failed" peer=p`)
		observer.waitForEvents("x", active, ended)
		assert.Error(t, context.Cause(p.session.Context()))
		assert.Equal(t, []string{active}, observer.getEvents("y"))
		assert.Equal(t, 1, relays[0].countLinks("b"))
	})
}

// The old session stays healthy, so only the new one can have ended it.
func TestReconnectingPeerReplacesItsOldSession(t *testing.T) {
	runVirtualCases(t, peerProtocols, func(t *testing.T, protocol string) {
		b := startRelay(t, "b")
		observer := b.observeAll()
		previous := startScriptedPeer(t, b, scriptedPeerOptions{protocol: protocol})
		previous.publishName("old")
		observer.waitForEvents("old", active)

		current := startScriptedPeer(t, b, scriptedPeerOptions{protocol: protocol})
		current.publishName("new")
		waitForClose(t, previous.session.Context(), transport.CodeDuplicate)
		observer.waitForEvents("old", active, ended)
		observer.waitForEvents("new", active)
		assert.Equal(t, admin.PeerUp, b.getPeer("p").State)
	})
}

func TestUncommittedSessionReplacesNothing(t *testing.T) {
	runVirtualCases(t, peerProtocols, func(t *testing.T, protocol string) {
		b := startRelay(t, "b")
		observer := b.observeAll()
		p := startScriptedPeer(t, b, scriptedPeerOptions{protocol: protocol})
		dialPeerSession(t, "p", protocol, b)
		p.publishName("x")
		observer.waitForEvents("x", active)
		assert.Equal(t, 1, b.countLinks("p"))
	})
}

func TestExternalRelayIsClosedAndItsClaimsAreIgnored(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a")
		session := dialPeerSession(t, "external", transport.ProtocolV1, r)
		openScriptedStream(t, session, v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{}))
		subscription, _ := acceptSubscription(t, session)
		announcements, _ := acceptAnnounceRequest(t, session)
		announcements.writeActive("x", identity.RelayIDLimit+1, identity.DeriveRelayID("external"))
		subscription.CancelWrite(transport.CodeNoRoute)

		waitForClose(t, session.Context(), transport.CodeProtocolViolation)
		r.waitForLog("external relay")
		assert.Equal(t, admin.RouteUnknown, r.getRoute("x").State)
	})
}
