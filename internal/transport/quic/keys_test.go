package quic

import (
	"crypto/tls"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

// The values in this file are those of RFC 9001, appendix A.

func TestInitialKeysMatchTheRFC(t *testing.T) {
	client, server := deriveInitialKeys(requireValue(hex.DecodeString("8394c8f03e515708")))
	require.Equal(t, "1f369613dd76d5467730efcbe3b1a22d", hex.EncodeToString(client.secret.deriveKey("quic key")))
	require.Equal(t, "fa044b2f42a3fd3b46fb255c", hex.EncodeToString(client.iv[:]))
	require.Equal(t, "0ac1493ca1905853b0bba03e", hex.EncodeToString(server.iv[:]))
}

func TestChaChaPacketMatchesTheRFC(t *testing.T) {
	const number = 654360564
	secret := requireValue(hex.DecodeString("9ac312a7f877468ebe69422748ad00a15443f18203a07d6060f688f30f21632b"))
	keys := newPacketKeys(trafficSecret{tls.TLS_CHACHA20_POLY1305_SHA256, secret})
	packet := keys.sealPacket([]byte{0x42, 0x00, 0xbf, 0xf4}, []byte{framePing}, number)
	require.Equal(t, "4cfe4189655e5cd55c41f69080575d7999c25a5bfb", hex.EncodeToString(packet))
	require.Equal(t, "1223504755036d556342ee9361d253421a826c9ecdf3c7148684b36b714881f9", hex.EncodeToString(keys.deriveNextKey().secret.value))

	actualNumber, headerBytes := keys.openHeader(packet, 1, number-1000)
	payload, isAuthentic := keys.openPayload(packet, headerBytes, actualNumber)
	require.True(t, isAuthentic)
	require.Equal(t, []byte{framePing}, payload)
}
