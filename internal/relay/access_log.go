package relay

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/activity"
	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// A session's bytes are logged once maxUnloggedAge has passed, at the next usageLogInterval. A crash thus loses less than a minute.
const (
	maxUnloggedAge   = 45 * time.Second
	usageLogInterval = 10 * time.Second
)

// accessRecord is one line of the access log.
type accessRecord struct {
	Time time.Time `json:"time"`
	// Event is "end", or "names" for the names and bytes of a session that is still open.
	Event   string `json:"event"`
	Relay   string `json:"relay"`
	Address string `json:"address"`
	Subject string `json:"subject"`
	Root    string `json:"root"`
}

type namesRecord struct {
	accessRecord
	SessionID string `json:"session_id"`
	activity.Report
}

type endRecord struct {
	accessRecord
	// ClosedBy is "client", "relay" or "transport".
	ClosedBy string               `json:"closed_by"`
	Code     *transport.ErrorCode `json:"code,omitempty"`
	Reason   string               `json:"reason"`
	*admin.SessionDetail
}

func (c *client) newAccessRecord(event string) accessRecord {
	return accessRecord{time.Now().UTC(), event, c.relay.initialSettings.Name, c.session.GetRemoteAddress().String(), c.grant.Subject, c.grant.Root}
}

// HandleOverflow implements activity.Owner.
func (c *client) HandleOverflow(report activity.Report) {
	if c.relay.accessLog.IsEnabled() {
		c.relay.accessLog.WriteRecord(namesRecord{c.newAccessRecord("names"), c.formatSessionID(), report})
	}
}

// logUsagePeriodically returns when the relay is closed.
func (r *Relay) logUsagePeriodically() {
	ticker := time.NewTicker(usageLogInterval)
	defer ticker.Stop()
	for {
		select {
		case <-r.closed:
			return
		case <-ticker.C:
		}
		if r.accessLog.IsEnabled() {
			r.logDueUsage()
			r.accessLog.SyncFile()
		}
	}
}

// logDueUsage leaves the bytes in their sessions while the log has a backlog, where they take no further memory and cannot be dropped.
func (r *Relay) logDueUsage() {
	now := time.Now()
	pacer := queryPacer(now)
	for _, c := range r.listClients() {
		if now.Sub(c.usageLoggedAt) < maxUnloggedAge || r.accessLog.HasBacklog() {
			continue
		}
		c.usageLoggedAt = now
		c.usageMutex.Lock()
		if unlogged := c.activity.TakeUnloggedUsage(); len(unlogged) > 0 {
			c.HandleOverflow(activity.Report{Subscribed: unlogged})
		}
		c.usageMutex.Unlock()
		pacer.pauseIfDue()
	}
}

// finishActivity is called when the session has ended, while c is still in Relay.clients.
func (c *client) finishActivity() {
	c.finishOnce.Do(func() {
		c.usageMutex.Lock()
		defer c.usageMutex.Unlock()
		report, frameBytes := c.activity.FinishSession()
		if roundTrip := c.listenerSession.GetStatistics().SmoothedRoundTrip; roundTrip > 0 {
			c.relay.histograms.ClientRoundTrip.Update(roundTrip.Seconds())
		}
		if !c.relay.accessLog.IsEnabled() {
			return
		}
		record := endRecord{accessRecord: c.newAccessRecord("end"), SessionDetail: c.describeActivity(report, frameBytes)}
		cause := context.Cause(c.session.Context())
		switch closure, isClosure := errors.AsType[*transport.Error](cause); {
		case isClosure && closure.IsRemote:
			record.ClosedBy, record.Code, record.Reason = "client", &closure.Code, c.grant.RedactToken(closure.Reason)
		case isClosure:
			record.ClosedBy, record.Code, record.Reason = "relay", &closure.Code, closure.Reason
		case cause == nil || c.relay.hasClosed():
			record.ClosedBy, record.Code, record.Reason = "relay", new(transport.CodeClosed), "the relay has stopped"
		default:
			record.ClosedBy, record.Reason = "transport", c.grant.RedactToken(cause.Error())
		}
		c.relay.accessLog.WriteRecord(record)
	})
}

func (r *Relay) hasClosed() bool {
	select {
	case <-r.closed:
		return true
	default:
		return false
	}
}

// CloseAccessLog logs the sessions that are left, and waits a short time for the log's file. It follows Drain or Close.
func (r *Relay) CloseAccessLog() {
	for _, c := range r.listClients() {
		c.finishActivity()
	}
	if lostCount := r.accessLog.Close(); lostCount > 0 {
		r.logger.Error("the access log lacks records that its file has not taken before the exit", "count", lostCount)
	}
}

func (r *Relay) listClients() []*client {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(r.clients))
}
