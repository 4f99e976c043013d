package moqt

import (
	"cmp"
	"iter"
	"slices"
)

// The properties that a relay interprets. Those of time are from draft-ietf-moq-loc.
const (
	PropertyObjectTimeout   = 0x02
	PropertyCacheDuration   = 0x04
	PropertySubgroupTimeout = 0x06
	PropertyTimescale       = 0x08
	PropertyImmutable       = 0x0b
	PropertyPriority        = 0x0e
	PropertyTimestamp       = 0x10
	PropertyGroupOrder      = 0x22
)

// Pair is a key-value pair. An even Type has Number, and an odd one Bytes.
type Pair struct {
	Type   uint64
	Number uint64
	Bytes  []byte
}

// Pairs is an encoded list of key-value pairs: the properties of a track or an object, or the options of a SETUP.
type Pairs []byte

// MakePairs encodes pairs, which it sorts.
func MakePairs(pairs ...Pair) (encoded Pairs) {
	slices.SortStableFunc(pairs, func(a, b Pair) int { return cmp.Compare(a.Type, b.Type) })
	var previous uint64
	for _, pair := range pairs {
		if encoded, previous = AppendVarint(encoded, pair.Type-previous), pair.Type; pair.Type%2 == 0 {
			encoded = AppendVarint(encoded, pair.Number)
		} else {
			encoded = appendPrefixed(encoded, pair.Bytes)
		}
	}
	return encoded
}

func (r *reader) readPair(previousType uint64) (pair Pair) {
	if pair.Type = r.readSum("key delta", previousType); pair.Type%2 == 0 {
		pair.Number = r.readVarint()
	} else {
		pair.Bytes = r.readPrefixed("value", maxValueBytes)
	}
	return pair
}

// checkPairs records the error of encoded in r. It returns nil for an empty list.
func (r *reader) checkPairs(encoded []byte) Pairs {
	if len(encoded) == 0 {
		return nil
	}
	list := reader{rest: encoded, isWhole: true}
	for pair := (Pair{}); len(list.rest) > 0; {
		pair = list.readPair(pair.Type)
	}
	r.adoptError(list.err)
	return encoded
}

// IsValid reports whether p can be decoded.
func (p Pairs) IsValid() bool {
	var r reader
	r.checkPairs(p)
	return r.err == nil
}

// IteratePairs stops at a malformed pair.
func (p Pairs) IteratePairs() iter.Seq[Pair] {
	return func(yield func(Pair) bool) {
		r := reader{rest: p}
		for pair := r.readPair(0); r.err == nil && yield(pair); {
			pair = r.readPair(pair.Type)
		}
	}
}

// findPair returns the first selected pair, which may also be within PropertyImmutable.
func (p Pairs) findPair(isSelected func(propertyType uint64) bool) (_ Pair, isFound bool) {
	for pair := range p.IteratePairs() {
		if isSelected(pair.Type) {
			return pair, true
		} else if pair.Type != PropertyImmutable {
			continue
		}
		for nested := range Pairs(pair.Bytes).IteratePairs() {
			if isSelected(nested.Type) {
				return nested, true
			}
		}
	}
	return Pair{}, false
}

// FindNumber returns the value of a property with an even type.
func (p Pairs) FindNumber(propertyType uint64) (value uint64, isFound bool) {
	pair, isFound := p.findPair(func(other uint64) bool { return other == propertyType })
	return pair.Number, isFound
}

// FindMandatory returns the type of a mandatory track property, or 0. A receiver must refuse a track with one that it does not implement.
func (p Pairs) FindMandatory() (propertyType uint64) {
	pair, _ := p.findPair(func(other uint64) bool { return other >= 0x4000 && other <= 0x7fff })
	return pair.Type
}
