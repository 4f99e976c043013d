package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const originRoundTrip = 200 * time.Millisecond

// linkExternalBehindDistantOrigin returns the origin of x, and an external relay at its neighbor.
func linkExternalBehindDistantOrigin(t *testing.T) (*testRelay, *scriptedExternal) {
	origin, border := startRelay(t, "origin"), startRelayWithExternalPeer(t)
	origin.socket.applyChange(func() { origin.socket.delay = originRoundTrip })
	linkPath(t, origin, border)
	origin.publishNames("label", "x")
	border.observeAll().waitForEvents("x", active)
	return origin, linkExternal(t, border)
}

func (e *scriptedExternal) subscribeVideo(id, startGroup uint64) scriptedStream {
	request := v1.Subscribe{ID: id, Broadcast: "x", Track: "video", Options: v1.Options{StartGroup: startGroup}}
	return openScriptedStream(e.t, e.session, v1.AppendSubscribe([]byte{v1.StreamSubscribe}, request))
}

// acceptSequence returns the number of the next group of the subscription id.
func (e *scriptedExternal) acceptSequence(id uint64) uint64 {
	for {
		if _, header := e.acceptGroupHeader(); header.SubscribeID == id {
			return header.Sequence
		}
	}
}

// moq-relay does that when an announcement is repeated, and skips a group that arrives after or with its successor.
func TestGroupsKeepTheirTimesWhenAnExternalRelayReplacesItsSubscription(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		_, e := linkExternalBehindDistantOrigin(t)
		first, sequence := e.subscribeVideo(1, 0), uint64(0)
		for sequence < 50 {
			sequence = e.acceptSequence(1)
		}
		transport.ResetStream(first, transport.CodeCancelled)
		time.Sleep(5 * time.Millisecond)
		e.subscribeVideo(2, sequence+1)
		for expected := sequence; expected < sequence+50; expected++ {
			previousTime := time.Now()
			assert.Equal(t, expected, e.acceptSequence(2))
			assert.Less(t, time.Since(previousTime), originRoundTrip/4, "the pause before group %d", expected)
		}
	})
}

func TestExternalRelayThatResumesAtAnotherBorderGetsTheOlderGroupsFirst(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const resumedSequence = 10
		origin, e := linkExternalBehindDistantOrigin(t)
		receiver := origin.subscribeVideo("x")
		waitUntil(t, "the origin has later groups", func() bool { return len(receiver.getFrames()) > 2*resumedSequence })
		e.subscribeVideo(1, resumedSequence+1)
		var violation error
		for expected := uint64(resumedSequence); expected < resumedSequence+50 && violation == nil; expected++ {
			if sequence := e.acceptSequence(1); sequence != expected {
				violation = fmt.Errorf("the next group is %d, expected %d", sequence, expected)
			}
		}
		testsupport.ExpectFailure(t, violation)
	})
}
