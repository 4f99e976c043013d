package clientquic

import (
	"github.com/quic-go/quic-go"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// maxPaddingBytes is how much of the connection's flow control window an unread paddingStream holds. Its reset frees that.
const maxPaddingBytes = 32 << 10

// paddingStream probes a client that has neither datagrams nor credit for unidirectional streams, with one byte per probe.
type paddingStream struct {
	stream    *quic.Stream
	byteCount int
}

// sendByte opens another stream once the client has reset the previous one, or that is full. It never blocks.
func (p *paddingStream) sendByte(conn *quic.Conn) {
	padding := []byte{v1.StreamPadding}
	if p.stream != nil {
		if p.byteCount++; p.byteCount <= maxPaddingBytes && p.stream.TryWriteAll(padding) == nil {
			return
		}
		p.stream.CancelWrite(0)
		p.stream.CancelRead(0)
	}
	if p.stream, _ = conn.OpenStream(); p.stream != nil { // Without any credit, only the client's own packets are evidence.
		p.byteCount, _ = 1, p.stream.TryWriteAll(padding)
	}
}
