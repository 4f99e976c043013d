package mediasim

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
)

const maxViewerCount = 5

// viewer is one subscription of a client, with what the checker has seen of it.
type viewer struct {
	*client
	viewer       *media.Viewer // Nil before startTime and after the close.
	config       media.ViewerConfig
	startTime    timing.Time
	handlerDelay time.Duration // Per object.
	busyEnd      timing.Time
	isReady      bool // It takes events only after OnReady, so that a missing call is a hang.

	announced         media.Publication
	shownID           uint64
	latestShownID     uint64 // It outlasts the announcement.
	startCount        int    // Of the announcements that were no continuation.
	announcements     []announcement
	announcementCount int // Including those that handleCompletion removes.
	observations      map[media.LogID]*observation
	currentLog        media.LogID // That of the last EventStart, until its result.
	lastStartedLog    media.LogID
	hasReadCopy       bool // It has started a log that an adapter has written.
	// unresolved are the publishers of which it has reported that it knows no log.
	unresolved []*publisher
	call       *subscribeCall // Nil unless class.runsSubscribe.
}

// announcement is a period in which a viewer was told of a publication.
type announcement struct {
	*publication
	startTime, endTime timing.Time
}

func (v *viewer) startViewer() {
	v.world.traceEvent("%s subscribes with %+v", v.name, v.config.Preferences)
	v.wakeProcess()
	v.config.ID = uint64(slices.Index(v.world.viewers, v)) << 32
	v.config.Track, v.config.OnReady = track, func() {
		v.isReady = true
		v.wakeProcess()
	}
	v.viewer, v.observations = v.node.AddViewer(v.config), map[media.LogID]*observation{}
	if v.consumers = append(v.consumers, v.takeEvents); v.world.class.runsSubscribe {
		v.call = newSubscribeCall(v)
	}
}

func (v *viewer) closeViewer() {
	if v.viewer != nil {
		v.wakeProcess()
		v.viewer.Close()
		v.viewer = nil
	}
}

// handleCompletion ends the subscription, which owes nothing of later publishers. Another can follow.
func (v *viewer) handleCompletion(completed *publisher) {
	first := v.announcements[slices.IndexFunc(v.announcements, func(a announcement) bool { return a.publisher == completed })]
	v.announcements = slices.DeleteFunc(v.announcements, func(a announcement) bool {
		return a.publisher != completed && a.startTime > first.startTime
	})
	for _, o := range v.observations {
		o.outcome = o.lastOutcome // A later announcement may have started the log again.
	}
	v.checkFinalResults()
	v.replaceViewer()
}

// replaceViewer closes the viewer. Another can follow.
func (v *viewer) replaceViewer() {
	w := v.world
	if v.closeViewer(); len(w.viewers) < maxViewerCount {
		next := &viewer{client: v.client, config: v.config, handlerDelay: v.handlerDelay, startTime: w.now + w.drawDuration(time.Second)}
		w.viewers = append(w.viewers, next)
		w.runAt(next.startTime, next.startViewer)
	}
}

// updateAnnouncement follows the relay. Without a session, a client keeps its announcement for 2 s.
func (v *viewer) updateAnnouncement() {
	w, announced := v.world, v.announced
	if v.isConnected() {
		announced = w.routing.findAnnounced(v.relay)
	} else if v.connection != nil && w.now > v.connection.quietTime+2*time.Second {
		announced = media.Publication{}
	}
	if v.call.advanceClock(announced); v.viewer == nil || announced == v.announced {
		return
	}
	w.traceEvent("%s is announced %v", v.name, announced)
	if v.announced != (media.Publication{}) {
		v.announcements[len(v.announcements)-1].endTime = w.now
	}
	if !w.continuesPublication(announced, v.announced) {
		v.shownID, v.startCount = announced.ID, v.startCount+int(min(announced.ID, 1))
	}
	if v.announced = announced; announced != (media.Publication{}) {
		v.announcementCount, v.latestShownID = v.announcementCount+1, v.shownID
		v.announcements = append(v.announcements, announcement{w.findPublication(announced), w.now, timing.Infinity})
	}
	v.wakeProcess()
	v.viewer.SetAnnouncedAs(announced, v.shownID)
}

func (w *world) continuesPublication(next, previous media.Publication) bool {
	if !w.class.continuesMoves || next.ID == 0 || previous.ID == 0 {
		return false
	}
	mover := w.findPublication(next).publisher
	return mover == w.findPublication(previous).publisher && !mover.isForeign
}

func (v *viewer) takeEvents() {
	w := v.world
	for v.viewer != nil && v.isReady && v.busyEnd <= w.now {
		event, isFound := v.viewer.TakeEvent()
		if v.isReady = isFound; !isFound {
			return
		}
		if w.defect.editEvent == nil || w.defect.editEvent(&event) {
			v.checkEvent(event)
		}
		if v.call != nil {
			v.call.handleEvent(&event)
		} else if event.Kind == media.EventResult && event.Reason == media.EndCompleted && !event.PrecedesCompletion {
			v.handleCompletion(w.findPublication(event.Publication).publisher)
		}
		if event.Kind == media.EventObject && v.handlerDelay > 0 {
			v.busyEnd = w.now + v.handlerDelay
			w.runAt(v.busyEnd, v.wakeProcess)
		}
	}
}

// isBusy reports whether the viewer has yet to start, is announced a publication, or awaits a result.
func (v *viewer) isBusy() bool {
	if v.viewer == nil {
		return v.world.now <= v.startTime
	}
	statistics := v.node.GetStatistics()
	isWaiting := statistics.QueryCount+statistics.SubscriptionCount > 0 || v.currentLog != 0
	hasJustEnded := len(v.announcements) > 0 && v.world.now <= v.announcements[len(v.announcements)-1].endTime+media.RetryInterval
	return isWaiting || hasJustEnded || v.call.owesError() || v.announced == (media.Publication{}) && !v.viewer.IsIdle()
}
