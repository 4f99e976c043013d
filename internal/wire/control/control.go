// Package control encodes the payload of control frames: heartbeats, proofs and
// probes. It is the same in both protocol versions. docs/wire-control.md specifies it.
package control

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/relaymesh/relaymesh/internal/routing"
	"github.com/relaymesh/relaymesh/internal/wire/field"
)

// MaxEntries is the number of entries of each kind that always fit into one frame of MaxFrameBytes.
const MaxEntries = 512

// MaxFrameBytes limits the payload of a frame.
const MaxFrameBytes = field.MaxItemBytes

// maxMicroseconds bounds every time, so that sums of several cannot overflow. It is 17 years.
const maxMicroseconds = 1 << 49

const (
	typeProofs = iota + 1
	typeProbes
	typeSubscriptions
	typeDistances
	typeDistanceDetails
)

// Frame is one control frame. Times are whole microseconds.
type Frame struct {
	// SentAt is the sender's clock.
	SentAt time.Duration
	// AnnounceOffset is the number of bytes that the sender has produced for its announce
	// stream, plus one if more are due.
	AnnounceOffset uint64
	// BarrierOffset is the number of those bytes that must be consumed before Proofs apply.
	BarrierOffset uint64
	// ConsumedOffset is the number of bytes of the receiver's announce stream that the sender has applied.
	ConsumedOffset uint64
	// IsLinkSilent is set while the sender misses acknowledgements, heartbeats or announcements.
	IsLinkSilent bool

	Proofs        []routing.Proof // On the receiver's clock.
	Probes        []routing.Probe // On the sender's clock.
	Subscriptions []routing.ProofSubscription
	Distances     []routing.Distance
	// LacksDetails is set if there are Distances without an item of details, which is otherwise sent even if it is empty.
	LacksDetails bool
}

// AppendPayload appends the payload of frame.
func AppendPayload(buffer []byte, frame *Frame) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(frame.SentAt.Microseconds()))
	buffer = binary.AppendUvarint(buffer, frame.AnnounceOffset)
	buffer = binary.AppendUvarint(buffer, frame.AnnounceOffset-frame.BarrierOffset)
	buffer = appendFlag(binary.AppendUvarint(buffer, frame.ConsumedOffset), frame.IsLinkSilent)
	var previous int64
	buffer = appendItem(buffer, typeProofs, frame.Proofs, func(buffer []byte, proof routing.Proof) []byte {
		provenAt := toMicroseconds(proof.ProvenAt)
		buffer = binary.AppendVarint(binary.BigEndian.AppendUint64(buffer, proof.Key), provenAt-previous)
		previous = provenAt
		return binary.AppendVarint(buffer, toMicroseconds(proof.HeardAt)-provenAt)
	})
	buffer = appendItem(buffer, typeProbes, frame.Probes, func(buffer []byte, probe routing.Probe) []byte {
		buffer = binary.BigEndian.AppendUint64(buffer, probe.Key)
		return binary.AppendVarint(buffer, toMicroseconds(probe.RequiredAt)-frame.SentAt.Microseconds())
	})
	buffer = appendItem(buffer, typeSubscriptions, frame.Subscriptions, func(buffer []byte, s routing.ProofSubscription) []byte {
		return appendFlag(binary.BigEndian.AppendUint64(buffer, s.Key), s.IsActive)
	})
	buffer = appendItem(buffer, typeDistances, frame.Distances, func(buffer []byte, distance routing.Distance) []byte {
		buffer = binary.AppendUvarint(binary.BigEndian.AppendUint64(buffer, distance.OriginID), uint64(distance.Cost))
		return appendFlag(appendFlag(binary.AppendUvarint(buffer, uint64(distance.Depth)), distance.IsChild), distance.NeedsShortest)
	})
	if len(frame.Distances) == 0 || frame.LacksDetails {
		return buffer
	}
	buffer, valueOffset := field.BeginItem(buffer, typeDistanceDetails)
	for position, distance := range frame.Distances {
		if distance.IsDraining || distance.NeedsBackups || distance.RequestAge > 0 {
			buffer = appendFlag(appendFlag(binary.AppendUvarint(buffer, uint64(position)), distance.IsDraining), distance.NeedsBackups)
			buffer = binary.AppendUvarint(buffer, uint64(distance.RequestAge.Microseconds()))
		}
	}
	return field.FinishItem(buffer, valueOffset)
}

func appendFlag(buffer []byte, isSet bool) []byte {
	if isSet {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

func toMicroseconds(at time.Duration) int64 { return max(at.Microseconds(), -maxMicroseconds) }

func appendItem[Entry any](buffer []byte, itemType uint64, entries []Entry, appendEntry func([]byte, Entry) []byte) []byte {
	if len(entries) == 0 {
		return buffer
	}
	buffer, valueOffset := field.BeginItem(buffer, itemType)
	for _, entry := range entries {
		buffer = appendEntry(buffer, entry)
	}
	return field.FinishItem(buffer, valueOffset)
}

// ParsePayload decodes a payload into frame, whose slices it reuses. Items of unknown types are skipped.
func ParsePayload(payload []byte, frame *Frame) error {
	header := field.Reader{Rest: payload}
	*frame = Frame{Proofs: frame.Proofs[:0], Probes: frame.Probes[:0], Subscriptions: frame.Subscriptions[:0], Distances: frame.Distances[:0]}
	frame.SentAt = time.Duration(header.ReadUnsigned("clock", maxMicroseconds)) * time.Microsecond
	frame.AnnounceOffset = header.ReadUnsigned("announce offset", 1<<62)
	frame.BarrierOffset = frame.AnnounceOffset - header.ReadUnsigned("barrier distance", frame.AnnounceOffset)
	frame.ConsumedOffset = header.ReadUnsigned("consumed offset", 1<<62)
	frame.IsLinkSilent = header.ReadUnsigned("silence flag", 1) == 1
	hasDetails := false
	for len(header.Rest) > 0 {
		itemType, value, byteCount, err := field.ParseItem(header.Rest)
		if errors.Is(err, field.ErrIncomplete) {
			header.Fail("an item extends past the end of the frame")
			break
		}
		if err == nil {
			err = frame.parseItem(itemType, value)
		}
		if err != nil {
			return err
		}
		header.Rest, hasDetails = header.Rest[byteCount:], hasDetails || itemType == typeDistanceDetails
	}
	frame.LacksDetails = len(frame.Distances) > 0 && !hasDetails
	return header.Err
}

func (f *Frame) parseItem(itemType uint64, value []byte) error {
	r := field.Reader{Rest: value}
	readTime := func(name string, previous time.Duration) time.Duration {
		return time.Duration(r.ReadDelta(name, previous.Microseconds(), -maxMicroseconds, maxMicroseconds)) * time.Microsecond
	}
	for provenAt := time.Duration(0); len(r.Rest) > 0; {
		switch itemType {
		case typeProofs:
			key := r.ReadWord("chain key")
			provenAt = readTime("proof time", provenAt)
			f.Proofs = append(f.Proofs, routing.Proof{Key: key, ProvenAt: provenAt, HeardAt: readTime("heard time", provenAt)})
		case typeProbes:
			f.Probes = append(f.Probes, routing.Probe{Key: r.ReadWord("chain key"), RequiredAt: readTime("required time", f.SentAt)})
		case typeSubscriptions:
			f.Subscriptions = append(f.Subscriptions, routing.ProofSubscription{
				Key: r.ReadWord("chain key"), IsActive: r.ReadUnsigned("subscription state", 1) == 1,
			})
		case typeDistances:
			f.Distances = append(f.Distances, routing.Distance{
				OriginID: r.ReadWord("origin ID"), Cost: uint16(r.ReadUnsigned("cost", math.MaxUint16)),
				Depth: uint8(r.ReadUnsigned("depth", math.MaxUint8)), IsChild: r.ReadUnsigned("child flag", 1) == 1,
				NeedsShortest: r.ReadUnsigned("shortest flag", 1) == 1,
			})
		case typeDistanceDetails:
			position := r.ReadUnsigned("position", MaxFrameBytes)
			if position >= uint64(len(f.Distances)) {
				r.Fail("a detail refers to a distance that does not precede it")
				break
			}
			distance := &f.Distances[position]
			distance.IsDraining, distance.NeedsBackups = r.ReadUnsigned("drain flag", 1) == 1, r.ReadUnsigned("backup flag", 1) == 1
			distance.RequestAge = time.Duration(r.ReadUnsigned("request age", maxMicroseconds)) * time.Microsecond
		default:
			return nil
		}
	}
	return r.Err
}
