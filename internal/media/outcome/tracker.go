// Package outcome decides when a Subscribe call of the Go package ends, and with which result. Like package media, it has no I/O and no clock.
package outcome

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
)

const (
	// OverlapTimeout is how long a refusal at a limit is retried after a restart, while the ended subscriptions may still count towards it.
	OverlapTimeout    = 5 * time.Second
	overlapRetryDelay = 250 * time.Millisecond
	// ReviewInterval is the longest time for which a change of the name or the session goes unnoticed after a loss.
	ReviewInterval = time.Second
)

// Name is what the client knows of the subscribed name.
type Name struct {
	IsShown  bool
	LatestID uint64 // The GetPublicationID of the publication that was shown last.
	// AbsentDuration is the time since its latest end in which the client has had a session.
	AbsentDuration time.Duration
	IsRestarting   bool // It has ended during the call, and less than OverlapTimeout ago.
}

// Host is the client of a Tracker.
type Host interface {
	DescribeName() Name
	// RepeatAnnouncement makes the viewer ask for publication again, and reports false instead if that is no longer announced.
	RepeatAnnouncement(publication media.Publication) bool
	// ReportResult passes on the result of a log or of a publication.
	ReportResult(result *media.Event)
	// ScheduleReview makes a call of Tracker.ReviewState due after delay, instead of any that is pending.
	ScheduleReview(delay time.Duration)
}

// Tracker follows the events of one media.Viewer.
type Tracker struct {
	host    Host
	results resultSet
	// hasLeftSuccessor is set if the handler has had only the beginning of a log, because an earlier one was completed.
	hasLeftSuccessor bool
	openLog          media.LogID // That of the last EventStart, or 0 once it has its result.
	// newestGroup is the highest that the handler has had of that log, and lossEnd follows its last lost position.
	newestGroup uint64
	lossEnd     media.Position
	// lastLoss is the latest result with a loss, until another log continues the track. It is the zero value otherwise.
	lastLoss media.Event
	refusals []media.Event // They wait for their retry.
}

// NewTracker returns the tracker of a new call.
func NewTracker(host Host) *Tracker { return &Tracker{host: host} }

// GetPublicationID returns the ID under which the consumer knows the publication of event, or 0 if it has none.
func GetPublicationID(event *media.Event) uint64 {
	if event.Publication == media.AnyPublication {
		return 0
	}
	return event.ShownID
}

// GetWorstResult returns the worst result of the logs that have ended. A refusal whose retry is pending counts as unknown.
func (t *Tracker) GetWorstResult() media.Result {
	if len(t.refusals) > 0 {
		return max(t.results.getWorst(), media.ResultUnknown)
	}
	return t.results.getWorst()
}

// HasLeftSuccessor reports whether the handler has had only the beginning of a log, because an earlier one was completed.
func (t *Tracker) HasLeftSuccessor() bool { return t.hasLeftSuccessor }

// HandleEvent returns the refusal or the result that ends the call, or nil.
func (t *Tracker) HandleEvent(event *media.Event) (final *media.Event) {
	switch event.Kind {
	case media.EventObject:
		t.newestGroup = max(t.newestGroup, event.Range.Start.Group)
	case media.EventStart:
		t.openLog, t.newestGroup, t.lossEnd, t.lastLoss = event.Log, 0, media.Position{}, media.Event{}
	case media.EventLoss:
		if t.lossEnd.IsBefore(event.Range.End) {
			t.lossEnd = event.Range.End
		}
	case media.EventResult:
		return t.handleResult(event)
	case media.EventRefusal:
		return t.handleRefusal(event)
	case media.EventSkip, media.EventEmpty:
	}
	return nil
}

func (t *Tracker) handleResult(event *media.Event) (final *media.Event) {
	if event.PrecedesCompletion && event.Reason == 0 {
		event.Result, t.hasLeftSuccessor = max(event.Result, media.ResultUnknown), true
	}
	if event.Log != 0 && event.Log == t.openLog {
		t.openLog, t.lastLoss = 0, media.Event{}
	}
	t.results.addResult(*event)
	t.host.ReportResult(event)
	switch {
	case event.PrecedesCompletion:
	case event.Reason == media.EndFailed, event.Reason == media.EndCompleted:
		return event
	case event.Reason == media.EndLeft && t.lossEnd.Compare(media.Position{Group: t.newestGroup}) <= 0:
		// A live viewer awaits a restart, whatever it has missed earlier.
	case event.Result >= media.ResultUnknown:
		t.lastLoss = *event
		return t.reviewLastLoss()
	}
	return nil
}

func (t *Tracker) handleRefusal(event *media.Event) (final *media.Event) {
	code := transport.ConvertErrorCode(event.Code)
	isAtLimit := func(code transport.ErrorCode) bool {
		return code == transport.CodeOverloaded || code == transport.CodeLimitExceeded
	}
	if !isAtLimit(code) && !isAtLimit(transport.DecodeStreamCode(code)) || event.Reason != 0 || !t.host.DescribeName().IsRestarting {
		return event
	}
	if t.refusals = append(t.refusals, *event); event.Log == t.openLog {
		t.openLog = 0
	}
	t.host.ScheduleReview(overlapRetryDelay)
	return nil
}

// ReviewState returns the result that ends the call, or nil. A refused publication
// is asked for again. One that has been replaced or has ended meanwhile gets the result unknown.
func (t *Tracker) ReviewState() (final *media.Event) {
	refusals := t.refusals
	t.refusals = nil
	for _, refusal := range refusals {
		refusal.Kind, refusal.Result, refusal.Code = media.EventResult, media.ResultUnknown, 0
		if !t.host.RepeatAnnouncement(refusal.Publication) {
			if final = t.handleResult(&refusal); final != nil {
				return final
			}
		} else if refusal.Log != 0 { // This holds until the log is resumed, because the next answer may be another log or none.
			t.results.addResult(refusal)
			t.lastLoss = refusal
		}
	}
	return t.reviewLastLoss()
}

// reviewLastLoss ends the call unless the track can continue. A log without an end may be unreachable
// only because of an outage, so its name must first have been absent for media.SettleTimeout while a session worked.
func (t *Tracker) reviewLastLoss() (final *media.Event) {
	if t.lastLoss.Kind == 0 {
		return nil
	}
	name, reason := t.host.DescribeName(), t.lastLoss.Reason
	isLatest, delay := name.LatestID == GetPublicationID(&t.lastLoss), ReviewInterval
	switch {
	case len(t.refusals) > 0:
		delay = overlapRetryDelay
	case t.openLog != 0, name.IsShown && (!isLatest || reason != media.EndLeft):
	case isLatest && reason != 0, name.AbsentDuration >= media.SettleTimeout:
		return &t.lastLoss
	default:
		delay = min(delay, media.SettleTimeout-name.AbsentDuration)
	}
	t.host.ScheduleReview(delay)
	return nil
}
