//go:build linux

package runner

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// minReadBytes holds the largest message.
	minReadBytes = v1.MaxMessageBytes + 8
	// logBytesPerName holds a storm in which an eighth of the names end and as many start.
	logBytesPerName = 24
)

func (p *plan) getAnnounceLogBytes() int { return 2*minReadBytes + p.peakNameCount*logBytesPerName }

// announceLog holds an announce stream's bytes and the time of each read, so that they can be decoded
// after a storm, when the relays do not need the cores. A message has the time of the read that completed it.
type announceLog struct {
	buffer []byte // Its length is the end of the last read. It is never reallocated.
	// decodedBytes is the offset of the first message that has not been decoded.
	decodedBytes int
	reads        []streamRead
}

type streamRead struct {
	time      time.Duration
	byteCount int
}

// getFreeSpace returns the destination of the next read. decodeReads may be called during that read.
func (l *announceLog) getFreeSpace() []byte { return l.buffer[len(l.buffer):cap(l.buffer)] }

// addRead appends the first byteCount bytes of the free space.
func (l *announceLog) addRead(readTime time.Duration, byteCount int) {
	l.buffer, l.reads = l.buffer[:len(l.buffer)+byteCount], append(l.reads, streamRead{readTime, byteCount})
}

// discardDecodedBytes moves the free space, so it must not be called during a read.
func (l *announceLog) discardDecodedBytes() {
	if l.decodedBytes > 0 {
		l.buffer, l.decodedBytes = append(l.buffer[:0], l.buffer[l.decodedBytes:]...), 0
	}
}

type messageBatch [lookupBatchSize]v1.Announce

var messageBatches = sync.Pool{New: func() any { return new(messageBatch) }}

// decodeReads passes the messages that are complete and not yet decoded to handleObservation, in order.
func (l *announceLog) decodeReads(index *pathIndex, sampler *routeSampler, handleObservation func(history.Observation)) error {
	storage := messageBatches.Get().(*messageBatch)
	defer messageBatches.Put(storage)
	reads, endOffset := l.reads, len(l.buffer)
	l.reads = l.reads[:0]
	for _, read := range reads {
		endOffset -= read.byteCount
	}
	for _, read := range reads {
		endOffset += read.byteCount
		for hasMore := true; hasMore; {
			messages, err := l.parseMessages(storage, endOffset)
			if err = errors.Join(convertMessages(messages, read.time, index, sampler, handleObservation), err); err != nil {
				return err
			}
			hasMore = len(messages) == len(storage)
		}
	}
	return nil
}

// parseMessages decodes the next messages that end by endOffset, until storage is full.
func (l *announceLog) parseMessages(storage *messageBatch, endOffset int) ([]v1.Announce, error) {
	for count := range storage {
		byteCount, err := v1.ParseAnnounce(l.buffer[l.decodedBytes:endOffset], &storage[count])
		if err != nil {
			if errors.Is(err, v1.ErrIncomplete) {
				err = nil
			}
			return storage[:count], err
		}
		l.decodedBytes += byteCount
	}
	return storage[:], nil
}

// convertMessages makes one observation of each sequence of starts or of ends.
func convertMessages(messages []v1.Announce, readTime time.Duration, index *pathIndex, sampler *routeSampler, handleObservation func(history.Observation)) error {
	broadcasts, first := index.findBroadcasts(messages), 0
	for position, broadcast := range broadcasts {
		message := &messages[position]
		if broadcast == unknownBroadcast {
			return fmt.Errorf("the trace never publishes %q", message.Suffix)
		}
		if position+1 == len(messages) || messages[position+1].Active != message.Active {
			observation := history.Observation{Time: readTime, Type: history.Ended, Broadcasts: broadcasts[first : position+1]}
			if message.Active {
				observation.Type, observation.Routes = history.Active, sampler.convertRoutes(messages[first:], observation.Broadcasts)
			}
			handleObservation(observation)
			first = position + 1
		}
	}
	return nil
}
