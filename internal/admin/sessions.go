package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/relaymesh/relaymesh/internal/activity"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Session describes one client session.
type Session struct {
	Address string `json:"address"`
	// Subject names the holder of the credentials. It is empty if they name none.
	Subject string `json:"subject"`
	// Root is the path to which the session's names are relative.
	Root          string `json:"root"`
	Broadcasts    int    `json:"broadcasts"`
	Subscriptions int    `json:"subscriptions"`
	// Expiry is when the credentials expire. It is zero if they never do.
	Expiry time.Time `json:"expiry,omitzero"`
	// SessionDetail is nil at a relay of 7e914c8, and for a request that may not see private data.
	*SessionDetail
}

// SessionDetail is what a session may do and has done.
type SessionDetail struct {
	ID        string    `json:"session_id"`
	StartTime time.Time `json:"start_time"`
	Protocol  string    `json:"protocol"`
	// Put and Get are the granted prefixes, relative to Session.Root.
	Put []string `json:"put"`
	Get []string `json:"get"`
	// FrameBytes is the sum of activity.Usage.Bytes since the session began.
	FrameBytes uint64 `json:"frame_bytes"`
	// These describe the whole connection. They are 0 where its transport does not tell.
	RTT           time.Duration `json:"rtt_ns"`
	SentBytes     uint64        `json:"sent_bytes"`
	ReceivedBytes uint64        `json:"received_bytes"`
	SentPackets   uint64        `json:"sent_packets"`
	LostPackets   uint64        `json:"lost_packets"`
	activity.Report
}

// SessionQuery selects the Limit sessions with the most broadcasts and subscriptions.
type SessionQuery struct {
	Limit int
	// Subject, unless it is empty, selects the sessions of one holder.
	Subject string
	// Prefix, unless it is empty, selects the sessions that have subscribed to a name under it.
	Prefix string
}

// HasFilter reports whether the query needs APIVersion 1.
func (q SessionQuery) HasFilter() bool { return q.Subject != "" || q.Prefix != "" }

// SessionList is a bounded part of a relay's client sessions.
type SessionList struct {
	Sessions []Session `json:"sessions"`
	// TotalCount includes the matching sessions beyond the limit.
	TotalCount int `json:"total_count"`
}

func (e sourceEndpoints) serveSessions(writer http.ResponseWriter, request *http.Request) error {
	parameters, isPrivate := request.URL.Query(), e.allowsPrivateData(request)
	limit, isValid := parseLimit(writer, request)
	if !isValid {
		return nil
	}
	query := SessionQuery{Limit: limit, Subject: parameters.Get("subject"), Prefix: v1.NormalizePath(parameters.Get("prefix"))}
	if query.HasFilter() && !isPrivate {
		http.Error(writer, ErrPrivateData.Error(), http.StatusForbidden)
		return nil
	}
	list, err := e.source.ListSessions(request.Context(), query)
	list.Sessions = append([]Session{}, list.Sessions...) // Encodes as [] instead of null.
	for index := 0; !isPrivate && index < len(list.Sessions); index++ {
		list.Sessions[index].SessionDetail = nil
	}
	return writeJSON(writer, list, err)
}

// ListSessions calls Source.ListSessions.
func (c Client) ListSessions(ctx context.Context, query SessionQuery) (SessionList, error) {
	parameters := url.Values{"limit": {strconv.Itoa(query.Limit)}, "subject": {query.Subject}, "prefix": {query.Prefix}}
	return FetchJSON[SessionList](ctx, c.Address, "/api/sessions?"+parameters.Encode())
}

// CompareSessions puts the sessions with the most broadcasts and subscriptions first.
func CompareSessions(a, b Session) int {
	return cmp.Or(cmp.Compare(b.Broadcasts+b.Subscriptions, a.Broadcasts+a.Subscriptions), cmp.Compare(a.Address, b.Address))
}

func (e sourceEndpoints) serveAudience(writer http.ResponseWriter, request *http.Request) error {
	parameters := request.URL.Query()
	depth, err := strconv.ParseUint(cmp.Or(parameters.Get("depth"), "0"), 10, 16)
	if isValid := err == nil; !isValid {
		http.Error(writer, fmt.Sprintf("depth: expected a number of segments, got %q", parameters.Get("depth")), http.StatusBadRequest)
		return nil
	}
	audience, err := e.source.GetAudience(request.Context(), activity.AudienceQuery{Prefix: v1.NormalizePath(parameters.Get("prefix")), Depth: int(depth)})
	return writeJSON(writer, audience, err)
}

// GetAudience calls Source.GetAudience.
func (c Client) GetAudience(ctx context.Context, query activity.AudienceQuery) (activity.Audience, error) {
	parameters := url.Values{"prefix": {query.Prefix}, "depth": {strconv.Itoa(query.Depth)}}
	return FetchJSON[activity.Audience](ctx, c.Address, "/api/audience?"+parameters.Encode())
}
