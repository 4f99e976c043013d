package external

import (
	"bytes"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/core/node"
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

func TestEndOnAQueryThatShowedANewGenerationCountsNoFurtherRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const publisherID = 9
		n := node.New(node.Config{RelayID: receiverID, OnRouteChange: func(string) {}}, time.Second)
		l := NewLinkLocked(Config{Session: blockedSession{}, PeerID: externalID, Table: n.Table, Announcer: n.Announcer, Locker: &sync.Mutex{}, MaxAnnouncements: 1})
		defer l.runUnderLock(l.CloseLocked)
		announceGeneration := func(generation uint64) {
			l.handleAnnounceLocked(v1.Announce{Suffix: []byte("x")})
			l.handleAnnounceLocked(v1.Announce{Active: true, Suffix: []byte("x"), Hops: []uint64{publisherID + generation*generationStride, externalID}})
			l.broadcasts["x"].verifier.handleEvidenceLocked([]uint64{externalID}, newEvidence(1000, 0))
		}
		l.runUnderLock(func() {
			announceGeneration(0)
			b := l.broadcasts["x"]
			former := b.hint
			answer, _ := parseHops([]uint64{publisherID + generationStride, externalID})
			l.setHintLocked(b, answer)
			l.watchRerouteLocked(b, &query{bytes.NewReader(v1.AppendAnnounce(nil, false, nil, nil)), time.NewTimer(time.Hour), func() {}}, former)
			announceGeneration(1)
		})
		synctest.Wait()
		l.runUnderLock(func() {
			announceGeneration(2)
			assert.EqualValues(t, publisherID+2*generationStride, l.broadcasts["x"].hint.publication)
		})
	})
}
