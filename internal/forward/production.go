package forward

import (
	"time"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// production is one call of a Producer. One publication can have several in succession,
// and one production continues under a new publication when its publisher changes relays.
type production struct {
	id uint64 // 0 if the source states none.
	// firstSequence is above the groups of earlier productions. A relay is told 0 unless the origin retains one.
	firstSequence uint64
	// statementTime is when the source stated firstSequence.
	statementTime time.Time
	// requestedSequence is the first group that the publisher sends to this origin.
	requestedSequence uint64
	// unusedBelow is the origin's firstSequence for the first production of a publication, which has no earlier group to lose. Otherwise it is 0.
	unusedBelow uint64
	// retainedEndSequence, if not 0, is the end of a production that the origin had finished before the request.
	retainedEndSequence uint64
	resentStartGroup    uint64 // See v1.ReportResentProduction.
	resendTime          time.Time
}

// productionNumberBits are the low bits of a production's ID. The others identify the publisher.
const productionNumberBits = 20

// newProduction continues the sequences of an interrupted production, because a subscriber that is told no production takes a gap for a loss.
func (f *Forwarder) newProduction(t *track) production {
	if end, isFound := f.productionEnds.takeEnd(t); isFound {
		return production{id: end.deriveNextID(end.nextSequence), firstSequence: end.nextSequence}
	}
	number := f.productionCount.Add(1) % (1 << productionNumberBits)
	return production{id: (1+uint64(f.publisherID))<<productionNumberBits | number, firstSequence: f.nextSequence.Load()}
}

// isReplayable reports whether the publisher may have the groups from the start group option startGroup that its origin lacks.
func (p *production) isReplayable(startGroup uint64) bool {
	return p.id != 0 && p.firstSequence < startGroup && startGroup <= p.requestedSequence
}

// isReplayOfEndedProduction reports whether d is a replay request that a publisher cannot serve from t, which may be nil.
func (d *downstream) isReplayOfEndedProduction(route Route, t *track) bool {
	startGroup := d.options.StartGroup
	return route.Producer != nil && d.delivery.isReported && startGroup > 0 && (t == nil || startGroup <= t.production.firstSequence)
}

// abandonReplayLocked returns to the previous subscription after a request for earlier groups has failed.
func (t *track) abandonReplayLocked() {
	t.current.releaseSubscription()
	t.current, t.previous = t.previous, nil
	t.acceptDownstreamsLocked()
	t.reviewEndLocked()
}

// applyProductionLocked applies the message that follows SUBSCRIBE_OK, which is the zero value if there is none.
func (t *track) applyProductionLocked(message v1.SubscribeDrop) {
	switch p := &t.production; message.ErrorCode {
	case v1.ReportRetainedProduction:
		p.id, p.retainedEndSequence = message.LastGroup&v1.MaxPortableID, message.FirstGroup
	case v1.ReportResentProduction:
		p.id = message.LastGroup & v1.MaxPortableID
		p.recordResend(min(message.FirstGroup, v1.MaxPortableID))
	case v1.ReportProduction:
		p.id, p.firstSequence, p.statementTime = message.LastGroup&v1.MaxPortableID, min(message.FirstGroup, v1.MaxPortableID), time.Now()
	}
}

// recordFirstProductionLocked follows the first SUBSCRIBE_OK of the publisher's session. Behind an earlier
// release, a viewer cannot tell a move from another publisher's start, and requests groups from before that start.
func (t *track) recordFirstProductionLocked(publisher *Session) {
	publisher.mutex.Lock()
	defer publisher.mutex.Unlock()
	if t.key.publicationID > publisher.maxEndedPublicationID {
		t.production.unusedBelow = t.production.firstSequence
	}
}

// recordTrackEnd follows the end of a track that s has served. s may be nil.
func (s *Session) recordTrackEnd(publicationID uint64) {
	if s != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.maxEndedPublicationID = max(s.maxEndedPublicationID, publicationID)
	}
}

func (d *downstream) describeProductionLocked() v1.SubscribeDrop {
	t := d.track
	if p := &t.production; t.isRetainedProductionLocked() {
		endSequence := min(max(p.retainedEndSequence, t.cache.getEndSequence()), v1.MaxVarint)
		return v1.SubscribeDrop{FirstGroup: endSequence, LastGroup: p.id, ErrorCode: v1.ReportRetainedProduction}
	}
	if d.delivery.isResent {
		return v1.SubscribeDrop{FirstGroup: t.production.resentStartGroup, LastGroup: t.production.id, ErrorCode: v1.ReportResentProduction}
	}
	return v1.SubscribeDrop{FirstGroup: t.getEarlierProductionEndLocked(), LastGroup: t.production.id, ErrorCode: v1.ReportProduction}
}

// getEarlierProductionEndLocked returns the sequence below which a subscriber resumes an earlier production, or 0.
func (t *track) getEarlierProductionEndLocked() uint64 {
	switch {
	case t.writer != nil:
	case t.isAtOrigin():
		if retained := t.broadcast.retainedTracks[t.key]; len(retained) == 0 || retained[0] == t {
			return 0
		}
	case time.Since(t.production.statementTime) > cacheDuration:
		return 0
	}
	return t.production.firstSequence
}

// selectProductionLocked returns the key of the track for the start group option startGroup. A relay that is
// not the origin fetches an earlier production into a track of its own, because one cache would join the two.
func (b *broadcast) selectProductionLocked(key trackKey, startGroup uint64) trackKey {
	for t := b.tracks[key]; t != nil && !t.isAtOrigin() && t.writer == nil && startGroup > 0; t = b.tracks[key] {
		endSequence := t.getEarlierProductionEndLocked()
		if startGroup > endSequence || key.endSequence != 0 && endSequence >= key.endSequence {
			break
		}
		key.endSequence = endSequence
	}
	return key
}

// minOutageDuration is below the silence after which a relay gives up a publisher or a link.
const minOutageDuration = time.Second

// Position is where a Subscription has stopped in a production. The zero value is unknown.
type Position struct {
	publicationID, productionID uint64
	startGroup                  uint64 // The start group option of the first group that the handler has not had entirely.
	// resumeGroup is startGroup, or the group before it if startGroup has not begun. A relay finds a completed production by it.
	resumeGroup uint64
	// interruptedGroup is the start group option of the subscription's first group in lastFrames.interruptedGroups, or 0.
	interruptedGroup uint64
	isUnstated       bool // The relay is another implementation, which states no start group and no departure of a publisher.
	isResent         bool // See Frame.IsResent.
	// wasSilent is set if no data arrived for minOutageDuration before the end, which may then be an outage instead of a departure.
	wasSilent bool
	endTime   time.Time
	end       productionEnd // It is unknown if the handler has not had all frames that arrived.
	// HasPublisherLeft is set by the caller if the relay has announced the departure of the publisher.
	HasPublisherLeft bool
}

// HasSameProduction reports whether both positions are known to be in one production.
func (p Position) HasSameProduction(other Position) bool {
	return p.productionID != 0 && p.productionID == other.productionID || p.isResent && other.productionID == 0
}

// IsLaterProduction reports whether p is in another production of the publisher of earlier.
func (p Position) IsLaterProduction(earlier Position) bool {
	return p.HasSamePublisher(earlier) && p.productionID != earlier.productionID
}

// IsContinuedBy reports whether the production of p has ended at p, and start is the first group of the track's next one.
func (p Position) IsContinuedBy(start Position) bool {
	return p.end.productionID != 0 && p.end.deriveNextID(start.startGroup-1) == start.productionID
}

// HasSamePublisher reports whether both positions are in known productions of one publisher.
func (p Position) HasSamePublisher(other Position) bool {
	return p.productionID != 0 && p.productionID>>productionNumberBits == other.productionID>>productionNumberBits
}

// GetProductionID returns 0 unless the relay has stated the production.
func (p Position) GetProductionID() uint64 { return p.productionID }

// GetPublicationID returns the ID of the publication that the subscription followed.
func (p Position) GetPublicationID() uint64 { return p.publicationID }

// MayPrecedeGap reports whether the subscription that began at start may have skipped
// groups after p, unless both are in one production. A relay without delivery reports passes on no production.
func (p Position) MayPrecedeGap(start Position) bool {
	isComparable := p.publicationID == start.publicationID || (!start.isUnstated || p.wasSilent) && min(p.productionID, start.productionID) == 0
	return isComparable && p.MayPrecedeMissedFrames(start)
}

// MayPrecedeMissedFrames reports whether frames may lie between p and start, given that both are of one publisher.
func (p Position) MayPrecedeMissedFrames(start Position) bool {
	skipsInterruptedGroup := 0 < p.interruptedGroup && p.interruptedGroup < start.startGroup
	return !p.HasPublisherLeft && (p.precedesGroup(start.startGroup) || skipsInterruptedGroup) && !p.IsContinuedBy(start)
}

func (p Position) precedesGroup(startGroup uint64) bool {
	return 0 < p.startGroup && p.startGroup < startGroup
}

// mayPrecedeMove reports whether the publisher of p may have moved to publicationID. A standby has a lower ID.
func (p Position) mayPrecedeMove(publicationID uint64) bool {
	return p.publicationID < publicationID && time.Since(p.endTime) < cacheDuration
}

// GetStart returns where the subscription began: at the lowest group that has arrived, or else at the one that the
// relay has stated. It is valid from the first call of OnFrame or OnEnd on, and falls if a group was overtaken.
func (s *Subscription) GetStart() (start Position, hasStarted bool) {
	s.track.broadcast.mutex.Lock()
	defer s.track.broadcast.mutex.Unlock()
	return s.start, s.start.startGroup != 0
}

func (s *Subscription) recordStartLocked(startGroup uint64) {
	if t := s.track; s.start.startGroup == 0 || startGroup < s.start.startGroup {
		s.start = Position{
			publicationID: t.key.publicationID, productionID: t.production.id, startGroup: startGroup,
			isUnstated: t.cache.startGroup == 0, isResent: t.production.resentStartGroup != 0,
		}
	}
}

// GetPosition returns the argument for ContinueProduction of the next subscription. It is valid from OnEnd on.
func (s *Subscription) GetPosition() Position {
	s.track.broadcast.mutex.Lock()
	defer s.track.broadcast.mutex.Unlock()
	return s.position
}

// recordPositionLocked precedes the release of the cache.
func (s *Subscription) recordPositionLocked() {
	t := s.track
	s.isComplete.Store(t.isComplete)
	switch {
	case s.start.startGroup != 0 || t.lastFrames.acceptedSession == nil:
	case t.isComplete && t.production.id == 0: // No group shows that it has continued an earlier subscription.
		s.recordStartLocked(v1.MaxVarint)
	default:
		s.recordStartLocked(t.cache.startGroup)
	}
	// The first release states group 0 if it has no group yet. After a move, that would cover the groups of earlier subscriptions.
	if c := &t.cache; t.production.id == 0 && c.startGroup == startAtOldestGroup && len(c.groups) > 0 && s.position.startGroup > 0 {
		c.startGroup = min(s.position.startGroup, c.groups[0].sequence+1)
	}
	resumeGroup := t.cache.getResumeOption()
	s.position = Position{
		publicationID: t.key.publicationID, productionID: t.production.id, startGroup: resumeGroup, resumeGroup: resumeGroup,
		isUnstated: t.cache.startGroup == 0, wasSilent: t.endTime.Sub(t.cache.lastWriteTime) >= minOutageDuration, endTime: time.Now(),
	}
	if groups := t.lastFrames.interruptedGroups; !groups.isEmpty() && s.start.startGroup <= groups.end {
		s.position.interruptedGroup = max(groups.first+1, s.start.startGroup)
	}
	if g := t.cache.findGroup(resumeGroup - 1); g != nil {
		s.position.end = productionEnd{productionID: t.production.id, endSequence: resumeGroup, lastGroupBytes: uint64(g.endOffset)}
		if g.state == groupComplete {
			s.position.startGroup++
		}
	} else if len(t.cache.groups) == 0 {
		s.position.end = productionEnd{productionID: t.production.id}
	}
}

// rewindPositionLocked moves the position before the frames that Close discards.
func (s *Subscription) rewindPositionLocked() {
	if len(s.pendingGroups) > 0 || !s.backlogTime.IsZero() {
		s.position.end = productionEnd{}
	}
	if len(s.pendingGroups) > 0 {
		s.position.startGroup = min(s.position.startGroup, s.pendingGroups[0].sequence+1)
	}
	if !s.backlogTime.IsZero() {
		s.position.startGroup = min(s.position.startGroup, s.backlogSequence+1)
	}
}

// ContinueProduction makes s also fetch the groups from previous on, if it follows the same production or may do so after a move.
// One of standbys replaces previous if s follows its production. It reports false if s has ended without the groups.
func (s *Subscription) ContinueProduction(previous Position, standbys ...Position) bool {
	t := s.track
	t.broadcast.mutex.Lock()
	defer t.broadcast.mutex.Unlock()
	s.standbyPositions = standbys
	if t.isClosed && t.lastFrames.acceptedSession != nil {
		return !s.selectPositionLocked(previous).precedesStartLocked(t, s.start.startGroup)
	}
	s.position = previous
	s.requestMissedGroupsLocked()
	return true
}

func (s *Subscription) selectPositionLocked(previous Position) Position {
	for _, standby := range s.standbyPositions {
		if standby.productionID == s.track.production.id {
			previous = standby
			break
		}
	}
	// An origin completes the group that its publisher leaves open, but a production that has moved continues it.
	if previous.HasPublisherLeft && previous.productionID != 0 && previous.productionID == s.track.production.id {
		previous.startGroup = min(previous.startGroup, previous.resumeGroup)
	}
	return previous
}

func (p Position) precedesStartLocked(t *track, startGroup uint64) bool {
	current := Position{productionID: t.production.id, isResent: t.production.resentStartGroup != 0}
	return current.HasSameProduction(p) && p.precedesGroup(startGroup)
}

// mayContinueUnknownProductionLocked reports whether t may be the production of p after a move, although an
// earlier release has dropped its ID. The first release announces its own drain as the departure of the publisher.
func (p Position) mayContinueUnknownProductionLocked(t *track) bool {
	isUnknown := max(p.productionID, t.production.id) == 0 || min(p.productionID, t.production.id) == 0 && !p.HasPublisherLeft
	return isUnknown && p.mayPrecedeMove(t.key.publicationID)
}

func (s *Subscription) requestMissedGroupsLocked() {
	s.position = s.selectPositionLocked(s.position)
	t, previous := s.track, s.position
	isSameProduction := previous.precedesStartLocked(t, t.cache.startGroup)
	mayBeSameProduction := previous.precedesGroup(t.cache.startGroup) && previous.mayContinueUnknownProductionLocked(t)
	switch {
	case !isSameProduction && !mayBeSameProduction:
	case t.cache.needsBackfill(previous.startGroup):
		if !isSameProduction && previous.HasPublisherLeft {
			s.optionalGroups = groupRange{previous.startGroup - 1, t.cache.startGroup - 1}
		}
		t.requestBackfillLocked(previous.startGroup)
		t.watchBackfillLocked(t.current)
	case isSameProduction && t.cache.evictedBelow > 0:
		t.recordLossLocked(groupRange{previous.startGroup - 1, t.cache.startGroup - 1})
	}
}

// watchBackfillLocked returns to the previous upstream, which may have ended meanwhile, if the relay does not answer u within stallTimeout.
func (t *track) watchBackfillLocked(u *upstream) {
	t.broadcast.runAfter(stallTimeout, func() {
		if u != nil && u == t.current && !u.isAcceptedLocked() && !t.isFinished && !t.previous.hasFailedLocked() {
			t.recordUnansweredBackfillLocked()
			t.abandonReplayLocked()
		}
	})
}

// recordUnansweredBackfillLocked applies if the previous upstream has finished the track while earlier groups were being requested.
func (t *track) recordUnansweredBackfillLocked() {
	if c := &t.cache; t.previous != nil && !t.current.isAcceptedLocked() && len(c.groups) > 0 &&
		t.key.subscription.position.precedesStartLocked(t, c.groups[0].sequence+1) && c.evictedBelow == 0 {
		t.recordLossLocked(groupRange{0, c.groups[0].sequence})
	}
}
