package quic

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHandshakeAboveAmplificationLimitCompletesOnLongPath(t *testing.T) {
	config := &Config{TLS: getTestConfig().TLS.Clone()}
	config.TLS.Certificates = slices.Clone(config.TLS.Certificates)
	config.TLS.Certificates[0].Certificate = slices.Repeat(config.TLS.Certificates[0].Certificate, 20)
	p := newConnectionPair(t, time.Second)
	p.advanceTime(p.delay - 1)
	p.listener = Accept(p.now, config, p.inFlight[0].data, dialerAddress)
	p.inFlight = p.inFlight[1:2] // Only the rest of the first ClientHello arrives.
	p.dropNextDatagrams(4)
	p.advanceTime(10 * time.Second)
	require.NoError(t, p.dialer.GetError())
	require.True(t, p.dialer.isConfirmed && p.listener.isConfirmed)
}
