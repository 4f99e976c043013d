package clientquic

import (
	"github.com/quic-go/quic-go"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// TryWrite implements transport.TryWriter. It leaves the writes that confirm earlier ones to Write, and those above a
// packet too, for which quic-go would allocate a buffer.
func (s *groupStream) TryWrite(data []byte) bool {
	chargedBytes := int64(len(data)) + writeOverheadBytes
	if len(data) > transport.MaxTryWriteBytes || s.account.writtenBytes.Load()+chargedBytes-s.account.confirmedBytes.Load() > maxUnconfirmedBytes {
		return false
	}
	if s.librarySendStream.(*quic.SendStream).TryWriteAll(data) != nil {
		return false
	}
	s.account.writtenBytes.Add(chargedBytes)
	return true
}
