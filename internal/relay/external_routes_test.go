package relay_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// externalFixture is a relay that announces x through a mockExternal.
type externalFixture struct {
	*testRelay
	external *mockExternal
	observer *observer
}

func newExternalFixture(t *testing.T, route *mockRoute) externalFixture {
	r := startRelayWithExternalPeer(t)
	f := externalFixture{r, linkMockExternal(t, r, 0), r.observeAll()}
	f.external.setRoute("x", route)
	f.observer.waitForEvents("x", active)
	return f
}

func (r *testRelay) getChain() []uint64 {
	if selected := r.getRoute("x").Selected; selected != nil {
		return selected.Chain
	}
	return nil
}

func TestForeignStandbyStartsAfterTheEndOfThePublicationThatWasAnnounced(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		first := newMeshRoute(responderID)
		f := newExternalFixture(t, first)
		f.external.setRoute("x", newForeignRoute("standby"))
		f.external.applyChange(func() { first.hasEnded = true })
		endTime := time.Now()
		f.observer.waitForEvents("x", active, ended, active)
		assert.Less(t, time.Since(endTime), 5*time.Second)
	})
}

func TestForeignPublisherThatStartsANameAgainCausesOneRestart(t *testing.T) {
	runVirtualCases(t, map[string][]uint64{"adjacent": {9, externalID}, "behind another external relay": {9, 10, externalID}}, func(t *testing.T, hops []uint64) {
		f := newExternalFixture(t, &mockRoute{hops: hops, label: "first"})
		f.subscribeVideo("x").waitForFrames("first")
		f.external.setRoute("x", nil)
		f.external.setRoute("x", &mockRoute{hops: hops, label: "second"})
		f.observer.waitForEvents("x", active, ended, active)
		f.subscribeVideo("x").waitForFrames("second")
	})
}

// Other links would start the name with the publisher's ID, and a later generation would then restart it.
func TestForeignNameThatReturnsAfterItsLeaseKeepsThePublisherID(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		f := newExternalFixture(t, newForeignRoute(""))
		f.external.setRoute("x", nil)
		f.observer.waitForEvents("x", active, ended)
		f.external.setRoute("x", newForeignRoute(""))
		f.observer.waitForEvents("x", active, ended, active)
		assert.EqualValues(t, 9, f.getRoute("x").Selected.PublicationID)
	})
}

func TestForeignNameThatReturnsOnAnotherRouteCausesNoRestart(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		f := newExternalFixture(t, &mockRoute{hops: []uint64{9, 10, externalID}})
		f.external.setRoute("x", nil)
		f.external.setRoute("x", &mockRoute{hops: []uint64{9, 10, 11, externalID}})
		waitUntilEqual(t, []uint64{10, 11, externalID}, f.getChain)
		assert.EqualValues(t, 9, f.getRoute("x").Selected.PublicationID)
		assert.Equal(t, []string{active}, f.observer.getEvents("x"))
	})
}

func TestNamesOfOneForeignPublisherHaveSeparateClientLeases(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		f := newExternalFixture(t, newForeignRoute(""))
		var mutex sync.Mutex
		nameByKey, laggingNames := map[[2]uint64]string{}, map[string]bool{}
		renewalCounts := map[uint64]int{}
		session := connectClient(t, f.GetClientAddress())
		go func() {
			_ = session.WatchLeases(t.Context(), v1.StreamLeasedAnnounce, "", nil, func(batch []v1.Announce) {
				mutex.Lock()
				defer mutex.Unlock()
				for _, message := range batch {
					if message.Active {
						nameByKey[[2]uint64(message.Hops)] = string(message.Suffix)
					}
				}
			}, func(leases []moqclient.Lease) {
				mutex.Lock()
				defer mutex.Unlock()
				for _, lease := range leases {
					if lease.PublicationID == 0 {
						renewalCounts[lease.OriginID]++
					} else if time.Since(lease.HeardAt) > 3500*time.Millisecond {
						laggingNames[nameByKey[[2]uint64{lease.PublicationID, lease.OriginID}]] = true
					}
				}
			})
		}()
		f.external.setRoute("y", newForeignRoute(""))
		f.external.setRoute("z", newForeignRoute(""))
		f.observer.waitForActiveCount(3)
		f.external.setRoute("y", nil)
		f.observer.waitForActiveCount(2)

		mutex.Lock()
		defer mutex.Unlock()
		assert.Len(t, nameByKey, 3)
		assert.Equal(t, map[string]bool{"y": true}, laggingNames)
		for key, name := range nameByKey {
			assert.Greater(t, renewalCounts[key[1]], 1, name)
		}
	})
}

func TestDelayedProofSubscriptionDoesNotAgeLaterProofs(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		route := newMeshRoute(responderID)
		route.subscribeDelay = 1100 * time.Millisecond
		f := newExternalFixture(t, route)
		f.external.applyChange(func() { route.subscribeDelay = 0 })
		waitUntil(t, "the proof is younger than the delay", func() bool {
			selected := f.getRoute("x").Selected
			return selected != nil && selected.ProofAge != nil && *selected.ProofAge < time.Second
		})
	})
}

func TestProofTrackThatStallsAtARerouteIsReplacedBeforeItsClaimIsWithdrawn(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		first := newMeshRoute(4, responderID)
		f := newExternalFixture(t, first)
		second := newMeshRoute(4, 6)
		second.subscribeDelay = 100 * time.Millisecond
		f.external.setRoute("x", second)
		f.external.applyChange(func() { first.isStalled = true })
		var chain []uint64
		waitUntil(t, "the route changes", func() bool {
			chain = f.getChain()
			return !slices.Equal(chain, []uint64{4, responderID, externalID})
		})
		assert.Equal(t, []uint64{4, 6, externalID}, chain)
	})
}

func TestChainNamesTheExternalRelaysOfARouteThatChangedWithoutAnAnnouncement(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		f := newExternalFixture(t, newMeshRoute(responderID))
		f.external.setRoute("x", &mockRoute{hops: []uint64{externalPublication, meshMarker, responderID, 10, externalID}})
		waitUntilEqual(t, []uint64{responderID, 10, externalID}, f.getChain)
	})
}

// linkExternalBesidePeers publishes the name "live" at the end of a path of peers.
func linkExternalBesidePeers(t *testing.T, edge *testRelay, peerNames ...string) (external *mockExternal, publicationID, originID uint64) {
	relays := []*testRelay{edge}
	for _, name := range peerNames {
		relays = append(relays, startRelay(t, name))
	}
	linkPath(t, relays...)
	relays[len(peerNames)].publishNames("", "live")
	edge.waitForNextHop("live", peerNames[0])
	return linkMockExternal(t, edge, 0), edge.getRoute("live").Selected.PublicationID, identity.DeriveRelayID(peerNames[len(peerNames)-1])
}

func TestExternalRelayIsPreferredToABackupPeer(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		edge := startRelayWithExternalPeer(t)
		edge.reloadPolicy(config.Policy{BackupPeers: []string{"b"}})
		external, publicationID, originID := linkExternalBesidePeers(t, edge, "b", "origin")
		external.setRoute("live", &mockRoute{hops: []uint64{publicationID, meshMarker, originID, externalID}})
		edge.waitForNextHop("live", "external")
	})
}

func TestRouteReturnsFromABackupPeerToAnExternalRelay(t *testing.T) {
	runVirtualCases(t, map[string]time.Duration{"no outage": 0, "long outage": timing.StableTree + time.Second}, func(t *testing.T, outageDuration time.Duration) {
		edge := startRelayWithExternalPeer(t)
		edge.reloadPolicy(config.Policy{BackupPeers: []string{"b"}})
		external, publicationID, originID := linkExternalBesidePeers(t, edge, "b", "origin")
		route := &mockRoute{hops: []uint64{publicationID, meshMarker, originID, externalID}}
		external.setRoute("live", route)
		edge.waitForNextHop("live", "external")
		external.setRoute("live", nil)
		edge.waitForNextHop("live", "b")
		time.Sleep(outageDuration)
		external.setRoute("live", route)
		edge.waitForNextHop("live", "external")
	})
}

func TestRouteThatBecomesShorterWithoutAnAnnouncementIsVerified(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		edge := startRelayWithExternalPeer(t)
		external, publicationID, originID := linkExternalBesidePeers(t, edge, "b", "c", "origin")
		external.setRoute("live", &mockRoute{hops: []uint64{publicationID, meshMarker, originID, 10, 11, 12, externalID}})
		external.setRoute("live", &mockRoute{hops: []uint64{publicationID, meshMarker, originID, externalID}})
		waitUntil(t, "the external relay has a claim", func() bool { return edge.getPeer("external").ClaimsReceived == 1 })
	})
}

// publishOverLongPath returns the relays of a path with a round trip of 1.89 s, and an observer at its end.
func publishOverLongPath(t *testing.T, route *mockRoute) ([]*testRelay, *observer) {
	relays := []*testRelay{startRelayWithExternalPeer(t), startRelay(t, "b"), startRelay(t, "c"), startRelay(t, "z")}
	for _, r := range relays {
		r.socket.applyChange(func() { r.socket.delay = 270 * time.Millisecond })
	}
	linkPath(t, relays...)
	external, observer := linkMockExternal(t, relays[0], 0), relays[3].observeAll()
	external.setRoute("x", route)
	return relays, observer
}

func TestForeignNameStartsAtTheEndOfALongPath(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		_, observer := publishOverLongPath(t, newForeignRoute(""))
		observer.waitForEvents("x", active)
	})
}

// cutLongPath returns an error if a short cut of the path restarts the name.
func cutLongPath(t *testing.T, route *mockRoute) error {
	relays, observer := publishOverLongPath(t, route)
	observer.waitForEvents("x", active)
	relays[0].setCut(relays[1], true)
	time.Sleep(600 * time.Millisecond)
	relays[0].setCut(relays[1], false)
	time.Sleep(timing.Lease)
	if events := observer.getEvents("x"); len(events) > 1 {
		return fmt.Errorf("events of x are %v after a cut of 0.6 s", events)
	}
	return nil
}

func TestForeignNameOutlastsAShortCutOfALongPath(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		assert.NoError(t, cutLongPath(t, newForeignRoute("")))
	})
}

func TestUnprobedForeignNameOutlastsAShortCutOfALongPath(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		assert.NoError(t, cutLongPath(t, &mockRoute{hops: []uint64{9, externalID}, refusesProbes: true}))
	})
}

func TestVanishedPublisherEndsAtAnExternalRelayThatRefusesProbes(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		f := newExternalFixture(t, &mockRoute{hops: []uint64{9, externalID}, refusesProbes: true, hasVanished: true})
		time.Sleep(5 * time.Second)
		var violation error
		if len(f.observer.getEvents("x")) == 1 {
			violation = errors.New("x is announced 5 s after its publisher has vanished")
		}
		testsupport.ExpectFailure(t, violation)
	})
}

func TestOnlyTheNamesOfAVanishedForeignPublisherEnd(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		route := newForeignRoute("")
		f := newExternalFixture(t, route)
		f.external.setRoute("y", route)
		f.external.setRoute("other", &mockRoute{hops: []uint64{10, externalID}})
		f.observer.waitForActiveCount(3)
		f.external.applyChange(func() { route.hasVanished = true })
		startTime := time.Now()
		f.observer.waitForActiveCount(1)
		assert.Less(t, time.Since(startTime), 5*time.Second)
		assert.Equal(t, []string{active}, f.observer.getEvents("other"))
	})
}
