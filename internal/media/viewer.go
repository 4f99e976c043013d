package media

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// maxHistoryCount is the number of logs whose progress a viewer remembers.
const maxHistoryCount = 64

// ViewerConfig configures a Viewer.
type ViewerConfig struct {
	Track       Track
	Preferences Preferences
	// ID tells the viewer's notices of takeovers from those of others. It must be random if the viewer follows takeovers.
	ID uint64
	// Start, if HasStart is set, is the first position in the first log, and the lowest in the later ones of a Go publisher.
	// Otherwise the viewer starts at the first group of a log that is younger than itself, and at the newest group of an older one.
	Start    Position
	HasStart bool
	// IncludesJoinDelay also starts at the first group of a log that began up to maxJoinDelay before the viewer. It is for
	// a relay whose own viewers may have called before that, and cannot learn the log's age. After a longer wait they ask for earlier groups.
	IncludesJoinDelay bool
	// AcceptsPartialStart starts no earlier than where an adapter has joined a log.
	AcceptsPartialStart bool
	// ReplaysOpenGroups passes each open group again from its start, with IsRepeated, when a log continues
	// under a new Event.ShownID. If another log came between, that includes the newest group even if it is complete.
	ReplaysOpenGroups bool
	// OutlastsAnnouncement keeps reading a log while nothing is announced, for as long as its writer answers.
	// The publisher may have moved to a publication that ends before it is announced. It also passes
	// the last objects of a replaced log if they arrive after a successor has begun, and what was written before a late answer.
	OutlastsAnnouncement bool
	// KeepsOrderedLogs makes Preferences.MaxLatency 0 for each log with TrackProperties.IsOrdered.
	KeepsOrderedLogs bool
	// OnReady is called when TakeEvent may have a result after it had none.
	OnReady func()
}

// Viewer follows one track. It has a cursor for each log that an announcement has selected, up to the first that is completed.
type Viewer struct {
	track             *track
	config            ViewerConfig
	startTime         timing.Time
	end               Position
	announced         Publication
	shownID           uint64
	cursors           []*cursor   // In the order of their announcements, until their last event is taken.
	history           []*progress // The latest last.
	announcementCount int
	noticeCount       uint64
	unansweredWait    unansweredWait
	readyTime         timing.Time // Node.getTimelyTime when isReady was last set.
	isReady           bool        // OnReady has been called, and TakeEvent has not failed since.
	isFinished        bool        // It is closed, or has had a completed log.
	isSending         bool        // See SetSending.

	// Most viewers read one log. Its state is in the viewer's own allocation, because a frame misses the cache and the TLB for each.
	initialCursors  [1]*cursor
	initialCursor   cursor
	initialProgress progress
}

// AddViewer adds a viewer, which waits for SetAnnounced. It ignores logs that have ended before this call, unless config.HasStart is set.
func (n *Node) AddViewer(config ViewerConfig) *Viewer {
	config.Start = limitBound(config.Start)
	v := &Viewer{track: n.openTrack(config.Track), config: config, startTime: n.now, end: Infinity}
	v.unansweredWait.dueTime = n.now
	v.track.viewers, v.cursors = append(v.track.viewers, v), v.initialCursors[:0]
	return v
}

// SetAnnounced sets the publication to follow, or none. The log of the previous one is finished up to its end or its present head.
func (v *Viewer) SetAnnounced(publication Publication) { v.SetAnnouncedAs(publication, publication.ID) }

// SetAnnouncedAs is SetAnnounced for a publication that subscribers know as shownID. If the previous
// one had the same shownID, its publisher has moved, and no object is passed again.
func (v *Viewer) SetAnnouncedAs(publication Publication, shownID uint64) {
	if publication == v.announced || v.isFinished {
		return
	}
	for _, c := range v.cursors {
		c.stopFollowing()
	}
	v.track.requestReview()
	isContinuation := shownID == v.shownID
	if v.announced, v.shownID = publication, shownID; publication == (Publication{}) {
		return
	}
	if !isContinuation {
		v.announcementCount++
		for _, c := range v.cursors {
			c.handleTakeover(publication)
		}
	}
	c := v.insertCursor(len(v.cursors), v.announcementCount, shownID, Query{Publication: publication})
	c.dueTime = v.takeDueTime(publication)
	if previous := c.findContinuedProgress(); previous != nil {
		c.question.Log, c.question.ResumeGroup = previous.header.ID, previous.tail.endGroup
		c.question.ResumeDigest = v.track.node.ComputeResumeDigest(v.track.key, c.question.Log, c.question.ResumeGroup)
	}
}

// insertCursor starts to look for a log of question.Publication.
func (v *Viewer) insertCursor(index, announcementNumber int, shownID uint64, question Query) *cursor {
	question.Kind, question.Priority = QueryCurrent, v.config.Preferences.Priority
	if v.hasExplicitStart() {
		question.ResumeGroup = v.config.Start.Group + 1
	}
	now := v.track.node.now
	c := &v.initialCursor
	if c.viewer != nil {
		c = new(cursor)
	}
	*c = cursor{viewer: v, question: question, shownID: shownID, isFollowed: true, startTime: now, dueTime: now, retryTime: now, blockedTime: timing.Infinity}
	c.owner, c.publication, c.preferences, c.waiter.onReply = c, question.Publication, v.config.Preferences, c.handleReply
	c.firstAnnouncementNumber, c.announcementNumber = announcementNumber, announcementNumber
	v.cursors = slices.Insert(v.cursors, index, c)
	v.track.requestReview()
	return c
}

// SetPreferences replaces ViewerConfig.Preferences.
func (v *Viewer) SetPreferences(preferences Preferences) {
	v.config.Preferences = preferences
	for _, c := range v.cursors {
		c.applyPreferences()
	}
	v.track.requestReview()
}

// SetEnd limits the viewer to the positions before end. The default is Infinity. It can be moved until the result.
func (v *Viewer) SetEnd(end Position) {
	if end != Infinity {
		end = limitBound(end)
	}
	v.end = end
	for _, c := range v.cursors {
		if c.state == cursorReading && (!c.hasHead || end.IsBefore(c.limit)) {
			c.setLimit(end)
		}
	}
	v.track.requestReview()
}

// TakeEvent returns the next event. Call it only when the consumer can accept an object. It does not allocate for an object.
func (v *Viewer) TakeEvent() (event Event, isFound bool) {
	for index := 0; index < len(v.cursors); index++ {
		c := v.cursors[index]
		if event, isFound = c.takeEvent(); isFound {
			return event, true
		}
		if c.state == cursorSettled && (index == 0 || c.isFinalFailure()) { // Other results keep the order of the logs.
			v.cursors, c.outcome.OvertakesResults, index = removeAt(v.cursors, index), index > 0, -1
			if c.outcome.PrecedesCompletion = c.precedesCompletion; c.outcome.Kind != 0 {
				return c.outcome, true
			}
		} else if c.isBlocking() {
			break
		}
	}
	v.isReady = false
	return Event{}, false
}

// IsIdle reports whether no event can follow before the next SetAnnounced.
func (v *Viewer) IsIdle() bool { return len(v.cursors) == 0 }

// Close removes the viewer.
func (v *Viewer) Close() { v.removeViewer(departure{lingerEnd: v.track.node.now}) }

// CloseInterrupted is Close for a consumer that may resume elsewhere, so the writer continues for Retention.
func (v *Viewer) CloseInterrupted() { v.removeViewer(v.track.node.makeInterruption()) }

func (v *Viewer) removeViewer(cause departure) {
	for _, c := range v.cursors {
		c.waiter.stopWaiting()
		c.detachFromReplica(cause)
	}
	v.cursors, v.isFinished = nil, true
	v.track.viewers = removeElement(v.track.viewers, v)
	v.track.requestReview()
}

func (v *Viewer) notifyReady() {
	if !v.isReady {
		v.isReady, v.readyTime = true, v.track.node.getTimelyTime()
		callIfSet(v.config.OnReady)
	}
}

func (v *Viewer) reviewCursors() {
	for index := 0; index < len(v.cursors); index++ { //nolint:intrange // A review can insert a cursor.
		switch c := v.cursors[index]; c.state {
		case cursorResolving:
			c.reviewResolution()
		case cursorReading:
			c.renewIgnoredNotice(v.cursors[index+1:])
			c.reviewReading()
		}
	}
	for index, c := range v.cursors {
		if index > 0 && c.state == cursorReading {
			c.progressTime = max(c.progressTime, v.cursors[0].progressTime) // It must not expire while it waits for its turn.
			if c.splicedLog != 0 {
				c.limitSplicedLogs(v.cursors[:index])
			}
			v.limitDelay(c, v.cursors[:index])
		}
	}
}

func (v *Viewer) findProgress(log LogID) *progress {
	for _, p := range v.history {
		if p.header.ID == log {
			return p
		}
	}
	return nil
}

// addProgress chooses where the viewer starts in a log that is new to it.
func (v *Viewer) addProgress(r *replica, resumeGroup uint64) *progress {
	start, first := r.head.GetGroupStart(), Position{Group: r.header.FirstGroup}
	switch {
	case v.hasExplicitStart():
		if start = v.config.Start; r.header.IsPartial && !v.config.AcceptsPartialStart {
			first = start
		}
	case resumeGroup > 0 && (r.header.IsUnverified || v.history[len(v.history)-1].header.IsUnverified):
		start = getEarlier(start, Position{Group: resumeGroup - 1})
	case r.startTime >= v.startTime, v.config.IncludesJoinDelay && r.startTime >= v.startTime-maxJoinDelay:
		start = Position{}
	}
	if v.config.HasStart && len(v.history) > 0 && r.header.HasConsecutiveGroups && hasPublication(r.publications, v.history[0].lastPublication) {
		start = getLater(start, v.config.Start) // The publisher continues its numbers in each log.
	}
	p := &v.initialProgress
	if len(v.history) > 0 {
		p = new(progress)
	}
	p.header, p.limit, p.passed = r.header, getLater(start, first), p.initialPassed[:0]
	p.start, p.hasAssumption = p.limit, r.header.IsPartial && start.IsBefore(first)
	if p.hasAssumption && v.needsEarlierGroups(r) {
		p.start, p.limit, p.optionalEnd = start, start, first
	}
	if len(v.history) == maxHistoryCount {
		v.history = removeAt(v.history, max(slices.IndexFunc(v.history, (*progress).hasFinalEnd), 0))
	}
	v.history = append(v.history, p)
	return p
}

func (v *Viewer) hasExplicitStart() bool { return v.config.HasStart && len(v.history) == 0 }

// hasPassedElsewhere reports whether another log has had position, while it or current is unverified, or has the same publisher.
// A Go publisher reuses no group number, but a relay of 7e914c8 can pass the groups of its next log as those of the previous one.
func (v *Viewer) hasPassedElsewhere(current *progress, position Position) bool {
	return len(v.history) > 1 && slices.ContainsFunc(v.history, func(p *progress) bool {
		mayShareObjects := p.header.IsUnverified || current.header.IsUnverified || haveSamePublisher(p.header.ID, current.header.ID)
		return p != current && mayShareObjects && p.passed.Contains(position)
	})
}
