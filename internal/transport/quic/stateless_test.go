package quic

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// A viewer of another implementation sends only ACK and PING, in about 30 bytes. RFC 9000, 10.3 allows resets from 21 bytes on.
func TestSmallPacketOfAnUnknownConnectionGetsAStatelessReset(t *testing.T) {
	config, datagram := newConnectionPair(t, time.Millisecond).listenerConfig, bytes.Repeat([]byte{fixedBit}, 30)
	header, isValid := config.ParseHeader(datagram)
	require.True(t, isValid)
	var violation error
	if len(config.AppendStatelessResponse(nil, &header, len(datagram))) < minResetBytes {
		violation = errors.New("a datagram of 30 bytes gets no reset")
	}
	testsupport.ExpectFailure(t, violation)
}
