package external

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// It counts the frames that a responder queues for the requester's proof tracks, without QUIC's overhead or any query.
func TestProofTracksOfATableFitASlowLink(t *testing.T) {
	const requesterID, nameCount, linkBitsPerSecond, duration = 78, 1000, 250_000, 10 * time.Second
	m := nodetest.NewPath(t, 2, false)
	origin := m.Relays[0]
	for _, name := range nodetest.GenerateNames(0, nameCount) {
		origin.Publish(name)
	}
	m.AdvanceTime(time.Second)
	responderLink := newBlockedLink(origin.Node)
	responderLink.refreshDirtyNamesLocked()

	l := newBlockedLink(node.New(node.Config{RelayID: requesterID, OnRouteChange: func(string) {}}, origin.Table.GetTime()))
	l.runUnderLock(func() {
		defer l.CloseLocked()
		for exports := responderLink.takeExportsLocked(); len(exports) > 0; exports = responderLink.takeExportsLocked() {
			_, err := parseAnnouncements(exports, &Statistics{}, func(message v1.Announce) {
				message.Hops = append(message.Hops, l.PeerID)
				l.handleAnnounceLocked(message)
			})
			require.NoError(t, err)
		}
		require.Equal(t, nameCount, l.verifierCount)
		for name, b := range l.broadcasts {
			if !b.verifier.isBulk {
				track := formatProofTrack(proofRequest{b.hint.publication, requesterID})
				require.NotNil(t, responderLink.addResponder(v1.Subscribe{Broadcast: name, Track: track}))
			}
		}
	})

	byteCount := 0
	for range duration / proofInterval {
		m.AdvanceTime(proofInterval)
		responderLink.sendProofsLocked()
		for r := range responderLink.responders {
			if len(r.frames) > 0 {
				byteCount += len(appendFrame(nil, <-r.frames))
			}
		}
	}
	var violation error
	if bitsPerSecond := 8 * byteCount / int(duration.Seconds()); bitsPerSecond > linkBitsPerSecond {
		violation = fmt.Errorf("%d proof tracks need %d bit/s, and the link has %d bit/s", len(responderLink.responders), bitsPerSecond, linkBitsPerSecond)
	}
	testsupport.ExpectFailure(t, violation)
}
