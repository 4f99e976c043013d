package forward

import (
	"slices"
	"time"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// A relay without delivery reports ignores a FIN that follows the end of its broadcast. A subscription that leads to
// such a relay is an unreported path. Each relay on it tells its source so, and acknowledges the completion of the
// track only after its own subscribers on such paths. The publisher ends the broadcast after that acknowledgement.

// CompletionHandoverTimeout limits the delay of that acknowledgement, and of the end of the broadcast.
const CompletionHandoverTimeout = 3 * time.Second

func (d *downstream) markUnreportedPathLocked() {
	if !d.delivery.isUnreportedPath {
		d.delivery.isUnreportedPath = true
		d.track.lastFrames.unreportedPathCount++
		d.track.current.sendUnreportedPathLocked()
	}
}

// releaseUnreportedPathLocked follows the end of d's stream. A completed track stays open at its publisher until the last such call.
func (d *downstream) releaseUnreportedPathLocked() {
	if t := d.track; d.delivery.isUnreportedPath {
		if t.lastFrames.unreportedPathCount--; t.writer != nil && t.isFinished && len(t.downstreams) == 0 {
			t.startIdleTimerLocked()
		}
	}
}

// sendUnreportedPathLocked sends v1.MarkerUnreportedPath once, if it applies. u may be nil.
func (u *upstream) sendUnreportedPathLocked() {
	if u == nil || u.unmarkedStream == nil || u.track.lastFrames.unreportedPathCount == 0 {
		return
	}
	stream := u.unmarkedStream
	u.unmarkedStream = nil
	u.track.broadcast.forwarder.executor.submitTask(func() {
		_, _ = stream.Write(v1.AppendSubscribeUpdate(nil, v1.Options{MaxLatencyMilliseconds: v1.MarkerUnreportedPath})) // readResponses gets the reason of a failure.
	})
}

func (t *track) isHandingOverCompletionLocked() bool {
	return t.isComplete && !t.isRouteAbsent && t.lastFrames.unreportedPathCount > 0
}

// waitForCompletionHandover precedes the FIN with which an upstream of t acknowledges its delivery report.
func (t *track) waitForCompletionHandover() {
	for startTime := time.Now(); time.Since(startTime) < CompletionHandoverTimeout; time.Sleep(acknowledgementPollInterval) {
		t.broadcast.mutex.Lock()
		isPending := t.isHandingOverCompletionLocked()
		t.broadcast.mutex.Unlock()
		if !isPending {
			return
		}
	}
}

// IsHandingOverCompletion reports whether the completion of a track of name has yet to reach a relay without delivery reports.
func (f *Forwarder) IsHandingOverCompletion(name string) bool {
	f.mutex.Lock()
	b := f.broadcasts[name]
	f.mutex.Unlock()
	if b == nil {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.ContainsFunc(b.openTracks, (*track).isHandingOverCompletionLocked)
}
