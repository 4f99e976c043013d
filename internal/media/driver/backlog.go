package driver

// backlogSlot lets the ended tracks of a session write one at a time. On a congested link they
// thus share the bandwidth of one live track, or half of that while a live one is behind.
type backlogSlot struct {
	holder  *Flow
	waiting queue[*Flow]
	// hasLiveBacklog is set if a live track has had a full turn since the slot was last released.
	hasLiveBacklog bool
	pause          *Timer // It runs between two holders. Nil until the first pause.
}

// MarkEnded says that the flow's track has ended, so that the rest is a backlog.
func (f *Flow) MarkEnded() { f.hasEnded = true }

// waitForBacklogSlot reports whether the flow must wait. A backlog of less than a turn never does.
func (f *Flow) waitForBacklogSlot() bool {
	slot := &f.session.backlog
	if !f.wasTurnFull {
		return false
	}
	if !f.hasEnded {
		slot.hasLiveBacklog = true
		return false
	}
	if slot.holder == nil && (slot.pause == nil || !slot.pause.IsRunning()) {
		slot.holder = f
	}
	if f.awaitsSlot = slot.holder != f; f.awaitsSlot {
		slot.waiting.pushItems(f)
	}
	return f.awaitsSlot
}

// releaseBacklogSlot is called when the flow is neither queued nor writing.
func (f *Flow) releaseBacklogSlot() {
	slot, l := &f.session.backlog, f.session.loop
	if slot.holder != f {
		return
	}
	turnDuration := l.now - f.turnTime
	if slot.holder = nil; !slot.hasLiveBacklog || turnDuration < congestionDelay {
		slot.admitNextFlow()
		return
	}
	if slot.hasLiveBacklog = false; slot.pause == nil {
		slot.pause = l.NewTimer(slot.admitNextFlow)
	}
	slot.pause.SetDeadline(l.now + min(turnDuration, holdTimeout))
}

func (slot *backlogSlot) admitNextFlow() {
	if slot.waiting.getLength() > 0 {
		slot.holder = slot.waiting.popItem()
		slot.holder.awaitsSlot = false
		slot.holder.session.loop.scheduler.queueFlow(slot.holder)
	}
}
