package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
)

const (
	// overlapTimeout is how long a refusal at a limit is retried after a restart, while the ended subscriptions may still count towards it.
	overlapTimeout    = 5 * time.Second
	overlapRetryDelay = 250 * time.Millisecond
	// lossReviewInterval is the longest time for which a change of the name or the session goes unnoticed after a loss.
	lossReviewInterval = time.Second
)

// trackReceiver turns the events of a viewer into the calls and the result of one Subscribe.
type trackReceiver struct {
	client      *Client
	followed    *followedName
	track       media.Track
	options     SubscribeOptions
	viewer      *moqclient.Viewer
	handleFrame func(Frame)

	startTime  time.Time
	results    resultSet
	repeats    repeatFilter
	hasWarned  bool // Of a loss in the current log.
	hasSkipped bool // Since the last Report.
	// hasLeftSuccessor is set if the handler has had only the beginning of a log, because an earlier one was completed.
	hasLeftSuccessor bool
	// newestGroup is the highest that the handler has had of the current log, and lossEnd follows its last lost position.
	newestGroup uint64
	lossEnd     media.Position
	// openLog is that of the last EventStart, or 0 once it has its result.
	openLog media.LogID
	// lastLoss is the latest result with a loss. lossReview reviews it until the call ends or another log continues the track.
	lastLoss media.Event
	// refusals wait for retry.
	refusals          []media.Event
	retry, lossReview <-chan time.Time
}

// receiveTrack returns the error of Subscribe.
func (r *trackReceiver) receiveTrack(ctx context.Context) error {
	for ctx.Err() == nil {
		select {
		case events := <-r.viewer.GetBatches():
			for index := 0; index < len(events) && ctx.Err() == nil; index++ {
				if isFinal, err := r.handleEvent(&events[index]); isFinal {
					return err
				}
			}
			r.viewer.RequestBatch()
		case <-r.lossReview:
			if isFinal, err := r.reviewLastLoss(); isFinal {
				return err
			}
		case <-r.retry:
			if isFinal, err := r.retryRefusals(); isFinal {
				return err
			}
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

func (r *trackReceiver) handleEvent(event *media.Event) (isFinal bool, err error) {
	switch event.Kind {
	case media.EventObject:
		r.newestGroup = max(r.newestGroup, event.Range.Start.Group)
		r.repeats.passFrame(Frame{
			PublicationID: getPublicationID(event), Group: event.Range.Start.Group, Index: int(event.Range.Start.Index),
			Payload: event.Object.Payload, IsRepeated: event.IsRepeated, MayBeRepeated: event.MayBeRepeated,
		}, r.handleFrame)
	case media.EventStart:
		r.openLog, r.hasWarned, r.newestGroup, r.lossEnd, r.lossReview = event.Log, false, 0, media.Position{}, nil
	case media.EventLoss:
		if r.lossEnd.IsBefore(event.Range.End) {
			r.lossEnd = event.Range.End
		}
		r.warnOnce("frames were lost")
	case media.EventResult:
		return r.handleResult(event)
	case media.EventRefusal:
		return r.handleRefusal(event)
	case media.EventSkip:
		if !r.hasSkipped {
			r.client.logger.Warn("skipping frames that exceed the maximum latency", "name", r.track.Broadcast, "track", r.track.Name)
		}
		r.hasSkipped = true
	case media.EventEmpty:
	}
	return false, nil
}

func getPublicationID(event *media.Event) uint64 {
	if event.Publication == media.AnyPublication {
		return 0
	}
	return event.ShownID
}

func (r *trackReceiver) warnOnce(message string) {
	if !r.hasWarned {
		r.hasWarned = true
		r.client.logger.Warn(message, "name", r.track.Broadcast, "track", r.track.Name)
	}
}

func (r *trackReceiver) handleResult(event *media.Event) (isFinal bool, err error) {
	if event.PrecedesCompletion && event.Reason == 0 {
		event.Result, r.hasLeftSuccessor = max(event.Result, ResultUnknown), true
	}
	if event.Log != 0 && event.Log == r.openLog {
		r.openLog, r.lossReview = 0, nil
	}
	r.results.addResult(*event)
	if r.options.OnReport != nil {
		r.options.OnReport(Report{PublicationID: getPublicationID(event), Result: event.Result, HasSkipped: r.hasSkipped})
	}
	if r.hasSkipped = false; event.Reason == media.EndLeft && event.Code == 0 {
		r.repeats = repeatFilter{} // A foreign publisher's next run can have the same ID, group numbers and payloads.
	}
	hasLoss := event.Result >= ResultUnknown
	if event.Result == ResultMissing {
		r.warnOnce("frames were lost")
	} else if hasLoss {
		r.warnOnce("the last frames of an ended publication may be lost")
	}
	switch {
	case event.PrecedesCompletion:
	case event.Reason == media.EndFailed:
		return true, convertCode("the publisher has failed the track", event.Code)
	case event.Reason == media.EndLeft && r.lossEnd.Compare(media.Position{Group: r.newestGroup}) <= 0:
		// A live viewer awaits a restart, whatever it has missed earlier.
	case event.Reason == media.EndCompleted:
		return true, r.getDeliveryError(event.Result)
	case hasLoss:
		r.lastLoss = *event
		return r.reviewLastLoss()
	}
	return false, nil
}

// reviewLastLoss ends the call unless the track can continue. A log without an end may be
// unreachable only because of an outage, so its name must first have been absent, and a session have worked, for media.SettleTimeout.
func (r *trackReceiver) reviewLastLoss() (isFinal bool, err error) {
	if delay := r.getTimeUntilFailure(); delay > 0 {
		r.lossReview = time.After(min(delay, lossReviewInterval))
		return false, nil
	}
	return true, r.getDeliveryError(r.lastLoss.Result)
}

// getTimeUntilFailure returns the least time for which the track may yet continue after lastLoss.
func (r *trackReceiver) getTimeUntilFailure() time.Duration {
	r.client.mutex.Lock()
	defer r.client.mutex.Unlock()
	_, isShown := r.followed.view.entries[r.track.Broadcast]
	isLatest, reason := r.followed.latestID == getPublicationID(&r.lastLoss), r.lastLoss.Reason
	switch {
	case r.openLog != 0, isShown && (!isLatest || reason != media.EndLeft):
		return media.SettleTimeout
	case isLatest && reason != 0:
		return 0
	}
	return media.SettleTimeout - (r.client.connectionClock.getConnectedDuration() - r.followed.connectedDurationAtEnd)
}

func (r *trackReceiver) getDeliveryError(lastResult Result) error {
	if len(r.refusals) > 0 { // The call ends before their retry.
		r.results.settled = max(r.results.settled, ResultUnknown)
	}
	worst := r.results.getWorst()
	switch err := moqclient.ConvertResult(worst); {
	case worst == ResultUnverified && r.options.RequiresVerification:
		return ErrUnverified
	case err == nil:
		return nil
	case r.hasLeftSuccessor && lastResult < ResultUnknown:
		return fmt.Errorf("%w of the track: it was completed, but the handler has begun its next publication, which continues", err)
	case worst != lastResult:
		return fmt.Errorf("%w of the track: frames were lost before a restart of the broadcast", err)
	case worst == ResultUnknown:
		return fmt.Errorf("%w of the track: the publisher or its relay is unreachable, and may have had further frames", err)
	default:
		return fmt.Errorf("%w of the track: frames left every cache before they were delivered, or their route failed", err)
	}
}

func (r *trackReceiver) getEndTime() time.Time {
	r.client.mutex.Lock()
	defer r.client.mutex.Unlock()
	return r.followed.endTime
}

func (r *trackReceiver) handleRefusal(event *media.Event) (isFinal bool, err error) {
	err = convertCode("the subscription was refused", event.Code)
	endTime := r.getEndTime()
	isAtLimit := hasErrorCode(err, transport.CodeOverloaded) || hasErrorCode(err, transport.CodeLimitExceeded)
	if isAtLimit && endTime.After(r.startTime) && time.Since(endTime) < overlapTimeout {
		if r.refusals, r.retry = append(r.refusals, *event), time.After(overlapRetryDelay); event.Log == r.openLog {
			r.openLog = 0
		}
		return false, nil
	}
	return true, err
}

// retryRefusals asks for a refused publication again. One that has been replaced or has ended meanwhile gets the result unknown.
func (r *trackReceiver) retryRefusals() (isFinal bool, err error) {
	r.client.mutex.Lock()
	current, isShown := r.followed.view.entries[r.track.Broadcast]
	abandoned := slices.DeleteFunc(r.refusals, func(refusal media.Event) bool {
		return isShown && cmp.Or(current.publicationID, media.AnyPublication.ID) == refusal.Publication.ID
	})
	if len(abandoned) < len(r.refusals) {
		r.viewer.SetAnnounced(media.Publication{}, 0, nil)
		r.followed.updateViewerLocked(r.track.Broadcast, r.viewer)
	}
	r.client.mutex.Unlock()
	r.refusals = nil
	for index := 0; index < len(abandoned) && !isFinal; index++ {
		abandoned[index].Result, abandoned[index].Code = ResultUnknown, 0
		isFinal, err = r.handleResult(&abandoned[index])
	}
	return isFinal, err
}

func convertCode(description string, code uint64) error {
	return translateError(&moqclient.CodedError{Code: transport.ConvertErrorCode(code), Description: fmt.Sprintf("%s with code %d", description, code)})
}
