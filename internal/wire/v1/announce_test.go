package v1

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	typicalName = []byte("customer-4711/live/room-2f9c81d4/participant-77/camera")
	typicalHops = []uint64{1<<52 + 1, 1<<40 + 2, 1<<41 + 3, 1<<42 + 4, 1<<43 + 5}
)

func TestParseAnnounceReportsNameLimitWithByteCount(t *testing.T) {
	for name, expected := range map[string]error{
		strings.Repeat("x", MaxNameBytes):              nil,
		strings.Repeat("x", MaxNameBytes) + "//":       nil,
		strings.Repeat("x", MaxNameBytes+1):            ErrNameLimit,
		strings.Repeat("x/", MaxPathSegments):          nil,
		strings.Repeat("x/", MaxPathSegments) + "x":    ErrNameLimit,
		strings.Repeat("x", MaxMessageBytes-100):       ErrNameLimit,
		strings.Repeat("x", MaxNameBytes+1) + "\xff":   ErrMalformed,
		strings.Repeat("x", MaxMessageBytes):           ErrMalformed,
		strings.Repeat("é", MaxNameBytes/2) + "/extra": ErrNameLimit,
	} {
		encoded := AppendAnnounce(nil, true, []byte(name), typicalHops)
		byteCount, err := ParseAnnounce(encoded, &Announce{})
		require.ErrorIs(t, err, expected, "name of %d bytes", len(name))
		if expected != ErrMalformed { //nolint:errorlint // expected is a sentinel.
			assert.Equal(t, len(encoded), byteCount)
		}
	}
}

func TestParseAnnounceRejectsFieldsBeyondTheLength(t *testing.T) {
	encoded := AppendAnnounce(nil, true, []byte("live/a"), typicalHops)
	for bodyBytes := range encoded[0] {
		_, err := ParseAnnounce(append([]byte{bodyBytes}, encoded[1:]...), &Announce{})
		assert.ErrorIs(t, err, ErrMalformed, "length %d", bodyBytes)
	}
}

func TestAnnounceCodecDoesNotAllocate(t *testing.T) {
	var message Announce
	buffer := make([]byte, 0, 256)
	for _, name := range [][]byte{typicalName, []byte("a"), []byte("/café//直播/")} {
		assert.Zero(t, testing.AllocsPerRun(10, func() {
			encoded := AppendAnnounce(buffer, true, name, typicalHops)
			if _, err := ParseAnnounce(encoded[:9], &message); err == nil {
				t.Fatal("parsed a truncated message")
			}
			if _, err := ParseAnnounce(encoded, &message); err != nil {
				t.Fatal(err)
			}
			if _, isMatch := CutPrefix(message.Suffix, "customer-4711/live/room-2f9c81d4/participant-7"); isMatch {
				t.Fatal("matched part of a segment")
			}
		}), "name %q", name)
	}
}

func BenchmarkParseAnnounce(b *testing.B) {
	encoded := AppendAnnounce(nil, true, typicalName, typicalHops)
	var message Announce
	for b.Loop() {
		_, _ = ParseAnnounce(encoded, &message)
	}
}

func BenchmarkAppendAnnounce(b *testing.B) {
	buffer := make([]byte, 0, 256)
	for b.Loop() {
		AppendAnnounce(buffer, true, typicalName, typicalHops)
	}
}
