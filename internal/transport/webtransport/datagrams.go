package webtransport

import (
	"cmp"

	"github.com/quic-go/quic-go/quicvarint"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// getQuarterStreamID returns the varint that begins each datagram of the session (RFC 9297, section 2.1).
func (s *Session) getQuarterStreamID() uint64 { return uint64(s.connectStream.GetID() / 4) }

// SetDatagramHandler is that of quic.Connection for the datagrams of the session. It discards all others.
func (s *Session) SetDatagramHandler(handleDatagram func(payload []byte)) {
	s.connection.SetDatagramHandler(func(payload []byte) {
		if id, idBytes, err := quicvarint.Parse(payload); err == nil && s.isActive() && id == s.getQuarterStreamID() {
			handleDatagram(payload[idBytes:])
		}
	})
}

// GetMaxDatagramPayload is that of quic.Connection. It is 0 without a session.
func (s *Session) GetMaxDatagramPayload() int {
	if !s.isActive() {
		return 0
	}
	return max(s.connection.GetMaxDatagramPayload()-quicvarint.Len(s.getQuarterStreamID()), 0)
}

// QueueDatagram is that of quic.Connection.
func (s *Session) QueueDatagram(parts ...[]byte) error {
	if !s.isActive() {
		return cmp.Or(s.GetError(), transport.ErrDatagramTooLarge)
	}
	var id [8]byte
	allParts := append(make([][]byte, 0, 4), quicvarint.Append(id[:0], s.getQuarterStreamID()))
	return s.connection.QueueDatagram(append(allParts, parts...)...)
}
