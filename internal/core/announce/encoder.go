package announce

import v1 "github.com/relaymesh/relaymesh/internal/wire/v1"

// Encoder writes the messages of a Watcher in one protocol version. It must be comparable: the watchers
// of one prefix that have equal encoders share the bytes of each end. index is a Publication.Index.
type Encoder interface {
	// AppendStart is called in the order of the output. hops begins with the publication and ends with this relay.
	AppendStart(output []byte, index uint32, suffix string, hops []uint64) []byte
	// AppendEnd appends at least one byte. It is called when the end is queued, after which index may be reused.
	AppendEnd(output []byte, index uint32, suffix string, hops []uint64) []byte
	// MoveIndex says that the start which was encoded with the index previous will be ended with next.
	MoveIndex(previous, next uint32)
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

// MoveIndex implements Encoder.
func (V1Encoder) MoveIndex(_, _ uint32) {}
