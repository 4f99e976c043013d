// Package translate converts between the name log and the announce stream of each protocol version.
//
// A claim is a name, a publication ID and a chain. Version 2 states a chain once for a block of claims, omits
// the names that the receiver has, and moves all claims of a chain together. Version 1 has one message per name, with the whole
// chain, and wraps the messages without names. Both append this relay's ID to the chain and drop nothing from it, so the loop
// check and the hop limit of package chain see the same path whatever versions a claim has crossed.
package translate

import (
	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	v2 "github.com/relaymesh/relaymesh/internal/wire/v2"
)

// Translator is one link's announce stream, in both directions.
type Translator interface {
	// HandleMessages applies whole messages of data until it has applied limit bytes or more,
	// or has spent the table's budget for claims. After an error the link must be closed.
	HandleMessages(data []byte, limit int) (byteCount int, err error)
	// AppendUpdates appends messages of one class until it has appended limit bytes or more.
	AppendUpdates(output []byte, class claims.Class, limit int) []byte
	// HasUpdates reports whether AppendUpdates may append something.
	HasUpdates(class claims.Class) bool
	CountMessages() (sentCount, receivedCount uint64)
}

// Config describes a link.
type Config struct {
	IsV1 bool
	// HasNameLog is set if the peer has listed control.CapabilityNameLog, which a relay of 7e914c8 does not.
	HasNameLog bool
}

// New returns the translator of a peer.
func New(table *claims.Table, peer *claims.Peer, config Config) Translator {
	shared := base{table: table, peer: peer, hasNameLog: config.HasNameLog}
	if !config.IsV1 {
		return &v2Translator{shared}
	}
	t := &v1Translator{base: shared}
	peer.SetFreeHandler(t.closePath)
	return t
}

// base is what both versions share.
type base struct {
	table         *claims.Table
	peer          *claims.Peer
	hasNameLog    bool
	limit         int // The length of the output at which it is full.
	receivedCount uint64

	message      v2.Message
	encoder      v2.Encoder
	missingNames []reference // This relay will ask for them.
	claimedChain chain.Chain // That of SetChain, with this relay.
	ids          []uint64    // Scratch space.
}

type reference struct{ originID, id uint64 }

// handleEach calls handleMessage, which returns 0 for an incomplete message, up to limit.
func (b *base) handleEach(data []byte, limit int, handleMessage func([]byte) (int, error)) (byteCount int, err error) {
	for byteCount < min(len(data), limit) && (byteCount == 0 || !b.table.HasSpentClaimBudget()) {
		messageBytes, err := handleMessage(data[byteCount:])
		if err != nil || messageBytes == 0 {
			return byteCount, err
		}
		byteCount += messageBytes
		b.receivedCount++
	}
	return byteCount, nil
}

func (b *base) HasUpdates(class claims.Class) bool {
	return b.peer.HasUpdates(class) || class == claims.ClassStarts && len(b.missingNames) > 0
}

func (b *base) SetChain(claimed chain.Chain) {
	b.claimedChain = append(append(b.claimedChain[:0], claimed...), b.table.GetRelayID())
}
