package v2_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/wire/field"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
	v2 "github.com/relaymesh/relaymesh/internal/wire/v2"
)

const (
	maxID      = 1<<62 - 1
	encodedOne = "\x00\x00\x00\x00\x00\x00\x00\x01"
	encodedTwo = "\x00\x00\x00\x00\x00\x00\x00\x02"
)

// update is a move, or one entry with the header of its message.
type update struct {
	messageType v2.Type
	hops        []uint64
	id          uint64 // The key of a move.
	name        string
	hasName     bool
}

var (
	exampleUpdates = []update{
		{v2.TypeClaim, []uint64{1, 2}, 100, "a/bc", true},
		{v2.TypeClaim, []uint64{1, 2}, 101, "", false},
		{v2.TypeClaim, []uint64{1, 2}, 99, "a/d", true},
		{v2.TypeClaim, []uint64{2}, 1, "", true},
		{v2.TypeWithdraw, []uint64{1}, 3, "", false},
		{v2.TypeEnd, []uint64{1}, 3, "a", true},
		{v2.TypeMove, []uint64{2}, 0x0102030405060708, "", false},
		{v2.TypeMove, nil, 1, "", false},
		{v2.TypeNeed, []uint64{2}, 5, "", false},
	}
	// An entry begins with the zigzag encoding of twice the ID's difference, plus 1 if a name follows.
	exampleMessages = []string{
		"\x02\x1e" + "\x02" + encodedOne + encodedTwo + "\x92\x03\x00\x04a/bc" + "\x04" + "\x05\x02\x01d",
		"\x02\x0c" + "\x01" + encodedTwo + "\x06\x00\x00",
		"\x04\x0a" + "\x01" + encodedOne + "\x0c",
		"\x06\x0d" + "\x01" + encodedOne + "\x0e\x00\x01a",
		"\x08\x11" + "\x01" + encodedTwo + "\x01\x02\x03\x04\x05\x06\x07\x08",
		"\x08\x09" + "\x00" + encodedOne,
		"\x0a\x0a" + "\x01" + encodedTwo + "\x14",
	}
	exampleBytes = []byte(strings.Join(exampleMessages, ""))
)

func encodeUpdates(updates []update) []byte {
	var encoder v2.Encoder
	for _, u := range updates {
		if u.messageType == v2.TypeMove {
			encoder.AppendMove(u.id, u.hops)
		} else {
			encoder.AppendEntry(u.messageType, u.hops, u.id, u.name, u.hasName)
		}
	}
	encoder.FinishMessage()
	return encoder.Output
}

func decodeUpdates(data []byte) (updates []update, err error) {
	var message v2.Message
	var byteCount int
	for ; len(data) > 0 && err == nil; data = data[byteCount:] {
		if byteCount, err = v2.ParseMessage(data, &message); err != nil {
			break
		}
		hops := append([]uint64(nil), message.Hops...)
		if message.Type == v2.TypeMove {
			updates = append(updates, update{messageType: v2.TypeMove, hops: hops, id: message.Key})
		}
		var entry *v2.Entry
		for entry, err = message.ReadEntry(); entry != nil; entry, err = message.ReadEntry() {
			updates = append(updates, update{message.Type, hops, entry.ID, string(entry.Name), entry.Name != nil})
		}
	}
	return updates, err
}

func requireUpdates(t *testing.T, expected []update, data []byte) {
	t.Helper()
	actual, err := decodeUpdates(data)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestExampleHasExpectedBytes(t *testing.T) {
	require.Equal(t, exampleBytes, encodeUpdates(exampleUpdates))
	requireUpdates(t, exampleUpdates, exampleBytes)
}

func TestRunIsEncodedAsItsDifferenceFromThePreviousOne(t *testing.T) {
	var encoder v2.Encoder
	runs := []uint64{5, 5, 0}
	for index, run := range runs {
		encoder.AppendRunClaim([]uint64{1}, uint64(index+1), "a", run)
	}
	encoder.FinishMessage()
	require.Equal(t, "\x0c\x16"+"\x01"+encodedOne+"\x06\x00\x01a\x05"+"\x06\x01\x00\x00"+"\x06\x01\x00\x05", string(encoder.Output))
	var message v2.Message
	_, err := v2.ParseMessage(encoder.Output, &message)
	require.NoError(t, err)
	for _, expected := range runs {
		entry, err := message.ReadEntry()
		require.NoError(t, err)
		require.Equal(t, expected, entry.Run)
	}
}

func TestWrappedMessagesAreAnnouncesWithTheirRelayIDs(t *testing.T) {
	wrapped := v2.AppendWrapped(nil, exampleBytes)
	require.Contains(t, string(wrapped), string(v1.AppendAnnounce(nil, true, []byte(".relaymesh/iAQIDBAUGBwg"), []uint64{2})))
	var unwrapped []byte
	for message, isActive := new(v1.Announce), true; len(wrapped) > 0; isActive = !isActive {
		byteCount, err := v1.ParseAnnounce(wrapped, message)
		require.NoError(t, err)
		require.True(t, v2.IsWrapped(message))
		require.Equal(t, isActive, message.Active)
		if wrapped = wrapped[byteCount:]; isActive {
			unwrapped, err = v2.AppendUnwrapped(unwrapped, message)
			require.NoError(t, err)
		}
	}
	require.Equal(t, exampleBytes, unwrapped)
	_, err := v2.AppendUnwrapped(nil, &v1.Announce{Active: true, Suffix: []byte(".relaymesh/i!")})
	require.ErrorIs(t, err, field.ErrMalformed)
}

func TestTruncatedMessageIsIncomplete(t *testing.T) {
	for _, message := range exampleMessages {
		for length := range len(message) {
			byteCount, err := v2.ParseMessage([]byte(message[:length]), new(v2.Message))
			require.Equal(t, field.ErrIncomplete, err, "%x", message[:length])
			require.Zero(t, byteCount)
		}
	}
}

func TestUnknownOddTypeIsSkipped(t *testing.T) {
	requireUpdates(t, exampleUpdates, append([]byte("\x03\x02\xff\xff"+"\x81\x01\x00"), exampleBytes...))
}

func TestMalformedMessagesAreRefused(t *testing.T) {
	const origin = "\x01" + encodedOne
	for expected, typeAndValue := range map[string]string{
		"message type 0 is unknown":    "\x00" + origin,
		"message type 14 is unknown":   "\x0e" + origin,
		"run is truncated":             "\x0c" + origin + "\x06\x00\x01a",
		"hop count is truncated":       "\x02",
		"hop count is 127":             "\x02\x7f",
		"relay ID is truncated":        "\x02\x02" + encodedOne,
		"exceeds 62 bits":              "\x02\x01\x40" + encodedOne[1:],
		"has 0 relay IDs":              "\x06\x00",
		"has 2 relay IDs":              "\x0a\x02" + encodedOne + encodedTwo,
		"chain key is truncated":       "\x08" + origin + "\x00",
		"publication ID 0 is out of":   "\x02" + origin + "\x00",
		"publication ID is truncated":  "\x02" + origin + "\x80",
		"shared bytes is 1, the limit": "\x02" + origin + "\x06\x01\x00",
		"name length is 1025":          "\x02" + origin + "\x06\x00\x81\x08",
		"name is truncated":            "\x02" + origin + "\x06\x00\x02a",
	} {
		_, err := decodeUpdates(slices.Insert([]byte(typeAndValue), 1, byte(len(typeAndValue)-1)))
		require.ErrorIs(t, err, field.ErrMalformed, expected)
		require.ErrorContains(t, err, expected)
	}
}

func TestLargestValuesAreSplitIntoSmallMessages(t *testing.T) {
	var updates []update
	for index := range uint64(100) {
		id, name := 1+index%2*(maxID-1), fmt.Sprintf("%03d", index)+strings.Repeat("x", v1.MaxNameBytes-3)
		updates = append(updates, update{v2.TypeClaim, slices.Repeat([]uint64{maxID}, v1.MaxHopCount-1), id, name, true})
	}
	data := encodeUpdates(updates)
	requireUpdates(t, updates, data)
	for len(data) > 0 {
		byteCount, err := v2.ParseMessage(data, new(v2.Message))
		require.NoError(t, err)
		require.Less(t, byteCount, 6<<10)
		data = data[byteCount:]
	}
}

func FuzzParseMessage(f *testing.F) {
	f.Add(exampleBytes)
	f.Fuzz(func(t *testing.T, data []byte) {
		updates, err := decodeUpdates(data)
		if err != nil && err != field.ErrIncomplete { //nolint:errorlint // It is never wrapped.
			require.ErrorIs(t, err, field.ErrMalformed)
		}
		requireUpdates(t, updates, encodeUpdates(updates))
	})
}
