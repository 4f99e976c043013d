package lease

import (
	"encoding/binary"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

const (
	// maxCatchUpBytes bounds the versions of one set that a peer gets at once. One that is further behind gets a snapshot.
	maxCatchUpBytes = 128 << 10
	// logChunkBytes is the size of a chunk, unless its only record is larger.
	logChunkBytes = 8 << 10
	// maxLogChunkCount bounds the memory of the log, and keeps the distance between two records within 32 bits.
	maxLogChunkCount = 2 << 10
	// A record is the distance to the set's previous record, or 0; the length of its item; and the item.
	recordHeaderBytes = 8
	// maxItemHeaderBytes covers the type, the length, the set index and the version.
	maxItemHeaderBytes = 32
)

// versionLog holds the items of the latest versions of all sets, encoded once for all links, in the order of their arrival.
// A storm thus writes and reads consecutive memory, where a log per set costs each version several cache misses.
type versionLog struct {
	chunks []logChunk // Oldest first.
	// removedChunkCount precedes chunks[0].
	removedChunkCount uint64
	items             [][]byte // Scratch space.
}

type logChunk struct {
	records   []byte
	writtenAt timing.Time
}

// logPosition is one more than the offset of a record in a log whose chunks all have logChunkBytes, or 0 for none.
type logPosition uint64

// appendVersion adds the item of a version that follows the one at previous.
func (l *versionLog) appendVersion(previous logPosition, index uint32, version uint64, encodedChanges []byte, now timing.Time) logPosition {
	maxBytes := recordHeaderBytes + maxItemHeaderBytes + len(encodedChanges)
	if len(l.chunks) == 0 || len(l.chunks[len(l.chunks)-1].records)+maxBytes > logChunkBytes {
		if len(l.chunks) == maxLogChunkCount {
			l.removeOldestChunk()
		}
		l.chunks = append(l.chunks, logChunk{records: make([]byte, 0, max(logChunkBytes, maxBytes))})
	}
	chunk := &l.chunks[len(l.chunks)-1]
	offset := len(chunk.records)
	position := logPosition((l.removedChunkCount+uint64(len(l.chunks))-1)*logChunkBytes + uint64(offset) + 1)
	if !l.hasRecord(previous) {
		previous = position
	}
	chunk.records, chunk.writtenAt = appendVersionItem(chunk.records[:offset+recordHeaderBytes], typeChanges, index, version, encodedChanges), now
	binary.LittleEndian.PutUint32(chunk.records[offset:], uint32(position-previous))
	binary.LittleEndian.PutUint32(chunk.records[offset+4:], uint32(len(chunk.records)-offset-recordHeaderBytes))
	return position
}

func (l *versionLog) hasRecord(position logPosition) bool {
	return uint64(position) > l.removedChunkCount*logChunkBytes
}

// appendLatest appends the items of versionCount versions up to the one at position. It reports false, and appends
// nothing, if the log has fewer or they exceed maxCatchUpBytes.
func (l *versionLog) appendLatest(output []byte, position logPosition, versionCount uint64) (extended []byte, isComplete bool) {
	items := l.items[:0]
	for byteCount := 0; uint64(len(items)) < versionCount && l.hasRecord(position) && byteCount <= maxCatchUpBytes; {
		record := l.chunks[uint64(position-1)/logChunkBytes-l.removedChunkCount].records[(position-1)%logChunkBytes:]
		item := record[recordHeaderBytes:][:binary.LittleEndian.Uint32(record[4:])]
		items, byteCount = append(items, item), byteCount+len(item)
		if distance := logPosition(binary.LittleEndian.Uint32(record)); distance > 0 {
			position -= distance
		} else {
			position = 0
		}
	}
	if isComplete = uint64(len(items)) == versionCount; isComplete {
		for _, item := range slices.Backward(items) {
			output = append(output, item...)
		}
	}
	clear(items)
	l.items = items
	return output, isComplete
}

// removeOldChunks keeps each version for at least timing.Retention.
func (l *versionLog) removeOldChunks(now timing.Time) {
	for len(l.chunks) > 0 && now-l.chunks[0].writtenAt > timing.Retention {
		l.removeOldestChunk()
	}
}

func (l *versionLog) removeOldestChunk() {
	l.chunks[0] = logChunk{}
	l.chunks, l.removedChunkCount = l.chunks[1:], l.removedChunkCount+1
}
