package congestion

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRenoWindow(t *testing.T) {
	roundTrips := NewRoundTrips()
	reno := NewReno(&roundTrips)
	var number int64
	// runRound sends packetCount packets, loses the first lostCount, and returns the window in packets.
	runRound := func(packetCount, lostCount int) int {
		for index := range packetCount {
			reno.HandlePacketSent(0, SentPacket{Number: number + int64(index), Size: packetBytes}, (index+1)*packetBytes)
		}
		for index := range packetCount {
			if packet := (SentPacket{Number: number, Size: packetBytes}); index < lostCount {
				reno.HandlePacketLost(packet)
			} else {
				reno.HandlePacketAcknowledged(0, packet)
			}
			number++
		}
		return reno.GetWindow() / packetBytes
	}
	assert.Equal(t, 32, runRound(10, 0), "an unused window")
	assert.Zero(t, reno.GetPacingTime())
	assert.Equal(t, 64, runRound(32, 0), "slow start")
	assert.Positive(t, reno.GetPacingTime())
	assert.Equal(t, 44, runRound(64, 5), "several losses in one round trip")
	assert.Equal(t, 45, runRound(44, 0), "congestion avoidance")
	reno.HandlePersistentCongestion()
	assert.Equal(t, 4, runRound(2, 0), "slow start after persistent congestion")

	onOldPath := SentPacket{Number: number, Size: packetBytes}
	reno.HandlePacketSent(0, onOldPath, packetBytes)
	reno.HandleNewPath(0, roundTrips.Min)
	reno.HandlePacketLost(onOldPath)
	reno.HandlePersistentCongestion()
	assert.Equal(t, 32*packetBytes, reno.GetWindow(), "a loss on the previous path")
}
