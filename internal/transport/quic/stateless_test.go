package quic

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A viewer of another implementation sends only ACK and PING, in about 30 bytes. RFC 9000, 10.3 allows resets from 21 bytes on.
func TestSmallPacketOfAnUnknownConnectionGetsAShorterStatelessReset(t *testing.T) {
	config := newConnectionPair(t, time.Millisecond).listenerConfig
	for datagramBytes, expectedBytes := range map[int]int{21: 0, 22: 21, 30: 29, 43: 42, 1200: 42} {
		header, isValid := config.ParseHeader(bytes.Repeat([]byte{fixedBit}, datagramBytes))
		require.True(t, isValid)
		reset := config.AppendStatelessResponse(nil, &header, datagramBytes)
		require.Len(t, reset, expectedBytes)
		if expectedBytes > 0 {
			require.Equal(t, config.ResetKey.deriveToken(header.DestinationID), reset[expectedBytes-resetTokenBytes:])
			require.EqualValues(t, fixedBit, reset[0]&(longHeaderBit|fixedBit))
		}
	}
}
