package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAnswerShowsDeliveryOnlyWithoutALossOrAQueue(t *testing.T) {
	keepIdle := func(*Measurement) {}
	loseInput := func(m *Measurement) { m.InputLossTime = time.Now() }
	loseOutput := func(m *Measurement) { m.OutputLossTime = time.Now() }
	queuePacket := func(m *Measurement) { m.QueuedCount++ }
	discardPacket := func(m *Measurement) { m.QueuedCount, m.InputCount = m.QueuedCount+1, m.InputCount+256 }
	sendFullPacket := func(m *Measurement) { m.DataPacketCount, m.IsLastDataPacketFull = m.DataPacketCount+1, true }
	sendShortPacket := func(m *Measurement) {
		m.DataPacketCount, m.ShortDataPacketCount, m.IsLastDataPacketFull = m.DataPacketCount+1, m.ShortDataPacketCount+1, false
	}
	for name, testCase := range map[string]struct {
		inputs   []func(*Measurement) // Each arrives with an answer.
		expected []bool
	}{
		"lost packet":          {[]func(*Measurement){keepIdle, loseInput, keepIdle, keepIdle}, []bool{true, false, false, true}},
		"lost retransmission":  {[]func(*Measurement){loseInput, keepIdle, loseInput, keepIdle, keepIdle}, []bool{false, false, false, false, true}},
		"lost acknowledgement": {[]func(*Measurement){loseInput, loseOutput, keepIdle, keepIdle}, []bool{false, false, false, true}},
		"lost probe":           {[]func(*Measurement){loseOutput, loseOutput}, []bool{true, true}},
		"discarded packet":     {[]func(*Measurement){discardPacket, keepIdle, keepIdle}, []bool{false, false, true}},
		"queued packet":        {[]func(*Measurement){queuePacket}, []bool{true}},
		"queue":                {[]func(*Measurement){sendFullPacket, sendFullPacket, sendShortPacket}, []bool{false, false, true}},
		"last packet is full":  {[]func(*Measurement){sendFullPacket, keepIdle, keepIdle}, []bool{false, false, true}},
	} {
		runAfterRoundTrip(t, func(t *testing.T, c *scriptedConnection) {
			var actual []bool
			for _, applyInput := range testCase.inputs {
				time.Sleep(250 * time.Millisecond)
				applyInput(&c.measurement)
				c.measurement.InputCount++
				c.measurement.SampleID++
				aliveTime := c.PollAliveTime()
				actual = append(actual, c.GetDeliveredTime().Equal(aliveTime))
			}
			assert.Equal(t, testCase.expected, actual, name)
		})
	}
}

func TestInputAheadOfAnOverdueAnswerShowsNoDelivery(t *testing.T) {
	runAfterRoundTrip(t, func(t *testing.T, c *scriptedConnection) {
		expected := c.GetDeliveredTime()
		for range 8 {
			time.Sleep(250 * time.Millisecond)
			c.measurement.InputCount++
			c.PollAliveTime()
		}
		assert.True(t, c.PollAliveTime().After(expected))
		assert.Equal(t, expected, c.GetDeliveredTime())
	})
}

func TestContinuousLossOnlyDelaysTheDeliveryOfAClientWithoutAQueue(t *testing.T) {
	for _, hasQueue := range []bool{false, true} {
		runAfterRoundTrip(t, func(t *testing.T, c *scriptedConnection) {
			writeTime := time.Now()
			for roundTripCount := range 2 * MaxRepairCount {
				time.Sleep(250 * time.Millisecond)
				c.measurement.InputLossTime, c.measurement.IsLastDataPacketFull = time.Now(), hasQueue
				c.measurement.DataPacketCount++
				c.PollAliveTime()
				c.pollAfterInput(time.Millisecond)
				expected := !hasQueue && roundTripCount >= MaxRepairCount
				assert.Equal(t, expected, c.GetDeliveredTime().After(writeTime), "hasQueue %t, roundTripCount %d", hasQueue, roundTripCount)
			}
		})
	}
}
