//go:build linux

package runner

import (
	"context"
	"math"
	"time"

	"golang.org/x/sys/unix"

	"github.com/relaymesh/relaymesh/internal/wait"
)

// clockOrigin is the origin of all times in this package. Output files count
// from time 0 instead, which is known only after the preload.
var clockOrigin = time.Now()

func getTime() time.Duration { return time.Since(clockOrigin) }

// getClockOrigin returns clockOrigin on the system's monotonic clock, which all processes share.
func getClockOrigin() time.Duration {
	origin := time.Duration(math.MinInt64)
	for range 10 { // A preemption between the two readings can only make the result smaller.
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // The clock exists on every Linux.
		origin = max(origin, time.Duration(now.Nano())-getTime())
	}
	return origin
}

func sleepUntil(ctx context.Context, wakeTime time.Duration) bool {
	return wait.Sleep(ctx, wakeTime-getTime())
}
