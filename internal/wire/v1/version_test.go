package v1

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// messageCodec checks one message, of Lite06 unless its name says otherwise.
type messageCodec struct {
	checkExample func(t *testing.T)
	example      []byte
	// checkInput requires that whatever is parsed survives another round of encoding.
	checkInput func(t *testing.T, input []byte)
}

func makeCodec[Message any](message Message, encode func([]byte, Message) []byte, parse func([]byte, *Message) (int, error), expected ...byte) messageCodec {
	return messageCodec{
		example: expected,
		checkExample: func(t *testing.T) {
			assert.Equal(t, expected, encode(nil, message))
			var actual Message
			for length := range expected {
				_, err := parse(expected[:length], &actual)
				require.ErrorIs(t, err, ErrIncomplete)
			}
			byteCount, err := parse(append(expected[:len(expected):len(expected)], 0xff), &actual)
			require.NoError(t, err)
			assert.Equal(t, len(expected), byteCount)
			assert.Equal(t, message, actual)
		},
		checkInput: func(t *testing.T, input []byte) {
			var first, second Message
			byteCount, err := parse(input, &first)
			if require.LessOrEqual(t, byteCount, len(input)); err != nil {
				require.True(t, errors.Is(err, ErrIncomplete) || errors.Is(err, ErrMalformed) || errors.Is(err, ErrNameLimit), err)
				return
			}
			_, err = parse(encode(nil, first), &second)
			require.NoError(t, err)
			require.Equal(t, first, second)
		},
	}
}

func appendLite06Response(buffer []byte, response SubscribeResponse) []byte {
	switch response.Type {
	case ResponseOK:
		return Lite06.AppendSubscribeOK(buffer, response.Options)
	case ResponseEnd:
		return AppendSubscribeEnd(buffer, response.Options.EndGroup)
	}
	return Lite06.AppendSubscribeDrop(buffer, response.Drop)
}

var exampleOptions = Options{Priority: 2, MaxLatencyMilliseconds: 3, StartGroup: 4 + 1, EndGroup: 6, StartFrame: 7, EndFrame: 8}

// The expected bytes follow the layouts of the specification.
var messageCodecs = map[string]messageCodec{
	"SETUP":            makeCodec(Setup{ProbeLevel: 1, HopID: 64, Target: "/?"}, Lite06.AppendSetup, Lite06.ParseSetup, 12, 3, 1, 1, 1, 5, 2, 0x40, 64, 2, 2, '/', '?'),
	"ANNOUNCE_REQUEST": makeCodec(AnnounceRequest{Prefix: "a"}, Lite06.AppendAnnounceRequest, Lite06.ParseAnnounceRequest, 2, 1, 'a'),
	"ANNOUNCE_OK":      makeCodec(AnnounceOK{HopID: 5, ActiveCount: 6}, AppendAnnounceOK, ParseAnnounceOK, 2, 5, 6),
	"SUBSCRIBE": makeCodec(Subscribe{ID: 1, Broadcast: "a", Track: "b", Options: exampleOptions}, Lite06.AppendSubscribe, Lite06.ParseSubscribe,
		11, 1, 1, 'a', 1, 'b', 2, 3, 4, 6, 7, 8),
	"SUBSCRIBE_UPDATE":     makeCodec(Options{}, Lite06.AppendSubscribeUpdate, Lite06.ParseSubscribeUpdate, 6, 0, 0, 0, 0, 0, 0),
	"start within group 0": makeCodec(Options{StartGroup: 1, StartFrame: 2}, Lite06.AppendSubscribeUpdate, Lite06.ParseSubscribeUpdate, 6, 0, 0, 0, 0, 2, 0),
	"SUBSCRIBE_OK":         makeCodec(SubscribeResponse{Options: Options{StartGroup: 9 + 1}}, appendLite06Response, Lite06.ParseSubscribeResponse, 0, 1, 9),
	"SUBSCRIBE_END":        makeCodec(SubscribeResponse{Type: ResponseEnd, Options: Options{EndGroup: 9}}, appendLite06Response, Lite06.ParseSubscribeResponse, 1, 1, 9),
	"SUBSCRIBE_DROP": makeCodec(SubscribeResponse{Type: ResponseDrop, Drop: SubscribeDrop{FirstGroup: 4, LastGroup: 5, ErrorCode: 6}},
		appendLite06Response, Lite06.ParseSubscribeResponse, 2, 3, 4, 5, 6),
	"TRACK":            makeCodec(TrackRequest{"a", "b"}, AppendTrackRequest, ParseTrackRequest, 4, 1, 'a', 1, 'b'),
	"TRACK_INFO":       makeCodec(TrackInfo{Priority: 200, MaxAgeMilliseconds: 2, Timescale: 1000}, Lite06.AppendTrackInfo, Lite06.ParseTrackInfo, 4, 200, 2, 0x43, 0xe8),
	"FETCH":            makeCodec(Fetch{TrackRequest{"a", "b"}, 1, 2, 3, 4}, Lite06.AppendFetch, Lite06.ParseFetch, 8, 1, 'a', 1, 'b', 1, 2, 3, 4),
	"TRACK_INFO of 05": makeCodec(TrackInfo{Priority: 3, IsOrdered: true, Timescale: 2}, Lite05.AppendTrackInfo, Lite05.ParseTrackInfo, 4, 3, 1, 0, 2),
	"FETCH of 05":      makeCodec(Fetch{TrackRequest{"a", "b"}, 1, 2, 0, 0}, Lite05.AppendFetch, Lite05.ParseFetch, 6, 1, 'a', 1, 'b', 1, 2),
	"PROBE":            makeCodec(Probe{1, 2}, Lite06.AppendProbe, Lite06.ParseProbe, 2, 1, 2),
	"GROUP":            makeCodec(Group{SubscribeID: 1, Sequence: 2, StartFrame: 3}, Lite06.AppendGroup, Lite06.ParseGroup, 3, 1, 2, 3),
	"timestamp delta": makeCodec(int64(-2), AppendTimestampDelta, func(buffer []byte, delta *int64) (byteCount int, err error) {
		*delta, byteCount, err = ParseTimestampDelta(buffer)
		return byteCount, err
	}, 3),
}

func TestLite06MessagesMatchTheSpecification(t *testing.T) {
	for name, codec := range messageCodecs {
		t.Run(name, codec.checkExample)
	}
	assert.Equal(t, []byte{0, 7, 1, 'a', 2, 8, 9, 2, 2}, AppendAnnounceStart(nil, "a", []uint64{8, 9}))
	assert.Equal(t, []byte{1, 2, 0x40, 64}, AppendAnnounceEnd(nil, 64))
}

func TestLite06RejectsContradictoryFields(t *testing.T) {
	_, err := Lite06.ParseSubscribeUpdate([]byte{6, 0, 0, 0, 0, 0, 1}, &Options{})
	require.ErrorContains(t, err, "frame end is set without a group end")
	_, err = Lite06.ParseTrackInfo([]byte{3, 0, 0, 0}, &TrackInfo{})
	require.ErrorContains(t, err, "timescale is 0")
	_, err = Lite06.ParseSetup([]byte{5, 1, 5, 2, 1, 1}, &Setup{})
	require.ErrorContains(t, err, "hop ID is not one varint")
	require.ErrorIs(t, ParseDatagram(make([]byte, 1201), &Datagram{}), ErrMalformed)
}

func FuzzLite06(f *testing.F) {
	for _, codec := range messageCodecs {
		f.Add(codec.example)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, codec := range messageCodecs {
			codec.checkInput(t, input)
		}
		var datagram Datagram
		if ParseDatagram(input, &datagram) == nil {
			require.LessOrEqual(t, len(datagram.Payload)+3, len(input))
		}
	})
}
