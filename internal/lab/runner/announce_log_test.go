//go:build linux

package runner

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestAnnounceLogDatesEachMessageByTheReadThatCompletesIt(t *testing.T) {
	type record struct {
		endOffset int
		time      time.Duration
		isActive  bool
		broadcast int32
	}
	random := rand.New(rand.NewPCG(1, 1))
	var paths []string
	var stream []byte
	var expected, actual []record
	for broadcast := range int32(20_000) {
		paths = append(paths, fmt.Sprint("live/", broadcast))
		isActive := broadcast/700%2 == 0 || broadcast%97 == 0
		stream = v1.AppendAnnounce(stream, isActive, []byte(paths[broadcast]), []uint64{1 << 40})
		expected = append(expected, record{len(stream), 0, isActive, broadcast})
	}
	index, log := newPathIndex(paths), announceLog{buffer: make([]byte, 0, len(stream))}
	decodeLog := func() {
		require.NoError(t, log.decodeReads(index, &routeSampler{}, func(observation history.Observation) {
			for _, broadcast := range observation.Broadcasts {
				actual = append(actual, record{expected[broadcast].endOffset, observation.Time, observation.Type == history.Active, broadcast})
			}
		}))
	}
	for offset, next, readTime := 0, 0, time.Duration(1); offset < len(stream); readTime++ {
		byteCount := copy(log.getFreeSpace(), stream[offset:min(offset+1+random.IntN(1<<random.IntN(15)), len(stream))])
		if random.IntN(4) == 0 {
			decodeLog() // During the read.
		}
		log.addRead(readTime, byteCount)
		log.discardDecodedBytes()
		for offset += byteCount; next < len(expected) && expected[next].endOffset <= offset; next++ {
			expected[next].time = readTime
		}
	}
	decodeLog()
	require.Equal(t, expected, actual)
}

func TestAnnounceLogRejectsUnknownNamesAndMalformedMessages(t *testing.T) {
	for expectedError, stream := range map[string][]byte{
		`the trace never publishes "other"`: v1.AppendAnnounce(nil, true, []byte("other"), nil),
		"malformed message":                 {3, 7, 0, 0},
	} {
		log := announceLog{buffer: stream[:0]}
		log.addRead(1, len(stream))
		require.ErrorContains(t, log.decodeReads(newPathIndex([]string{"live"}), &routeSampler{}, nil), expectedError)
	}
}
