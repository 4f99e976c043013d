package forward

import (
	"encoding/binary"
	"hash/crc32"
	"hash/maphash"
	"sync"
)

// maxProductionEndCount limits the memory of productionEnds. A subscriber takes an evicted end for a possible loss.
const maxProductionEndCount = 1 << 16

// productionEnd is the position after the last frame that a publisher has written in a production, or that a subscriber has had.
type productionEnd struct {
	productionID uint64 // 0 if the position is unknown.
	// endSequence is the last group's sequence plus 1, and lastGroupBytes its length. Both are 0 if there is no group.
	endSequence, lastGroupBytes uint64
	nextSequence                uint64 // The track's first unused sequence. Only the publisher sets it.
}

// deriveNextID returns the ID of the track's next production, which starts at firstSequence. It never equals e.productionID.
// A subscriber that derives the same ID from its own position has missed no frame between the two.
func (e productionEnd) deriveNextID(firstSequence uint64) uint64 {
	const numberMask = 1<<productionNumberBits - 1
	var data []byte
	for _, value := range []uint64{e.endSequence, e.lastGroupBytes, firstSequence} {
		data = binary.BigEndian.AppendUint64(data, value)
	}
	return e.productionID&^numberMask | (e.productionID+1+uint64(crc32.ChecksumIEEE(data))%numberMask)&numberMask
}

// productionEnds holds the end of each track's latest production, unless that was completed. The zero value is empty.
type productionEnds struct {
	mutex sync.Mutex
	ends  map[uint64]productionEnd // By hashTrackName.
}

var trackNameSeed = maphash.MakeSeed()

func hashTrackName(t *track) uint64 {
	return maphash.Comparable(trackNameSeed, [2]string{t.broadcast.name, t.key.name})
}

func (p *productionEnds) addEnd(t *track, end productionEnd) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ends == nil {
		p.ends = map[uint64]productionEnd{}
	}
	for key := range p.ends {
		if len(p.ends) < maxProductionEndCount {
			break
		}
		delete(p.ends, key)
	}
	p.ends[hashTrackName(t)] = end
}

func (p *productionEnds) takeEnd(t *track) (end productionEnd, isFound bool) {
	key := hashTrackName(t)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	end, isFound = p.ends[key]
	delete(p.ends, key)
	return end, isFound
}
