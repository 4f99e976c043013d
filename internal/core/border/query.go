package border

import (
	"cmp"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// moq-lite-04 cannot update an announcement, so an external relay changes a name's route, and even its publisher, without
// a message. Only a new announce stream, a query, reveals the current one. Queries are sent in rounds. Each round confirms
// all foreign claims, and samples the hints that evidence does not bear out, and then the others.

const (
	// QueryTimeout is how long a query stays open without an answer.
	QueryTimeout = 1250 * time.Millisecond
	// A round takes requestIntervalPerName for each name of its answers, from timing.Tick to maxRequestInterval.
	requestIntervalPerName = 200 * time.Microsecond
	maxRequestInterval     = 3 * timing.Tick
	// tableAnswerPause is the silence of all table queries that precedes a round. Two answers would delay each other on a slow link.
	tableAnswerPause = 2 * PollInterval

	// sampleSize bounds, per round, the queries of doubtful hints and those that do not wait for a round.
	sampleSize = 16
	// surveySize is the number of names that a round visits to notice a better route or another publisher.
	surveySize = 64
	// A query for one name costs as much as nameQueryCost names in the answer to a table query.
	nameQueryCost = 4
	// maxNameQueryCount bounds the streams that a round opens for foreign claims.
	maxNameQueryCount = 1000
)

// Query is an announce stream for one name, or for the whole table.
type Query struct {
	Request v1.AnnounceRequest

	request
	link          *Link
	sentAt        timing.Time
	announceCount uint64 // That of the link at sentAt.
	// awaited has the names whose answers a table query still needs.
	awaited    map[*broadcast]struct{}
	isWatching bool
	// isSurvey is set if the name stands for others that have had no query.
	isSurvey bool
}

type queryState struct {
	nextRoundAt      timing.Time
	tableAnsweredAt  timing.Time // When the answer to a table query last made progress.
	urgentQueryCount int         // Of the calls of sendUrgentQuery since the last round.
	urgentQueryAt    timing.Time // The last of them.
	surveyPosition   int         // In Link.broadcasts.
	// isSampled is set if the last round had too many doubtful hints to query each.
	// If one of the sample has changed, so may the others, and isTableQueryDue is set.
	isSampled, isTableQueryDue bool
	queryStreamCount           int
}

func newQueryState() queryState { return queryState{tableAnsweredAt: timing.Never} }

// getRequestInterval returns the least time between two requests whose answers have nameCount names.
func getRequestInterval(nameCount int) time.Duration {
	return min(max(time.Duration(nameCount)*requestIntervalPerName, timing.Tick), maxRequestInterval)
}

// CountStreams estimates the streams that table tracks, their replacements and the confirmation of foreign claims hold at once.
func (l *Link) CountStreams() int { return 2*len(l.responders) + l.queryStreamCount }

func (l *Link) sendQueries() {
	now := l.table.GetTime()
	if now < l.nextRoundAt || now-l.tableAnsweredAt < tableAnswerPause || l.isReceivingTable() {
		return
	}
	foreign, doubtful, obsolete := l.classifyHints()
	nameCount := len(foreign) + len(obsolete)
	isTableCheaper := nameCount > sampleSize && nameCount*nameQueryCost >= l.hintCount || nameCount > maxNameQueryCount
	l.urgentQueryCount, l.queryStreamCount, l.isSampled = 0, 0, len(doubtful) > sampleSize
	if l.isTableQueryDue || isTableCheaper {
		l.nextRoundAt, l.isTableQueryDue, l.isSampled = getNextPoll(now, getRequestInterval(l.hintCount)), false, false
		l.sendQuery("", slices.Concat(foreign, doubtful, obsolete)...)
		return
	}
	interval := getRequestInterval(len(foreign))
	l.nextRoundAt = getNextPoll(now, interval)
	// A query holds its stream for the answer and for the reset.
	l.queryStreamCount = len(foreign) * int(1+2*l.config.RoundTrip/interval)
	slices.SortStableFunc(doubtful, func(a, b *broadcast) int { return cmp.Compare(a.queriedAt, b.queriedAt) })
	for _, b := range slices.Concat(foreign, doubtful[:min(len(doubtful), sampleSize)], obsolete[:min(len(obsolete), surveySize)]) {
		if b.queriedAt != now {
			l.sendQuery(b.name, b)
		}
	}
	l.surveyHints()
}

// isReceivingTable reports whether a round had better wait for the rest of a table. Its answer would repeat the part that has arrived, and delay the rest.
func (l *Link) isReceivingTable() bool {
	now := l.table.GetTime()
	return l.urgentQueryCount > max(sampleSize, l.hintCount/2) && now-l.urgentQueryAt < tableAnswerPause && now < l.nextRoundAt+QueryTimeout
}

// classifyHints returns the names with a foreign claim, those whose hint is probably out of date or whose announced route is lost,
// and those with another obsolete announcement. The last get one query, and are then left to the survey.
func (l *Link) classifyHints() (foreign, doubtful, obsolete []*broadcast) {
	for _, b := range l.broadcasts.members {
		switch {
		case b.claim != nil && !b.hint.isFromMesh():
			foreign = append(foreign, b)
		case b.hasPublisherLeft, b.export.status == exportLost, b.claim != nil && l.isOverdue(b.claim.confirmedAt):
			doubtful = append(doubtful, b)
		case b.export.awaitsOtherRoute(l.table.GetTime()) && (b.queriedAt < b.export.queryAt || l.isTableQueryDue):
			obsolete = append(obsolete, b)
		}
	}
	return foreign, doubtful, obsolete
}

func (l *Link) surveyHints() {
	all := l.broadcasts.members
	for range min(len(all), surveySize) {
		l.surveyPosition = (l.surveyPosition + 1) % len(all)
		if b := all[l.surveyPosition]; b.hint.publication != 0 && l.table.GetTime()-max(b.hintedAt, b.queriedAt) >= maxRequestInterval {
			l.sendQuery(b.name, b).isSurvey = len(all) > surveySize
		}
	}
}

// sendUrgentQuery leaves b to the next round if many names need a query at once.
func (l *Link) sendUrgentQuery(b *broadcast) {
	l.urgentQueryAt = l.table.GetTime()
	if l.urgentQueryCount++; l.urgentQueryCount <= sampleSize {
		l.sendQuery(b.name, b)
	}
}

// sendQuery asks for the routes that avoid this relay.
func (l *Link) sendQuery(prefix string, awaited ...*broadcast) *Query {
	q := &Query{
		Request: v1.AnnounceRequest{Prefix: prefix, ExcludeHop: l.table.GetRelayID()},
		link:    l, sentAt: l.table.GetTime(), announceCount: l.announceCount,
	}
	if prefix == "" {
		q.awaited = make(map[*broadcast]struct{}, len(awaited))
	}
	for _, b := range awaited {
		if b.queriedAt = q.sentAt; prefix == "" {
			q.awaited[b] = struct{}{}
		}
	}
	l.addRequest(&q.request, l.config.Transport.OpenQuery(q), QueryTimeout)
	return q
}

// watchForEnds keeps the stream open after its answers.
func (q *Query) watchForEnds() {
	q.isWatching, q.deadline = true, q.link.table.GetTime()+2*QueryTimeout
}

// HandleAnnounce applies a message of the query's stream.
func (q *Query) HandleAnnounce(message v1.Announce) {
	l, name := q.link, cmp.Or(q.Request.Prefix, string(message.Suffix))
	b := l.broadcastsByName[name]
	if q.isClosed || b == nil || q.Request.Prefix != "" && len(message.Suffix) > 0 {
		return
	}
	if route, isValid := parseHops(message.Hops); message.Active && isValid && b.hint.publication != 0 {
		q.handleRoute(b, route)
	} else if !message.Active && b.reroute != nil && b.reroute.query == q {
		l.handleReroutedEnd(b)
	}
}

// handleRoute only confirms a hint that can be newer than the answer.
func (q *Query) handleRoute(b *broadcast, route announcement) {
	l := q.link
	precedesQuery := b.announceCount <= q.announceCount
	if !route.hasSameHops(b.hint) {
		if !precedesQuery || q.sentAt < b.answeredQueryAt {
			return
		}
		l.isTableQueryDue = l.isTableQueryDue || l.isSampled
		l.replaceHint(b, route, q)
	} else if precedesQuery && l.resolveGeneration(b, route) != b.hint.publication { // Another link has seen a restart.
		l.replaceHint(b, route, q)
	}
	if b.answeredQueryAt = max(b.answeredQueryAt, q.sentAt); b.claim != nil && !b.hint.isFromMesh() {
		l.confirmForeignClaim(b, q.sentAt)
	}
	if l.handleOtherRoute(b, q.sentAt) && q.Request.Prefix != "" {
		l.isTableQueryDue = l.isTableQueryDue || l.isSampled || q.isSurvey
	}
	if precedesQuery { // The stream also carries all later announcements.
		q.countAnswer(b)
	}
}

func (q *Query) countAnswer(b *broadcast) {
	now := q.link.table.GetTime()
	if b.hintedAt, q.deadline = now, max(q.deadline, now+QueryTimeout); q.Request.Prefix == "" {
		q.link.tableAnsweredAt = now
	}
	if delete(q.awaited, b); len(q.awaited) == 0 && !q.isWatching {
		q.closeStream()
	}
}
