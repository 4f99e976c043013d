package media

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// SourceConfig configures a Source.
type SourceConfig struct {
	Broadcast string
	// OnReady is called when TakeDemand may have a result after it had none.
	OnReady func()
	// OnLateLoss, if set, is called when a subscriber that skips nothing requests an object that the node no longer has, of an ordered
	// log that has ended after the interruption of a subscriber. Its Writer may have had its result long before, and may have been released.
	OnLateLoss func(trackName string)
}

// Demand asks a Source for a new log. It is answered with StartLog or RefuseTrack, at any later time.
type Demand struct {
	TrackName    string
	ResumeGroup  uint64 // See Query.
	ResumeDigest uint64 // Likewise.
	Log          LogID  // Likewise.
	Priority     uint8  // Likewise.
}

// Source is one local publisher of a name: one call of Publish, or an adapter's view of a foreign publication. It outlives sessions.
type Source struct {
	node         *Node
	config       SourceConfig
	publications []Publication // Oldest first. The elements never change.
	origins      []*Session    // Those of the publications, the newest last.
	writers      []*Writer     // Of the retained logs, oldest first.
	demands      []Demand      // Not yet taken.
	// demandedTracks have a Demand without an answer.
	demandedTracks map[string]bool
	endedLogs      map[string]endedLog // By track name. They outlast their retention.
	orderedLogs    []orderedLog        // The latest to which OnLateLoss applies. They outlast their retention.
	isClosed       bool
	expiryTime     timing.Time
}

// maxEndedLogCount limits Source.endedLogs and Source.orderedLogs, because viewers choose the track names.
const maxEndedLogCount = 1024

type orderedLog struct {
	id      LogID
	objects Range
}

type endedLog struct {
	id        LogID
	head      Position
	tail      logTail
	isStopped bool
	endTime   timing.Time
	// seriesIDs are those of this log and its predecessors that differ only in logNumberBits. One recurs after about 1,300.
	seriesIDs []LogID
}

// AddSource adds a source without publications.
func (n *Node) AddSource(config SourceConfig) *Source {
	s := &Source{node: n, config: config}
	n.sources[config.Broadcast] = append(n.sources[config.Broadcast], s)
	return s
}

// AddPublication states that publication is this source's newest. origin is the session to its origin, which is offered each log.
// It is nil within a relay. Repeating a publication replaces its session, as after a reconnection when the name has already ended.
func (s *Source) AddPublication(publication Publication, origin *Session) {
	publications := appendPublications(s.publications, publication)
	if slices.Equal(publications, s.publications) && (origin == nil || slices.Contains(s.origins, origin)) {
		return
	}
	s.publications = publications
	if origin != nil {
		s.origins = append(slices.DeleteFunc(s.origins, func(other *Session) bool { return other == origin || other.isClosed }), origin)
	}
	for _, w := range s.writers {
		w.handleNewPublication()
	}
	s.node.HandleRouteChange(s.config.Broadcast)
}

// HasSource reports whether a Source of broadcast has publication. That includes a closed one, until it expires.
func (n *Node) HasSource(broadcast string, publication Publication) bool {
	return slices.ContainsFunc(n.sources[broadcast], func(s *Source) bool { return hasPublication(s.publications, publication) })
}

// serveQuery answers a query that the node's replicas do not, or asks for a new log.
func (s *Source) serveQuery(q *query) {
	w := s.findNewestWriter(q.Track.Name)
	switch {
	case q.IsRevocation():
		s.handleRevocation(q.Query)
		q.deliverReply(reply{refusal: Refusal{IsAbsent: true}})
	case q.Kind == QueryCurrent && w != nil && w.isBehindMove(q):
	case q.Kind == QueryCurrent && w != nil && (w.replica.header.ID != q.Log || !w.replica.hasEnded()):
		w.expectSubscriber()
		q.deliverReply(reply{replica: w.replica})
	case q.Kind != QueryCurrent || s.isClosed:
		q.deliverReply(q.refuseExpiredLog(s.findPreviousEndTime(q.Log)))
	case !s.demandedTracks[q.Track.Name]:
		if s.demandedTracks == nil {
			s.demandedTracks = map[string]bool{}
		}
		s.demandedTracks[q.Track.Name] = true
		s.demands = append(s.demands, Demand{q.Track.Name, q.ResumeGroup, q.ResumeDigest, q.Log, q.Priority})
		callIfSet(s.config.OnReady)
	}
}

func (s *Source) findNewestWriter(trackName string) *Writer {
	for _, w := range slices.Backward(s.writers) {
		if w.replica.track.key.Name == trackName {
			return w
		}
	}
	return nil
}

// TakeDemand returns the next track that a viewer waits for.
func (s *Source) TakeDemand() (demand Demand, isFound bool) {
	if len(s.demands) == 0 {
		return Demand{}, false
	}
	demand = s.demands[0]
	s.demands = removeAt(s.demands, 0)
	return demand, true
}

// RefuseTrack answers a Demand with an error code.
func (s *Source) RefuseTrack(trackName string, code uint64) {
	s.answerDemand(trackName, reply{refusal: Refusal{Code: code}})
}

func (s *Source) answerDemand(trackName string, outcome reply) {
	delete(s.demandedTracks, trackName)
	t := s.node.openTrack(Track{s.config.Broadcast, trackName})
	for _, q := range t.queries {
		if q.Kind == QueryCurrent && t.findRoute(q.Publication).Source == s {
			q.deliverReply(outcome)
		}
	}
}

// StartLog begins the next log of a track. It ends an open one with EndStopped. The source must have a publication.
func (s *Source) StartLog(trackName string, config WriterConfig) *Writer {
	if previous := s.findNewestWriter(trackName); previous != nil {
		previous.End(EndStopped, 0)
	}
	previous := s.endedLogs[trackName]
	switch config.Header.Previous = previous.id; {
	case config.Header.PreviousHead != Position{}:
	case previous.isStopped:
		config.Header.PreviousHead = previous.head
	case previous.id != 0:
		config.Header.PreviousHead = Position{Group: MaxNumber + 1}
	}
	delete(s.endedLogs, trackName)
	r := s.node.openTrack(Track{s.config.Broadcast, trackName}).openReplica(config.Header.ID)
	w := &Writer{source: s, replica: r, onChange: config.OnChange, isEnding: config.IsEnding, canRefetch: config.CanRefetch, hasDemand: true}
	if w.next = (Position{Group: config.Header.FirstGroup}); haveSamePublisher(previous.id, config.Header.ID) {
		w.seriesIDs = previous.seriesIDs
	}
	r.header, r.publications, r.startTime, r.writer = config.Header, s.publications, s.node.now, w
	w.previousEndTime = previous.endTime
	r.evicted.Add(Range{End: w.next})
	s.writers = append(s.writers, w)
	w.expectSubscriber()
	for _, record := range config.Records {
		_ = w.WriteRecord(record) // An invalid one leaves a gap, which viewers report.
	}
	if s.isClosed {
		w.End(EndLeft, 0)
	}
	s.answerDemand(trackName, reply{replica: r})
	return w
}

func (s *Source) recordEndedLog(r *replica, reason EndReason) {
	ended := endedLog{r.header.ID, r.head, r.writer.tail, reason == EndStopped, s.node.now, append(r.writer.seriesIDs, r.header.ID)}
	r.writer.seriesIDs = nil
	if !ended.isStopped {
		ended.tail.groupBytes = MaxNumber // No viewer has that tail, so each needs the end.
	}
	if s.endedLogs == nil {
		s.endedLogs = map[string]endedLog{}
	}
	if len(s.endedLogs) < maxEndedLogCount {
		s.endedLogs[r.track.key.Name] = ended
	}
	objects := Range{Position{Group: r.header.FirstGroup}, r.head}
	if s.config.OnLateLoss != nil && r.header.Properties.IsOrdered && r.departure.isInterrupted && !objects.IsEmpty() {
		s.orderedLogs = append(s.orderedLogs[max(len(s.orderedLogs)-maxEndedLogCount+1, 0):], orderedLog{r.header.ID, objects})
	}
}

// reportLateLoss calls SourceConfig.OnLateLoss if request, which is for r, justifies that.
func (r *replica) reportLateLoss(request Request) {
	isLost := func(log orderedLog) bool {
		return log.id == r.header.ID && r.subtractKnown(request.Ranges).Overlaps(log.objects)
	}
	for _, s := range r.node.sources[r.track.key.Broadcast] {
		if request.Preferences.MaxLatency == 0 && slices.ContainsFunc(s.orderedLogs, isLost) {
			s.config.OnLateLoss(r.track.key.Name)
		}
	}
}

// Close ends the open logs with EndLeft, and starts no more. The node serves the ended logs until their retention has passed.
func (s *Source) Close() {
	if s.isClosed {
		return
	}
	s.isClosed, s.demands = true, nil
	for _, w := range s.writers {
		w.End(EndLeft, 0)
		w.replica.track.requestReview() // See Writer.CanRefetch.
	}
	s.scheduleExpiry()
	s.node.HandleRouteChange(s.config.Broadcast)
}

func (s *Source) scheduleExpiry() {
	s.expiryTime = s.node.now + Retention
	s.node.closedSources = append(s.node.closedSources, s)
}

func (n *Node) removeExpiredSources() {
	for len(n.closedSources) > 0 && n.closedSources[0].expiryTime <= n.now {
		s := n.closedSources[0]
		if n.closedSources = removeAt(n.closedSources, 0); len(s.writers) > 0 {
			s.scheduleExpiry()
		} else {
			removeFromIndex(n.sources, s.config.Broadcast, s)
		}
	}
}
