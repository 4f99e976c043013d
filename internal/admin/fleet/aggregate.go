package fleet

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/activity"
	"github.com/relaymesh/relaymesh/internal/admin"
)

// Failure is a relay whose data a result lacks.
type Failure struct {
	// Name is empty if it is not known, and Address if none could be derived.
	Name    string `json:"name,omitempty"`
	Address string `json:"address,omitempty"`
	Error   string `json:"error"`
}

// Coverage says which relays a result covers.
type Coverage struct {
	RelayCount int       `json:"relay_count"`
	Failures   []Failure `json:"unasked_relays"`
}

// Aggregator queries the relays that QueryRelays or a Crawler has found.
type Aggregator struct {
	Relays []Relay
	// IsWholeFleet makes a peer that is not among Relays a Failure.
	IsWholeFleet bool
	// Timeout applies to each relay separately.
	Timeout time.Duration
}

// collectResponses queries each relay once, and calls addResponse in the order of aggregator.Relays.
func collectResponses[Response any](ctx context.Context, aggregator Aggregator, queryRelay func(context.Context, admin.Client) (Response, error), addResponse func(Relay, Response)) Coverage {
	responses, errs, firstIndexes := make([]Response, len(aggregator.Relays)), make([]error, len(aggregator.Relays)), map[string]int{}
	for index, relay := range slices.Backward(aggregator.Relays) {
		if errs[index] = relay.CheckAPIVersion(); relay.Status != nil {
			firstIndexes[relay.Status.Name] = index
		}
	}
	isDuplicate := func(index int) bool {
		relay := aggregator.Relays[index]
		return relay.Status != nil && firstIndexes[relay.Status.Name] != index && !relay.IsOtherProcess(aggregator.Relays[firstIndexes[relay.Status.Name]])
	}
	runConcurrently(len(aggregator.Relays), func(index int) {
		if errs[index] == nil && !isDuplicate(index) {
			ctx, cancel := context.WithTimeout(ctx, aggregator.Timeout)
			defer cancel()
			if responses[index], errs[index] = queryRelay(ctx, admin.Client{Address: aggregator.Relays[index].Address}); errs[index] == nil {
				errs[index] = aggregator.Relays[index].checkName(ctx)
			}
		}
	})
	coverage := Coverage{Failures: []Failure{}}
	for index, relay := range aggregator.Relays {
		switch {
		case isDuplicate(index):
		case errs[index] == nil:
			coverage.RelayCount++
			addResponse(relay, responses[index])
		case relay.Status != nil:
			coverage.Failures = append(coverage.Failures, Failure{relay.Status.Name, relay.Address, errs[index].Error()})
		default:
			coverage.Failures = append(coverage.Failures, Failure{relay.PeerName, relay.Address, relay.Error})
		}
	}
	if aggregator.IsWholeFleet {
		coverage.addPeers(aggregator.Relays)
	}
	return coverage
}

// addPeers adds the peers that have not answered and have no Failure yet. An external relay has no such data.
func (c *Coverage) addPeers(relays []Relay) {
	addPeer := func(name, reason string) {
		if !slices.ContainsFunc(c.Failures, func(failure Failure) bool { return failure.Name == name }) {
			c.Failures = append(c.Failures, Failure{Name: name, Error: reason})
		}
	}
	for _, name := range ListSilentPeers(relays) {
		addPeer(name, "it is a peer, but no admin address answered for it")
	}
	for _, relay := range relays {
		for _, peer := range relay.Peers {
			if peer.External && peer.HasSession() {
				addPeer(peer.Name, "it is a relay of another implementation")
			}
		}
	}
}

// Audience is the sum over relays.
type Audience struct {
	activity.Audience
	// GroupCount includes the groups beyond the limit.
	GroupCount int `json:"group_count"`
	Coverage
}

// SumAudience returns the limit groups with the most viewers, and then the most bytes.
func (aggregator Aggregator) SumAudience(ctx context.Context, query activity.AudienceQuery, limit int) Audience {
	sum, indexes := Audience{Audience: activity.Audience{Groups: []activity.Group{}}}, map[string]int{}
	sum.Coverage = collectResponses(ctx, aggregator, func(ctx context.Context, client admin.Client) (activity.Audience, error) {
		return client.GetAudience(ctx, query)
	}, func(_ Relay, added activity.Audience) {
		sum.Total.AddGroup(added.Total)
		sum.Total.Name, sum.UnattributedBytes = added.Total.Name, sum.UnattributedBytes+added.UnattributedBytes
		for _, group := range added.Groups {
			if index, isListed := indexes[group.Name]; isListed {
				sum.Groups[index].AddGroup(group)
			} else {
				indexes[group.Name], sum.Groups = len(sum.Groups), append(sum.Groups, group)
			}
		}
	})
	slices.SortFunc(sum.Groups, func(a, b activity.Group) int {
		return cmp.Or(cmp.Compare(b.Viewers, a.Viewers), cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Name, b.Name))
	})
	sum.GroupCount, sum.Groups = len(sum.Groups), sum.Groups[:min(limit, len(sum.Groups))]
	return sum
}

// Session is a session with the name of its relay.
type Session struct {
	Relay string `json:"relay,omitempty"`
	admin.Session
}

// SessionList is admin.SessionList for many relays.
type SessionList struct {
	Sessions   []Session `json:"sessions"`
	TotalCount int       `json:"total_count"`
	*Coverage
}

// AddSessions adds the list of the relay called relayName.
func (l *SessionList) AddSessions(relayName string, added admin.SessionList) {
	l.TotalCount += added.TotalCount
	for _, session := range added.Sessions {
		l.Sessions = append(l.Sessions, Session{relayName, session})
	}
}

// ListSessions applies query to all relays together.
func (aggregator Aggregator) ListSessions(ctx context.Context, query admin.SessionQuery) SessionList {
	list := SessionList{Sessions: []Session{}}
	list.Coverage = new(collectResponses(ctx, aggregator, func(ctx context.Context, client admin.Client) (admin.SessionList, error) {
		return client.ListSessions(ctx, query)
	}, func(relay Relay, added admin.SessionList) { list.AddSessions(relay.Status.Name, added) }))
	slices.SortStableFunc(list.Sessions, func(a, b Session) int { return admin.CompareSessions(a.Session, b.Session) })
	list.Sessions = list.Sessions[:min(query.Limit, len(list.Sessions))]
	return list
}

// HistoryEntry is an admin.HistoryEntry that RelayCount relays report.
type HistoryEntry struct {
	admin.HistoryEntry
	RelayCount int `json:"relay_count"`
}

// History is that of one name, in the order of the starts.
type History struct {
	Entries []HistoryEntry `json:"entries"`
	Coverage
}

// MergeHistory combines what each relay knows of name. An entry has the earliest end that a relay reports.
func (aggregator Aggregator) MergeHistory(ctx context.Context, name string) History {
	type publication struct{ id, originID uint64 }
	type entryKey struct {
		publication
		outcome string
		ordinal int // A publication can time out repeatedly.
	}
	history, indexes, publishers := History{Entries: []HistoryEntry{}}, map[entryKey]int{}, map[publication]*activity.Publisher{}
	history.Coverage = collectResponses(ctx, aggregator, func(ctx context.Context, client admin.Client) (admin.RouteDetail, error) {
		detail, err := client.GetRoute(ctx, name)
		if detail.IsRedacted {
			err = admin.ErrPrivateData
		}
		return detail, err
	}, func(_ Relay, detail admin.RouteDetail) {
		isReported := map[entryKey]bool{}
		for _, entry := range detail.HistoryEntries {
			key := entryKey{publication: publication{entry.PublicationID, entry.OriginID}, outcome: entry.Outcome}
			for isReported[key] {
				key.ordinal++
			}
			isReported[key], publishers[key.publication] = true, cmp.Or(entry.Publisher, publishers[key.publication])
			if _, isListed := indexes[key]; !isListed {
				indexes[key], history.Entries = len(history.Entries), append(history.Entries, HistoryEntry{HistoryEntry: entry})
			}
			merged := &history.Entries[indexes[key]]
			if merged.RelayCount++; entry.EndTime.Before(merged.EndTime) {
				merged.EndTime = entry.EndTime
			}
		}
	})
	for index, entry := range history.Entries {
		history.Entries[index].Publisher = publishers[publication{entry.PublicationID, entry.OriginID}]
	}
	slices.SortStableFunc(history.Entries, func(a, b HistoryEntry) int { return a.StartTime.Compare(b.StartTime) })
	return history
}
