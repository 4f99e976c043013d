package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/outcome"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// trackReceiver turns the events of a viewer into the calls and the result of one Subscribe. It implements outcome.Host.
type trackReceiver struct {
	client      *Client
	followed    *followedName
	track       media.Track
	options     SubscribeOptions
	viewer      *moqclient.Viewer
	handleFrame func(Frame)

	startTime  time.Time
	tracker    *outcome.Tracker
	review     <-chan time.Time
	repeats    repeatFilter
	hasWarned  bool // Of a loss in the current log.
	hasSkipped bool // Since the last Report.
}

// receiveTrack returns the error of Subscribe.
func (r *trackReceiver) receiveTrack(ctx context.Context) error {
	for ctx.Err() == nil {
		select {
		case events := <-r.viewer.GetBatches():
			for index := 0; index < len(events) && ctx.Err() == nil; index++ {
				r.passEvent(&events[index])
				if final := r.tracker.HandleEvent(&events[index]); final != nil {
					return r.convertFinalEvent(final)
				}
			}
			r.viewer.RequestBatch()
		case <-r.review:
			if final := r.tracker.ReviewState(); final != nil {
				return r.convertFinalEvent(final)
			}
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

func (r *trackReceiver) passEvent(event *media.Event) {
	switch event.Kind {
	case media.EventObject:
		r.repeats.passFrame(Frame{
			PublicationID: outcome.GetPublicationID(event), Group: event.Range.Start.Group, Index: int(event.Range.Start.Index),
			Payload: event.Object.Payload, IsRepeated: event.IsRepeated, MayBeRepeated: event.MayBeRepeated,
		}, r.handleFrame)
	case media.EventStart:
		r.hasWarned = false
	case media.EventLoss:
		r.warnOnce("frames were lost")
	case media.EventSkip:
		if !r.hasSkipped {
			r.client.logger.Warn("skipping frames that exceed the maximum latency", "name", r.track.Broadcast, "track", r.track.Name)
		}
		r.hasSkipped = true
	case media.EventEmpty, media.EventResult, media.EventRefusal:
	}
}

func (r *trackReceiver) warnOnce(message string) {
	if !r.hasWarned {
		r.hasWarned = true
		r.client.logger.Warn(message, "name", r.track.Broadcast, "track", r.track.Name)
	}
}

func (r *trackReceiver) ReportResult(event *media.Event) {
	if r.options.OnReport != nil {
		r.options.OnReport(Report{PublicationID: outcome.GetPublicationID(event), Result: event.Result, HasSkipped: r.hasSkipped})
	}
	if r.hasSkipped = false; event.Reason == media.EndLeft && event.Code == 0 {
		r.repeats = repeatFilter{} // A foreign publisher's next run can have the same ID, group numbers and payloads.
	}
	switch event.Result {
	case ResultMissing:
		r.warnOnce("frames were lost")
	case ResultUnknown:
		r.warnOnce("the last frames of an ended publication may be lost")
	default:
	}
}

func (r *trackReceiver) ScheduleReview(delay time.Duration) { r.review = time.After(delay) }

func (r *trackReceiver) DescribeName() outcome.Name {
	r.client.mutex.Lock()
	defer r.client.mutex.Unlock()
	f := r.followed
	_, isShown := f.view.entries[r.track.Broadcast]
	return outcome.Name{
		IsShown: isShown, LatestID: f.latestID, AbsentDuration: r.client.connectionClock.getConnectedDuration() - f.connectedDurationAtEnd,
		IsRestarting: f.endTime.After(r.startTime) && time.Since(f.endTime) < outcome.OverlapTimeout,
	}
}

func (r *trackReceiver) RepeatAnnouncement(publication media.Publication) bool {
	r.client.mutex.Lock()
	defer r.client.mutex.Unlock()
	current, isShown := r.followed.view.entries[r.track.Broadcast]
	if !isShown || cmp.Or(current.publicationID, media.AnyPublication.ID) != publication.ID {
		return false
	}
	r.viewer.SetAnnounced(media.Publication{}, 0, nil)
	r.followed.updateViewerLocked(r.track.Broadcast, r.viewer)
	return true
}

// convertFinalEvent returns the error of a call that final has ended.
func (r *trackReceiver) convertFinalEvent(final *media.Event) error {
	worst, lastResult := r.tracker.GetWorstResult(), final.Result
	switch err := moqclient.ConvertResult(worst); {
	case final.Kind == media.EventRefusal:
		return convertCode("the subscription was refused", final.Code)
	case final.Reason == media.EndFailed:
		return convertCode("the publisher has failed the track", final.Code)
	case worst == ResultUnverified && r.options.RequiresVerification:
		return ErrUnverified
	case err == nil:
		return nil
	case r.tracker.HasLeftSuccessor() && lastResult < ResultUnknown:
		return fmt.Errorf("%w of the track: it was completed, but the handler has begun its next publication, which continues", err)
	case worst != lastResult:
		return fmt.Errorf("%w of the track: frames were lost before a restart of the broadcast", err)
	case worst == ResultUnknown:
		return fmt.Errorf("%w of the track: the publisher or its relay is unreachable, and may have had further frames", err)
	default:
		return fmt.Errorf("%w of the track: frames left every cache before they were delivered, or their route failed", err)
	}
}

func convertCode(description string, code uint64) error {
	return translateError(&moqclient.CodedError{Code: transport.ConvertErrorCode(code), Description: fmt.Sprintf("%s with code %d", description, code)})
}
