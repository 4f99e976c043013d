package v1

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"io"
	"os"
	"strconv"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type vector struct {
	Name       string
	Message    string
	Hex        string
	Value      string
	Decoded    json.RawMessage
	DecodeOnly bool `json:"decode_only"`
}

func (v vector) getBytes(t testing.TB) []byte {
	encoded, err := hex.DecodeString(v.Hex)
	require.NoError(t, err)
	return encoded
}

func loadVectors(t testing.TB, section string) (vectors []vector) {
	content, err := os.ReadFile("testdata/vectors.json")
	require.NoError(t, err)
	var sections map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(content, &sections))
	require.NoError(t, json.Unmarshal(sections[section], &vectors))
	require.NotEmpty(t, vectors)
	return vectors
}

type fields = map[string]any

// codec parses a message, describes it as the vectors do, and encodes it again.
type codec func(encoded []byte) (description fields, reencoded []byte, byteCount int, err error)

func newCodec[Message any](
	parse func([]byte, *Message) (int, error), encode func([]byte, Message) []byte, describe func(Message) fields,
) codec {
	return func(encoded []byte) (fields, []byte, int, error) {
		var message Message
		byteCount, err := parse(encoded, &message)
		if err != nil {
			return nil, nil, byteCount, err
		}
		const existing = "existing content"
		return describe(message), bytes.TrimPrefix(encode([]byte(existing), message), []byte(existing)), byteCount, nil
	}
}

func describeOptions(options Options) fields {
	description := fields{
		"priority": options.Priority, "ordered": options.Ordered, "max_latency_ms": options.MaxLatencyMilliseconds,
	}
	for key, value := range map[string]uint64{"start_group": options.StartGroup, "end_group": options.EndGroup} {
		if description[key] = nil; value > 0 {
			description[key] = value - 1
		}
	}
	return description
}

var responseCodec = newCodec(ParseSubscribeResponse, func(buffer []byte, message SubscribeResponse) []byte {
	if message.Type == ResponseOK {
		return AppendSubscribeOK(buffer, message.Options)
	}
	return AppendSubscribeDrop(buffer, message.Drop)
}, func(message SubscribeResponse) fields {
	if message.Type == ResponseOK {
		return describeOptions(message.Options)
	}
	return fields{"start_group": message.Drop.FirstGroup, "end_group": message.Drop.LastGroup, "error_code": message.Drop.ErrorCode}
})

var codecs = map[string]codec{
	"announce_request": newCodec(ParseAnnounceRequest, AppendAnnounceRequest, func(message AnnounceRequest) fields {
		return fields{"prefix": message.Prefix, "exclude_hop": strconv.FormatUint(message.ExcludeHop, 10)}
	}),
	"announce": newCodec(ParseAnnounce, func(buffer []byte, message Announce) []byte {
		return AppendAnnounce(buffer, message.Active, message.Suffix, message.Hops)
	}, func(message Announce) fields {
		hops := []string{}
		for _, hop := range message.Hops {
			hops = append(hops, strconv.FormatUint(hop, 10))
		}
		return fields{"active": message.Active, "suffix": string(message.Suffix), "hops": hops}
	}),
	"subscribe": newCodec(ParseSubscribe, AppendSubscribe, func(message Subscribe) fields {
		description := describeOptions(message.Options)
		description["id"], description["broadcast"], description["track"] = message.ID, message.Broadcast, message.Track
		return description
	}),
	"subscribe_update": newCodec(ParseSubscribeUpdate, AppendSubscribeUpdate, describeOptions),
	"subscribe_ok":     responseCodec,
	"subscribe_drop":   responseCodec,
	"group": newCodec(ParseGroup, AppendGroup, func(message Group) fields {
		return fields{"subscribe_id": message.SubscribeID, "sequence": message.Sequence}
	}),
	"frame": newCodec(ParseFrame, AppendFrame, func(payload []byte) fields { return fields{"payload": string(payload)} }),
}

func TestMessagesMatchVectors(t *testing.T) {
	for _, vector := range loadVectors(t, "messages") {
		t.Run(vector.Name, func(t *testing.T) {
			expected := vector.getBytes(t)
			description, reencoded, byteCount, err := codecs[vector.Message](append(vector.getBytes(t), 0xff))
			require.NoError(t, err)
			assert.Equal(t, len(expected), byteCount)
			actual, err := json.Marshal(description)
			require.NoError(t, err)
			assert.JSONEq(t, string(vector.Decoded), string(actual))
			if !vector.DecodeOnly {
				assert.Equal(t, expected, reencoded)
			}
			for length := range expected {
				_, _, byteCount, err := codecs[vector.Message](expected[:length])
				require.Same(t, ErrIncomplete, err, "prefix of %d bytes", length)
				require.Zero(t, byteCount)
			}
		})
	}
}

func TestInvalidVectorsAreRejected(t *testing.T) {
	for _, vector := range loadVectors(t, "invalid_messages") {
		expected := ErrMalformed
		if vector.Name == "announce_33_segments" {
			expected = ErrNameLimit
		}
		_, _, _, err := codecs[vector.Message](vector.getBytes(t))
		assert.ErrorIs(t, err, expected, vector.Name)
	}
}

func TestVarintsMatchVectors(t *testing.T) {
	for _, vector := range loadVectors(t, "varints") {
		expected, err := strconv.ParseUint(vector.Value, 10, 64)
		require.NoError(t, err)
		assert.Equal(t, vector.getBytes(t), AppendVarint(nil, expected))
		actual, err := ReadVarint(bytes.NewReader(vector.getBytes(t)))
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	}
}

func TestReadFunctionsDecodeCapturedGroupStream(t *testing.T) {
	var encoded []byte
	for _, vector := range loadVectors(t, "streams") {
		if vector.Name == "group_stream" {
			encoded = vector.getBytes(t)
		}
	}
	stream := iotest.OneByteReader(bytes.NewReader(encoded))
	streamType, err := ReadVarint(stream)
	require.NoError(t, err)
	assert.EqualValues(t, StreamGroup, streamType)
	header, err := ReadMessage(stream, ParseGroup)
	require.NoError(t, err)
	assert.Equal(t, Group{}, header)
	for _, expected := range [][]byte{[]byte("hello"), {}, bytes.Repeat([]byte("x"), 70)} {
		actual, err := ReadFrame(stream, 70)
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	}
	_, err = ReadFrame(stream, 70)
	assert.Equal(t, io.EOF, err)
}

func FuzzMessages(f *testing.F) {
	for _, vector := range append(loadVectors(f, "messages"), loadVectors(f, "invalid_messages")...) {
		f.Add(vector.getBytes(f))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		original := bytes.Clone(input)
		for name, roundTrip := range codecs {
			expected, reencoded, byteCount, err := roundTrip(input)
			require.LessOrEqual(t, byteCount, len(input), name)
			if err != nil {
				continue
			}
			require.LessOrEqual(t, len(reencoded), byteCount, name)
			actual, _, byteCount, err := roundTrip(reencoded)
			require.NoError(t, err, name)
			require.Equal(t, len(reencoded), byteCount, name)
			require.Equal(t, expected, actual, name)
		}
		require.Equal(t, original, input)
	})
}
