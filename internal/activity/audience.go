package activity

import (
	"slices"
	"strings"
	"sync"
	"time"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Retention is how long a relay remembers finished usage and ended broadcasts.
const Retention = time.Hour

const (
	periodDuration = Retention / 6
	// maxPeriodBytes bounds the names of one period, each of which counts with nameOverheadBytes.
	maxPeriodBytes    = 1 << 20
	nameOverheadBytes = 48
)

// Group is the audience of one name, or of the names under one prefix.
type Group struct {
	Name string `json:"name"`
	// Viewers is the number of sessions that have a subscription now.
	Viewers       int `json:"viewers"`
	Subscriptions int `json:"subscriptions"`
	// Bytes is the sum of Usage.Bytes over the open sessions, and those that have ended within Retention.
	Bytes uint64 `json:"bytes"`
}

// AddGroup adds the figures of other.
func (g *Group) AddGroup(other Group) {
	g.Viewers, g.Subscriptions, g.Bytes = g.Viewers+other.Viewers, g.Subscriptions+other.Subscriptions, g.Bytes+other.Bytes
}

// AudienceQuery selects and groups names.
type AudienceQuery struct {
	// Prefix is normalized, and matches whole segments.
	Prefix string
	// Depth is the number of leading segments by which names are grouped, or 0 for all of them.
	Depth int
}

// Audience answers an AudienceQuery.
type Audience struct {
	// Total has the name of the prefix. It counts a session once, however many of the groups that is in.
	Total  Group   `json:"total"`
	Groups []Group `json:"groups"`
	// UnattributedBytes are those of ended sessions whose names, of any prefix, exceeded the memory for them.
	UnattributedBytes uint64 `json:"unattributed_bytes,omitempty"`
}

// AudienceBuilder builds an Audience.
type AudienceBuilder struct {
	query             AudienceQuery
	total             groupCount
	groups            map[string]*groupCount
	unattributedBytes uint64
	sessionCount      int
	archive           *Archive
	// visited has the arguments of AddSession, and archived what other sessions have moved to the archive meanwhile. Archive.mutex guards both.
	visited  map[*Session]bool
	archived []Usage
}

type groupCount struct {
	Group
	lastViewer int // A value of AudienceBuilder.sessionCount.
}

// NewAudienceBuilder returns a builder with the bytes in archive. The caller must call Close.
// The builder counts each byte once, also if its session moves it to archive before BuildAudience.
func NewAudienceBuilder(query AudienceQuery, archive *Archive) *AudienceBuilder {
	builder := &AudienceBuilder{
		query: query, total: groupCount{Group: Group{Name: query.Prefix}}, groups: map[string]*groupCount{}, archive: archive, visited: map[*Session]bool{},
	}
	archive.mutex.Lock()
	defer archive.mutex.Unlock()
	archive.dropPeriodsLocked(time.Now())
	for _, p := range archive.periods {
		builder.unattributedBytes += p.unattributedBytes
		for name, byteCount := range p.bytesByName {
			builder.addUsage(Usage{Name: name, Bytes: byteCount})
		}
	}
	archive.builders = append(archive.builders, builder)
	return builder
}

// Close detaches the builder from its archive. Later calls do nothing.
func (builder *AudienceBuilder) Close() {
	builder.archive.mutex.Lock()
	defer builder.archive.mutex.Unlock()
	builder.archive.builders = slices.DeleteFunc(builder.archive.builders, func(other *AudienceBuilder) bool { return other == builder })
}

// AddSession must be called once for each open session.
func (builder *AudienceBuilder) AddSession(session *Session) {
	builder.sessionCount++
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if len(session.usages) > 0 {
		builder.archive.mutex.Lock()
		builder.visited[session] = true
		builder.archive.mutex.Unlock()
		session.visitUsagesLocked(builder.addUsage)
	}
}

func (builder *AudienceBuilder) addUsage(added Usage) {
	if added.Subscriptions == 0 && added.Bytes == 0 || !v1.HasPrefix(added.Name, builder.query.Prefix) {
		return
	}
	name := truncateSegments(added.Name, builder.query.Depth)
	if builder.groups[name] == nil {
		builder.groups[name] = &groupCount{Group: Group{Name: name}}
	}
	for _, count := range [...]*groupCount{&builder.total, builder.groups[name]} {
		if added.Subscriptions > 0 && count.lastViewer != builder.sessionCount {
			count.Viewers, count.lastViewer = count.Viewers+1, builder.sessionCount
		}
		count.AddGroup(Group{Subscriptions: added.Subscriptions, Bytes: added.Bytes})
	}
}

func truncateSegments(name string, segmentCount int) string {
	for index := 0; segmentCount > 0 && index < len(name); index++ {
		if name[index] == '/' {
			if segmentCount--; segmentCount == 0 {
				return name[:index]
			}
		}
	}
	return name
}

// BuildAudience returns the groups in name order.
func (builder *AudienceBuilder) BuildAudience() Audience {
	builder.Close()
	for _, added := range builder.archived {
		builder.addUsage(added)
	}
	audience := Audience{Total: builder.total.Group, Groups: make([]Group, 0, len(builder.groups)), UnattributedBytes: builder.unattributedBytes}
	for _, count := range builder.groups {
		audience.Groups = append(audience.Groups, count.Group)
	}
	slices.SortFunc(audience.Groups, func(a, b Group) int { return strings.Compare(a.Name, b.Name) })
	return audience
}

// Archive keeps the bytes that sessions no longer keep. It is safe for concurrent use.
type Archive struct {
	mutex    sync.Mutex // It is taken after that of a Session.
	periods  []*period  // Oldest first.
	builders []*AudienceBuilder
}

type period struct {
	startTime         time.Time
	bytesByName       map[string]uint64
	storedBytes       int
	unattributedBytes uint64
}

// addUsages records the usages that session has finished at now.
func (a *Archive) addUsages(session *Session, usages []Usage, now time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, builder := range a.builders {
		if !builder.visited[session] {
			builder.archived = append(builder.archived, usages...)
		}
	}
	if a.dropPeriodsLocked(now); len(a.periods) == 0 || now.Sub(a.periods[len(a.periods)-1].startTime) >= periodDuration {
		a.periods = append(a.periods, &period{startTime: now, bytesByName: map[string]uint64{}})
	}
	current := a.periods[len(a.periods)-1]
	for _, added := range usages {
		switch _, isStored := current.bytesByName[added.Name]; {
		case added.Bytes == 0:
		case isStored:
			current.bytesByName[added.Name] += added.Bytes
		case current.storedBytes < maxPeriodBytes:
			current.bytesByName[added.Name], current.storedBytes = added.Bytes, current.storedBytes+len(added.Name)+nameOverheadBytes
		default:
			current.unattributedBytes += added.Bytes
		}
	}
}

func (a *Archive) dropPeriodsLocked(now time.Time) {
	a.periods = slices.DeleteFunc(a.periods, func(p *period) bool { return now.Sub(p.startTime) >= Retention+periodDuration })
}
