package v2

import "github.com/relaymesh/relaymesh/internal/wire/field"

// IndexBatchSize is the number of indexes that a Decoder collects for its Handler.
const IndexBatchSize = 32

// Handler receives the contents of messages. Slices are valid during the call.
type Handler interface {
	// HandleChain precedes the definitions or claims that use hops.
	HandleChain(hops []uint64)
	HandleDefinition(definition Definition) error
	// HandleIndexes receives the indexes of a message, at most IndexBatchSize in one call.
	HandleIndexes(messageType Type, indexes []uint32)
}

// Decoder is the inverse of Encoder.
type Decoder struct {
	dictionary []uint64
	previous   Definition
	hops       []uint64
	batch      [IndexBatchSize]uint32
}

// ParseMessage passes the message at the start of buffer to handler and returns its
// size. After any error but field.ErrIncomplete the stream must be abandoned.
func (d *Decoder) ParseMessage(buffer []byte, handler Handler) (byteCount int, err error) {
	itemType, value, byteCount, err := field.ParseItem(buffer)
	if err != nil {
		return 0, err
	}
	r := field.Reader{Rest: value}
	switch messageType := Type(itemType); messageType {
	case TypeDefine:
		d.readChain(&r, handler)
		d.readDefinitions(&r, handler)
	case TypeClaim:
		d.readChain(&r, handler)
		d.readIndexes(&r, messageType, handler)
	case TypeWithdraw, TypeEnd, TypeUnbind:
		d.readIndexes(&r, messageType, handler)
	default:
		if messageType%2 == 0 {
			r.Fail("type %d was not negotiated", messageType)
		}
	}
	return byteCount, r.Err
}

func (d *Decoder) readChain(r *field.Reader, handler Handler) {
	d.hops = d.hops[:0]
	for range r.ReadUnsigned("hop count", MaxHopCount) {
		if reference := r.ReadUnsigned("relay reference", uint64(len(d.dictionary))); reference != 0 {
			d.hops = append(d.hops, d.dictionary[reference-1])
			continue
		}
		hop := r.ReadWord("relay ID")
		if hop == 0 || hop > MaxID {
			r.Fail("relay ID is %d, expected 1 to %d", hop, MaxID)
		}
		if d.hops = append(d.hops, hop); len(d.dictionary) < maxDictionaryEntries {
			d.dictionary = append(d.dictionary, hop)
		}
	}
	if r.Err == nil {
		handler.HandleChain(d.hops)
	}
}

func (d *Decoder) readDefinitions(r *field.Reader, handler Handler) {
	for definition := &d.previous; len(r.Rest) > 0; {
		definition.Index = uint32(r.ReadDelta("index", int64(definition.Index), 0, MaxIndex))
		definition.Publication = uint64(r.ReadDelta("publication ID", int64(definition.Publication), 1, MaxID))
		sharedBytes := r.ReadUnsigned("shared name length", uint64(len(definition.Name)))
		suffix := r.ReadBytes("name", int(r.ReadUnsigned("name suffix length", MaxNameBytes-sharedBytes)))
		definition.Name = append(definition.Name[:sharedBytes], suffix...)
		if r.Err != nil {
			return
		}
		if err := handler.HandleDefinition(*definition); err != nil {
			r.Fail("definition of index %d: %v", definition.Index, err)
		}
	}
}

func (d *Decoder) readIndexes(r *field.Reader, messageType Type, handler Handler) {
	indexes := d.batch[:0]
	var next, indexCount uint64
	for len(r.Rest) > 0 {
		gap, runLength := r.ReadUnsigned("index gap", MaxIndex<<1|1), uint64(1)
		if gap&1 != 0 {
			runLength = 2 + r.ReadUnsigned("run length", maxMessageIndexes)
		}
		first := next + gap>>1
		next, indexCount = first+runLength, indexCount+runLength
		if next-1 > MaxIndex || indexCount > maxMessageIndexes {
			r.Fail("%d indexes up to %d exceed the limits of %d and %d", indexCount, next-1, maxMessageIndexes, MaxIndex)
		}
		for index := first; index < next && r.Err == nil; index++ {
			if indexes = append(indexes, uint32(index)); len(indexes) == IndexBatchSize {
				handler.HandleIndexes(messageType, indexes)
				indexes = indexes[:0]
			}
		}
	}
	handler.HandleIndexes(messageType, indexes)
}
