package media

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/quic-go/quic-go/quicvarint"
)

// The release 7e914c8 passes on a log's ID, but not LogHeader.Previous. The ID of a publisher's
// next log therefore encodes where the previous one has ended. docs/wire-v1.md has the formula.

const (
	// logIDBits leave the higher IDs to the logs that an adapter writes.
	logIDBits = 52
	// The bits of an ordered log's ID from logMarkShift on are orderedLogMark, because that release passes on no TrackProperties.
	logMarkShift   = 40
	orderedLogMark = 0xd5e
	// logNumberBits are the low bits of an ID. The others identify the publisher.
	logNumberBits = 20
	// maxJoinOffset is how many groups before that of an adapter's start are tried as the first group of a log.
	maxJoinOffset = 64
)

// logTail describes the newest group that a writer has written, or that a viewer has passed.
type logTail struct {
	endGroup   uint64 // Its number plus 1, or 0 if there is none.
	groupBytes uint64 // The size of its payloads and their length prefixes.
}

// addRecord must be called at most once for each object.
func (t *logTail) addRecord(record Record) {
	endGroup := record.Range.Start.Group + 1
	if record.Kind != RecordObject || endGroup < t.endGroup {
		return
	}
	if endGroup > t.endGroup {
		*t = logTail{endGroup: endGroup}
	}
	payloadBytes := uint64(len(record.Object.Payload))
	t.groupBytes += payloadBytes + uint64(quicvarint.Len(payloadBytes))
}

func (t *logTail) deriveNextID(id LogID, nextFirstGroup uint64) LogID {
	const numberMask = 1<<logNumberBits - 1
	var data []byte
	for _, value := range [...]uint64{t.endGroup, t.groupBytes, nextFirstGroup} {
		data = binary.BigEndian.AppendUint64(data, value)
	}
	return id&^numberMask | (id+1+LogID(crc32.ChecksumIEEE(data))%numberMask)&numberMask
}

// IsOrdered reports whether ChooseLogID has marked the log as ordered. It also holds for one in 4,096 IDs of earlier versions.
func (id LogID) IsOrdered() bool { return id>>logMarkShift == orderedLogMark }

// ChooseLogID returns the ID for the next log of a track, which header describes. random must be uniformly distributed.
// The ID begins a new series if the derived one has been used: a node or a viewer may still have that log.
func (s *Source) ChooseLogID(trackName string, header LogHeader, random uint64) LogID {
	if ended, isFound := s.endedLogs[trackName]; isFound {
		if id := ended.tail.deriveNextID(ended.id, header.FirstGroup); !slices.Contains(ended.seriesIDs, id) {
			return id
		}
	}
	if header.Properties.IsOrdered {
		return orderedLogMark<<logMarkShift | LogID(random%(1<<logMarkShift))
	}
	id := max(LogID(random%(1<<logIDBits)), 1)
	if id.IsOrdered() {
		id ^= 1 << logMarkShift
	}
	return id
}

// mayLackObjectsBefore reports whether the publisher of next may have written objects in the log of p that the viewer has not had.
func (p *progress) mayLackObjectsBefore(next *replica) bool {
	if p.hasFinalEnd() || p.header.IsUnverified || next.header.IsUnverified {
		return false
	}
	if !haveSamePublisher(p.header.ID, next.header.ID) {
		return p.end.Kind != RecordEnd && hasPublication(next.publications, p.lastPublication)
	}
	return !p.hasTailBefore(&next.header)
}

// hasTailBefore reports whether the ID of next shows that the log of p was stopped after the last object that the viewer has had.
func (p *progress) hasTailBefore(next *LogHeader) bool {
	for offset := range min(next.FirstGroup, maxJoinOffset) + 1 {
		if p.tail.deriveNextID(p.header.ID, next.FirstGroup-offset) == next.ID {
			return true
		}
	}
	return false
}

func haveSamePublisher(a, b LogID) bool {
	return a>>logNumberBits != 0 && a>>logNumberBits == b>>logNumberBits
}
