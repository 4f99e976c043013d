package relay

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/activity"
	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// maxListedUsages bounds the names of one session in a list of sessions.
const maxListedUsages = 100

// clientActivity is what the operator can learn of a client, whatever its protocol.
type clientActivity struct {
	activity   activity.Session
	sessionID  uint64
	startTime  time.Time
	finishOnce sync.Once
	// usageMutex makes the end of the session wait for a record of its bytes, which the exit would otherwise overtake.
	usageMutex sync.Mutex
	// usageLoggedAt belongs to Relay.logUsagePeriodically.
	usageLoggedAt time.Time
	// publisherRecord is shared by the session's entries in the history. Relay.mutex guards it.
	publisherRecord *activity.Publisher
	// namePublisher has opened client.publisher, and reports a block. Relay.mutex guards it.
	namePublisher *namePublisher
}

// startActivity precedes all other use of c.activity.
func (c *client) startActivity() {
	c.activity.Owner, c.owningClient, c.sessionID, c.startTime = c, c, rand.Uint64(), time.Now()
	c.activity.Archive, c.usageLoggedAt = &c.relay.usageArchive, c.startTime
}

// recordWatch takes a prefix relative to the root, and whether the grant covers any name under it.
func (c *client) recordWatch(relativePrefix string, isGranted bool) {
	prefix := v1.JoinPath(c.grant.Root, relativePrefix)
	if c.activity.RecordWatch(prefix); !isGranted {
		c.activity.RecordRefusal(activity.RequestWatch, prefix, refusalOutsideGetPrefixes.Description)
	}
}

// recordPublication takes an absolute name.
func (c *client) recordPublication(name []byte) {
	if c.relay.accessLog.IsEnabled() {
		c.activity.RecordPublication(name)
	}
}

// recordSubscriptionRefusal is recordRequestRefusal for a subscription to a name relative to the root.
func (c *client) recordSubscriptionRefusal(relativeName string, refusal quota.Refusal) transport.ErrorCode {
	c.activity.RecordRefusal(activity.RequestSubscribe, v1.JoinPath(c.grant.Root, relativeName), refusal.Description)
	return c.recordRequestRefusal(refusal)
}

func (c *client) formatSessionID() string { return fmt.Sprintf("%016x", c.sessionID) }

func (c *client) describePublisherLocked() *activity.Publisher {
	if c.publisherRecord == nil {
		c.publisherRecord = &activity.Publisher{
			Subject: fmt.Sprintf("%.256s", c.grant.Subject), Address: c.session.GetRemoteAddress().String(), SessionID: c.formatSessionID(),
		}
	}
	return c.publisherRecord
}

func (c *client) describeActivity(report activity.Report, frameBytes uint64) *admin.SessionDetail {
	statistics := c.listenerSession.GetStatistics()
	return &admin.SessionDetail{
		ID: c.formatSessionID(), StartTime: c.startTime.UTC(), Protocol: c.session.GetProtocol(), Put: c.grant.Put, Get: c.grant.Get, FrameBytes: frameBytes,
		RTT: statistics.SmoothedRoundTrip, SentBytes: statistics.BytesSent, ReceivedBytes: statistics.BytesReceived,
		SentPackets: statistics.PacketsSent, LostPackets: statistics.PacketsLost, Report: report,
	}
}

// GetAudience implements admin.Source.
func (r *Relay) GetAudience(ctx context.Context, query activity.AudienceQuery) (activity.Audience, error) {
	builder := activity.NewAudienceBuilder(query, &r.usageArchive)
	defer builder.Close()
	if err := r.visitClients(ctx, func(c *client) { builder.AddSession(&c.activity) }); err != nil {
		return activity.Audience{}, err
	}
	return builder.BuildAudience(), nil
}

// ListSessions implements admin.Source.
func (r *Relay) ListSessions(ctx context.Context, query admin.SessionQuery) (admin.SessionList, error) {
	type match struct {
		admin.Session
		client *client
	}
	var matches []match
	err := r.visitClients(ctx, func(c *client) {
		if query.Subject != "" && query.Subject != c.grant.Subject || query.Prefix != "" && !c.activity.HasUsageUnder(query.Prefix) {
			return
		}
		matches = append(matches, match{client: c, Session: admin.Session{
			Address: c.session.GetRemoteAddress().String(), Subject: c.grant.Subject, Root: c.grant.Root, Expiry: c.grant.GetCurrentExpiry().UTC(),
			Broadcasts: c.countBroadcastsLocked(), Subscriptions: c.media.countSubscriptions(),
		}})
	})
	if err != nil {
		return admin.SessionList{}, err
	}
	slices.SortFunc(matches, func(a, b match) int { return admin.CompareSessions(a.Session, b.Session) })
	list, pacer := admin.SessionList{TotalCount: len(matches)}, queryPacer(time.Now())
	for _, listed := range matches[:min(query.Limit, len(matches))] {
		report, frameBytes := listed.client.activity.BuildReport()
		report.Subscribed, report.Published = report.Subscribed[:min(len(report.Subscribed), maxListedUsages)], nil
		listed.SessionDetail = listed.client.describeActivity(report, frameBytes)
		list.Sessions = append(list.Sessions, listed.Session)
		pacer.pauseIfDue()
	}
	return list, nil
}
