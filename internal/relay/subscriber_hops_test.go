package relay_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func requestAnnouncements(t *testing.T, session transport.Session, excludeHop uint64) scriptedStream {
	return openScriptedStream(t, session, v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{ExcludeHop: excludeHop}))
}

func TestHopListForASubscriberHasNoRepeatedOrUnportableID(t *testing.T) {
	runVirtualCases(t, foreignHopLists, func(t *testing.T, hops foreignHops) {
		r := startRelayWithExternalPeer(t)
		session, _ := dialSession(t, r.GetClientAddress())
		announcements := requestAnnouncements(t, session, 0)
		linkExternal(t, r).publishForeign("x", hops.announced...)
		assert.Equal(t, append(hops.expectedForSubscriber, identity.DeriveRelayID("a")), readAnnounce(t, announcements).Hops)
	})
}

func TestClientThatExcludesItselfDoesNotSeeItsOwnBroadcast(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const clientID = 42
		r := startRelay(t, "a")
		observer := r.observeAll()
		session, _ := dialSession(t, r.GetClientAddress())
		output, _ := acceptAnnounceRequest(t, session)
		earlyRequest := requestAnnouncements(t, session, clientID)
		output.writeActive("own", clientID)
		observer.waitForEvents("own", active)
		lateRequest := requestAnnouncements(t, session, clientID)
		assert.Equal(t, "own", string(readAnnounce(t, requestAnnouncements(t, session, clientID+1)).Suffix))
		r.publishNames("label", "other")
		assert.Equal(t, "other", string(readAnnounce(t, earlyRequest).Suffix))
		assert.Equal(t, "other", string(readAnnounce(t, lateRequest).Suffix))
	})
}

func TestUnportableNameFromAPeerIsSkipped(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a")
		observer := r.observeAll()
		p := startScriptedPeer(t, r, v1PeerOptions)
		for index, name := range unportableNames {
			p.writeV1Announce(true, name, identity.RelayIDLimit+uint64(index), p.id)
		}
		p.publishName("valid")
		observer.waitForEvents("valid", active)
		assert.Equal(t, []string{"valid"}, observer.listNames())
		assert.EqualValues(t, len(unportableNames), r.getStatus().Counters.RefusedClaims["invalid_name"])
	})
}
