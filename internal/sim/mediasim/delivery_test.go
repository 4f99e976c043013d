package mediasim

import (
	"slices"
	"testing"

	"github.com/relaymesh/relaymesh/internal/media"
)

const violationFalseConfirmation violationKind = "false confirmation"

// checkConfirmations compares the result of each writer with what the viewers that have stayed have of its log.
func (w *world) checkConfirmations() {
	for _, l := range w.logs {
		if l.IsUnverified || l.result == media.ResultPending {
			continue
		}
		isLacked, isDropped := false, false
		for _, v := range w.viewers {
			o := v.getObservation(l)
			lacked := o.listLacked(l, l.endTime)
			isLacked = isLacked || lacked != nil
			// A loss behind a successor is the viewer's own decision.
			needsAll := v.viewer != nil && v.config.Preferences.MaxLatency == 0 && l.Properties.IsOrdered && !o.wasOvertaken
			isDropped = isDropped || needsAll && slices.ContainsFunc(lacked, func(written writtenObject) bool { return o.lost.Contains(written.position) })
		}
		if l.result == media.ResultMissing && !isLacked {
			w.report.counts["writer missing although no viewer lacks an object"]++
		}
		if w.class.checksConfirmations {
			w.checkProperty(l.result != media.ResultComplete || !isDropped, violationFalseConfirmation, "a viewer has lost an object of a confirmed log")
		}
	}
}

// Caches are small and viewers are slow, but no process fails. In a chain of relays, each but the last acts as a further event loop.
func TestSchedulesWithEvictionsConfirmNoLostObject(t *testing.T) {
	evicting := class{name: "evictions", hasMemoryLimits: true, hasSlowViewers: true, losesCopies: true, checksConfirmations: true}
	runSchedules(t, setup{classes: []class{evicting}, newRouting: newModelRouting}, 1000)
}
