package chain_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/core/chain"
)

const senderID, receiverID = 100, 200

// buildChain returns hopCount distinct IDs that end with senderID.
func buildChain(hopCount int) (built chain.Chain) {
	for index := range uint64(hopCount - 1) {
		built = append(built, 1+index)
	}
	return append(built, senderID)
}

func TestCheckNamesTheReasonOfARefusal(t *testing.T) {
	for _, test := range []struct {
		checked  chain.Chain
		expected error
	}{
		{buildChain(1), nil},
		{buildChain(16), nil},
		{buildChain(17), chain.ErrTooLong},
		{nil, chain.ErrSender},
		{chain.Chain{senderID, 1}, chain.ErrSender},
		{chain.Chain{receiverID, senderID}, chain.ErrLoop},
		{chain.Chain{1, receiverID, senderID}, chain.ErrLoop},
		{chain.Chain{1, 2, 1, senderID}, chain.ErrLoop},
		{chain.Chain{senderID, senderID}, chain.ErrLoop},
		{chain.Chain{0, senderID}, chain.ErrLoop},
	} {
		assert.Equal(t, test.expected, test.checked.Check(senderID, receiverID), "%v", test.checked)
	}
}

func TestCanExportPredictsTheReceiversCheck(t *testing.T) {
	for hopCount := 1; hopCount <= chain.MaxHops+1; hopCount++ {
		extended := buildChain(hopCount)
		for _, peerID := range []uint64{1, 15, receiverID} {
			assert.Equal(t, extended.Check(senderID, peerID) == nil, extended[:hopCount-1].CanExport(peerID), "%v to %d", extended, peerID)
		}
	}
}

// The values follow from the formula in docs/wire-control.md. Every released build computes them.
func TestKeysAreFrozen(t *testing.T) {
	for expected, keyed := range map[chain.Key]chain.Chain{
		0x72656c61796d7368: {},
		0xb564b62bcaf7d3fe: {1},
		0xbb0f3cb4aed6bbd3: {1, 2},
		0x3b4dc9d408df6d86: {2, 1},
		0xc6df3b8301437b23: {4611686018427387903, 1099511627776},
	} {
		assert.Equal(t, expected, keyed.ComputeKey(), "%v", keyed)
		assert.Equal(t, append(keyed, 7).ComputeKey(), expected.Extend(7), "%v", keyed)
	}
}
