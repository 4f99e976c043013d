//go:build race

package bubble

import (
	"runtime"
	"sync"
)

var processorLimit struct {
	mutex                      sync.Mutex
	bubbleCount, previousCount int
}

// The timers of a bubble share one context of the race detector, which can crash if two processors use it at once (golang/go#78156).
func init() {
	limitProcessors = func() (restore func()) {
		l := &processorLimit
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.bubbleCount++; l.bubbleCount == 1 {
			l.previousCount = runtime.GOMAXPROCS(1)
		}
		return func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			if l.bubbleCount--; l.bubbleCount == 0 {
				runtime.GOMAXPROCS(l.previousCount)
			}
		}
	}
}
