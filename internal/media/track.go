package media

import (
	"container/heap"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// readersPerPause is the number of readers or queries for which reviews are 1 ms apart. A review visits
// all of them, so this bounds the share of CPU time that viewers take by joining and leaving.
const readersPerPause = 256

// track is a node's state for one Track. Records take a direct path through it. Every other input only changes
// the state and requests a review, which derives all queries, requests and results from that state.
type track struct {
	node      *Node
	key       Track
	deadline  timing.Time // Of the next review.
	pauseEnd  timing.Time // Input causes no review before this.
	hasInput  bool        // Since the last review.
	heapIndex int         // In Node.schedule, or -1 after the removal.

	viewers     []*Viewer
	replicas    []*replica
	queries     []*query
	revocations []*revocation
}

func (t *track) reviewState() {
	hadInput := t.hasInput
	t.hasInput = false
	t.deadline, t.pauseEnd = t.node.now+RetryInterval, t.node.now+time.Duration(len(t.queries)/readersPerPause)*time.Millisecond
	for _, r := range t.replicas {
		t.pauseEnd += time.Duration(len(r.readers)/readersPerPause) * time.Millisecond
	}
	heap.Fix(&t.node.schedule, t.heapIndex)
	for _, v := range t.viewers {
		v.reviewCursors()
	}
	for _, r := range t.replicas {
		r.reviewState()
	}
	t.replicas = slices.DeleteFunc(t.replicas, (*replica).releaseIfExpired)
	t.reviewRevocations()
	t.reviewQueries()
	if len(t.viewers)+len(t.replicas)+len(t.queries)+len(t.revocations) == 0 {
		t.node.removeTrack(t)
	} else if !hadInput && !t.hasInput && t.isSteady() {
		t.deadline = t.node.now + steadyReviewInterval
		heap.Fix(&t.node.schedule, t.heapIndex)
	}
}

// isSteady reports whether the track only retains one log, or forwards a live one
// without a backlog, so that a review has nothing to do but evict.
func (t *track) isSteady() bool {
	if len(t.queries) > 0 || len(t.replicas) != 1 || !t.node.isRelay() || slices.ContainsFunc(t.viewers, (*Viewer).isChangingLogs) {
		return false
	}
	r := t.replicas[0]
	if len(r.readers) == 0 && r.upstream == nil {
		return (r.offer == nil || r.offer.isAcknowledged) && t.node.now+steadyReviewInterval <= r.useTime+Retention
	}
	isFlowing := r.routeTime == t.node.now && t.node.now-r.arrivalTime < 2*RetryInterval
	return isFlowing && r.previous == nil && r.upstream != nil && len(r.upstream.requested) == 1 && !r.hasEnded()
}

func (v *Viewer) isChangingLogs() bool {
	return len(v.cursors) != 1 || v.cursors[0].state != cursorReading || !v.cursors[0].isFollowed
}

func (t *track) requestReview() {
	t.hasInput = true
	t.scheduleReview(max(t.node.now, t.pauseEnd))
}

func (t *track) scheduleReview(deadline timing.Time) {
	if deadline < t.deadline && t.heapIndex >= 0 {
		t.deadline = deadline
		heap.Fix(&t.node.schedule, t.heapIndex)
	}
}

// isDue reports whether deadline has been reached. If not, it schedules a review for then.
func (t *track) isDue(deadline timing.Time) bool {
	if deadline > t.node.now {
		t.scheduleReview(deadline)
	}
	return deadline <= t.node.now
}

func (t *track) findRoute(publication Publication) Route {
	for _, source := range slices.Backward(t.node.sources[t.key.Broadcast]) {
		if hasPublication(source.publications, publication) {
			return Route{Source: source}
		}
	}
	route := t.node.config.Router.FindNextHop(t.key.Broadcast, publication)
	if route.Session != nil && route.Session.isClosed {
		return Route{}
	}
	return route
}

func (t *track) findReplica(log LogID) *replica {
	for _, r := range t.replicas {
		if r.header.ID == log {
			return r
		}
	}
	return nil
}

// findNewestReplica returns the youngest log of publication, or nil.
func (t *track) findNewestReplica(publication Publication) (newest *replica) {
	for _, r := range t.replicas {
		if hasPublication(r.publications, publication) && (newest == nil || r.startTime >= newest.startTime) {
			newest = r
		}
	}
	return newest
}

// openReplica returns the replica of log, which it creates if necessary, and restarts its retention.
func (t *track) openReplica(log LogID) *replica {
	r := t.findReplica(log)
	if r == nil {
		r = newReplica(t, log)
		t.replicas = append(t.replicas, r)
	}
	r.useTime = t.node.now
	t.requestReview()
	return r
}

// trackHeap orders tracks by deadline. It implements heap.Interface.
type trackHeap []*track

func (h trackHeap) Len() int           { return len(h) }
func (h trackHeap) Less(a, b int) bool { return h[a].deadline < h[b].deadline }

func (h trackHeap) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].heapIndex, h[b].heapIndex = a, b
}

func (h *trackHeap) Push(element any) {
	t := element.(*track)
	t.heapIndex = len(*h)
	*h = append(*h, t)
}

func (h *trackHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = removeAt(*h, last.heapIndex)
	last.heapIndex = -1
	return last
}
