package lite

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

var (
	testTrack = v1.TrackRequest{Broadcast: "a", Track: "video"}
	testInfo  = v1.TrackInfo{Priority: 1, MaxAgeMilliseconds: 2, Timescale: 3}
)

func (r *testRelay) subscribeViewer(options v1.Options) *testStream {
	stream := r.newStream()
	r.viewer.HandleSubscribe(stream, v1.Subscribe{Broadcast: testTrack.Broadcast, Track: testTrack.Track, Options: options})
	r.advanceTime(0)
	return stream
}

func (r *testRelay) queryTrack() *testStream {
	stream := r.newStream()
	r.viewer.HandleTrack(stream, testTrack)
	r.advanceTime(0)
	return stream
}

// acceptSubscription answers for a publisher of moq-lite-06 whose first group is 4, and returns its subscribe stream.
func (r *testRelay) acceptSubscription() *testStream {
	r.findRequest(v1.StreamTrack).addInput(v1.Lite06.AppendTrackInfo(nil, testInfo), io.EOF)
	stream := r.findRequest(v1.StreamSubscribe).addInput(v1.Lite06.AppendSubscribeOK(nil, v1.Options{StartGroup: 4 + 1}), nil)
	r.advanceTime(0)
	return stream
}

// publishGroups sends one frame in each. Its timestamp is the group's number.
func (r *testRelay) publishGroups(sequences ...uint64) {
	for _, sequence := range sequences {
		frame := v1.AppendFrame(v1.AppendTimestampDelta(nil, int64(sequence)), nil)
		r.publisher.HandleGroup(r.newStream().addInput(frame, io.EOF), v1.Group{Sequence: sequence})
		r.advanceTime(50 * time.Millisecond)
	}
}

func (r *testRelay) listSentGroups(t *testing.T) (sequences []uint64) {
	for _, stream := range r.groups {
		var header v1.Group
		_, err := v1.Lite06.ParseGroup(stream.output[1:], &header)
		require.NoError(t, err)
		sequences = append(sequences, header.Sequence)
	}
	return sequences
}

func TestSubscriptionContinuesFromItsTrackRequest(t *testing.T) {
	for delay, expected := range map[time.Duration][]uint64{time.Second: {4, 5, 6}, gapTimeout: {6}} {
		r := newTestRelay(v1.Lite06, v1.Lite06)
		query := r.queryTrack()
		r.acceptSubscription()
		require.Equal(t, v1.Lite06.AppendTrackInfo(nil, testInfo), query.output)
		r.publishGroups(4, 5, 6)
		r.advanceTime(delay)
		r.subscribeViewer(v1.Options{})
		require.ElementsMatch(t, expected, r.listSentGroups(t))
		require.Equal(t, "FIN", query.outputEnd)
		require.Equal(t, 1, r.viewer.CountSubscriptions())
	}
}

func TestPendingRequestsFollowAMove(t *testing.T) {
	r := newTestRelay(v1.Lite06, v1.Lite06)
	r.hasRoute = false
	query, answer := r.queryTrack(), r.newStream()
	r.viewer.HandleFetch(answer, v1.Fetch{TrackRequest: testTrack, Sequence: 4})
	r.advanceTime(time.Second)
	r.served.Publication.ID, r.hasRoute = testPublication.ID+1, true
	r.viewer.adapter.HandleRouteChange(testTrack.Broadcast)
	r.advanceTime(0)
	r.acceptSubscription()
	r.publishGroups(4, 5)
	r.advanceTime(time.Second)
	require.Equal(t, v1.Lite06.AppendTrackInfo(nil, testInfo), query.output)
	require.Equal(t, []byte{8, 0}, answer.output)
	r.subscribeViewer(v1.Options{})
	require.ElementsMatch(t, []uint64{4, 5}, r.listSentGroups(t))
}

func TestTrackRequestIsAnsweredForATrackWithoutGroups(t *testing.T) {
	r := newTestRelay(v1.Lite06, v1.Lite06)
	query := r.queryTrack()
	r.findRequest(v1.StreamTrack).addInput(v1.Lite06.AppendTrackInfo(nil, testInfo), io.EOF)
	r.advanceTime(2 * reviewInterval)
	require.Equal(t, "FIN", query.outputEnd)
	r.advanceTime(2 * media.Retention)
	require.Zero(t, r.viewer.CountSubscriptions())
	require.False(t, r.publisher.HasUpstreams())
}

func TestTrackRequestIsAnsweredForATrackWithoutGroupsWhosePublisherStaysCongested(t *testing.T) {
	r := newTestRelay(v1.Lite06, v1.Lite06)
	query := r.queryTrack()
	r.isCongested = true
	r.findRequest(v1.StreamTrack).addInput(v1.Lite06.AppendTrackInfo(nil, testInfo), io.EOF)
	r.advanceTime(maxIdleTrackDelay + reviewInterval)
	require.Equal(t, v1.Lite06.AppendTrackInfo(nil, testInfo), query.output)
}

func TestEarlierGroupIsFetchedAfterCongestionHasDelayedSubscribeOK(t *testing.T) {
	r := newTestRelay(v1.Lite06, v1.Lite06)
	r.subscribeViewer(v1.Options{})
	r.isCongested = true
	r.findRequest(v1.StreamTrack).addInput(v1.Lite06.AppendTrackInfo(nil, testInfo), io.EOF)
	r.advanceTime(3 * time.Second)
	r.findRequest(v1.StreamSubscribe).addInput(v1.Lite06.AppendSubscribeOK(nil, v1.Options{StartGroup: 4 + 1}), nil)
	r.publishGroups(4, 5)
	answer, frames := r.newStream(), []byte{8, 0}
	r.viewer.HandleFetch(answer, v1.Fetch{TrackRequest: testTrack, Sequence: 2})
	r.advanceTime(time.Second)
	r.findRequest(v1.StreamFetch).addInput(frames, io.EOF)
	r.advanceTime(0)
	require.Equal(t, frames, answer.output)
	require.Equal(t, []uint64{4, 5}, r.listSentGroups(t))
}

func TestPublisherThatExpectsOnlySubscribeGetsNoOtherRequest(t *testing.T) {
	for name, idleDuration := range map[string]time.Duration{"active track": 0, "idle track": 2 * reviewInterval} {
		r := newTestRelay(v1.Lite05, v1.Lite06)
		r.publisher.config.SendsOnlySubscribe = true
		query := r.queryTrack()
		r.advanceTime(idleDuration)
		require.Equal(t, idleDuration > 0, query.outputEnd == "FIN", name)
		r.findRequest(v1.StreamSubscribe).addInput(v1.Lite05.AppendSubscribeOK(nil, v1.Options{StartGroup: 4 + 1}), nil)
		r.subscribeViewer(v1.Options{})
		r.publishGroups(4, 5)
		var info v1.TrackInfo
		_, err := v1.Lite06.ParseTrackInfo(query.output, &info)
		require.NoError(t, err, name)
		require.Equal(t, clockTimescale, info.Timescale, name)
		require.Equal(t, []uint64{4, 5}, r.listSentGroups(t), name)

		answer := r.newStream()
		r.viewer.HandleFetch(answer, v1.Fetch{TrackRequest: testTrack, Sequence: 2})
		r.advanceTime(2 * gapTimeout)
		require.Empty(t, answer.output, name)
		require.NotEmpty(t, answer.outputEnd, name)
		for _, request := range r.requests {
			require.EqualValues(t, v1.StreamSubscribe, request.output[0], name)
		}
	}
}

func TestPublisherIsAskedForNoHistoryAndThenToSkipNothing(t *testing.T) {
	r := newTestRelay(v1.Lite06, v1.Lite06)
	r.subscribeViewer(v1.Options{})
	expected := v1.Lite06.AppendSubscribe([]byte{v1.StreamSubscribe}, v1.Subscribe{Broadcast: "a", Track: "video", Options: v1.Options{MaxLatencyMilliseconds: 500}})
	require.Equal(t, v1.Lite06.AppendSubscribeUpdate(expected, v1.Options{MaxLatencyMilliseconds: 15_000, StartGroup: 4 + 1}), r.acceptSubscription().output)
}

func TestMaximumAgeOfZeroStartsAtTheNewestGroup(t *testing.T) {
	for maxAge, expected := range map[uint64][]uint64{0: {6}, 1000: {5, 6}} {
		r := newTestRelay(v1.Lite06, v1.Lite06)
		r.queryTrack()
		r.acceptSubscription()
		r.publishGroups(4, 5, 6)
		r.subscribeViewer(v1.Options{StartGroup: 5 + 1, MaxLatencyMilliseconds: maxAge})
		require.Equal(t, expected, r.listSentGroups(t))
	}
}

func TestViewerIsToldOfEachGroupUpToTheEnd(t *testing.T) {
	responses := v1.Lite06.AppendSubscribeDrop(v1.Lite06.AppendSubscribeOK(nil, v1.Options{StartGroup: 4 + 1}), v1.SubscribeDrop{FirstGroup: 5, LastGroup: 6})
	for endGroup, expected := range map[uint64]testStream{
		8: {output: v1.AppendSubscribeEnd(responses[:len(responses):len(responses)], 8), outputEnd: "FIN"},
		// The publisher has stated a further group, which never arrives.
		9: {output: v1.Lite06.AppendSubscribeDrop(responses, v1.SubscribeDrop{FirstGroup: 8, LastGroup: 8}), outputEnd: fmt.Sprint(transport.CodeReaderTooSlow)},
	} {
		r := newTestRelay(v1.Lite06, v1.Lite06)
		actual, upstream := r.subscribeViewer(v1.Options{}), r.acceptSubscription()
		r.publishGroups(4, 7)
		r.advanceTime(2 * gapTimeout)
		upstream.addInput(v1.AppendSubscribeEnd(nil, endGroup), io.EOF)
		r.advanceTime(media.SettleTimeout)
		require.Equal(t, expected.output, actual.output)
		require.Equal(t, expected.outputEnd, actual.outputEnd)
	}
}

func TestWholeTrackIsCompletedEvenIfItsSessionFailsAtOnce(t *testing.T) {
	r := newTestRelay(v1.Lite06, v1.Lite06)
	actual, upstream := r.subscribeViewer(v1.Options{}), r.acceptSubscription()
	r.publishGroups(4, 6)
	upstream.addInput(v1.AppendSubscribeEnd(nil, 7), io.EOF)
	r.publishGroups(5)
	r.publisher.HandleClose(io.ErrClosedPipe)
	r.advanceTime(time.Second)
	require.Equal(t, []uint64{4, 6, 5}, r.listSentGroups(t))
	require.Equal(t, "FIN", actual.outputEnd)
}

func TestGroupThatTheCacheLacksIsFetchedFromThePublisher(t *testing.T) {
	for name, sequence := range map[string]uint64{"evicted": 4, "before a track that has ended": 2} {
		r := newTestRelay(v1.Lite06, v1.Lite06)
		r.subscribeViewer(v1.Options{})
		subscription := r.acceptSubscription()
		if r.publishGroups(4, 5); name == "evicted" {
			r.advanceTime(media.Retention)
		} else {
			subscription.addInput(v1.AppendSubscribeEnd(nil, 6), io.EOF)
		}
		r.advanceTime(5 * time.Second)
		request, answer, frames := v1.Fetch{TrackRequest: testTrack, Sequence: sequence}, r.newStream(), []byte{8, 0}
		r.viewer.HandleFetch(answer, request)
		r.advanceTime(time.Second)
		upstream := r.findRequest(v1.StreamFetch).addInput(frames, io.EOF)
		require.Equal(t, v1.Lite06.AppendFetch([]byte{v1.StreamFetch}, request), upstream.output, name)
		r.advanceTime(0)
		require.Equal(t, frames, answer.output, name)
		require.Equal(t, "FIN", answer.outputEnd, name)
	}
}

func TestFetchOfAGroupThatIsCutIsReset(t *testing.T) {
	r := newTestRelay(v1.Lite06, v1.Lite06)
	answer := r.newStream()
	r.viewer.HandleFetch(answer, v1.Fetch{TrackRequest: testTrack, Sequence: 2})
	r.advanceTime(0)
	r.acceptSubscription()
	upstream := r.findRequest(v1.StreamFetch).addInput([]byte{4, 0}, nil)
	r.advanceTime(0)
	upstream.addInput(nil, &transport.Error{Code: transport.CodeExternalNotFound})
	r.advanceTime(0)
	require.Equal(t, fmt.Sprint(transport.CodeSourceDropped), answer.outputEnd)
	require.Zero(t, r.viewer.CountSubscriptions())
}

func TestFramesWithoutTimestampsGetTheRelaysTime(t *testing.T) {
	r := newTestRelay(v1.Lite04, v1.Lite06)
	query := r.queryTrack()
	r.findRequest(v1.StreamSubscribe).addInput(v1.AppendSubscribeOK(nil, v1.Options{}), nil)
	r.publisher.HandleGroup(r.newStream().addInput([]byte{0}, io.EOF), v1.Group{Sequence: 9})
	r.advanceTime(0)
	responses := r.subscribeViewer(v1.Options{})
	require.Equal(t, v1.Lite06.AppendTrackInfo(nil, v1.TrackInfo{MaxAgeMilliseconds: 15_000, Timescale: 1000}), query.output)
	require.Equal(t, v1.Lite06.AppendSubscribeOK(nil, v1.Options{StartGroup: 9 + 1}), responses.output)
	require.Equal(t, append(v1.AppendTimestampDelta([]byte{v1.StreamGroup, 3, 0, 9, 0}, 60_000), 0), r.groups[0].output)
}

// FuzzSession gives a relay arbitrary input from a publisher and a viewer. Nothing may panic, or remain after both have left.
func FuzzSession(f *testing.F) {
	maxVarint := v1.AppendVarint(nil, v1.MaxVarint)
	f.Add(true, []byte{6, 0, 9, 2, 0, 0, 0}, []byte{6, 1, 0, 0, 6, 0, 1}, []byte{0, 1, 4, 1, 1, 6}, []byte{2, 1, 'x', 3, 0}, []byte{0, 5, 1, 'x'}, uint64(4), uint64(2))
	f.Add(false, []byte{5, 0, 0, 0, 0, 0}, []byte{5, 9, 0, 0, 0, 0}, append([]byte{0, 8}, maxVarint...), append(maxVarint, 0), []byte{}, uint64(v1.MaxVarint), uint64(0))
	f.Fuzz(func(t *testing.T, isLite06 bool, options, updates, responses, frames, datagram []byte, sequence, fetched uint64) {
		version, parsed := map[bool]v1.Version{false: v1.Lite05, true: v1.Lite06}[isLite06], v1.Options{}
		r := newTestRelay(version, version)
		if _, err := version.ParseSubscribeUpdate(options, &parsed); err != nil {
			return
		}
		r.queryTrack()
		r.findRequest(v1.StreamTrack).addInput(version.AppendTrackInfo(nil, testInfo), io.EOF)
		upstream := r.findRequest(v1.StreamSubscribe).addInput(responses, nil)
		r.advanceTime(0)
		subscription := r.subscribeViewer(parsed)
		r.viewer.HandleFetch(r.newStream(), v1.Fetch{TrackRequest: testTrack, Sequence: fetched & v1.MaxVarint})
		r.publisher.HandleGroup(r.newStream().addInput(frames, io.EOF), v1.Group{Sequence: sequence & v1.MaxVarint})
		r.advanceTime(time.Second)
		r.publisher.HandleDatagram(datagram)
		r.findRequest(v1.StreamFetch).addInput(frames, io.EOF)
		subscription.addInput(updates, nil)
		r.advanceTime(3 * time.Second)
		upstream.addInput(nil, io.EOF)
		r.advanceTime(3 * time.Second)
		r.viewer.HandleClose(io.EOF)
		r.publisher.HandleClose(io.EOF)
		require.Zero(t, r.viewer.CountSubscriptions())
		require.Empty(t, r.viewer.adapter.broadcasts)
	})
}
