package external

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestParseHops(t *testing.T) {
	for name, testCase := range map[string]struct {
		hops     []uint64
		expected announcement
	}{
		"from the mesh":           {[]uint64{9, 1, meshMarker, 2, 3, 4}, announcement{9, 9, []uint64{1, 2, 3, 4}, 2}},
		"foreign publisher":       {[]uint64{9, 3, 4}, announcement{9, 9, []uint64{3, 4}, 0}},
		"publisher without an ID": {[]uint64{0, 3, 4}, announcement{3, 3, []uint64{3, 4}, 0}},
		"the relay publishes":     {[]uint64{4}, announcement{4, 4, []uint64{4}, 0}},
	} {
		actual, isValid := parseHops(testCase.hops)
		assert.True(t, isValid, name)
		assert.Equal(t, testCase.expected, actual, name)
	}
	for _, hops := range [][]uint64{{}, {0}, {0, 0}, {meshMarker}, {9, meshMarker}, {9, 1, meshMarker, 2}} {
		_, isValid := parseHops(hops)
		assert.False(t, isValid, "%v", hops)
	}
}

func TestCompleteChainKeepsExternalRelaysOnlyAfterTheAnnouncedResponder(t *testing.T) {
	route, _ := parseHops([]uint64{9, 1, meshMarker, 2, 3, 4})
	assert.Equal(t, []uint64{1, 7, 2, 3, 4}, route.completeChain([]uint64{1, 7, 2}))
	assert.Equal(t, []uint64{1, 7, 4}, route.completeChain([]uint64{1, 7}))
}

func TestProofTrackNamesAreUnique(t *testing.T) {
	expected := proofRequest{publication: v1.MaxVarint, requesterID: 7}
	track := formatProofTrack(expected)
	assert.NotEqual(t, track, formatProofTrack(expected))
	actual, err := parseProofTrack(track)
	require.NoError(t, err)
	assert.Equal(t, expected, actual)
	_, err = parseProofTrack(".relaymesh/proof/1")
	assert.Error(t, err)
}

func TestFrameEncoding(t *testing.T) {
	live := frame{elapsed: time.Microsecond, provenAge: 2 * time.Microsecond, heardAge: 3 * time.Microsecond, version: 4, chain: []uint64{5, 6}}
	for expected, f := range map[string]frame{"\x07\x00\x01\x02\x03\x04\x05\x06": live, "\x01\x01": {kind: frameLost}, "\x01\x02": {kind: frameEnded}} {
		assert.Equal(t, expected, string(appendFrame(nil, f)))
		actual, err := parseFrame([]byte(expected[1:]))
		require.NoError(t, err)
		assert.Equal(t, f, actual)
	}
	for name, payload := range map[string]string{
		"empty": "", "unknown kind": "\x03", "no chain": "\x00\x01\x02\x03\x04", "zero hop": "\x00\x01\x02\x03\x04\x00",
		"truncated varint": "\x00\x01\x02\x03\x04\x40", "duration overflow": "\x00\xff\xff\xff\xff\xff\xff\xff\xff\x02\x03\x04\x05",
	} {
		_, err := parseFrame([]byte(payload))
		assert.Error(t, err, name)
	}
}
