package testsupport

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// StartNarrowPath forwards one client's UDP packets to relayAddress, and drops those above maxPayloadBytes in both directions.
func StartNarrowPath(t *testing.T, relayAddress string, maxPayloadBytes *atomic.Int64) (address string) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	relay, err := net.ResolveUDPAddr("udp", relayAddress)
	require.NoError(t, err)
	go func() {
		var client net.Addr
		for buffer := make([]byte, 1<<16); ; {
			byteCount, sender, err := socket.ReadFrom(buffer)
			if err != nil {
				return
			}
			destination := client
			if sender.String() != relayAddress {
				client, destination = sender, relay
			}
			if int64(byteCount) <= maxPayloadBytes.Load() {
				_, _ = socket.WriteTo(buffer[:byteCount], destination)
			}
		}
	}()
	return socket.LocalAddr().String()
}
