package clientquic

import (
	"sync/atomic"

	"github.com/quic-go/quic-go"
)

const (
	// maxUnconfirmedBytes bounds the data of a connection's groups that waits in quic-go after its write has returned.
	maxUnconfirmedBytes = 8 << 10
	// writeOverheadBytes is charged for each write, so that the number of small ones is bounded too.
	writeOverheadBytes = 128
)

// sendAccount counts the bytes that a connection's group streams have passed to quic-go.
type sendAccount struct {
	writtenBytes atomic.Int64
	// confirmedBytes is a value of writtenBytes up to which every write has had its turn in a packet.
	confirmedBytes atomic.Int64
}

// groupStream is a unidirectional stream whose writes block on a congested connection.
//
// quic-go copies about one packet per stream without blocking, so small groups would queue there without
// limit, where they can neither expire nor be counted. A write with a limiter is never copied. Streams of one
// priority take turns, so its return also confirms the copied writes before it.
type groupStream struct {
	sendStream[quic.StreamErrorCode]
	account *sendAccount
}

func (c *connection) newGroupStream(inner *quic.SendStream, owner streamOwner) *groupStream {
	return &groupStream{sendStream: sendStream[quic.StreamErrorCode]{inner, owner}, account: &c.sendAccount}
}

func (s *groupStream) Write(data []byte) (int, error) {
	position := s.account.writtenBytes.Add(int64(len(data)) + writeOverheadBytes)
	if position-s.account.confirmedBytes.Load() <= maxUnconfirmedBytes {
		return s.sendStream.Write(data)
	}
	byteCount, err := s.WriteUnbuffered(data)
	if byteCount > 0 && position > s.account.confirmedBytes.Load() {
		s.account.confirmedBytes.Store(position) // A lost update leaves a lower value, which is also true.
	}
	return byteCount, err
}
