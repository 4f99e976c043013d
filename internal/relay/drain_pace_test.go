package relay

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
)

func TestClientsThatReportNoMovesAreAskedAtTheRateOfTheCores(t *testing.T) {
	const coreCount, clientCount = 2, moveWindowSize + 4000
	for timeout, expected := range map[time.Duration]time.Duration{maxGoawayDelay: 4000 * moveCost / coreCount, time.Second: time.Second} {
		bubble.RunTest(t, func(t *testing.T) {
			moves, startTime := newMoveWindow(coreCount), time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			var goawayCount atomic.Int64
			for range clientCount {
				go moves.runMove(ctx, 0, func() io.Reader {
					goawayCount.Add(1)
					return nil
				})
			}
			synctest.Wait()
			require.EqualValues(t, moveWindowSize, goawayCount.Load())
			moves.waitForMoves(startTime.Add(maxProlongedDuration))
			require.EqualValues(t, clientCount, goawayCount.Load())
			require.InDelta(t, expected, time.Since(startTime), float64(2*drainPollInterval))
		})
	}
}
