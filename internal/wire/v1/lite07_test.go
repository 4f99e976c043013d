package v1

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func makeDiscoveryCodec(message Discovery, expected ...byte) messageCodec {
	return makeCodec(message, func(buffer []byte, message Discovery) []byte { return AppendDiscovery(buffer, &message) }, ParseDiscovery, expected...)
}

// parseWithoutNode and parseSubscribeWithoutNode drop what is never encoded.
func parseWithoutNode(buffer []byte, target *Target) (int, error) {
	defer func() { target.HasNode = false }()
	return ParseTarget(buffer, target)
}

func parseSubscribeWithoutNode(buffer []byte, message *RangeSubscribe) (int, error) {
	defer func() { message.HasNode = false }()
	return ParseRangeSubscribe(buffer, message)
}

var exampleTarget = Target{TrackRequest: TrackRequest{"a", "v"}, Identity: Identity{"i", true}}

// The expected bytes follow the layouts of the specification. 200 is 0x80, 200 there.
var lite07Codecs = map[string]messageCodec{
	"SETUP":      makeCodec(Setup{ProbeLevel: 1, Target: "/", Token: "t"}, Lite07.AppendSetup, Lite07.ParseSetup, 10, 3, 1, 1, 1, 2, 1, '/', 7, 1, 't'),
	"AUTH":       makeCodec("t", AppendAuth, ParseAuth, 2, 1, 't'),
	"PROBE":      makeCodec(Probe{100, 200}, Lite07.AppendProbe, Lite07.ParseProbe, 3, 100, 0x80, 200),
	"GROUP":      makeCodec(Group{1, 200, 3}, Lite07.AppendGroup, Lite07.ParseGroup, 4, 1, 0x80, 200, 3),
	"TRACK":      makeCodec(exampleTarget, AppendTarget, parseWithoutNode, 8, 1, 'a', 1, 'i', 1, 0, 1, 'v'),
	"TRACK_INFO": makeCodec(TrackInfo{Priority: 9, MaxAgeMilliseconds: Unlimited, IsCompressed: true}, Lite07.AppendTrackInfo, Lite07.ParseTrackInfo, 6, 9, 0, 0, 0, 0, 1),
	"SUBSCRIBE": makeCodec(RangeSubscribe{ID: 5, Target: exampleTarget, OmitsPayload: true, Ranges: []Range{
		{Priority: 2, Start: Anchor{Type: AnchorLive, MaxAgeMilliseconds: 7}},
		{IsOrdered: true, Start: Anchor{AnchorPosition, 3, 4, 0}, End: Anchor{Type: AnchorTime, Group: 6}},
	}}, AppendRangeSubscribe, parseSubscribeWithoutNode, 24, 5, 1, 'a', 1, 'i', 1, 0, 1, 'v', 2, 2, 0, 3, 1, 8, 0, 0, 1, 2, 3, 4, 1, 6, 1),
	"SUBSCRIBE_UPDATE": makeCodec(RangeUpdate{
		RemovedIDs: []uint64{1}, Added: []Range{{Start: Anchor{AnchorJoined, 3, 4, Unlimited}}}, Retuned: []Range{{ID: 2, Priority: 9, Start: Anchor{MaxAgeMilliseconds: 5}}},
	}, AppendRangeUpdate, ParseRangeUpdate, 16, 1, 1, 1, 0, 0, 4, 3, 4, 0, 0, 1, 2, 9, 0, 6, 0),
	"SUBSCRIBE_START": makeCodec(RangeResponse{Type: RangeStart, RangeID: 1, Start: 5, NewestGroup: 7, NewestFrameCount: 3}, AppendRangeResponse, ParseRangeResponse, 4, 6, 1, 6, 2, 7, 2, 0),
	"SUBSCRIBE_OLD":   makeCodec(RangeResponse{Type: RangeOld, Start: 1, End: 2, MaxAgeMilliseconds: 3}, AppendRangeResponse, ParseRangeResponse, 5, 3, 1, 2, 3),
	"SUBSCRIBE_END":   makeCodec(RangeResponse{Type: RangeEnd, End: 9}, AppendRangeResponse, ParseRangeResponse, 1, 1, 9),
	"ANNOUNCE_START": makeDiscoveryCodec(Discovery{ID: 2, KeptSegmentCount: 3, Suffix: "a", Identity: Identity{Text: "i"}, Chain: []uint64{9}},
		0, 14, 2, 3, 1, 'a', 1, 'i', 0, 0, 1, 0, 0, 128, 1, 9),
	"ANNOUNCE_UPDATE":  makeDiscoveryCodec(Discovery{Type: AnnounceUpdate, ID: 4, IsUnavailable: true}, 2, 7, 4, 0, 0, 0, 1, 128, 0),
	"ANNOUNCE_END":     makeDiscoveryCodec(Discovery{Type: AnnounceEnd, ID: 4}, 1, 2, 4, 0),
	"ANNOUNCE_REQUEST": makeDiscoveryCodec(Discovery{Type: AnnounceEdit, HasMore: true, RemovedIDs: []uint64{3}, AddedPrefixes: []string{"a"}}, 5, 7, 1, 1, 3, 1, 1, 'a', 1),
}

func TestLite07MessagesMatchTheSpecification(t *testing.T) {
	for name, codec := range lite07Codecs {
		t.Run(name, codec.checkExample)
	}
	assert.Equal(t, []byte{0, 6, 1, 1, 'a', 0, 0x80, 200}, AppendAuthOK(nil, []string{"a"}, nil, 200))
	assert.Equal(t, []byte{1, 3, 2, 1, 'x'}, AppendAuthError(nil, 2, "x"))
	assert.Equal(t, []byte{4, 5, 6}, FrameLayout{true, true}.AppendHeader(nil, FrameHeader{PayloadBytes: 3, Delta: 5, InflatedBytes: 6}))
}

func TestPrefixSetRejectsOverlaps(t *testing.T) {
	require.NoError(t, CheckPrefixSet([]string{"a", "a-b", "ab/c", "b"}))
	for _, prefixes := range [][]string{{"a", "a"}, {"a/b", "a-b", "a"}, {"", "a"}, {"-", ""}} {
		require.ErrorContains(t, CheckPrefixSet(prefixes), "overlap", prefixes)
	}
}

func FuzzLite07(f *testing.F) {
	for _, codec := range lite07Codecs {
		f.Add(codec.example)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, codec := range lite07Codecs {
			codec.checkInput(t, input)
		}
		for _, layout := range []FrameLayout{{}, {true, true}} {
			if header, byteCount := layout.ParseHeader(input); byteCount > 0 {
				actual, _ := layout.ParseHeader(layout.AppendHeader(nil, header))
				require.Equal(t, header, actual)
			}
		}
	})
}
