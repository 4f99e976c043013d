//go:build linux

package runner

import (
	"context"
	"time"

	"github.com/relaymesh/relaymesh/internal/wait"
)

// clockOrigin is the origin of all times in this package. Output files count
// from time 0 instead, which is known only after the preload.
var clockOrigin = time.Now()

func getTime() time.Duration { return time.Since(clockOrigin) }

func sleepUntil(ctx context.Context, wakeTime time.Duration) bool {
	return wait.Sleep(ctx, wakeTime-getTime())
}
