// Package chain is the path vector of a claim: its loop check, its hop limit and its key.
// Every version of the protocol, in both directions, is checked here and nowhere else.
package chain

import (
	"errors"
	"slices"

	"github.com/relaymesh/relaymesh/internal/mutation"
)

// MaxHops is the greatest number of relays in an accepted chain.
const MaxHops = 16

// Chain lists the IDs of the relays that a claim has passed, from its origin to the peer that
// sent it. The chain of a relay's own publications is empty.
type Chain []uint64

// Reasons why Check refuses a chain.
var (
	ErrLoop    = errors.New("the chain names its receiver, a relay twice, or the ID 0")
	ErrTooLong = errors.New("the chain exceeds 16 hops")
	ErrSender  = errors.New("the chain does not end with its sender")
)

// Check returns nil if receiverID may accept the chain from senderID.
func (c Chain) Check(senderID, receiverID uint64) error {
	if len(c) > MaxHops && !mutation.IsActive(mutation.HopLimit) {
		return ErrTooLong
	}
	if len(c) == 0 || c[len(c)-1] != senderID {
		return ErrSender
	}
	for index, id := range c {
		if (id == 0 || id == receiverID || slices.Contains(c[:index], id)) && !mutation.IsActive(mutation.LoopCheck) {
			return ErrLoop
		}
	}
	return nil
}

// CanExport reports whether receiverID will accept the chain once this relay has appended its own ID.
func (c Chain) CanExport(receiverID uint64) bool {
	return (len(c) < MaxHops || mutation.IsActive(mutation.HopLimit)) && (!slices.Contains(c, receiverID) || mutation.IsActive(mutation.LoopCheck))
}

// Key names a chain in moves, proofs and probes. Its computation is part of the wire protocol.
type Key uint64

// EmptyKey is the key of the empty chain.
const EmptyKey Key = 0x72656c61796d7368

// Extend returns the key of the chain with one more relay.
func (k Key) Extend(relayID uint64) Key {
	k = (k ^ Key(relayID)) * 0xbf58476d1ce4e5b9
	k = (k ^ k>>32) * 0x94d049bb133111eb
	return k ^ k>>32
}

// ComputeKey returns the chain's key.
func (c Chain) ComputeKey() Key {
	key := EmptyKey
	for _, id := range c {
		key = key.Extend(id)
	}
	return key
}
