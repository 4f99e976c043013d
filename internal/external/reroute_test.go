package external

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/node"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestEndOnAQueryShowsARestartInAnyOrderOfTheStreams(t *testing.T) {
	const publisherID = 9
	hops := []uint64{publisherID, originID, 4, externalID}
	messages := []v1.Announce{{Suffix: []byte("x")}, {Active: true, Suffix: []byte("x"), Hops: hops}}
	for earlierCount := range len(messages) + 1 {
		n := node.New(node.Config{RelayID: receiverID, OnRouteChange: func(string) {}}, time.Second)
		l := NewLinkLocked(Config{Session: blockedSession{}, PeerID: externalID, Table: n.Table, Announcer: n.Announcer, Locker: &sync.Mutex{}, MaxAnnouncements: 1})
		l.runUnderLock(func() {
			defer l.CloseLocked()
			l.handleAnnounceLocked(messages[1])
			b := l.broadcasts["x"]
			b.verifier.handleEvidenceLocked(hops[1:], newEvidence(1000, 0))
			b.formerRelays, b.reroutedAt = directChain, l.Table.GetTime()
			route, announceCount := b.hint, b.announceCount
			for _, message := range messages[:earlierCount] {
				l.handleAnnounceLocked(message)
			}
			l.handleReroutedEndLocked(b, route, announceCount)
			for _, message := range messages[earlierCount:] {
				l.handleAnnounceLocked(message)
			}
			assert.EqualValues(t, publisherID+generationStride, b.hint.publication, "after %d messages", earlierCount)
		})
	}
}
