package v1

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnnounceOfEachLengthHasTheShortestPrefix(t *testing.T) {
	for _, suffixBytes := range []int{0, 8, 50, 51, 52, 53, 54, 63, 64, MaxNameBytes, minFourByteVarint - 13, minFourByteVarint - 12} {
		suffix, hops := []byte(strings.Repeat("a", suffixBytes)), []uint64{1 << 52}
		body := appendHopList(appendString([]byte{1}, suffix), hops)
		encoded := AppendAnnounce([]byte("x"), true, suffix, hops)
		assert.Equal(t, AppendFrame([]byte("x"), body), encoded, "suffix of %d bytes", suffixBytes)
		isPlain := suffixBytes >= 8 && suffixBytes <= MaxNameBytes
		assert.Equal(t, isPlain, ParsePlainAnnounce(encoded[1:], &Announce{}) > 0, "suffix of %d bytes", suffixBytes)
	}
}

func FuzzPlainAnnounceAgreesWithTheFullDecoder(f *testing.F) {
	for _, suffix := range []string{"live/camera-1", "live//camera", ".relaymesh/x", "live/../camera", "live/camera" + AliasSeparator + "7", strings.Repeat("a/", 40) + "a"} {
		encoded := AppendAnnounce(nil, true, []byte(suffix), []uint64{1 << 52, 0, 1 << 40})
		for length := range len(encoded) + 1 {
			f.Add(encoded[:length])
		}
		f.Add(AppendAnnounce(nil, false, []byte(suffix), []uint64{300}))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var plain, expected Announce
		byteCount := ParsePlainAnnounce(encoded, &plain)
		if byteCount == 0 {
			return
		}
		expectedByteCount, err := ParseAnnounce(encoded, &expected)
		require.NoError(t, err)
		require.NoError(t, CheckName(expected.Suffix))
		assert.Equal(t, expectedByteCount, byteCount)
		assert.Equal(t, expected, plain)
	})
}
