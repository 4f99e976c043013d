package sim

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// degradedLoss describes a link that neither works nor is cut. No schedule has this loss.
const degradedLoss = 0.45

// The functions in this file write simulation.timeline: the run so far, as a trace that the
// checker can read. For the promises, a link with a stalled stream is one with heavy loss.

func (s *simulation) recordEvent(event trace.Event) {
	if event.Type == trace.Impair {
		s.recordLinkCondition(s.peerings[event.Link])
	} else {
		s.timeline.Events = append(s.timeline.Events, event)
	}
}

// recordStall records that a stall withholds data. Until then the link has worked.
func (p *path) recordStall(stream int) {
	if !p.isWithholding[stream] {
		p.isWithholding[stream] = true
		p.peering.simulation.recordLinkCondition(p.peering)
	}
}

func (s *simulation) recordLinkCondition(recorded *peering) {
	s.recordLoss(recorded, recorded.getEffectiveLoss())
}

// needsSession reports whether the link works only while both sides have a session. A short fault closes that of an external relay.
func (p *peering) needsSession() bool {
	return p.isExternal() && hasMark(p.simulation.schedule, externalSessionFaultsLabel)
}

// recordSession follows the start and the end of a session.
func (p *peering) recordSession() {
	if p.needsSession() && p.simulation.now >= 0 {
		p.simulation.recordLinkCondition(p)
	}
}

func (p *peering) getEffectiveLoss() float64 {
	if p.needsSession() && slices.Contains(p.connections[:], nil) && p.paths[0].Loss <= check.MaxWorkingLoss {
		return degradedLoss
	}
	if isWithholding := p.paths[0].isWithholding != [2]bool{} || p.paths[1].isWithholding != [2]bool{}; isWithholding && p.paths[0].Loss <= check.MaxWorkingLoss {
		return degradedLoss
	}
	return p.paths[0].Loss
}

func (s *simulation) recordLoss(recorded *peering, loss float64) {
	s.timeline.Events = append(s.timeline.Events, newLossEvent(s.now, recorded.relays[0].index, recorded.relays[1].index, loss))
}

func newLossEvent(at time.Duration, a, b int, loss float64) trace.Event {
	return trace.Event{Type: trace.Impair, Time: at, A: a, B: b, Impairment: &trace.Impairment{Loss: &loss}}
}
