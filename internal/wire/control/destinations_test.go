package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/wire/control"
)

func TestDestinationsEncoding(t *testing.T) {
	for expected, destinations := range map[string][]control.Destination{
		"\x0d\x00":                       nil,
		"\x0d\x0a\x00\x03a:1\x05\x03b:2": {{Address: "a:1"}, {Address: "b:2", RoundTrip: 5 * time.Microsecond}},
	} {
		frame, parsed := control.Frame{Destinations: destinations, HasDestinations: true}, control.Frame{}
		payload := control.AppendPayload(nil, &frame)
		require.Equal(t, "\x00\x00\x00\x00\x00"+expected, string(payload))
		require.NoError(t, control.ParsePayload(payload, &parsed))
		require.Equal(t, frame, parsed)
	}
	excess := control.Frame{Destinations: slices.Repeat([]control.Destination{{Address: "a:1"}}, control.MaxDestinations+1), HasDestinations: true}
	require.ErrorContains(t, control.ParsePayload(control.AppendPayload(nil, &excess), &control.Frame{}), "more than 16 destinations")
}
