package clientlisten

import (
	"crypto/rand"
	"hash/maphash"

	"github.com/quic-go/quic-go"
)

const (
	// connectionIDBytes exceeds quic-go's default of 4, which risks a collision among tens of thousands of IDs.
	connectionIDBytes = 8
)

// shard is one of the UDP sockets that share the client port. quic-go reads a socket on one
// goroutine and sends under one lock, which limits it to about one core's worth of packets.
//
// A packet belongs to the shard whose index is the first byte of its connection ID modulo
// count, so a session keeps its shard when its address changes.
type shard struct{ index, count int }

// GenerateConnectionID implements quic.ConnectionIDGenerator.
func (s shard) GenerateConnectionID() (quic.ConnectionID, error) {
	var id connectionID
	rand.Read(id[:])
	id[0] = byte(int(id[0])%(256/s.count)*s.count + s.index)
	id[connectionIDBytes-1] = id.computeCheckByte()
	return quic.ConnectionIDFromBytes(id[:]), nil
}

var checkByteSeed = maphash.MakeSeed()

func (id connectionID) computeCheckByte() byte {
	return byte(maphash.Bytes(checkByteSeed, id[:connectionIDBytes-1]))
}

// isIssued is true for the IDs of this process, and for one in 256 of all others.
func (id connectionID) isIssued() bool { return id[connectionIDBytes-1] == id.computeCheckByte() }

// ConnectionIDLen implements quic.ConnectionIDGenerator.
func (shard) ConnectionIDLen() int { return connectionIDBytes }
