package external

import (
	"container/list"
	"sync"
)

// streamBudget keeps media subscriptions from taking the streams that verification needs.
type streamBudget struct {
	mutex   sync.Mutex
	limit   int
	holders list.List // Their onRevoked functions, oldest first.
}

// ReserveStream reports whether a media subscription may hold a stream until it calls release.
// onRevoked is called if verification needs that stream before then.
func (l *Link) ReserveStream(onRevoked func()) (release func(), isReserved bool) {
	b := &l.mediaStreams
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.holders.Len() >= b.limit {
		return nil, false
	}
	holder := b.holders.PushBack(onRevoked)
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.holders.Remove(holder)
	}, true
}

// setLimit revokes the newest reservations that exceed limit.
func (b *streamBudget) setLimit(limit int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for b.limit = limit; b.holders.Len() > limit; {
		go b.holders.Remove(b.holders.Back()).(func())()
	}
}

// computeMediaLimitLocked returns the number of streams that verification leaves. The QUIC stack of moq-relay
// returns stream credit in steps of 1/8 of its limit, and a further 1/32 is for short-lived requests.
func (l *Link) computeMediaLimitLocked() int {
	return max(0, l.StreamLimit-l.StreamLimit/8-l.StreamLimit/32-l.border.CountStreams())
}
