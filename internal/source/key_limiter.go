package source

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	minKeyInterval = 10 * time.Second
	// maxPolledKeyIDs bounds the memory that tokens with invented key IDs take.
	maxPolledKeyIDs = 64
)

// keyLimiter limits the polls that tokens of unknown keys cause. Key IDs that have caused none have a
// further limiter, so that clients with obsolete tokens do not delay a rotation. It is safe for concurrent use.
type keyLimiter struct {
	mutex          sync.Mutex
	anyKey, newKey *rate.Limiter
	polledKeyIDs   []string
}

func newKeyLimiter() *keyLimiter {
	return &keyLimiter{anyKey: rate.NewLimiter(rate.Every(minKeyInterval), 1), newKey: rate.NewLimiter(rate.Every(minKeyInterval), 1)}
}

func (l *keyLimiter) allowPoll(keyID string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isNew := !slices.Contains(l.polledKeyIDs, keyID)
	isAllowed := l.anyKey.Allow() || isNew && l.newKey.Allow()
	if isAllowed && isNew {
		l.polledKeyIDs = append(l.polledKeyIDs[max(0, len(l.polledKeyIDs)-maxPolledKeyIDs+1):], keyID)
	}
	return isAllowed
}
