package events

import (
	"crypto/rand"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	// Retention is how long a position stays valid, unless MaxLogBytes of changes follow it.
	Retention = 5 * time.Minute
	// MaxLogBytes bounds the records and their names.
	MaxLogBytes = 16 << 20

	recordBytes     = 56
	recordsPerChunk = 512
)

type chunk struct {
	records   []Record // Elements never change, so readers use them without the mutex.
	byteCount int
}

// Log holds a relay's latest changes, each of which has a sequence number. It is safe for concurrent use.
type Log struct {
	// epoch is part of each position, so that no other Log accepts it.
	epoch string

	mutex  sync.Mutex
	chunks []chunk
	// firstSequence is that of the oldest record, and nextSequence that of the next one.
	firstSequence, nextSequence uint64
	byteCount                   int
	// appended is closed by the next record. It is nil unless a reader waits.
	appended chan struct{}
}

// NewLog returns an empty log.
func NewLog() *Log { return &Log{epoch: rand.Text()[:13]} }

// AppendRecord never waits for a reader.
func (l *Log) AppendRecord(record Record) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.nextSequence%recordsPerChunk == 0 {
		l.chunks = append(l.chunks, chunk{records: make([]Record, 0, recordsPerChunk)})
		l.dropChunksLocked(record.Elapsed)
	}
	last, byteCount := &l.chunks[len(l.chunks)-1], recordBytes+len(record.Name)
	last.records, last.byteCount = append(last.records, record), last.byteCount+byteCount
	l.byteCount, l.nextSequence = l.byteCount+byteCount, l.nextSequence+1
	if l.appended != nil {
		close(l.appended)
		l.appended = nil
	}
}

// dropOldRecords frees the memory of a burst, which no further record may follow.
func (l *Log) dropOldRecords(elapsed time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.dropChunksLocked(elapsed)
}

func (l *Log) dropChunksLocked(elapsed time.Duration) {
	for len(l.chunks) > 1 && (l.byteCount > MaxLogBytes || elapsed-l.chunks[0].records[recordsPerChunk-1].Elapsed > Retention) {
		l.byteCount, l.firstSequence = l.byteCount-l.chunks[0].byteCount, l.firstSequence+recordsPerChunk
		l.chunks[0], l.chunks = chunk{}, l.chunks[1:]
	}
}

func (l *Log) getNextSequence() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.nextSequence
}

// readRecords returns some records from sequence on, or else a channel that the next one closes. Both are nil if the log lacks sequence.
func (l *Log) readRecords(sequence uint64) (records []Record, appended <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case sequence < l.firstSequence || sequence > l.nextSequence:
		return nil, nil
	case sequence < l.nextSequence:
		offset := sequence - l.firstSequence
		return l.chunks[offset/recordsPerChunk].records[offset%recordsPerChunk:], nil
	case l.appended == nil:
		l.appended = make(chan struct{})
	}
	return nil, l.appended
}

// formatPosition returns the position from which the record with sequence comes first.
func (l *Log) formatPosition(sequence uint64) string {
	return l.epoch + "-" + strconv.FormatUint(sequence, 10)
}

func (l *Log) parsePosition(position string) (sequence uint64, isOwn bool) {
	text, hasEpoch := strings.CutPrefix(position, l.epoch+"-")
	sequence, err := strconv.ParseUint(text, 10, 64)
	return sequence, hasEpoch && err == nil
}
