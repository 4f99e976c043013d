package media

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// DefaultMaxLogBytes is the default of Config.MaxLogBytes.
const DefaultMaxLogBytes = 32 << 20

// maxReviewCount limits the tracks that one call of Run reviews.
const maxReviewCount = 256

// Route is the next hop towards a publication. At most one field is set. The zero value means that there is none now.
type Route struct {
	Session *Session
	Source  *Source
	// HasEnded means that the publication entered the mesh at this process, and that its publisher has closed the
	// session deliberately. It then has no log that this node has not heard of.
	HasEnded bool
}

// Router is all that a Node knows of routing.
type Router interface {
	// FindNextHop returns the route of a publication, or else the next hop towards its origin, also after it has ended
	// or if it is unknown here. A client returns its current session. A Source that has the publication takes precedence.
	FindNextHop(broadcast string, publication Publication) Route
	// ListPublications returns the publications of a name that are live or have ended within Retention. A client returns nil.
	// The result is only read until the next call. It may be incomplete, as after a restart: see SessionConfig.IsSearchable.
	ListPublications(broadcast string) []Publication
}

// Config configures a Node.
type Config struct {
	Router      Router
	RelayID     uint64 // 0 for a client.
	MaxBytes    int    // The limit of all cached records, or 0 for none.
	MaxLogBytes int    // The limit of one log's cached records, or 0 for DefaultMaxLogBytes. It is at least twice its largest.
	// ForwardsMaxLatency lets upstream nodes skip groups for this node's viewers. A client sets it. A relay fills its cache instead.
	ForwardsMaxLatency bool
	// OnBroadcastUse, if not nil, is called when the node gets its first state for a name's tracks, and when it drops the last.
	// HandleRouteChange is only needed between the two.
	OnBroadcastUse func(broadcast string, isUsed bool)
	// GetTenant, if not nil, returns the owner of a name. MaxBytes evicts from the tenant that has the most bytes.
	GetTenant func(broadcast string) string
	// OnLoss, if not nil, is called when this node is the first to find that requested ranges cannot be delivered.
	OnLoss func(track Track, log LogID, ranges RangeSet)
	// OnEviction, if not nil, is called with the payload of each object that leaves the cache of a log in use.
	OnEviction func(payload []byte)
}

// Statistics are a Node's gauges and counters.
type Statistics struct {
	TrackCount, LogCount, QueryCount int
	SubscriptionCount                int // Of sessions and viewers.
	UpstreamCount                    int // The node's own subscriptions.
	CachedBytes                      int
	StateBytes                       int // Of the ranges and the properties of logs, as of their last reviews.
	// SharedLogCount and SharedBytes are the parts of LogCount and CachedBytes from sessions with SessionConfig.SharesPayloads.
	SharedLogCount, SharedBytes int
	EvictedBytes                uint64 // Because of a memory limit.
	SkippedGroupCount           uint64
}

// Node is the cache and the forwarding state of one relay or client.
type Node struct {
	config     Config
	now        timing.Time
	lateness   time.Duration // The sum of the intervals in which the process did not run although work was due.
	statistics Statistics
	isDraining bool
	// pinnedBytes are those of the acknowledged logs that are still being read. Their publishers may have exited.
	pinnedBytes int
	// sparedBytes are what enforceMemoryLimit could not evict. They do not count against Config.MaxBytes before sparedUntil.
	sparedBytes int
	sparedUntil timing.Time

	tracks          map[Track]*track
	broadcastTracks map[string][]*track
	schedule        trackHeap

	queries      map[QueryID]*query
	queriesByKey map[Query][]*query // By Query.getKey, oldest first.
	lastQueryID  QueryID
	memberCount  int // Of all merged notices.

	sources       map[string][]*Source
	closedSources []*Source // In the order of their expiry.

	searchableSessions []*Session
}

// NewNode returns a node without state.
func NewNode(config Config, now timing.Time) *Node {
	config.MaxLogBytes = cmp.Or(config.MaxLogBytes, DefaultMaxLogBytes)
	return &Node{
		config:          config,
		now:             now,
		tracks:          map[Track]*track{},
		broadcastTracks: map[string][]*track{},
		queries:         map[QueryID]*query{},
		queriesByKey:    map[Query][]*query{},
		sources:         map[string][]*Source{},
	}
}

// Advance sets the time of the following calls.
func (n *Node) Advance(now timing.Time) {
	if now-n.now > congestionDelay && now-congestionDelay > n.GetDeadline() {
		n.lateness += now - n.now
	}
	n.now = max(n.now, now)
}

// getTimelyTime returns a clock that stands still while the process is paused or starved, which is no subscriber's delay.
func (n *Node) getTimelyTime() timing.Time { return n.now - n.lateness }

// Run does the work that input and timers have made due, or a part of it if there is much. The rest stays due.
func (n *Node) Run() {
	n.enforceMemoryLimit()
	for count := 0; count < maxReviewCount && len(n.schedule) > 0 && n.schedule[0].deadline <= n.now; count++ {
		n.schedule[0].reviewState()
	}
	n.removeExpiredSources()
}

// GetDeadline returns when Run is due, or timing.Infinity. Any other call, including a Take method, can make it due at once.
func (n *Node) GetDeadline() timing.Time {
	deadline := timing.Infinity
	if len(n.schedule) > 0 {
		deadline = n.schedule[0].deadline
	}
	if len(n.closedSources) > 0 {
		deadline = min(deadline, n.closedSources[0].expiryTime)
	}
	return deadline
}

// HandleRouteChange says that the Router may have new results for a name.
func (n *Node) HandleRouteChange(broadcast string) {
	for _, t := range n.broadcastTracks[broadcast] {
		t.requestReview()
	}
}

// HandleAllRoutesChange says that the Router may have new results for any name.
func (n *Node) HandleAllRoutesChange() {
	for _, t := range n.schedule {
		t.deadline = min(t.deadline, n.now) // This preserves the order of the heap.
	}
}

// HasTrack reports whether the node has any state for track.
func (n *Node) HasTrack(track Track) bool { return n.tracks[track] != nil }

// CountLogs returns the number of logs of track for which the node has state.
func (n *Node) CountLogs(track Track) int {
	if t := n.tracks[track]; t != nil {
		return len(t.replicas)
	}
	return 0
}

// InspectLog reports whether the node has state for log, and whether that includes its description.
func (n *Node) InspectLog(track Track, log LogID) (hasState, isDescribed bool) {
	r := n.findReplica(track, log)
	return r != nil, r != nil && r.publications != nil
}

// HasOnlyCopy reports whether the node is the origin of a log that ended within Retention, or that is still being read.
func (n *Node) HasOnlyCopy() bool {
	return slices.ContainsFunc(n.schedule, func(t *track) bool { return slices.ContainsFunc(t.replicas, (*replica).isOnlyCopy) })
}

// SetDraining says that the process exits soon. As an origin, it then acknowledges a log only after its subscribers have had it.
func (n *Node) SetDraining() { n.isDraining = true }

// SetMaxBytes replaces Config.MaxBytes.
func (n *Node) SetMaxBytes(maxBytes int) {
	n.config.MaxBytes = maxBytes
	n.enforceMemoryLimit()
}

// GetStatistics returns the current statistics.
func (n *Node) GetStatistics() Statistics {
	n.statistics.TrackCount, n.statistics.QueryCount = len(n.tracks), len(n.queries)
	return n.statistics
}

// isRelay reports whether the node forwards for its sessions. A client serves them only the logs that it writes.
func (n *Node) isRelay() bool { return n.config.RelayID != 0 }

// openTrack returns the state of a track, which it creates if necessary. A review of the track is then due.
func (n *Node) openTrack(key Track) *track {
	t := n.tracks[key]
	if t == nil {
		t = &track{node: n, key: key, deadline: n.now}
		n.tracks[key] = t
		heap.Push(&n.schedule, t)
		n.broadcastTracks[key.Broadcast] = append(n.broadcastTracks[key.Broadcast], t)
		if len(n.broadcastTracks[key.Broadcast]) == 1 && n.config.OnBroadcastUse != nil {
			n.config.OnBroadcastUse(key.Broadcast, true)
		}
	}
	t.requestReview()
	return t
}

func (n *Node) removeTrack(t *track) {
	delete(n.tracks, t.key)
	heap.Remove(&n.schedule, t.heapIndex)
	if !removeFromIndex(n.broadcastTracks, t.key.Broadcast, t) && n.config.OnBroadcastUse != nil {
		n.config.OnBroadcastUse(t.key.Broadcast, false)
	}
}

// removeFromIndex removes element from index[key], and reports whether the key has other elements.
func removeFromIndex[K, E comparable](index map[K][]E, key K, element E) bool {
	if index[key] = removeElement(index[key], element); len(index[key]) == 0 {
		delete(index, key)
		return false
	}
	return true
}

func removeElement[E comparable](elements []E, removed E) []E {
	if index := slices.Index(elements, removed); index >= 0 {
		return slices.Delete(elements, index, index+1)
	}
	return elements
}

// removeAt removes elements[index]. That takes constant time at both ends.
func removeAt[E any](elements []E, index int) []E {
	if index == 0 && len(elements) > 1 {
		clear(elements[:1])
		return elements[1:]
	}
	return slices.Delete(elements, index, index+1)
}

func callIfSet(callback func()) {
	if callback != nil {
		callback()
	}
}
