package clientquic

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyALossOfTheClientNeedsAcknowledgementsAndTheirCountIsBounded(t *testing.T) {
	var log PacketLog
	var packet ReceivedPacket
	log.isProbed.Store(true)
	countAcknowledgements := func(packetCount int, inputGap, outputGap int64) (ackCount int) {
		for range packetCount {
			packet = ReceivedPacket{Number: packet.Number + 1 + inputGap, AckStart: packet.AckEnd + outputGap, AckEnd: packet.AckEnd + outputGap + 1}
			if log.RecordPacket(packet) {
				ackCount++
			}
		}
		return ackCount
	}
	assert.Zero(t, countAcknowledgements(10, 0, 1))
	assert.Equal(t, 1, countAcknowledgements(1, 5, 0))
	assert.Zero(t, countAcknowledgements(2, 0, 0))
	assert.Equal(t, maxAckRetryCount, countAcknowledgements(10, 0, 1))
}
