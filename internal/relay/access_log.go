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

// accessRecord is one line of the access log.
type accessRecord struct {
	Time time.Time `json:"time"`
	// Event is "end", or "names" for those that a long session no longer keeps.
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
	if len(report.Subscribed) > 0 {
		c.relay.usageArchive.AddUsages(report.Subscribed, time.Now())
	}
	if c.relay.accessLog.IsEnabled() {
		c.relay.accessLog.WriteRecord(namesRecord{c.newAccessRecord("names"), c.formatSessionID(), report})
	}
}

// finishActivity is called when the session has ended, while c is still in Relay.clients.
func (c *client) finishActivity() {
	c.finishOnce.Do(func() {
		report, frameBytes := c.activity.FinishSession()
		if len(report.Subscribed) > 0 {
			c.relay.usageArchive.AddUsages(report.Subscribed, time.Now())
		}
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
	r.accessLog.Close()
}

func (r *Relay) listClients() []*client {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(r.clients))
}
