package lite

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

var liveRange = v1.Range{Start: v1.Anchor{Type: v1.AnchorLive, MaxAgeMilliseconds: v1.Unlimited}}

func makePositionRange(startGroup, startFrame, endGroup, endFrame uint64) v1.Range {
	return v1.Range{Start: v1.Anchor{Type: v1.AnchorPosition, Group: startGroup, Frame: startFrame}, End: v1.Anchor{Type: v1.AnchorPosition, Group: endGroup, Frame: endFrame}}
}

func (r *testRelay) subscribeRanges(ranges ...v1.Range) *testStream {
	stream := r.newStream()
	r.viewer.config.OnUnsupported = func(error) {}
	r.viewer.HandleRangeSubscribe(stream, v1.RangeSubscribe{Target: v1.Target{TrackRequest: testTrack}, Ranges: ranges})
	r.advanceTime(0)
	return stream
}

// acceptRanges answers for a publisher of moq-lite-07 whose first group starts at 100, and returns its subscribe stream.
func (r *testRelay) acceptRanges(info v1.TrackInfo) *testStream {
	r.findRequest(v1.StreamTrack).addInput(v1.Lite07.AppendTrackInfo(nil, info), io.EOF)
	return r.addResponses(r.findRequest(v1.StreamSubscribe), v1.RangeResponse{Type: v1.RangeStart, Start: 100})
}

func (r *testRelay) addResponses(stream *testStream, responses ...v1.RangeResponse) *testStream {
	for _, response := range responses {
		stream.addInput(v1.AppendRangeResponse(nil, response), nil)
	}
	r.advanceTime(50 * time.Millisecond)
	return stream
}

// publishFrames sends a whole group with the given timestamps. In moq-lite-07 it spans 100 numbers.
func (r *testRelay) publishFrames(sequence uint64, timestamps ...int64) {
	var data []byte
	for index, previous := 0, int64(0); index < len(timestamps); index, previous = index+1, timestamps[index] {
		if delta := timestamps[index] - previous; r.publisher.hasRanges() {
			data = v1.FrameLayout{HasDelta: index > 0}.AppendHeader(data, v1.FrameHeader{Delta: uint64(delta)})
		} else {
			data = v1.AppendFrame(v1.AppendTimestampDelta(data, delta), nil)
		}
	}
	if r.publisher.hasRanges() {
		sequence = uint64(timestamps[0])
		data = v1.FrameLayout{}.AppendHeader(data, v1.FrameHeader{IsGroupEnd: true, Delta: sequence + 100 - uint64(timestamps[len(timestamps)-1])})
	}
	r.publisher.HandleGroup(r.newStream().addInput(data, io.EOF), v1.Group{Sequence: sequence})
	r.advanceTime(50 * time.Millisecond)
}

// takeTimedGroups describes each group as START#FIRST_INDEX, its timestamps and payloads, and its end.
func (r *testRelay) takeTimedGroups(t *testing.T) (descriptions []string) {
	for _, stream := range r.groups {
		var group v1.Group
		byteCount, err := v1.Lite07.ParseGroup(stream.output[1:], &group)
		require.NoError(t, err)
		description, timestamp := fmt.Sprint(group.Sequence, "#", group.StartFrame), group.Sequence
		for data, index := stream.output[1+byteCount:], group.StartFrame; len(data) > 0; index++ {
			header, headerBytes := v1.FrameLayout{HasDelta: index > 0}.ParseHeader(data)
			if timestamp += header.Delta; header.IsGroupEnd {
				description += " end"
			}
			description += fmt.Sprintf(" %d%s", timestamp, data[headerBytes:][:header.PayloadBytes])
			data = data[headerBytes+int(header.PayloadBytes):]
		}
		descriptions = append(descriptions, description)
	}
	r.groups = nil
	return descriptions
}

func describeResponses(t *testing.T, stream *testStream) (descriptions []string) {
	for data := stream.output; len(data) > 0; {
		var response v1.RangeResponse
		byteCount, err := v1.ParseRangeResponse(data, &response)
		require.NoError(t, err)
		data = data[byteCount:]
		descriptions = append(descriptions, map[uint64]string{
			v1.RangeStart: fmt.Sprint("range ", response.RangeID, " starts at ", int64(response.Start)), v1.RangeEnd: fmt.Sprint("end ", response.End),
			v1.RangeDrop: fmt.Sprint("drop ", response.Start, "-", response.End), v1.RangeSkip: fmt.Sprint("skip ", response.Start, "-", response.End),
		}[response.Type])
	}
	return descriptions
}

// startTimedTrack caches the groups 100, 200 and 300 of three frames each, from a publisher of version.
func startTimedTrack(version v1.Version) (r *testRelay, upstream *testStream) {
	r = newTestRelay(version, v1.Lite07)
	if r.subscribeRanges(liveRange); version == v1.Lite07 {
		upstream = r.acceptRanges(testInfo)
	} else {
		upstream = r.acceptSubscription()
	}
	for index := range int64(3) {
		r.publishFrames(4+uint64(index), 100*index+100, 100*index+110, 100*index+120)
	}
	r.groups = nil
	return r, upstream
}

func TestRangesSelectTheSameFramesOfAnyPublisher(t *testing.T) {
	for version, ends := range map[v1.Version][]int{v1.Lite06: {120, 220, 320}, v1.Lite07: {200, 300, 400}} {
		whole := func(index int) string {
			return fmt.Sprintf("%d00#0 %[1]d00 %[1]d10 %[1]d20 end %d", index, ends[index-1])
		}
		for name, testCase := range map[string]struct {
			ranges   []v1.Range
			expected []string
		}{
			"live":        {[]v1.Range{liveRange}, []string{whole(3)}},
			"oldest":      {[]v1.Range{{}}, []string{whole(1), whole(2), whole(3)}},
			"joined":      {[]v1.Range{{Start: v1.Anchor{Type: v1.AnchorJoined, Group: 200, Frame: 2}}}, []string{fmt.Sprint("200#2 220 end ", ends[1]), whole(3)}},
			"after last":  {[]v1.Range{{Start: v1.Anchor{Type: v1.AnchorJoined, Group: 300, Frame: 3}}}, []string{fmt.Sprint("300#3 end ", ends[2])}},
			"slice":       {[]v1.Range{makePositionRange(200, 1, 200, 2)}, []string{"200#1 210"}},
			"in a span":   {[]v1.Range{makePositionRange(110, 0, 111, 0)}, nil},
			"with a hole": {[]v1.Range{makePositionRange(100, 0, 200, 0), liveRange}, []string{whole(1), whole(3)}},
		} {
			r, _ := startTimedTrack(version)
			stream := r.subscribeRanges(testCase.ranges...).addInput(nil, io.EOF)
			r.advanceTime(time.Second)
			require.Equal(t, testCase.expected, r.takeTimedGroups(t), "%s of version %d", name, version)
			require.NotEmpty(t, stream.output, "%s of version %d", name, version)
			require.Equal(t, name == "slice" || name == "in a span", stream.outputEnd == "FIN", "%s of version %d", name, version)
		}
	}
}

func TestTimestampsOfASequencedLogNeverDecrease(t *testing.T) {
	r := newTestRelay(v1.Lite06, v1.Lite07)
	stream, upstream := r.subscribeRanges(liveRange), r.acceptSubscription()
	r.publishFrames(4, 100, 130, 110)
	r.publishFrames(6, 300)
	r.publishFrames(5, 120, 310)
	r.publishFrames(8, 400)
	upstream.addInput(v1.AppendSubscribeEnd(nil, 9), io.EOF)
	r.advanceTime(media.SettleTimeout)
	require.Equal(t, []string{"100#0 100 130 130 end 130", "300#0 300 end 300", "131#0 131 299 end 299", "400#0 400 end 400"}, r.takeTimedGroups(t))
	require.Equal(t, []string{"range 0 starts at 100", "skip 130-131", "skip 299-300", "skip 301-400", "end 401"}, describeResponses(t, stream))
	require.Empty(t, stream.outputEnd, "the subscriber may still add a range")
	stream.addInput(nil, io.EOF)
	r.advanceTime(0)
	require.Equal(t, "FIN", stream.outputEnd)
	require.Zero(t, r.viewer.CountSubscriptions())
}

func TestAddedRangeIsRequestedFromThePublisher(t *testing.T) {
	r := newTestRelay(v1.Lite07, v1.Lite07)
	stream, upstream := r.subscribeRanges(liveRange), r.acceptRanges(testInfo)
	r.publishFrames(0, 100)
	upstream.output = nil
	stream.addInput(v1.AppendRangeUpdate(nil, v1.RangeUpdate{Added: []v1.Range{makePositionRange(0, 0, 100, 0)}}), nil)
	r.advanceTime(time.Second)
	var update v1.RangeUpdate
	_, err := v1.ParseRangeUpdate(upstream.output, &update)
	require.NoError(t, err)
	require.Equal(t, makePositionRange(0, 0, 100, 0).End, update.Added[0].End)

	r.addResponses(upstream, v1.RangeResponse{Type: v1.RangeStart, RangeID: 1, Start: 40})
	r.publisher.HandleGroup(r.newStream().addInput([]byte{1, 0, 60}, io.EOF), v1.Group{Sequence: 40})
	r.publishFrames(0, 200)
	r.addResponses(upstream, v1.RangeResponse{Type: v1.RangeSkip, Start: 300, End: 400})
	r.publishFrames(0, 400)
	require.Equal(t, []string{"100#0 100 end 200", "40#0 40 end 100", "200#0 200 end 300", "400#0 400 end 500"}, r.takeTimedGroups(t))
	require.Equal(t, []string{"range 0 starts at 100", "range 1 starts at 0", "drop 0-40", "skip 300-400"}, describeResponses(t, stream))
}

func TestUnsupportedRangesAreRefused(t *testing.T) {
	for _, ranges := range [][]v1.Range{{{Start: v1.Anchor{Type: v1.AnchorTime}}}, make([]v1.Range, MaxRangeCount+1)} {
		r, _ := startTimedTrack(v1.Lite07)
		require.Equal(t, fmt.Sprint(transport.CodeNotSupported), r.subscribeRanges(ranges...).outputEnd)
		require.Equal(t, 1, r.viewer.CountSubscriptions())
	}
}

func TestCompressedFramesAreInflatedWithTheWindowOfTheirGroup(t *testing.T) {
	for extraBytes, expected := range map[uint64]string{0: "100#0 100abcdefgh 100abcdefgh", 1: "100#0 100abcdefgh"} {
		r := newTestRelay(v1.Lite07, v1.Lite07)
		r.subscribeRanges(liveRange)
		r.acceptRanges(v1.TrackInfo{Timescale: 1, IsCompressed: true})
		heldBytes := 0
		r.publisher.config.AddHeldBytes = func(byteCount int) { heldBytes += byteCount }
		var compressed bytes.Buffer
		writer, _ := flate.NewWriter(&compressed, flate.BestCompression)
		stream := r.newStream()
		r.publisher.HandleGroup(stream, v1.Group{Sequence: 100})
		for index := range uint64(2) {
			_, _ = writer.Write([]byte("abcdefgh"))
			require.NoError(t, writer.Flush())
			payload := compressed.Next(compressed.Len())
			header := v1.FrameHeader{PayloadBytes: uint64(len(payload) - 4), InflatedBytes: 8 + index*extraBytes}
			stream.addInput(append(v1.FrameLayout{HasDelta: index > 0, IsCompressed: true}.AppendHeader(nil, header), payload[:len(payload)-4]...), nil)
			r.advanceTime(0)
		}
		require.Equal(t, []string{expected}, r.takeTimedGroups(t))
		require.Equal(t, extraBytes > 0, stream.isCancelled)
		require.Equal(t, map[bool]int{false: 16}[stream.isCancelled], heldBytes)
	}
}

// FuzzRanges is FuzzSession for a viewer of moq-lite-07. Its responses must also be valid.
func FuzzRanges(f *testing.F) {
	ranges := v1.AppendRangeUpdate(nil, v1.RangeUpdate{Added: []v1.Range{liveRange, makePositionRange(100, 1, 300, 2), {}}})
	f.Add(uint8(0), ranges, ranges, []byte{2, 2, 1, 9, 1, 1, 99}, []byte{2, 'x', 1, 5, 0, 7}, uint64(50))
	f.Add(uint8(1), ranges, []byte{5, 1, 0, 0, 0, 0}, []byte{1, 1, 9}, []byte{2, 1, 'x', 3, 0}, uint64(8))
	f.Fuzz(func(t *testing.T, mode uint8, first, updates, responses, frames []byte, sequence uint64) {
		var parsed v1.RangeUpdate
		if _, err := v1.ParseRangeUpdate(first, &parsed); err != nil || len(parsed.Added) == 0 {
			return
		}
		r, upstream := startTimedTrack([]v1.Version{v1.Lite07, v1.Lite06}[mode%2])
		subscription := r.subscribeRanges(parsed.Added...)
		upstream.addInput(responses, nil)
		r.publisher.HandleGroup(r.newStream().addInput(frames, io.EOF), v1.Group{Sequence: sequence & v1.MaxVarint})
		r.advanceTime(time.Second)
		subscription.addInput(updates, map[bool]error{true: io.EOF}[mode&2 != 0])
		r.publishFrames(7, 400, 410)
		r.advanceTime(3 * time.Second)
		upstream.addInput(nil, io.EOF)
		r.advanceTime(3 * time.Second)
		describeResponses(t, subscription)
		r.viewer.HandleClose(io.EOF)
		r.publisher.HandleClose(io.EOF)
		require.Zero(t, r.viewer.CountSubscriptions())
		require.Empty(t, r.viewer.adapter.broadcasts)
	})
}

func TestClockPlacesTheFirstGroupAfterLaterOnes(t *testing.T) {
	clock, named := &groupClock{endSequence: 4}, []uint64(nil)
	for _, sequence := range []uint64{6, 7, 8, 4, 5} {
		start, hasStart := clock.addGroup(sequence, 100*sequence)
		require.True(t, hasStart && start == 100*sequence, "group %d", sequence)
		clock.closeGroup(sequence, false)
		clock.takeGaps(false, func(_, start, end uint64) { named = append(named, start, end) })
	}
	require.Equal(t, []uint64{601, 700, 701, 800, 401, 500, 501, 600}, named)
	require.Len(t, clock.groups, 1)
}

// moq-net sends the timestamp 0 for each frame of an untimed track.
func TestClockLeavesStartsForOvertakenGroupsWithEqualTimestamps(t *testing.T) {
	clock := &groupClock{}
	for _, sequence := range []uint64{0, 4, 3, 1, 2} {
		start, hasStart := clock.addGroup(sequence, 0)
		require.True(t, hasStart && start == sequence, "group %d starts at %d", sequence, start)
	}
}
