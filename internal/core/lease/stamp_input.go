package lease

import (
	"encoding/binary"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/field"
)

// readStamps decodes an item before it applies it. The stamps come in the peer's order of the sets,
// and only a loop of plain loads lets the processor overlap the cache misses of that.
func (p *Peer) readStamps(r *field.Reader) {
	t, now, stamps := p.table, p.table.clock.Now, p.table.newStamps[:0]
	baseTime := readStampTime(r)
	for index := uint64(0); len(r.Rest) > 0; {
		position, version, age := readStampFields(r)
		heardAt := min(now, baseTime-time.Duration(age)*stampResolution)
		if index += position / chain.MaxHops; r.Err != nil || now-heardAt >= timing.Lease {
			continue
		}
		if handle := p.getBoundHandle(index); handle != 0 && handle-1 != t.local.index {
			if stamps = append(stamps, addressedStamp{stamp{heardAt, version, int(position%chain.MaxHops) + 1}, handle - 1}); len(stamps) == cap(stamps) {
				p.applyStamps(stamps)
				stamps = stamps[:0]
			}
		}
	}
	p.applyStamps(stamps)
}

func readStampTime(r *field.Reader) timing.Time {
	const maxMicroseconds = 1 << 49
	return time.Duration(r.ReadDelta("stamp time", 0, -maxMicroseconds, maxMicroseconds)) * time.Microsecond
}

// readStampFields has a shortcut for the usual lengths: one byte of position, and at most two each of version and age.
func readStampFields(r *field.Reader) (position, version, age uint64) {
	if len(r.Rest) >= 8 {
		word := binary.LittleEndian.Uint64(r.Rest)
		version, versionBytes := decodeShortVarint(word >> 8)
		age, ageBytes := decodeShortVarint(word >> (8 + 8*versionBytes))
		if lastBytes := word | word>>(8*versionBytes) | word>>(8*(versionBytes+ageBytes)); lastBytes&0x80 == 0 {
			r.Rest = r.Rest[1+versionBytes+ageBytes:]
			return word & 0x7f, version, age
		}
	}
	return r.ReadUnsigned("stamp index", maxSets*chain.MaxHops), r.ReadUnsigned("stamp version", finalVersion), r.ReadUnsigned("stamp age", 1<<32)
}

// decodeShortVarint decodes the lowest one or two bytes of word, without a branch. The caller checks that the varint ends there.
func decodeShortVarint(word uint64) (value, byteCount uint64) {
	hasSecondByte := word >> 7 & 1
	return word&0x7f | word>>1&0x3f80&-hasSecondByte, 1 + hasSecondByte
}

func (p *Peer) applyStamps(stamps []addressedStamp) {
	t, sum := p.table, timing.Time(0)
	for _, received := range stamps {
		sum += t.summaries[received.index].heardAt + p.views[received.index].exchangedAt
	}
	newer := stamps[:0]
	for _, received := range stamps {
		v, current := &p.views[received.index], &t.summaries[received.index]
		if !v.isCurrent || received.version > current.version {
			v.version = max(v.version, received.version)
		}
		if !v.isChild { // A child may need an older stamp of fewer hops.
			v.exchangedAt = max(v.exchangedAt, received.heardAt)
		}
		if received.heardAt > current.heardAt || received.hops < int(current.hops) {
			newer = append(newer, received)
		}
	}
	for _, received := range newer {
		sum += t.getEvidence(received.index).newestAt
	}
	t.prefetchSum += uint64(sum)
	for _, received := range newer {
		t.applyStamp(received.index, received.stamp)
	}
}
