package mediasim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/outcome"
)

// subscribeCall ends a viewer as the Go package does. It implements outcome.Host.
type subscribeCall struct {
	viewer         *viewer
	tracker        *outcome.Tracker
	reviewNumber   int // Only the latest review is due.
	reviewTime     timing.Time
	endTime        timing.Time
	absentDuration time.Duration
	// hasOpenLoss is set if the latest event is the refusal of a log, or a result with a loss that states no departure.
	hasOpenLoss bool
}

func newSubscribeCall(v *viewer) *subscribeCall {
	c := &subscribeCall{viewer: v, endTime: timing.Never}
	c.tracker = outcome.NewTracker(c)
	return c
}

// advanceClock is called at each tick with the next announcement. c may be nil.
func (c *subscribeCall) advanceClock(announced media.Publication) {
	if c == nil {
		return
	}
	v := c.viewer
	if v.announced.ID != 0 && announced != v.announced && !v.world.continuesPublication(announced, v.announced) {
		c.endTime, c.absentDuration = v.world.now, 0
	} else if v.isConnected() {
		c.absentDuration += tickInterval
	}
}

func (c *subscribeCall) DescribeName() outcome.Name {
	v := c.viewer
	return outcome.Name{
		IsShown: v.announced.ID != 0, LatestID: v.latestShownID, AbsentDuration: c.absentDuration,
		IsRestarting: v.world.now < c.endTime+outcome.OverlapTimeout,
	}
}

func (c *subscribeCall) RepeatAnnouncement(publication media.Publication) bool {
	v := c.viewer
	if v.announced == publication {
		v.startCount++
		v.viewer.SetAnnounced(media.Publication{})
		v.viewer.SetAnnouncedAs(publication, v.shownID)
	}
	return v.announced == publication
}

// ReportResult also gets the results that the tracker derives from refusals.
func (c *subscribeCall) ReportResult(result *media.Event) {
	v := c.viewer
	c.hasOpenLoss = result.Result >= media.ResultUnknown && result.Reason != media.EndLeft && !result.PrecedesCompletion
	if l := v.world.findLog(result.Log); l != nil {
		o := v.getObservation(l)
		o.outcome.Result, o.lastOutcome.Result, o.owesResult = result.Result, result.Result, false
	} else if result.Log == 0 {
		v.unresolved = append(v.unresolved, v.world.findPublication(result.Publication).publisher)
	}
}

func (c *subscribeCall) ScheduleReview(delay time.Duration) {
	c.reviewNumber, c.reviewTime = c.reviewNumber+1, c.viewer.world.now+delay
	v, number := c.viewer, c.reviewNumber
	v.world.runAfter(delay, func() {
		if v.viewer != nil && number == c.reviewNumber {
			v.wakeProcess()
			c.handleFinalEvent(c.tracker.ReviewState())
		}
	})
}

func (c *subscribeCall) handleEvent(event *media.Event) {
	c.hasOpenLoss = c.hasOpenLoss && event.Kind != media.EventStart || event.Kind == media.EventRefusal && event.Log != 0
	c.handleFinalEvent(c.tracker.HandleEvent(event))
}

// owesError reports whether the call must not wait for good, or has yet to review a refusal. c may be nil.
func (c *subscribeCall) owesError() bool {
	return c != nil && (c.hasOpenLoss || c.viewer.world.now <= c.reviewTime) && c.viewer.announced.ID == 0
}

// handleFinalEvent checks a call that returns nil against all that was written. final may be nil.
func (c *subscribeCall) handleFinalEvent(final *media.Event) {
	v, w := c.viewer, c.viewer.world
	if final == nil {
		return
	}
	w.traceEvent("%s returns with the result %v after event %d", v.name, c.tracker.GetWorstResult(), final.Kind)
	if final.Kind == media.EventRefusal || final.Reason != media.EndCompleted || c.tracker.GetWorstResult() >= media.ResultUnknown {
		w.report.counts["calls with an error"]++
		v.replaceViewer()
		return
	}
	w.report.counts["calls without an error"]++
	for _, o := range v.observations {
		w.checkProperty(o.lastOutcome.Result < media.ResultUnknown, violationSilentLoss, "a call returns nil after a loss")
		w.checkProperty(!o.owesResult, violationSilentLoss, "a call returns nil within a log")
	}
	if w.class.dialect == dialectRecords && !slices.ContainsFunc(w.publishers, func(p *publisher) bool { return p.isForeign }) {
		w.checkProperty(len(v.unresolved) == 0, violationSilentLoss, "a call returns nil after an unanswered publication")
	}
	v.handleCompletion(w.findPublication(final.Publication).publisher)
}

// makeSubscribeClasses returns each class with calls of the Go package: as it is, with pauses, with refusals, and with both and continued moves.
func makeSubscribeClasses(original ...class) (derived []class) {
	for variant, suffix := range []string{"", "+pauses", "+refusals", "+both"} {
		for _, c := range original {
			c.name, c.runsSubscribe, c.losesCopies = c.name+suffix, true, c.losesCopies || variant > 0
			c.hasPauses, c.hasRefusals, c.continuesMoves = variant%2 == 1, variant >= 2, variant == 3 && c.dialect == dialectRecords
			derived = append(derived, c)
		}
	}
	return derived
}

func TestSchedulesOfSubscribeCalls(t *testing.T) {
	runSchedules(t, setup{classes: makeSubscribeClasses(classes...), newRouting: newModelRouting}, 5600)
}

func makeReportCallSetup(t *testing.T) setup {
	reportClasses := makeSubscribeClasses(makeAdapterClass("report", dialectReport))
	return setup{classes: reportClasses, newRouting: func(w *world) routing { return newRealRouting(t, w) }}
}

func TestSchedulesOfSubscribeCallsOnDeliveryReports(t *testing.T) {
	runSchedules(t, makeReportCallSetup(t), 400)
}

// Each seed had a silent loss at a start, after a stall or after a refusal. The last passed objects of a completed log without an EventStart.
func TestRecordedSchedulesOfSubscribeCallsOnDeliveryReports(t *testing.T) {
	for _, seed := range []uint64{7001261, 7002799, 7003403, 7004725, 7009785, 7012057, 7012747, 7013110, 7017159, 7017309, 810024514, 7004498} {
		assert.Empty(t, makeReportCallSetup(t).runSeed(seed).violations, "seed %d", seed)
	}
}

// Each seed had a silent loss or a hang: after a refusal of a log that had ended or was then replaced, after
// a late answer with several completed logs, after one whose start the publisher had evicted, or after a late failback.
func TestRecordedSchedulesOfSubscribeCalls(t *testing.T) {
	s := setup{classes: makeSubscribeClasses(classes...), newRouting: newModelRouting}
	for _, seed := range []uint64{3069965, 3070298, 3094210, 3100758, 3101427, 10176569, 20015080, 930039109} {
		assert.Empty(t, s.runSeed(seed).violations, "seed %d", seed)
	}
}

// The viewer has taken a move for a takeover, so the writer ignores its notice. A relay then refuses its query for the moved log.
func TestRefusalAfterAMoveDoesNotHideThatAViewerHasStopped(t *testing.T) {
	s := setup{classes: makeSubscribeClasses(classes...), newRouting: newModelRouting}
	assert.Empty(t, s.runSeed(830118652).violations)
}

// In each seed two logs are completed, and the handler has begun the one that was announced later.
func TestSecondCompletionDoesNotEndACallWithinALog(t *testing.T) {
	s := setup{classes: makeSubscribeClasses(classes...), newRouting: newModelRouting}
	for _, seed := range []uint64{1300015566, 1300016959, 1300019846, 1300021110, 1300029851, 1300032464, 1300036712, 1300065268} {
		assert.Empty(t, s.runSeed(seed).violations, "seed %d", seed)
	}
}

// In each seed an object arrives after a departure whose position an adapter has assumed.
func TestAssumedDepartureHidesNoObject(t *testing.T) {
	assert.Empty(t, makeReportSetup(t).runSeed(821016090).violations)
	assert.Empty(t, makeReportCallSetup(t).runSeed(1100002231).violations)
}
