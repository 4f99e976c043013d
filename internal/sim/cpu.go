package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// The CPU time that a round costs.
const (
	roundCost         = 2 * time.Microsecond
	packetCost        = 5 * time.Microsecond
	controlByteCost   = 20 * time.Nanosecond
	announceByteCost  = 75 * time.Nanosecond
	outputByteCost    = 20 * time.Nanosecond
	socketPacketLimit = 2048 // Of the packets that wait for a busy process.
)

// coresLabel begins the label of a mark that sets the number of cores, which may be fractional.
// Before the first such mark, and after one with 0, work takes no time.
const (
	coresLabel       = "cores"
	coresLabelFormat = coresLabel + " %g"
)

// costlyNamesLabel is the label of a mark with which one name stands for ten, so that a byte of the announce stream costs costlyAnnounceByteCost.
const (
	costlyNamesLabel       = "costly-names"
	costlyAnnounceByteCost = 300 * time.Nanosecond
)

func newCoresEvent(at time.Duration, coreCount float64) trace.Event {
	return trace.Event{Type: trace.Mark, Time: at, Label: fmt.Sprintf(coresLabelFormat, coreCount)}
}

// cpu shares its cores equally among the busy processes. A round takes effect
// at its start, and its process then handles nothing until the cost is paid.
type cpu struct {
	simulation *simulation
	coreCount  float64
	// service is the CPU time that a process would have had by updatedAt if it had always been busy.
	service   float64
	updatedAt time.Duration
	rounds    []round // By endService.
	// timerNumber identifies the only valid timer event.
	timerNumber int
}

type round struct {
	process    *process
	endService float64
}

func (c *cpu) getRate() float64 { return min(1, c.coreCount/float64(len(c.rounds))) }

func (c *cpu) updateService() {
	if len(c.rounds) > 0 && c.coreCount > 0 {
		c.service += float64(c.simulation.now-c.updatedAt) * c.getRate()
	}
	c.updatedAt = c.simulation.now
}

func (c *cpu) setTimer() {
	if c.timerNumber++; len(c.rounds) == 0 {
		return
	}
	var delay float64
	if c.coreCount > 0 {
		delay = math.Ceil(max(0, c.rounds[0].endService-c.service) / c.getRate())
	}
	c.simulation.queue.pushEvent(c.simulation.now+time.Duration(delay), event{kind: eventTimeout, target: c, value: c.timerNumber})
}

func (c *cpu) applyMark(label string) {
	c.updateService()
	if _, err := fmt.Sscanf(label, coresLabelFormat, &c.coreCount); err == nil {
		c.setTimer()
	}
}

// startRound makes p busy for the cost of what it has just done.
func (c *cpu) startRound(p *process) {
	cost := p.unpaidCost
	if p.unpaidCost = 0; c.coreCount == 0 || cost == 0 {
		return
	}
	c.updateService()
	p.isBusy = true
	c.simulation.CPUTime += cost
	started := round{p, c.service + float64(cost)}
	index := len(c.rounds)
	for index > 0 && c.rounds[index-1].endService > started.endService {
		index--
	}
	c.rounds = slices.Insert(c.rounds, index, started)
	c.setTimer()
}

func (c *cpu) handleEvent(timer event) {
	if timer.value != c.timerNumber {
		return
	}
	c.updateService()
	finished := c.rounds[0].process
	c.rounds = slices.Delete(c.rounds, 0, 1)
	if finished.handleRoundEnd(); c.timerNumber == timer.value {
		c.setTimer()
	}
}

func (p *process) chargePacket() { p.unpaidCost += packetCost }
func (p *process) chargeOutput(byteCount int) {
	p.unpaidCost += time.Duration(byteCount) * outputByteCost
}

func (p *process) chargeInput(stream, byteCount int) {
	switch {
	case stream != announceStream:
		p.unpaidCost += time.Duration(byteCount) * controlByteCost
	case p.simulation.hasCostlyNames:
		p.unpaidCost += time.Duration(byteCount) * costlyAnnounceByteCost
	default:
		p.unpaidCost += time.Duration(byteCount) * announceByteCost
	}
}

// bufferEvent keeps an event for the next round. A full socket buffer drops a packet.
func (p *process) bufferEvent(received event) {
	if received.kind == eventPacket && p.simulation.cpu.coreCount > 0 {
		if p.bufferedPacketCount == socketPacketLimit {
			received.target.(*connection).remote.setProbeTimer()
			return
		}
		p.bufferedPacketCount++
	}
	p.bufferedEvents = append(p.bufferedEvents, received)
}

// handleRoundEnd handles all input that arrived during a round, and runs the next.
func (p *process) handleRoundEnd() {
	if p.isBusy = false; p.isPaused {
		return
	}
	p.readRoutineInput()
	for _, buffered := range p.bufferedEvents {
		if !p.hasExited {
			buffered.target.handleEvent(buffered)
		}
	}
	p.bufferedEvents, p.bufferedPacketCount = p.bufferedEvents[:0], 0
	p.finishRound()
}
