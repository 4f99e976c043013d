package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// startViewer connects a new client to relay and subscribes.
func startViewer(t *testing.T, relay *node) *recorder {
	viewer := newNode(t, false)
	buildRoute(relay, viewer)
	return viewer.startRecorder()
}

// The edge relay resumes from group 1 through the standby relay, which has no track. Group 8 is the newest.
func TestNewSubscriberGetsNoBackfillOfAResumingSubscriber(t *testing.T) {
	for _, joinOffset := range []time.Duration{-40, -10, 10, 40, 70, 100, 130} {
		joinOffset *= time.Millisecond
		t.Run(joinOffset.String(), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				d := newDiamond(t, 8)
				resumingRecorder, newViewer := d.viewer.startRecorder(), newNode(t, false)
				buildRoute(d.standby, newRelay(t), newViewer)
				advanceTime(1500 * time.Millisecond)
				d.transitDownstreamLink.Cut()
				advanceTime(6800 * time.Millisecond)
				time.AfterFunc(100*time.Millisecond, func() { d.edge.routeThrough(d.standby, firstPublication) })
				advanceTime(100*time.Millisecond + joinOffset)
				newRecorder := newViewer.startRecorder()
				requireEveryFrame(t, d.source, 0, resumingRecorder)
				requireEveryFrame(t, d.source, 80, newRecorder)
			})
		})
	}
}

// The edge relay's cache ends at group 1, and group 8 is the newest.
func TestSubscriberThatJoinsDuringAnOutageStartsAtTheNewestGroup(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		resumingRecorder := d.viewer.startRecorder()
		advanceTime(1500 * time.Millisecond)
		d.transitDownstreamLink.Cut()
		d.edge.enterGrace()
		advanceTime(6500 * time.Millisecond)
		newRecorder := startViewer(t, d.edge)
		advanceTime(400 * time.Millisecond)
		d.edge.routeThrough(d.standby, firstPublication)
		requireEveryFrame(t, d.source, 0, resumingRecorder)
		requireEveryFrame(t, d.source, 80, newRecorder)
	})
}

// The route of a relay below the failure returns on the same session, ahead of the missed groups.
func TestSubscriberThatJoinsBelowARerouteStartsAtTheNewestGroup(t *testing.T) {
	for _, joinOffset := range []time.Duration{-200, 0, 50} {
		joinOffset *= time.Millisecond
		t.Run(joinOffset.String(), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				d, leaf, newViewer := newDiamond(t, 8), newRelay(t), newNode(t, false)
				buildRoute(d.edge, leaf, newViewer)
				resumingRecorder := startViewer(t, leaf)
				advanceTime(1500 * time.Millisecond)
				d.transitDownstreamLink.Cut()
				d.edge.enterGrace()
				leaf.enterGrace()
				advanceTime(2700 * time.Millisecond)
				time.AfterFunc(300*time.Millisecond, func() {
					d.edge.routeThrough(d.standby, firstPublication)
					leaf.routeThrough(d.edge, firstPublication)
				})
				advanceTime(300*time.Millisecond + joinOffset)
				newRecorder := newViewer.startRecorder()
				requireEveryFrame(t, d.source, 0, resumingRecorder)
				requireEveryFrame(t, d.source, 40, newRecorder)
			})
		})
	}
}

// Another implementation may copy the options of SUBSCRIBE, here a future start group, into SUBSCRIBE_OK.
func TestStartGroupOfAnotherImplementationIsIgnored(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay := newRelay(t)
		session, external := relay.connectScriptedClient(SessionConfig{IsRelay: true}, transporttest.Options{})
		relay.setRoute(Route{State: RouteActive, PublicationID: firstPublication, Upstream: session})
		_, client := relay.connectScriptedClient(SessionConfig{}, transporttest.Options{})
		sendSubscribe(t, client, 0, v1.Options{StartGroup: 1000})
		stream, request := acceptSubscribe(t, external)
		writeBytes(t, stream, v1.AppendSubscribeOK(nil, request.Options))
		recorder := startViewer(t, relay)
		advanceTime(time.Second)
		sendGroup(t, external, v1.Group{SubscribeID: request.ID, Sequence: 5}, "\x05frame")
		advanceTime(time.Second)
		require.Len(t, recorder.getFrames(), 1)
	})
}

// A new upstream subscription could not continue the group, since no cache has its start.
func TestSubscriberThatJoinsAfterGraceDoesNotCutATrimmedGroup(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, origin, edge := &counterSource{frameBytes: 64 << 10}, newRelay(t), newRelay(t)
		origin.MaxCacheBytes, edge.MaxCacheBytes = 512<<10, 512<<10
		buildRoute(newPublisher(t, source.produceFrames), origin, edge)
		recorder := startViewer(t, edge)
		advanceTime(2 * time.Second)
		edge.enterGrace()
		advanceTime(700 * time.Millisecond)
		edge.routeThrough(origin, firstPublication)
		startViewer(t, edge)
		advanceTime(time.Second)
		requireEveryFrame(t, source, 0, recorder)
	})
}
