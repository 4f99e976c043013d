package relay_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestForeignNameThatRestartsWithinItsLeaseStartsInTime(t *testing.T) {
	t.Parallel()
	f := newExternalFixture(t, newForeignRoute("first"))
	f.external.setRoute("x", nil)
	f.external.setRoute("x", newForeignRoute("second"))
	startTime := time.Now()
	f.observer.waitForEvents("x", active, ended, active)
	assert.Less(t, time.Since(startTime), 2*time.Second)
}

func TestForeignRestartJustAfterAnUnannouncedRerouteCausesOneRestart(t *testing.T) {
	t.Parallel()
	f, hops := newExternalFixture(t, &mockRoute{hops: []uint64{9, 10, externalID}}), []uint64{9, 10, 11, externalID}
	f.external.setRoute("x", &mockRoute{hops: hops})
	waitUntilEqual(t, hops[1:], f.getChain)
	f.external.setRoute("x", nil)
	f.external.setRoute("x", &mockRoute{hops: hops, label: "second"})
	f.observer.waitForEvents("x", active, ended, active)
	f.subscribeVideo("x").waitForFrames("second")
}

func TestFramesOfARestartedForeignNameDoNotContinueItsSubscriptions(t *testing.T) {
	t.Parallel()
	route := newForeignRoute("first")
	f := newExternalFixture(t, route)
	receiver := f.subscribeVideo("x")
	receiver.waitForFrames("first")
	f.external.setRoute("x", nil)
	f.external.setRoute("x", route)
	f.observer.waitForEvents("x", active, ended, active)
	f.external.applyChange(func() { route.label = "second" })
	_ = receiver.waitForEnd()
	for _, frame := range receiver.getFrames() {
		assert.Equal(t, "first", string(frame.Payload))
	}
}

func TestGroupsThatOvertakeAForeignRestartAreNotForwarded(t *testing.T) {
	t.Parallel()
	route := newForeignRoute("first")
	f := newExternalFixture(t, route)
	receiver := f.subscribeVideo("x")
	receiver.waitForFrames("first")
	f.external.applyChange(func() { route.label = "second" })
	time.Sleep(300 * time.Millisecond) // The announcements wait for their retransmission.
	f.external.setRoute("x", nil)
	f.external.setRoute("x", route)
	_ = receiver.waitForEnd()
	var violation error
	if frames := receiver.getFrames(); string(frames[len(frames)-1].Payload) == "second" {
		violation = errors.New("the subscription to the first publication got frames of the second")
	}
	testsupport.ExpectIntermittentFailure(t, violation)
}

func TestCachedGroupsOfARestartedForeignNameDoNotPassAsTheNewOnes(t *testing.T) {
	t.Parallel()
	route := newForeignRoute("first")
	f := newExternalFixture(t, route)
	f.external.setRoute("x", nil)
	f.external.setRoute("x", route)
	time.AfterFunc(400*time.Millisecond, func() { f.external.applyChange(func() { route.label = "second" }) })
	f.observer.waitForEvents("x", active, ended, active)
	receiver := f.subscribeVideo("x")
	waitUntil(t, "a frame has arrived", func() bool { return len(receiver.getFrames()) > 0 })
	assert.Equal(t, "second", string(receiver.getFrames()[0].Payload))
}
