package announce

import v1 "github.com/relaymesh/relaymesh/internal/wire/v1"

// Encoder writes the messages of a Watcher in one protocol version, in the order of its output.
// index is a small number that identifies a broadcast from its start to its end.
type Encoder interface {
	// AppendStart gets hops that begin with the publication and end with this relay.
	AppendStart(output []byte, index uint32, suffix string, hops []uint64) []byte
	// AppendEnd appends at least one byte.
	AppendEnd(output []byte, index uint32, suffix string, hops []uint64) []byte
	// CountHeldBytes estimates the memory for the broadcasts that have started.
	CountHeldBytes() int
}

// V1Encoder writes moq-lite-04.
type V1Encoder struct {
	// SuffixPrefix is the watcher's prefix relative to the requested one.
	SuffixPrefix string
}

// AppendStart implements Encoder.
func (e V1Encoder) AppendStart(output []byte, _ uint32, suffix string, hops []uint64) []byte {
	return v1.AppendAnnounce(output, true, []byte(v1.JoinPath(e.SuffixPrefix, suffix)), hops)
}

// AppendEnd implements Encoder.
func (e V1Encoder) AppendEnd(output []byte, _ uint32, suffix string, hops []uint64) []byte {
	return v1.AppendAnnounce(output, false, []byte(v1.JoinPath(e.SuffixPrefix, suffix)), hops)
}

// CountHeldBytes implements Encoder.
func (V1Encoder) CountHeldBytes() int { return 0 }
