package external

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/routing"
)

const (
	receiverID = 1
	externalID = 2
	originID   = 3
)

var directChain = chain.Chain{originID, externalID}

// claimFixture is a link without a session, at the time 10 s.
type claimFixture struct {
	*Link
	node *node.Node
}

func newClaimFixture() claimFixture {
	n := node.New(node.Config{RelayID: receiverID, OnRouteChange: func(string) {}}, 0)
	n.Advance(10 * time.Second)
	peer := n.Table.AddPeer(routing.PeerConfig{ID: externalID, IsExternal: true}, nil, 0)
	return claimFixture{&Link{Config: Config{Table: n.Table}, peer: peer, groups: map[string]*claimGroup{}}, n}
}

func (f claimFixture) newVerifier(name string) *verifier {
	return &verifier{link: f.Link, broadcast: &broadcast{name: []byte(name)}, publication: 9}
}

// getClaim returns the zero value if the table holds no claim for name.
func (f claimFixture) getClaim(name string) routing.ClaimState {
	f.Table.Review()
	if publications := f.Table.Inspect([]byte(name)); len(publications) > 0 && len(publications[0].Claims) > 0 {
		return publications[0].Claims[0]
	}
	return routing.ClaimState{}
}

func (f claimFixture) getHeardAt(name string) time.Duration {
	return f.Table.FindName([]byte(name)).GetHeardAt()
}

func newEvidence(milliseconds time.Duration, version uint64) evidence {
	return evidence{provenAt: milliseconds * time.Millisecond, heardAt: milliseconds * time.Millisecond, version: version}
}

func TestChainProofIsTheOldestEvidenceOfItsClaims(t *testing.T) {
	f := newClaimFixture()
	x, y := f.newVerifier("x"), f.newVerifier("y")
	x.handleEvidenceLocked(directChain, newEvidence(9000, 0))
	y.handleEvidenceLocked(directChain, newEvidence(9100, 0))
	x.handleEvidenceLocked(directChain, newEvidence(9500, 0))
	f.applyProofsLocked()
	assert.Equal(t, 9100*time.Millisecond, f.getHeardAt("x"))

	y.withdrawClaimLocked()
	f.applyProofsLocked()
	assert.Equal(t, 9500*time.Millisecond, f.getHeardAt("x"))
	assert.Zero(t, f.getClaim("y"))
}

func TestClaimIsNotInstalledUnderANewerProofThanItsOwn(t *testing.T) {
	const version = 1 << 60
	for name, testCase := range map[string]struct {
		evidence    evidence
		isInstalled bool
	}{
		"older":                           {newEvidence(8900, version-1), false},
		"older, of an unrelated version":  {newEvidence(8900, 2*version), false},
		"older, without a version":        {newEvidence(8900, 0), false},
		"the same proof, dated earlier":   {newEvidence(8900, version), true},
		"newer, of an unrelated version":  {newEvidence(9100, 5), true},
		"proven later, but heard earlier": {evidence{provenAt: 10 * time.Second, heardAt: 8 * time.Second}, false},
	} {
		f := newClaimFixture()
		f.newVerifier("x").handleEvidenceLocked(directChain, newEvidence(9000, version))
		f.newVerifier("y").handleEvidenceLocked(directChain, testCase.evidence)
		assert.Equal(t, testCase.isInstalled, f.getClaim("y").IsSelected, name)
	}
}

func TestReplacedClaimHoldsBackItsOldChainUntilTheReplacementIsInstalled(t *testing.T) {
	f := newClaimFixture()
	otherChain := chain.Chain{originID, 4, externalID}
	x, y, z := f.newVerifier("x"), f.newVerifier("y"), f.newVerifier("z")
	x.handleEvidenceLocked(directChain, newEvidence(9000, 0))
	y.handleEvidenceLocked(directChain, newEvidence(9000, 0))
	z.handleEvidenceLocked(otherChain, newEvidence(9500, 0))

	x.handleEvidenceLocked(otherChain, newEvidence(9400, 0))
	y.handleEvidenceLocked(directChain, newEvidence(9600, 0))
	f.applyProofsLocked()
	assert.Equal(t, directChain, f.getClaim("x").Hops)
	assert.Equal(t, 9000*time.Millisecond, f.getHeardAt("y"))

	x.handleEvidenceLocked(otherChain, newEvidence(9900, 0))
	f.applyProofsLocked()
	assert.Equal(t, otherChain, f.getClaim("x").Hops)
	assert.Equal(t, 9600*time.Millisecond, f.getHeardAt("y"))
}

func TestLaggingClaimDoesNotExpireTheOthers(t *testing.T) {
	f := newClaimFixture()
	x, y := f.newVerifier("x"), f.newVerifier("y")
	x.handleEvidenceLocked(directChain, newEvidence(7000, 0))
	y.handleEvidenceLocked(directChain, newEvidence(9500, 0))
	f.applyProofsLocked()
	assert.Zero(t, f.getClaim("x"))
	assert.Equal(t, 9500*time.Millisecond, f.getHeardAt("y"))

	y.withdrawClaimLocked()
	f.node.Advance(13 * time.Second)
	f.applyProofsLocked()
	assert.Empty(t, f.groups)
}
