package driver

import (
	"cmp"
	"slices"
)

// PriorityScope holds back its flows while one of a higher priority has unsent data. It orders the streams of one session
// on any transport: WebTransport has no priorities, and QUIC has only eight. The zero value is ready to use.
type PriorityScope struct {
	levels        []priorityLevel // Those with active flows, from the highest priority.
	initialLevels [1]priorityLevel
}

type priorityLevel struct {
	priority    uint8
	activeCount int
	heldBack    map[*Flow]struct{}
}

func (p *PriorityScope) findLevel(priority uint8) (index int, isFound bool) {
	return slices.BinarySearchFunc(p.levels, priority, func(level priorityLevel, priority uint8) int {
		return cmp.Compare(priority, level.priority)
	})
}

// setActive records whether the flow is writing or has something to send.
func (f *Flow) setActive(isActive bool) {
	if f.isActive == isActive {
		return
	}
	p := f.config.Scope
	if p.levels == nil {
		p.levels = p.initialLevels[:0]
	}
	index, isFound := p.findLevel(f.config.Priority)
	if !isFound {
		p.levels = slices.Insert(p.levels, index, priorityLevel{priority: f.config.Priority})
	}
	level := &p.levels[index]
	if f.isActive = isActive; isActive {
		level.activeCount++
		return
	}
	f.isHeldBack = false
	delete(level.heldBack, f)
	if level.activeCount--; level.activeCount == 0 {
		if p.levels = slices.Delete(p.levels, index, index+1); index == 0 && len(p.levels) > 0 {
			p.levels[0].releaseFlows()
		}
	}
}

func (level *priorityLevel) releaseFlows() {
	for f := range level.heldBack {
		f.isHeldBack = false
		f.session.loop.scheduler.queueFlow(f)
	}
	clear(level.heldBack)
}

// holdBackIfOutranked reports whether the flow, which is active, must wait for one of a higher priority.
func (f *Flow) holdBackIfOutranked() bool {
	p := f.config.Scope
	if p.levels[0].priority == f.config.Priority {
		return false
	}
	index, _ := p.findLevel(f.config.Priority)
	if p.levels[index].heldBack == nil {
		p.levels[index].heldBack = map[*Flow]struct{}{}
	}
	p.levels[index].heldBack[f], f.isHeldBack = struct{}{}, true
	return true
}
