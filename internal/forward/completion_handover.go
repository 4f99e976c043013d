package forward

import (
	"slices"
	"time"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// A relay without delivery reports ignores a FIN that follows the end of its broadcast. A subscription that leads to
// such a relay is an unreported path, and each relay on it tells its source so. A closing publisher then delays that end.

// CompletionHandoverTimeout is the time that a completion gets to cross an unreported path, which acknowledges nothing.
const CompletionHandoverTimeout = 3 * time.Second

func (d *downstream) markUnreportedPathLocked() {
	d.track.lastFrames.hasUnreportedPath = true
	d.track.current.sendUnreportedPathLocked()
}

// sendUnreportedPathLocked sends v1.MarkerUnreportedPath once, if it applies. u may be nil.
func (u *upstream) sendUnreportedPathLocked() {
	if u == nil || u.unmarkedStream == nil || !u.track.lastFrames.hasUnreportedPath {
		return
	}
	stream := u.unmarkedStream
	u.unmarkedStream = nil
	u.track.broadcast.forwarder.executor.submitTask(func() {
		_, _ = stream.Write(v1.AppendSubscribeUpdate(nil, v1.Options{MaxLatencyMilliseconds: v1.MarkerUnreportedPath})) // readResponses gets the reason of a failure.
	})
}

func (t *track) isHandingOverCompletionLocked() bool {
	return t.isComplete && !t.isRouteAbsent && t.lastFrames.hasUnreportedPath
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
