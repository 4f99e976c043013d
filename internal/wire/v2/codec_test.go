package v2_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/wire/field"
	v2 "github.com/relaymesh/relaymesh/internal/wire/v2"
)

// update is one definition or index, with the chain of its message.
type update struct {
	messageType v2.Type
	hops        []uint64
	index       uint32
	publication uint64
	name        string
}

type recorder struct {
	hops    []uint64
	updates []update
}

func (r *recorder) HandleChain(hops []uint64) { r.hops = append([]uint64(nil), hops...) }

func (r *recorder) HandleDefinition(d v2.Definition) error {
	if string(d.Name) == "refused" {
		return errors.New("refused by the handler")
	}
	r.updates = append(r.updates, update{v2.TypeDefine, r.hops, d.Index, d.Publication, string(d.Name)})
	return nil
}

func (r *recorder) HandleIndexes(messageType v2.Type, indexes []uint32) {
	if messageType != v2.TypeClaim {
		r.hops = nil
	}
	for _, index := range indexes {
		r.updates = append(r.updates, update{messageType: messageType, hops: r.hops, index: index})
	}
}

func decodeStream(stream []byte) ([]update, error) {
	var decoder v2.Decoder
	var r recorder
	for len(stream) > 0 && len(r.updates) < 20_000 {
		byteCount, err := decoder.ParseMessage(stream, &r)
		if err != nil {
			return r.updates, err
		}
		stream = stream[byteCount:]
	}
	return r.updates, nil
}

func encodeUpdates(updates []update) []byte {
	var encoder v2.Encoder
	for _, u := range updates {
		if u.messageType == v2.TypeDefine {
			encoder.AddDefinition(u.hops, v2.Definition{Index: u.index, Publication: u.publication, Name: []byte(u.name)})
		} else {
			encoder.AddIndex(u.messageType, u.hops, u.index)
		}
	}
	return encoder.Finish()
}

// buildMessage encodes each integer of fields as LEB128, and copies each string.
func buildMessage(messageType byte, fields ...any) []byte {
	var value []byte
	for _, item := range fields {
		if text, isText := item.(string); isText {
			value = append(value, text...)
		} else {
			value = binary.AppendUvarint(value, uint64(item.(int)))
		}
	}
	return append(binary.AppendUvarint([]byte{messageType}, uint64(len(value))), value...)
}

const word7, word9 = "\x00\x00\x00\x00\x00\x00\x00\x07", "\x00\x00\x00\x00\x00\x00\x00\x09"

var (
	exampleUpdates = []update{
		{v2.TypeDefine, []uint64{7, 9}, 5, 100, "live/a"},
		{v2.TypeDefine, []uint64{7, 9}, 4, 101, "live/bc"},
		{v2.TypeDefine, nil, 6, 99, "x"},
		{messageType: v2.TypeClaim, hops: []uint64{9}, index: 6},
		{messageType: v2.TypeWithdraw, index: 4},
		{messageType: v2.TypeEnd, index: 4},
		{messageType: v2.TypeEnd, index: 5},
		{messageType: v2.TypeEnd, index: 6},
		{messageType: v2.TypeEnd, index: 200},
		{messageType: v2.TypeUnbind, index: 0},
	}
	exampleMessages = []string{
		"\x02\x24" + "\x02\x00" + word7 + "\x00" + word9 + "\x0a\xc8\x01\x00\x06live/a" + "\x01\x02\x05\x02bc",
		"\x02\x06" + "\x00" + "\x04\x03\x00\x01x",
		"\x04\x03" + "\x01\x02" + "\x0c",
		"\x06\x01" + "\x08",
		"\x08\x04" + "\x09\x01" + "\x82\x03",
		"\x0a\x01" + "\x00",
	}
	exampleStream = []byte(strings.Join(exampleMessages, ""))
)

func TestExampleHasExpectedBytes(t *testing.T) {
	require.Equal(t, exampleStream, encodeUpdates(exampleUpdates))
	updates, err := decodeStream(exampleStream)
	require.NoError(t, err)
	require.Equal(t, exampleUpdates, updates)
}

func TestTruncatedMessageHasNoEffect(t *testing.T) {
	var decoder v2.Decoder
	var r recorder
	for _, message := range exampleMessages {
		for length := range len(message) {
			_, err := decoder.ParseMessage([]byte(message[:length]), &r)
			require.ErrorIs(t, err, field.ErrIncomplete)
		}
		_, err := decoder.ParseMessage([]byte(message), &r)
		require.NoError(t, err)
	}
	require.Equal(t, exampleUpdates, r.updates)
}

func TestHelloAndUnknownOddTypesAreSkipped(t *testing.T) {
	var encoder v2.Encoder
	encoder.AddHello(1)
	hello := encoder.Finish()
	require.Equal(t, []byte("\x01\x01\x3f"+"\x3f\x00"), hello)
	updates, err := decodeStream(slices.Concat(hello, buildMessage(11, strings.Repeat("\xff", field.MaxItemBytes)), exampleStream))
	require.NoError(t, err)
	require.Equal(t, exampleUpdates, updates)
}

func TestMalformedMessagesAreRefused(t *testing.T) {
	for expected, stream := range map[string][]byte{
		"type 12 was not negotiated":            buildMessage(12),
		"type 0 was not negotiated":             buildMessage(0),
		"length 65537 exceeds":                  {11, 0x81, 0x80, 0x04},
		"type or length exceeds 64 bits":        []byte(strings.Repeat("\xff", 11)),
		"hop count is 32":                       buildMessage(4, 32),
		"relay reference is 2":                  buildMessage(4, 2, 0, word7, 2),
		"relay ID is truncated":                 buildMessage(4, 1, 0, word7[1:]),
		"relay ID is 0":                         buildMessage(4, 1, 0, strings.Repeat("\x00", 8)),
		"relay ID is 4611686018427387904":       buildMessage(4, 1, 0, "\x40", strings.Repeat("\x00", 7)),
		"index is -1":                           buildMessage(2, 0, 1, 2, 0, 0),
		"index is 4194304":                      buildMessage(2, 0, 1<<23, 2, 0, 0),
		"publication ID is 0":                   buildMessage(2, 0, 0, 0, 0, 0),
		"shared name length is 1":               buildMessage(2, 0, 0, 2, 1, 0),
		"name suffix length is 1024":            buildMessage(2, 0, 0, 2, 0, 1, "a", 2, 2, 1, 1024),
		"name is truncated":                     buildMessage(2, 0, 0, 2, 0, 2, "a"),
		"index 0: refused by the handler":       buildMessage(2, 0, 0, 2, 0, 7, "refused"),
		"run length is truncated":               buildMessage(8, 1),
		"4097 indexes":                          buildMessage(8, 1, 4095),
		"2 indexes up to 4194304":               buildMessage(8, 1<<23-1, 0),
		"index gap is truncated or exceeds 64 ": buildMessage(8, "\x80"),
	} {
		_, err := decodeStream(stream)
		require.ErrorIs(t, err, field.ErrMalformed, expected)
		require.ErrorContains(t, err, expected)
	}
}

// The chains overflow the dictionary of 16,384 relays, and the indexes one message.
func TestLimitsSurviveRoundTrip(t *testing.T) {
	expected := []update{{v2.TypeDefine, []uint64{v2.MaxID}, v2.MaxIndex, v2.MaxID, strings.Repeat("n", v2.MaxNameBytes)}}
	for index := range uint32(1200) {
		hops := make([]uint64, v2.MaxHopCount)
		for i := range hops {
			hops[i] = uint64(1 + int(index%600)*len(hops) + i)
		}
		expected = append(expected, update{v2.TypeDefine, hops, index, 1, fmt.Sprint("name", index)})
	}
	for index := range uint32(10_000) {
		expected = append(expected, update{messageType: v2.TypeEnd, index: v2.MaxIndex - 9999 + index})
	}
	actual, err := decodeStream(encodeUpdates(expected))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestUnorderedIndexesAreSorted(t *testing.T) {
	var expected []update
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(4000)[:1000] {
		expected = append(expected, update{messageType: v2.TypeEnd, index: uint32(index)})
	}
	actual, err := decodeStream(encodeUpdates(expected))
	require.NoError(t, err)
	slices.SortFunc(expected, func(a, b update) int { return int(a.index) - int(b.index) })
	require.Equal(t, expected, actual)
}

// FuzzDecoder checks that accepted updates are within the limits and survive another round trip.
func FuzzDecoder(f *testing.F) {
	f.Add(exampleStream)
	f.Fuzz(func(t *testing.T, stream []byte) {
		updates, err := decodeStream(stream)
		require.True(t, err == nil || errors.Is(err, field.ErrIncomplete) || errors.Is(err, field.ErrMalformed))
		for _, u := range updates {
			if u.index > v2.MaxIndex || u.publication > v2.MaxID || len(u.name) > v2.MaxNameBytes || len(u.hops) > v2.MaxHopCount {
				t.Fatalf("update %+v exceeds a limit", u)
			}
		}
		updates = updates[:min(len(updates), 200)]
		decoded, err := decodeStream(encodeUpdates(updates))
		require.NoError(t, err)
		// The encoder sorts and deduplicates the indexes of consecutive messages.
		toSet := func(updates []update) map[string]bool {
			set := map[string]bool{}
			for _, u := range updates {
				set[fmt.Sprint(u)] = true
			}
			return set
		}
		require.Equal(t, toSet(updates), toSet(decoded))
	})
}
