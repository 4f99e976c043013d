package liveness

import "time"

// On QUIC the answer to a probe overtakes stream data that was lost or waits for the congestion window. The client's
// packets show both: a loss as a gap in their numbers, and a queue as full packets.

// minOverflowPacketCount packets between two polls can make quic-go discard one. It queues 256 per connection.
const minOverflowPacketCount = 64

// MaxRepairCount round trips deliver the data of a client without a queue, however many other packets are lost meanwhile.
const MaxRepairCount = 6

// Delivery is what shows whether a client has undelivered data. On TCP, each stream frame and each answer counts
// as a data packet, and only an answer that has not waited behind data counts as a short one.
type Delivery struct {
	// InputLossTime is when a gap in the client's packets last appeared, and OutputLossTime one in those that it acknowledges.
	InputLossTime, OutputLossTime time.Time
	// A data packet has stream data. A short one has left the client's send queue empty.
	DataPacketCount, ShortDataPacketCount uint64
	IsLastDataPacketFull                  bool
}

// deliveryState is guarded by Pinger.mutex.
type deliveryState struct {
	// answerTime is the alive time by the samples alone. Other input may have waited in a queue for any time.
	answerTime time.Time
	// repairTime is the time after which a probe reaches a client that has detected all known losses.
	repairTime time.Time
	// dataTime is the last poll that found a data packet.
	dataTime      time.Time
	deliveredTime time.Time
	// drainedTimes has a time at which the client had no queue from each of the last round trips, oldest first.
	// The latest of those round trips ended at roundTripEndTime.
	drainedTimes     [MaxRepairCount + 1]time.Time
	roundTripEndTime time.Time
}

// GetDeliveredTime returns the time before which all that the client wrote had arrived by the last PollAliveTime, whose result it never exceeds.
func (p *Pinger) GetDeliveredTime() time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.deliveredTime
}

// updateDeliveredTime runs after current has updated p.answerTime from previousAnswerTime, and before it replaces p.previous.
func (p *Pinger) updateDeliveredTime(now, previousAnswerTime time.Time, current Measurement) {
	var lossTime time.Time
	addedCount := current.QueuedCount - p.previous.QueuedCount
	switch {
	case addedCount > 0 && addedCount+int64(current.InputCount-p.previous.InputCount) >= minOverflowPacketCount:
		lossTime = now
	case current.OutputLossTime.After(p.previous.OutputLossTime) && current.OutputLossTime.After(current.InputLossTime) &&
		(previousAnswerTime.Before(p.repairTime) || current.InputLossTime.After(p.previous.InputLossTime)):
		lossTime = current.OutputLossTime // It may have been the acknowledgement that reports the gap.
	case current.InputLossTime.After(p.previous.InputLossTime):
		lossTime = current.InputLossTime
	}
	if !lossTime.IsZero() { // A client waits for a fraction of the round trip for a reordered packet (RFC 9002, section 6.1.2).
		p.repairTime = lossTime.Add(acknowledgementDelay + min(current.ExpectedRoundTrip, MaxInputDelay)/4)
	}
	if current.DataPacketCount > p.previous.DataPacketCount {
		p.dataTime = now
	}
	var drainedTime time.Time
	if !current.IsLastDataPacketFull || p.answerTime.Sub(p.dataTime) > acknowledgementDelay {
		drainedTime = p.answerTime
	} else if current.ShortDataPacketCount > p.previous.ShortDataPacketCount {
		drainedTime = previousAnswerTime
	}
	if drainedTime.After(p.repairTime) {
		p.deliveredTime = drainedTime
	}
	if drainedTime.After(p.roundTripEndTime) {
		copy(p.drainedTimes[:], p.drainedTimes[1:])
		p.drainedTimes[MaxRepairCount], p.roundTripEndTime = drainedTime, now
		if p.drainedTimes[0].After(p.deliveredTime) {
			p.deliveredTime = p.drainedTimes[0]
		}
	}
}
