package relay_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
)

func TestForeignNameThatRestartsWithinItsLeaseStartsInTime(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		f := newExternalFixture(t, newForeignRoute("first"))
		f.external.setRoute("x", nil)
		f.external.setRoute("x", newForeignRoute("second"))
		startTime := time.Now()
		f.observer.waitForEvents("x", active, ended, active)
		assert.Less(t, time.Since(startTime), 2*time.Second)
	})
}

func TestForeignRestartJustAfterAnUnannouncedRerouteCausesOneRestart(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		f, hops := newExternalFixture(t, &mockRoute{hops: []uint64{9, 10, externalID}}), []uint64{9, 10, 11, externalID}
		f.external.setRoute("x", &mockRoute{hops: hops})
		waitUntilEqual(t, hops[1:], f.getChain)
		f.external.setRoute("x", nil)
		f.external.setRoute("x", &mockRoute{hops: hops, label: "second"})
		f.observer.waitForEvents("x", active, ended, active)
		f.subscribeVideo("x").waitForFrames("second")
	})
}

func TestFramesOfARestartedForeignNameDoNotContinueItsSubscriptions(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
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
	})
}

func TestGroupsThatOvertakeAForeignRestartAreNotForwarded(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		route := newForeignRoute("first")
		f := newExternalFixture(t, route)
		receiver := f.subscribeVideo("x")
		receiver.waitForFrames("first")
		f.socket.applyChange(func() { f.socket.delay = 300 * time.Millisecond }) // The announcements wait that long for their retransmission.
		time.Sleep(time.Second)
		socket := f.external.socket
		socket.applyChange(func() { socket.isSilent = true })
		f.external.restartName(route)
		time.Sleep(20 * time.Millisecond)
		socket.applyChange(func() { socket.isSilent = false })
		f.external.applyChange(func() { route.label = "second" })
		_ = receiver.waitForEnd()
		for _, frame := range receiver.getFrames() {
			assert.Equal(t, "first", string(frame.Payload))
		}
	})
}

func TestGroupsThatPrecedeADelayedForeignRestartAreNotForwarded(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		route := newForeignRoute("first")
		f := newExternalFixture(t, route)
		receiver := f.subscribeVideo("x")
		receiver.waitForFrames("first")
		f.external.applyChange(func() { route.label = "second" })
		time.Sleep(300 * time.Millisecond) // The announcements wait at or behind the external relay.
		f.external.restartName(route)
		_ = receiver.waitForEnd()
		var violation error
		if frames := receiver.getFrames(); string(frames[len(frames)-1].Payload) == "second" {
			violation = errors.New("the subscription to the first publication got frames of the second")
		}
		testsupport.ExpectFailure(t, violation)
	})
}

func (m *mockExternal) restartName(route *mockRoute) {
	m.setRoute("x", nil)
	m.setRoute("x", route)
}

func TestForeignRestartAfterAnUnverifiedGenerationGetsANewID(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		f := newExternalFixture(t, newForeignRoute("first"))
		f.socket.applyChange(func() { f.socket.delay = 200 * time.Millisecond })
		f.external.restartName(newForeignRoute("second"))
		f.external.restartName(newForeignRoute("third"))
		f.observer.waitForEvents("x", active, ended, active)
	})
}

// getFirstFrame subscribes to x, and returns its first payload. The external relay gets the group "new" after groupDelay.
func (f externalFixture) getFirstFrame(route *mockRoute, groupDelay time.Duration) string {
	defer time.AfterFunc(groupDelay, func() { f.external.applyChange(func() { route.label = "new" }) }).Stop()
	receiver := f.subscribeVideo("x")
	waitUntil(f.t, "a frame has arrived", func() bool { return len(receiver.getFrames()) > 0 })
	return string(receiver.getFrames()[0].Payload)
}

func TestCachedGroupsOfARestartedForeignNameDoNotPassAsTheNewOnes(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		route := newForeignRoute("first")
		f := newExternalFixture(t, route)
		f.external.setRoute("x", nil)
		f.external.setRoute("x", route)
		time.AfterFunc(400*time.Millisecond, func() { f.external.applyChange(func() { route.label = "second" }) })
		f.observer.waitForEvents("x", active, ended, active)
		receiver := f.subscribeVideo("x")
		waitUntil(t, "a frame has arrived", func() bool { return len(receiver.getFrames()) > 0 })
		assert.Equal(t, "second", string(receiver.getFrames()[0].Payload))
	})
}

func TestCachedGroupsOfAnIdleTrackDoNotPassAsTheNewOnes(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		route := newForeignRoute("old")
		f := newExternalFixture(t, route)
		f.subscribeVideo("x").waitForFrames("old")
		f.external.restartName(route)
		f.observer.waitForEvents("x", active, ended, active)
		time.Sleep(time.Second)
		f.external.restartName(route)
		f.observer.waitForEvents("x", active, ended, active, ended, active)
		time.Sleep(time.Second)
		assert.Equal(t, "new", f.getFirstFrame(route, 300*time.Millisecond))
	})
}

func TestCachedGroupOfASlowForeignPublisherDoesNotPassAsANewOne(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		route := newForeignRoute("old")
		f := newExternalFixture(t, route)
		f.external.restartName(route)
		f.observer.waitForEvents("x", active, ended, active)
		var violation error
		if f.getFirstFrame(route, time.Minute) == "old" {
			violation = errors.New("the subscription to the second publication got a frame of the first")
		}
		testsupport.ExpectFailure(t, violation)
	})
}
