//go:build race

package virtualnet

import (
	"runtime"
	"sync"
)

var processorLimit struct {
	mutex                      sync.Mutex
	bubbleCount, previousCount int
}

// On several processors, the race runtime itself crashes in the timers of a bubble.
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
