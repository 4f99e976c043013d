// Package v2 encodes the announce stream of protocol version 2. docs/wire-v2.md specifies it.
package v2

import (
	"encoding/binary"
	"slices"

	"github.com/relaymesh/relaymesh/internal/wire/field"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Type is the type of a message. A receiver skips an unknown odd one, and rejects an unknown even one.
type Type uint64

// Values of Type.
const (
	TypeClaim    Type = 2  // Hops is the chain of the entries.
	TypeWithdraw Type = 4  // Hops is the origin of the entries.
	TypeEnd      Type = 6  // The same.
	TypeMove     Type = 8  // Hops replaces the chain of Key, or withdraws its claims if it is empty.
	TypeNeed     Type = 10 // Hops is the origin of the entries, whose names the sender lacks.
	TypeRunClaim Type = 12 // TypeClaim with a run after each name. It needs control.CapabilityNameLog.
)

const (
	maxID = 1<<62 - 1
	// maxMessageBytes ends a message, so that a receiver applies announcements in small quanta.
	maxMessageBytes = 4 << 10
)

// Entry identifies a publication within its origin.
type Entry struct {
	ID uint64
	// Name is nil if the ID is unique within the origin, and the receiver is expected to know it.
	Name []byte
	Run  uint64
}

// Encoder appends to Output, and merges consecutive entries with one type and hop list into a message.
type Encoder struct {
	Output       []byte
	MessageCount uint64

	openType    Type // 0 if no message is open.
	valueOffset int
	hops        []uint64
	previous    Entry
}

func (e *Encoder) beginMessage(messageType Type, hops []uint64) {
	e.FinishMessage()
	e.Output, e.valueOffset = field.BeginItem(e.Output, uint64(messageType))
	e.Output = appendHops(e.Output, hops)
	e.openType, e.hops, e.previous = messageType, append(e.hops[:0], hops...), Entry{Name: e.previous.Name[:0]}
	e.MessageCount++
}

func appendHops(buffer []byte, hops []uint64) []byte {
	buffer = append(buffer, byte(len(hops)))
	for _, hop := range hops {
		buffer = binary.BigEndian.AppendUint64(buffer, hop)
	}
	return buffer
}

// FinishMessage must be called before Output is used.
func (e *Encoder) FinishMessage() {
	if e.openType != 0 {
		e.Output, e.openType = field.FinishItem(e.Output, e.valueOffset), 0
	}
}

// AppendEntry appends an entry of any type but TypeMove. name is used only if hasName.
func (e *Encoder) AppendEntry(messageType Type, hops []uint64, id uint64, name string, hasName bool) {
	if messageType != e.openType || !slices.Equal(hops, e.hops) || len(e.Output)-e.valueOffset >= maxMessageBytes {
		e.beginMessage(messageType, hops)
	}
	difference := int64(id-e.previous.ID) << 1
	if e.previous.ID = id; !hasName {
		e.Output = binary.AppendVarint(e.Output, difference)
		return
	}
	sharedBytes := countSharedBytes(name, e.previous.Name)
	e.Output = binary.AppendUvarint(binary.AppendVarint(e.Output, difference|1), uint64(sharedBytes))
	e.Output = append(binary.AppendUvarint(e.Output, uint64(len(name)-sharedBytes)), name[sharedBytes:]...)
	e.previous.Name = append(e.previous.Name[:sharedBytes], name[sharedBytes:]...)
}

// countSharedBytes returns the length of the common prefix.
func countSharedBytes(name string, previous []byte) (byteCount int) {
	limit := min(len(name), len(previous))
	for byteCount+8 <= limit && name[byteCount:][:8] == string(previous[byteCount:][:8]) {
		byteCount += 8
	}
	for byteCount < limit && name[byteCount] == previous[byteCount] {
		byteCount++
	}
	return byteCount
}

// AppendRunClaim appends an entry of TypeRunClaim.
func (e *Encoder) AppendRunClaim(hops []uint64, id uint64, name string, run uint64) {
	e.AppendEntry(TypeRunClaim, hops, id, name, true)
	e.Output, e.previous.Run = binary.AppendUvarint(e.Output, run^e.previous.Run), run
}

// AppendMove appends a message of TypeMove.
func (e *Encoder) AppendMove(key uint64, hops []uint64) {
	e.beginMessage(TypeMove, hops)
	e.Output = binary.BigEndian.AppendUint64(e.Output, key)
	e.FinishMessage()
}

// Message is a decoded message. ParseMessage reuses its memory.
type Message struct {
	Type Type
	Hops []uint64
	Key  uint64

	entries field.Reader
	entry   Entry
	name    []byte
}

// ParseMessage decodes the header of the first message of buffer. It returns field.ErrIncomplete if that has not arrived whole.
func ParseMessage(buffer []byte, message *Message) (byteCount int, err error) {
	itemType, value, byteCount, err := field.ParseItem(buffer)
	if err != nil {
		return 0, err
	}
	*message = Message{Type: Type(itemType), Hops: message.Hops[:0], name: slices.Grow(message.name[:0], 1)}
	r := field.Reader{Rest: value}
	switch {
	case itemType%2 == 1:
		return byteCount, nil
	case message.Type < TypeClaim || message.Type > TypeRunClaim:
		r.Fail("message type %d is unknown", itemType)
	}
	message.Hops = readHops(&r, message.Hops)
	if message.Type == TypeMove {
		message.Key, r.Rest = r.ReadWord("chain key"), nil
	} else if !message.IsClaim() && len(message.Hops) != 1 {
		r.Fail("message type %d has %d relay IDs, expected the origin alone", itemType, len(message.Hops))
	}
	message.entries = r
	return byteCount, r.Err
}

func readHops(r *field.Reader, hops []uint64) []uint64 {
	for range r.ReadUnsigned("hop count", v1.MaxHopCount-1) {
		hop := r.ReadWord("relay ID")
		if hops = append(hops, hop); hop > maxID {
			r.Fail("relay ID %d exceeds 62 bits", hop)
		}
	}
	return hops
}

// IsClaim reports whether Hops is a chain on which the entries are claimed.
func (m *Message) IsClaim() bool { return m.Type == TypeClaim || m.Type == TypeRunClaim }

// ReadEntry returns the next entry, which is valid until the next call. At the end it returns nil and any error.
func (m *Message) ReadEntry() (*Entry, error) {
	r := &m.entries
	if len(r.Rest) == 0 {
		return nil, r.Err
	}
	encoded := r.ReadDelta("publication ID", 0, -2*maxID, 2*maxID+1)
	if m.entry = (Entry{ID: m.entry.ID + uint64(encoded>>1), Run: m.entry.Run}); m.entry.ID == 0 || m.entry.ID > maxID {
		r.Fail("publication ID %d is out of range", m.entry.ID)
	}
	if encoded&1 == 1 {
		sharedBytes := r.ReadUnsigned("shared bytes", uint64(len(m.name)))
		m.name = append(m.name[:sharedBytes], r.ReadBytes("name", int(r.ReadUnsigned("name length", v1.MaxNameBytes-sharedBytes)))...)
		if m.entry.Name = m.name; m.Type == TypeRunClaim {
			m.entry.Run ^= r.ReadUnsigned("run", v1.MaxPortableID)
		}
	}
	if r.Err != nil {
		return nil, r.Err
	}
	return &m.entry, nil
}
