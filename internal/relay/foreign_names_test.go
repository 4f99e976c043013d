package relay_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// unportableNames are valid in moq-lite-04, but current moq-dev software refuses or alters them.
var unportableNames = []string{`a\b`, "a/./b", "a/..", "a/*", "a*", "\uFEFFa", "a/\uFEFFb", "a\nb"}

// publishForeign announces name with hops, and confirms it until the publisher counts as heard after the relay's start.
func (e *scriptedExternal) publishForeign(name string, hops ...uint64) {
	e.output.writeActive(name, hops...)
	e.confirmForeign(name, hops...)
}

func (e *scriptedExternal) confirmForeign(name string, hops ...uint64) {
	for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline); {
		query, request := e.acceptQuery()
		require.Equal(e.t, name, request.Prefix)
		query.writeActive(strings.Repeat("x", v1.MaxNameBytes+1), hops...)
		query.writeActive(strings.Repeat("x", v1.MaxMessageBytes), hops...)
		query.writeActive("", hops...)
	}
}

func readAnnounce(t *testing.T, stream scriptedStream) v1.Announce {
	message, err := v1.ReadMessage(stream, v1.ParseAnnounce)
	require.NoError(t, err)
	return message
}

func TestUnportableNameIsRefusedAtThePublisher(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a")
		observer := r.observeAll()
		session, _ := dialSession(t, r.GetClientAddress())
		output, _ := acceptAnnounceRequest(t, session)
		for _, name := range append(unportableNames, "valid") {
			output.writeActive(name)
		}
		refusals := acceptScriptedStream(t, session, v1.StreamRefusal)
		for _, name := range unportableNames {
			refusal, err := v1.ReadMessage(refusals, v1.ParseRefusal)
			require.NoError(t, err)
			assert.Equal(t, name, refusal.Broadcast)
			assert.Contains(t, refusal.Reason, "invalid name: ")
		}
		observer.waitForEvents("valid", active)
		assert.Equal(t, []string{"valid"}, observer.listNames())
	})
}

func TestUnportableNameFromAnExternalRelayIsSkipped(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelayWithExternalPeer(t)
		observer, e := r.observeAll(), linkExternal(t, r)
		for _, name := range unportableNames {
			e.output.writeActive(name, externalID)
		}
		e.output.writeActive(strings.Repeat("x", v1.MaxMessageBytes), externalID)
		e.publishForeign("valid", externalID)
		observer.waitForEvents("valid", active, ended)
		assert.Equal(t, []string{"valid"}, observer.listNames())
	})
}

type foreignHops struct{ announced, expectedExport, expectedForSubscriber []uint64 }

// foreignHopLists have a publication ID that also names a relay, or that JavaScript cannot represent.
var foreignHopLists = map[string]foreignHops{
	"no publisher ID":      {[]uint64{externalID}, []uint64{externalID}, []uint64{externalID}},
	"unknown publisher ID": {[]uint64{0, 5, externalID}, []uint64{5, externalID}, []uint64{5, externalID}},
	"62-bit publisher ID":  {[]uint64{v1.MaxVarint, externalID}, []uint64{v1.MaxVarint, externalID}, []uint64{0, externalID}},
}

func TestHopListForAnExternalRelayHasNoRepeatedID(t *testing.T) {
	runVirtualCases(t, foreignHopLists, func(t *testing.T, hops foreignHops) {
		r := startRelay(t, "a", func(options *relay.Options) { options.Settings.ExternalPeers = []string{"external", "leaf"} })
		leaf := dialPeerSession(t, "leaf", transport.ProtocolV1, r)
		exports := openScriptedStream(t, leaf, v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{ExcludeHop: externalID + 1}))
		linkExternal(t, r).publishForeign("x", hops.announced...)
		assert.Equal(t, append(hops.expectedExport, 0, meshMarker, identity.DeriveRelayID("a")), readAnnounce(t, exports).Hops)
	})
}
