package relay

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/relaymesh/relaymesh/internal/wait"
)

// The Go package keeps the stream of its GOAWAY open until its move is over. A drain therefore knows which clients are
// still moving: it waits for them, and asks further ones only as fast as their next relays take them.

const (
	// moveWindowSize clients keep a relay of one core busy for about a quarter of a second, as do namesPerMove names for each.
	moveWindowSize = 256
	namesPerMove   = 128
	// maxMoveWeight leaves room for other clients beside a large publisher, which paces its own names.
	maxMoveWeight = moveWindowSize / 4
	// moveCost is the CPU time of a client at its next relay. It paces the clients that do not report their moves.
	moveCost = 2500 * time.Microsecond
	// maxGoawayDelay leaves the last client of a full window the rest of maxProlongedDuration.
	maxGoawayDelay = 20 * time.Second
)

// moveWindow limits and counts the unfinished moves of one drain.
type moveWindow struct {
	capacity *semaphore.Weighted
	// starts assumes that the next relays together have the cores of this one.
	starts *rate.Limiter
	// awaitedCount has the moves that have had to wait, or whose clients have reached another relay.
	awaitedCount atomic.Int64
}

func newMoveWindow(coreCount int) *moveWindow {
	return &moveWindow{capacity: semaphore.NewWeighted(moveWindowSize), starts: rate.NewLimiter(rate.Every(moveCost/time.Duration(coreCount)), moveWindowSize)}
}

// runMove calls sendGoaway once the window has room, or ctx is done. It returns at the end of the resulting stream.
func (w *moveWindow) runMove(ctx context.Context, nameCount int, sendGoaway func() (reply io.Reader)) {
	weight, awaitedCount := int64(min(1+nameCount/namesPerMove, maxMoveWeight)), int64(0)
	markAwaited := sync.OnceFunc(func() {
		awaitedCount = 1
		w.awaitedCount.Add(1)
	})
	defer func() { w.awaitedCount.Add(-awaitedCount) }()
	if delay := w.starts.Reserve().Delay(); delay > 0 {
		markAwaited()
		wait.Sleep(ctx, delay)
	}
	hasCapacity := w.capacity.TryAcquire(weight)
	if !hasCapacity {
		markAwaited()
		hasCapacity = w.capacity.Acquire(ctx, weight) == nil
	}
	if hasCapacity {
		defer w.capacity.Release(weight)
	}
	reply := sendGoaway()
	if reply == nil {
		return
	}
	if byteCount, _ := reply.Read(make([]byte, 1)); byteCount > 0 { // v1.MoveReport
		markAwaited()
		_, _ = reply.Read(make([]byte, 1)) // Any result ends the move.
	}
}

// waitForMoves returns once no move is awaited, or at deadline.
func (w *moveWindow) waitForMoves(deadline time.Time) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	pollUntil(ctx, func() bool { return w.awaitedCount.Load() == 0 })
}
