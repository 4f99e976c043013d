package qmux

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// vector is a WebSocket message that @moq/net sent or accepted.
type vector struct {
	Name    string
	Hex     string
	Decoded struct {
		Frame           string
		StreamID        uint64 `json:"stream_id"`
		ErrorCode       uint64 `json:"error_code"`
		FinalSize       uint64 `json:"final_size"`
		DataHex         string `json:"data_hex"`
		Offset          uint64
		Maximum         uint64
		Sequence        uint64
		Fin             bool
		Reason          string
		MaxData         uint64 `json:"initial_max_data"`
		BidiLocal       uint64 `json:"initial_max_stream_data_bidi_local"`
		BidiRemote      uint64 `json:"initial_max_stream_data_bidi_remote"`
		Uni             uint64 `json:"initial_max_stream_data_uni"`
		BidiStreamCount uint64 `json:"initial_max_streams_bidi"`
		UniStreamCount  uint64 `json:"initial_max_streams_uni"`
		IdleTimeout     uint64 `json:"max_idle_timeout_ms"`
	}
}

func loadVectors(t testing.TB) []vector {
	content, err := os.ReadFile("testdata/frames.json")
	require.NoError(t, err)
	var vectors []vector
	require.NoError(t, json.Unmarshal(content, &vectors))
	require.NotEmpty(t, vectors)
	return vectors
}

func decodeHex(t testing.TB, text string) []byte {
	data, err := hex.DecodeString(text)
	require.NoError(t, err)
	return data
}

func TestFramesMatchVectors(t *testing.T) {
	typesByName := map[string]frameType{
		"transport_parameters": typeParameters, "stream": typeStream, "reset_stream": typeResetStream, "stop_sending": typeStopSending,
		"max_streams_uni": typeMaxStreamsUni, "ping_request": typePingRequest, "application_close": typeApplicationClose,
	}
	for _, example := range loadVectors(t) {
		t.Run(example.Name, func(t *testing.T) {
			encoded, decoded := decodeHex(t, example.Hex), example.Decoded
			actual, rest, err := parseFrame(encoded)
			require.NoError(t, err)
			assert.Empty(t, rest)
			assert.Equal(t, encoded, appendFrame(nil, actual))
			for length := range encoded {
				_, _, err := parseFrame(encoded[:length])
				assert.ErrorIs(t, err, errTruncatedFrame, "length %d", length)
			}

			if actual.frameType == typeParameters {
				values, err := parseParameters(actual.data)
				require.NoError(t, err)
				assert.Equal(t, parameters{decoded.MaxData, decoded.BidiLocal, decoded.BidiRemote, decoded.Uni, decoded.BidiStreamCount, decoded.UniStreamCount, decoded.IdleTimeout}, values)
				assert.Contains(t, example.Hex, hex.EncodeToString(encodeParameters(values)))
			} else {
				assert.Equal(t, string(decodeHex(t, decoded.DataHex))+decoded.Reason, string(actual.data))
			}
			actual.data = nil
			assert.Equal(t, frame{
				frameType: typesByName[decoded.Frame], streamID: decoded.StreamID, code: decoded.ErrorCode, isFin: decoded.Fin,
				value: decoded.Offset + decoded.FinalSize + decoded.Maximum + decoded.Sequence,
			}, actual)
		})
	}
}

func TestStreamFrameWithoutLengthExtendsToTheEnd(t *testing.T) {
	actual, rest, err := parseFrame([]byte("\x09\x06hello"))
	require.NoError(t, err)
	assert.Equal(t, frame{frameType: typeStream, streamID: 6, data: []byte("hello"), isFin: true}, actual)
	assert.Empty(t, rest)
}

func FuzzParseFrame(f *testing.F) {
	for _, example := range loadVectors(f) {
		f.Add(decodeHex(f, example.Hex))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		expected, rest, err := parseFrame(input)
		if err != nil {
			return
		}
		require.Less(t, len(rest), len(input))
		actual, rest, err := parseFrame(appendFrame(nil, expected))
		require.NoError(t, err)
		require.Empty(t, rest)
		require.Equal(t, expected, actual)
	})
}
