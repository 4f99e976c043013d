package sim

import "time"

// Routine packets do not wake their receiver, as docs/transport.md describes.

// routineEvent is a packet or an acknowledgement that waits for the next wake-up of its process.
type routineEvent struct {
	event
	arrivedAt time.Duration
}

func (c *connection) SetRoutine(isRoutine bool) { c.isRoutine = isRoutine }

func (c *connection) GetInputWait() time.Duration { return c.inputWait }

// isSendingRoutinePacket is false for a retransmission, and for output that has had to wait.
func (c *connection) isSendingRoutinePacket() bool {
	return c.isRoutine && c.remote.process.acceptsRoutinePackets()
}

func (p *process) acceptsRoutinePackets() bool {
	_, hasTable := p.getPublisherTable()
	return hasTable
}

// readRoutineInput precedes each round, and the handling of any other packet.
func (p *process) readRoutineInput() {
	events := p.routineEvents
	p.routineEvents = nil
	for _, received := range events {
		if c := received.target.(*connection); !p.hasExited {
			c.inputWait = p.getLocalTime() - p.convertToLocalTime(received.arrivedAt)
			c.handleArrival(received.event)
		}
	}
}
