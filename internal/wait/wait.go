// Package wait has the sleep that the standard library lacks.
package wait

import (
	"context"
	"time"
)

// Sleep returns after duration, or earlier if ctx is done. It reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(duration):
		}
	}
	return ctx.Err() == nil
}
