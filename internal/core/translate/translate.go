// Package translate converts between claims and the announce stream of each protocol version.
//
// A claim is a name, a publication ID and a chain. Version 1 has one message per claim, with the
// whole chain. Version 2 states a chain once for all of its claims, and moves them together. Both
// append this relay's ID to the chain and drop nothing from it, so the loop check and the hop limit
// of package chain see the same path whatever versions a claim has crossed.
package translate

import "github.com/relaymesh/relaymesh/internal/core/claims"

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

// New returns the translator of a peer.
func New(table *claims.Table, peer *claims.Peer, isV1, hasRuns bool) Translator {
	if isV1 {
		return &v1Translator{base: base{table: table, peer: peer, hasRuns: hasRuns}}
	}
	return &v2Translator{base: base{table: table, peer: peer, hasRuns: hasRuns}}
}

// base is what both versions share.
type base struct {
	table         *claims.Table
	peer          *claims.Peer
	limit         int      // The length of the output at which it is full.
	hops          []uint64 // Scratch space.
	receivedCount uint64
	hasRuns       bool // Both sides have listed control.CapabilityRuns.
}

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
