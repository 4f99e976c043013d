package mediasim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
)

const violationFalseConfirmation violationKind = "false confirmation"

const needlessErrorCount = "writer missing although no viewer lacks an object"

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
			if v.wasDisplacedFrom(l, o, lacked) {
				w.report.counts["displaced viewers"]++
				w.checkProperty(l.result != media.ResultComplete, violationFalseConfirmation, "a takeover has kept objects of a confirmed log from a viewer")
			}
			// A loss behind a successor is the viewer's own decision.
			needsAll := v.viewer != nil && v.config.Preferences.MaxLatency == 0 && l.Properties.IsOrdered && !o.wasOvertaken
			isDropped = isDropped || needsAll && slices.ContainsFunc(lacked, func(written writtenObject) bool { return o.lost.Contains(written.position) })
		}
		if l.result == media.ResultMissing && !isLacked {
			w.report.counts[needlessErrorCount]++
		}
		if w.class.checksConfirmations {
			w.checkProperty(l.result != media.ResultComplete || !isDropped, violationFalseConfirmation, "a viewer has lost an object of a confirmed log")
		}
	}
}

// isLatestAtStop reports whether the publisher of l was the last one announced when it wrote the first object that the viewer lacks, or is so now if there is none.
func (v *viewer) isLatestAtStop(l *writtenLog, o *observation) bool {
	stopTime := v.world.now
	if lacked := o.listLacked(l, timing.Infinity); lacked != nil {
		stopTime = lacked[0].time
	}
	for _, a := range slices.Backward(v.announcements) {
		if a.startTime <= stopTime {
			return a.publisher == l.publisher
		}
	}
	return false
}

// wasDisplacedFrom reports whether a Go viewer has stopped before the last object of l, and not only because another log has completed its call.
func (v *viewer) wasDisplacedFrom(l *writtenLog, o *observation, lacked []writtenObject) bool {
	hasStopped := o.outcome.Result == media.ResultComplete && o.outcome.Reason == 0 && !o.outcome.PrecedesCompletion && !o.wasLatestAtStop
	lacksLastObject := lacked != nil && lacked[len(lacked)-1].position == l.objects[len(l.objects)-1].position
	return v.config.OutlastsAnnouncement && v.world.class.dialect == dialectRecords && hasStopped && lacksLastObject
}

// Caches are small and viewers are slow, but no process fails. In a chain of relays, each but the last acts as a further event loop.
var evictionSetup = setup{
	classes:    []class{{name: "evictions", hasMemoryLimits: true, hasSlowViewers: true, losesCopies: true, checksConfirmations: true}},
	newRouting: newModelRouting,
}

// In the first, the publisher and its origin have both evicted the start of the log. In the second, a viewer is far behind.
func TestRecordedSchedulesWithEvictions(t *testing.T) {
	for _, seed := range []uint64{420232, 426256} {
		assert.Empty(t, evictionSetup.runSeed(seed).violations, "seed %d", seed)
	}
}

func TestRequestThatFollowsTheAcknowledgementOfAFullOriginLosesNothing(t *testing.T) {
	assert.Empty(t, evictionSetup.runSeed(425424).violations)
}

// The origin has answered the viewer's query. Its request needs two more round trips of over 1 s.
func TestFullOriginAwaitsTheRequestOfAViewerThatItHasAnswered(t *testing.T) {
	assert.Empty(t, evictionSetup.runSeed(1300003897).violations)
}

// A slow peer link still carries another viewer's backlog of the ordered log, so the viewer has no record for over 15 s.
func TestViewerBehindTheBacklogOfAnotherLosesNoObjectOfAConfirmedLog(t *testing.T) {
	assert.Empty(t, evictionSetup.runSeed(1300159456).violations)
}

func TestRerouteBetweenTwoRefetchesKeepsThePublisher(t *testing.T) {
	assert.Empty(t, evictionSetup.runSeed(1100004982).violations)
}

func TestOriginAwaitsAnObjectInFlightThatTheOfferLacks(t *testing.T) {
	assert.Empty(t, evictionSetup.runSeed(1200010486).violations)
}

// In each seed another log has completed the call while the confirmed one was announced. Its announcement ends before the viewer's result.
func TestCompletionOfAnotherLogIsNoTakeover(t *testing.T) {
	assert.Empty(t, evictionSetup.runSeed(1300001084).violations)
	assert.Empty(t, setup{classes: classes, newRouting: newModelRouting}.runSeed(1300015373).violations)
}

func TestSchedulesWithEvictionsConfirmNoLostObject(t *testing.T) {
	runSchedules(t, evictionSetup, 1000)
}
