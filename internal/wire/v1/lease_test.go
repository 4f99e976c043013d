package v1

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLeaseReportMatchesItsLayout(t *testing.T) {
	message, expected := LeaseReport{ClientMilliseconds: 500, Leases: []Lease{{7, 3, 20}, {9, 0, 64}}}, []byte("\x0a\x02\x41\xf4\x07\x03\x14\x09\x00\x40\x40")
	assert.Equal(t, expected, AppendLeaseReport(nil, message))
	var actual LeaseReport
	byteCount, err := ParseLeaseReport(expected, &actual)
	require.NoError(t, err)
	assert.Len(t, expected, byteCount)
	assert.Equal(t, message, actual)
	_, err = ParseLeaseReport(AppendAnnounce(nil, true, nil, nil), &actual)
	assert.ErrorIs(t, err, ErrMalformed)
}

func TestLongLeaseReportIsSplitIntoValidMessages(t *testing.T) {
	expected := slices.Repeat([]Lease{{MaxVarint, MaxVarint, MaxVarint}}, 5000)
	var actual []Lease
	for encoded := AppendLeaseReport(nil, LeaseReport{Leases: expected}); len(encoded) > 0; {
		var message LeaseReport
		byteCount, err := ParseLeaseReport(encoded, &message)
		require.NoError(t, err)
		actual, encoded = append(actual, message.Leases...), encoded[byteCount:]
	}
	assert.Equal(t, expected, actual)
}
