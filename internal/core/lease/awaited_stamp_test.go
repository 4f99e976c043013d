package lease_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// newAwaitingPath returns a path whose last relay has just begun to wait at a gate.
func newAwaitingPath(t *testing.T, linkCount int, supportsRequests func(linkIndex int) bool) (p *path, last *relay) {
	p = newRoutedPath(t, linkCount)
	for index, d := range p.links {
		d.receiver.SupportsStampRequests = supportsRequests(index)
	}
	p.clock.Now += 10 * time.Millisecond
	last = p.relays[linkCount]
	last.isAwaitingStamp = true
	last.set.AwaitStamp(p.clock.Now)
	return p, last
}

func (d direction) sendUrgentOutput(t *testing.T) (messageCount int) {
	dating := lease.Dating{MaxTime: d.clock.Now}
	require.NoError(t, d.receiver.HandleItems(d.sender.AppendChanges(nil, dating)))
	if !d.sender.HasUrgentStamps() {
		return 0
	}
	require.NoError(t, d.receiver.HandleStamps(d.sender.AppendAwaitedStamps(nil, dating)))
	return 1
}

// runUrgentTick passes requests to the origin, stamps it, and returns the number of messages that precede the heartbeats downstream.
func (p *path) runUrgentTick() (messageCount int) {
	for _, d := range slices.Backward(p.links) {
		d.reverse().sendUrgentOutput(p.t)
	}
	p.stampOrigin()
	for _, d := range p.links {
		messageCount += d.sendUrgentOutput(p.t)
	}
	return messageCount
}

// finishTick moves each stamp by one link.
func (p *path) finishTick() {
	for _, d := range slices.Backward(p.links) {
		d.sendHeartbeat(p.t)
	}
	for _, r := range p.relays {
		r.Tick()
	}
}

func TestGateCostsOneUrgentStampPerLink(t *testing.T) {
	const linkCount = 3
	p, last := newAwaitingPath(t, linkCount, func(int) bool { return true })
	require.Equal(t, linkCount, p.runUrgentTick())
	require.Equal(t, p.clock.Now, last.getHeardAt())
	last.isAwaitingStamp = false
	for range 3 {
		require.True(t, p.origin.IsLocalSetExpedited(), "the origin keeps confirming its contested publications")
		p.finishTick()
		require.Zero(t, p.runUrgentTick())
	}
	for _, r := range p.relays[1:] {
		require.EqualValues(t, 1, r.CountExpediteRequests())
	}
}

func TestGateOfASlowPublisherCostsASecondStamp(t *testing.T) {
	const linkCount = 2
	p, _ := newAwaitingPath(t, linkCount, func(int) bool { return true })
	var messageCounts []int
	for range 7 {
		messageCounts = append(messageCounts, p.runUrgentTick())
		p.finishTick()
	}
	require.Equal(t, []int{linkCount, 0, 0, 0, linkCount, 0, 0}, messageCounts)
}

func TestStampRequestFollowsANewParent(t *testing.T) {
	p, last := newAwaitingPath(t, 2, func(int) bool { return true })
	p.links[1].reverse().sendUrgentOutput(t)
	direct := addLink(p.clock, p.origin, last)
	direct.receiver.SupportsStampRequests = true
	last.set.SetRoute(direct.receiver, 1, 0)
	last.Tick()
	require.Zero(t, direct.reverse().sendUrgentOutput(t), "a first request needs no message, which could be throttled")
	require.True(t, p.origin.IsLocalSetExpedited())
}

func TestLaterRequestsForASetShareAMessage(t *testing.T) {
	p, last := newAwaitingPath(t, 1, func(int) bool { return true })
	upstream := p.links[0].reverse()
	require.Zero(t, upstream.sendUrgentOutput(t))
	for range 100 {
		p.clock.Now += 100 * time.Microsecond
		last.set.AwaitStamp(p.clock.Now)
		require.Empty(t, upstream.sender.AppendChanges(nil, lease.Dating{}))
	}
	require.Equal(t, 1, upstream.sendUrgentOutput(t))
	require.EqualValues(t, 2, last.CountExpediteRequests())
}

func TestRequestForAStampCrossesARelayOfAnEarlierVersion(t *testing.T) {
	const linkCount = 3
	for earlierLink := range linkCount {
		p, last := newAwaitingPath(t, linkCount, func(index int) bool { return index != earlierLink })
		require.Equal(t, linkCount, p.runUrgentTick())
		require.Equal(t, p.clock.Now, last.getHeardAt())
		require.True(t, p.origin.set.IsExpedited())
	}
}

func TestAwaitedStampLeavesTheOthersToTheHeartbeat(t *testing.T) {
	p, last := newAwaitingPath(t, 2, func(int) bool { return true })
	d := p.links[1]
	d.from.SetLocalState(1, lease.Live)
	d.from.StampLocalSet(-timing.Tick * 3)
	d.sendHeartbeat(t)
	const request = "\x19\x13" + "\x00\x00\x00\x00\x00\x00\x00\x01" + "\x00\x00\x00\x00\x00\x00\x00\x07" + "\xc0\xde\x1f" // 260,000 µs.
	require.Equal(t, []byte(request), d.receiver.AppendChanges(nil, lease.Dating{}))
	require.NoError(t, d.sender.HandleStamps([]byte(request)))
	p.links[0].reverse().sendUrgentOutput(t)
	p.clock.Now += timing.Tick
	p.origin.StampLocalSet(p.clock.Now - time.Millisecond)
	p.links[0].sendUrgentOutput(t)
	d.from.StampLocalSet(p.clock.Now)
	d.sendUrgentOutput(t)
	require.Equal(t, p.clock.Now-time.Millisecond, last.getHeardAt(), "its time is not rounded")
	require.NotEmpty(t, d.takeStamps())
}
