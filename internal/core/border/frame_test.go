package border

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestParseHops(t *testing.T) {
	for name, testCase := range map[string]struct {
		hops     []uint64
		expected announcement
	}{
		"from the mesh":           {[]uint64{9, 1, meshMarker, 2, 3, 4}, announcement{9, 9, []uint64{1, 2, 3, 4}, 2, false}},
		"foreign publisher":       {[]uint64{9, 3, 4}, announcement{9, 9, []uint64{3, 4}, 0, false}},
		"publisher without an ID": {[]uint64{0, 3, 4}, announcement{3, 3, []uint64{3, 4}, 0, true}},
		"the relay publishes":     {[]uint64{4}, announcement{4, 4, []uint64{4}, 0, false}},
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

var liveReport = report{elapsed: time.Microsecond, provenAge: 2 * time.Microsecond, heardAge: 3 * time.Microsecond, version: 4, chain: []uint64{5, 6}}

func TestReportEncoding(t *testing.T) {
	for expected, r := range map[string]report{"\x07\x00\x01\x02\x03\x04\x05\x06": liveReport, "\x01\x01": {kind: reportLost}, "\x01\x02": {kind: reportEnded}} {
		assert.Equal(t, expected, string(appendReport(nil, r)))
		actual, err := parseReport([]byte(expected[1:]))
		require.NoError(t, err)
		assert.Equal(t, r, actual)
	}
	for name, payload := range map[string]string{
		"empty": "", "unknown kind": "\x03", "no chain": "\x00\x01\x02\x03\x04", "zero hop": "\x00\x01\x02\x03\x04\x00",
		"truncated varint": "\x00\x01\x02\x03\x04\x40", "duration overflow": "\x00\xff\xff\xff\xff\xff\xff\xff\xff\x02\x03\x04\x05",
	} {
		_, err := parseReport([]byte(payload))
		assert.Error(t, err, name)
	}
}

func FuzzTableFrame(f *testing.F) {
	f.Add(appendKeyedReport(appendKeyedReport(nil, keyedReport{[]uint64{1}, report{kind: reportEnded}}), keyedReport{[]uint64{2, 3}, liveReport}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		requester := newFixture(t)
		requester.announceNames([]uint64{publisherID, 5, meshMarker, 6, externalID}, "x")
		requester.tracks[0].HandleFrame(payload)
		requester.runUntilIdle()
		reports, err := parseTableFrame(payload)
		if err != nil {
			require.True(t, requester.tracks[0].isClosed)
			return
		}
		var encoded []byte
		for _, r := range reports {
			encoded = appendKeyedReport(encoded, r)
		}
		actual, err := parseTableFrame(encoded)
		require.NoError(t, err)
		require.Equal(t, reports, actual)
	})
}
