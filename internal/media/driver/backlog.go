package driver

// backlogSlot lets the ended tracks of a session write one at a time. On a congested link they thus share the bandwidth of one live track.
type backlogSlot struct {
	holder  *Flow
	waiting queue[*Flow]
}

// MarkEnded says that the flow's track has ended, so that the rest is a backlog.
func (f *Flow) MarkEnded() { f.hasEnded = true }

// waitForBacklogSlot reports whether the flow must wait. A backlog of less than a turn never does.
func (f *Flow) waitForBacklogSlot() bool {
	slot := &f.session.backlog
	if !f.hasEnded || !f.wasTurnFull {
		return false
	}
	if slot.holder == nil {
		slot.holder = f
	}
	if f.awaitsSlot = slot.holder != f; f.awaitsSlot {
		slot.waiting.pushItems(f)
	}
	return f.awaitsSlot
}

// releaseBacklogSlot is called when the flow is neither queued nor writing.
func (f *Flow) releaseBacklogSlot() {
	slot := &f.session.backlog
	if slot.holder != f {
		return
	}
	if slot.holder = nil; slot.waiting.getLength() > 0 {
		slot.holder = slot.waiting.popItem()
		slot.holder.awaitsSlot = false
		f.session.loop.scheduler.queueFlow(slot.holder)
	}
}
