package quicloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport/udploop"
)

// starvedSocket never runs empty, and its process waits for a processor at every batchesPerTurn-th call.
type starvedSocket struct {
	udploop.Socket
	batchesPerTurn, batchCount int
}

func (s *starvedSocket) Receive() (messages []udploop.Message, hasMore bool) {
	if s.batchCount++; s.batchCount%s.batchesPerTurn == 0 {
		time.Sleep(time.Second)
	}
	return []udploop.Message{{Data: []byte{0}, SegmentBytes: 1}}, true
}

func TestStarvedLoopStopsReadingAtItsSecondStall(t *testing.T) {
	for batchesPerTurn, expectedCount := range map[int]int{100: 200, maxReceiveDatagrams - 1: maxReceiveDatagrams} {
		bubble.RunTest(t, func(t *testing.T) {
			l, system := NewLoop(), &starvedSocket{batchesPerTurn: batchesPerTurn}
			s := &socket{Socket: system, endpoint: newEndpoint(l, Options{})}
			l.mutex.Lock()
			defer l.mutex.Unlock()
			require.True(t, s.receiveDatagramsLocked(l.readClock()))
			require.Equal(t, expectedCount, system.batchCount)
		})
	}
}
