package external

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/transport"
)

func TestForeignHintTakesTheLatestGenerationInTheTable(t *testing.T) {
	const publisherID = 9
	f := newClaimFixture()
	for _, id := range []uint64{publisherID + generationStride, publisherID + 2*generationStride, publisherID + 3*generationStride + 1} {
		v := f.newVerifier("x")
		v.publication = id
		v.handleEvidenceLocked(directChain, newEvidence(9000, 0))
	}
	resolveHops := func(name string, hops ...uint64) uint64 {
		route, _ := parseHops(hops)
		return f.resolvePublicationLocked(&broadcast{name: []byte(name)}, route)
	}
	assert.EqualValues(t, publisherID+2*generationStride, resolveHops("x", publisherID, externalID))
	assert.EqualValues(t, publisherID, resolveHops("y", publisherID, externalID))
	assert.EqualValues(t, publisherID-1, resolveHops("x", publisherID-1, externalID))
	assert.EqualValues(t, publisherID, resolveHops("x", publisherID, originID, meshMarker, 4, externalID))
}

func TestNamesOfAForeignPublisherKeepDistinctOrdinalsThatAreReused(t *testing.T) {
	f := newClaimFixture()
	claimName := func(name string) uint32 { return f.peer.HandleClaim(directChain, 9, []byte(name)).GetOrdinal() }
	assert.Equal(t, []uint32{0, 1, 2}, []uint32{claimName("a"), claimName("b"), claimName("c")})
	f.peer.HandleWithdrawal(f.Table.FindName([]byte("a")))
	f.peer.HandleWithdrawal(f.Table.FindName([]byte("c")))
	for end := f.Table.GetTime() + 2*timing.Retention; f.Table.GetTime() < end; f.node.Run() {
		f.node.Advance(f.Table.GetTime() + timing.Tick)
	}
	assert.EqualValues(t, 1, claimName("b"))
	assert.ElementsMatch(t, []uint32{0, 2, 3}, []uint32{claimName("d"), claimName("e"), claimName("f")})
}

// blockedSession has no stream credit.
type blockedSession struct{ transport.PeerSession }

func (blockedSession) Context() context.Context { return context.Background() }

func (blockedSession) OpenStream(ctx context.Context) (transport.Stream, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}
