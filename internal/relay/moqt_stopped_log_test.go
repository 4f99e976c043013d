package relay_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// These tests check the viewers of a MoQT track whose origin has stopped it for lack of demand, and subscribes again.

func (m *moqtTrack) acceptResubscription(t *testing.T, newestGroup ...moqt.Object) {
	largest := newestGroup[len(newestGroup)-1]
	m.upstream = m.publisher.acceptRequest(moqt.TypeSubscribe)
	m.upstream.sendMessage(makeAnswerWithLargest(largest.Group, largest.Object))
	m.sendFill(t, newestGroup...)
}

// The viewer subscribes before the stop, and its query reaches the origin after it.
func TestViewerThatJoinsAsAMoQTTrackIsStoppedStartsInTheNextLog(t *testing.T) {
	runOnMoQTTrack(t, moqt.Message{}, func(t *testing.T, m *moqtTrack) {
		require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{IsGroupEnd: true}, 0).Close())
		m.viewer.waitForObjects("0/0 #0 0.0", "0/0 FIN")
		m.edge.socket.applyChange(func() { m.edge.socket.delay = 200 * time.Millisecond })
		time.Sleep(settleDelay)
		m.downstream.Cancel()
		time.Sleep(600 * time.Millisecond)
		m.downstream = m.viewer.subscribeVideo("live/x", moqt.Parameters{})
		m.acceptResubscription(t, makeMoQTObject(5, 0))
		m.viewer.waitForObjects("5/0 #0 5.0")
		m.finishTrack(1)
		m.downstream.expectMessage(moqt.TypeSubscribeOK)
		m.downstream.expectEnd(moqt.TypePublishDone, moqt.DoneTrackEnded)
	})
}

func TestViewerOfAStoppedMoQTTrackFetchesOrReportsTheGap(t *testing.T) {
	type testCase struct {
		startsEmpty     bool
		fill, fetchable []moqt.Object
		expectedFrames  string
		expectedErr     error
	}
	objects := []moqt.Object{makeMoQTObject(0, 0), makeMoQTObject(1, 0), makeMoQTObject(2, 0), makeMoQTObject(3, 0)}
	runVirtualCases(t, map[string]testCase{
		"fetched gap":  {fill: objects[3:], fetchable: objects, expectedFrames: "0.0 1.0 2.0 3.0"},
		"empty log":    {startsEmpty: true, fill: objects[3:], fetchable: objects, expectedFrames: "0.0 1.0 2.0 3.0"},
		"unserved gap": {fill: objects[3:], expectedFrames: "0.0 3.0", expectedErr: client.ErrDeliveryUnknown},
		"idle track":   {fill: objects[:1], expectedFrames: "0.0"},
	}, func(t *testing.T, c testCase) {
		relays := versionMixes["v2"].startRelays(t, "origin", "edge")
		linkPath(t, relays...)
		m, viewer, mesh := &moqtTrack{publisher: relays[0].connectMoQT(t, moqt.Draft22)}, &movedTrackViewer{}, dialMesh(t, relays[1])
		watcher := relays[0].observeAll()
		go func() {
			viewer.recordEnd(mesh.Subscribe(t.Context(), "x", "video", func(frame client.Frame) {
				if !frame.IsRepeated {
					viewer.recordObject(frame.Group, uint64(frame.Index), frame.Payload)
				}
			}))
		}()
		m.publisher.publishNamespace("x")
		m.upstream = m.publisher.acceptRequest(moqt.TypeSubscribe)
		m.upstream.sendMessage(moqt.Message{Type: moqt.TypeSubscribeOK})
		if !c.startsEmpty {
			require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{IsGroupEnd: true}, 0).Close())
		}
		time.Sleep(settleDelay)
		relays[1].killRelay()
		<-m.upstream.Context().Done()
		linkPath(t, startRelay(t, "next", func(options *relay.Options) { options.Settings.Listen = relays[1].settings.Listen }), relays[0])
		m.acceptResubscription(t, c.fill...)
		if c.fetchable != nil {
			go m.publisher.serveFetches(c.fetchable)
		}
		time.Sleep(2 * settleDelay)
		m.finishTrack(1)
		waitUntil(t, "the viewer has a result", func() bool { return readLocked(&viewer.mutex, func() bool { return viewer.hasEnded }) })
		var frames []string
		for _, object := range viewer.objects {
			frames = append(frames, object.payload)
		}
		assert.ElementsMatch(t, strings.Fields(c.expectedFrames), frames)
		assert.ErrorIs(t, viewer.err, c.expectedErr)
		assert.Equal(t, []string{active}, watcher.getEvents("x"))
	})
}
