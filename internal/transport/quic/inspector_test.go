package quic

import (
	"bytes"
	"crypto/tls"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestInspectorFollowsEachCipherSuiteThroughKeyUpdates(t *testing.T) {
	const idBytes = 8
	for suite, secretBytes := range map[uint16]int{tls.TLS_AES_128_GCM_SHA256: 32, tls.TLS_CHACHA20_POLY1305_SHA256: 32, tls.TLS_AES_256_GCM_SHA384: 48} {
		secret := bytes.Repeat([]byte{7}, secretBytes)
		inspector, otherInspector, keys := NewInspector(secret), NewInspector(make([]byte, secretBytes)), newPacketKeys(trafficSecret{suite, secret})
		var buffer []byte
		for number := range int64(4) {
			header := appendNumber(append([]byte{fixedBit | byte(number%2)*keyPhaseBit | 3}, make([]byte, idBytes)...), number, 4)
			packet := keys.sealPacket(header, appendVarints(nil, frameStream, 4*number), number)
			original := slices.Clone(packet)
			summary, isAuthentic := inspector.InspectPacket(packet, idBytes, &buffer)
			require.True(t, isAuthentic, "suite %#x, packet %d", suite, number)
			assert.Equal(t, StreamCounts{number + 1, 0}, summary.StreamCounts)
			_, isAuthentic = otherInspector.InspectPacket(packet, idBytes, &buffer)
			assert.False(t, isAuthentic)
			assert.Equal(t, original, packet)
			keys.payloadKey = keys.deriveNextKey()
		}
	}
}

func TestInspectorFindsAStreamBehindEveryFrame(t *testing.T) {
	for _, frame := range [][]byte{
		{framePadding},
		{framePing},
		{frameAck, 9, 0, 1, 0, 1, 1},
		{frameAckWithECN, 9, 0, 0, 0, 1, 1, 1},
		{frameResetStream, 1, 0, 0},
		{frameResetStreamAt, 1, 0, 0, 0},
		{frameStopSending, 1, 0},
		{frameCrypto, 0, 1, 9},
		{frameStream | streamOffsetBit | streamLengthBit, 1, 5, 2, 9, 9},
		{frameMaxData, 9},
		{frameMaxStreamData, 1, 9},
		{frameStreamDataBlocked, 1, 9},
		append([]byte{frameNewConnectionID, 1, 0, 2, 9, 9}, make([]byte, 16)...),
		append([]byte{framePathResponse}, make([]byte, challengeBytes)...),
		{frameDatagramWithLength, 1, 9},
	} {
		payload := appendVarints(frame, frameStopSending, 4*999, 0, frameStream, 4*49+2)
		assert.Equal(t, StreamCounts{1000, 50}, summarizeFrames(payload).StreamCounts, "frame type %#x", frame[0])
	}
}
