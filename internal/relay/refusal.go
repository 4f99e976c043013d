package relay

import (
	"fmt"

	"github.com/relaymesh/relaymesh/internal/activity"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// maxUnsentRefusals bounds the refusals that wait for a client to read them. Further ones are only counted.
const maxUnsentRefusals = 64

const labelInvalidName = "client_invalid_name"

// announceRefusal is why a client's announcement is refused.
type announceRefusal struct {
	quota.Refusal
	claimLabel string // Of the counter of refused claims, and the log record.
	code       transport.ErrorCode
}

var (
	refusalOutsideGrant = announceRefusal{
		quota.Refusal{Reason: quota.ReasonUnauthorized, Description: "the name is outside the put prefixes of the credentials"},
		"client_outside_grant", transport.CodeUnauthorized,
	}
	refusalTransitClaim = announceRefusal{
		quota.Refusal{Reason: quota.ReasonInvalid, Description: "the hop list has more than the publisher's ID"},
		"client_transit_claim", transport.CodeProtocolViolation,
	}
	refusalTableFull = newLimitRefusal(quota.Refusal{Reason: quota.ReasonTableFull, Description: "the routing table is full (max-broadcasts)"})
)

func newInvalidNameRefusal(err error) announceRefusal {
	return announceRefusal{quota.Refusal{Reason: quota.ReasonInvalid, Description: err.Error()}, labelInvalidName, transport.CodeProtocolViolation}
}

func newLimitRefusal(refusal quota.Refusal) announceRefusal {
	return announceRefusal{refusal, "client_broadcast_limit", transport.CodeLimitExceeded}
}

func newRefusalCounters() map[string]uint64 {
	return map[string]uint64{refusalOutsideGrant.claimLabel: 0, refusalTransitClaim.claimLabel: 0, labelInvalidName: 0, refusalTableFull.claimLabel: 0, refusalBlockedAnnouncement.claimLabel: 0}
}

// GetRefusalCounts returns how many handshakes, sessions, announcements, subscriptions
// and watches of clients the relay has refused, by reason. It does not take the mutex.
func (r *Relay) GetRefusalCounts() map[string]uint64 { return r.ledger.GetRefusalCounts() }

// recordRequestRefusal counts and logs refusal, and returns its code.
func (c *client) recordRequestRefusal(refusal quota.Refusal) transport.ErrorCode {
	code := transport.CodeLimitExceeded
	if refusal.Reason == quota.ReasonUnauthorized {
		code = transport.CodeUnauthorized
	}
	if c.relay.ledger.CountRefusal(refusal.Reason) {
		c.relay.logger.Warn("refused a request", c.appendIdentity("reason", refusal.Reason, "error", refusal.Description)...)
	}
	return code
}

// refuseAnnouncementLocked counts and logs the refusal of the current name, and reports it to the client.
func (a *namePublisher) refuseAnnouncementLocked(relativeName []byte, reason announceRefusal) {
	c := a.client
	c.activity.RecordRefusal(activity.RequestPublish, string(a.name), reason.Description)
	c.relay.clientRefusals[reason.claimLabel]++
	if c.relay.ledger.CountRefusal(reason.Reason) {
		name := string(a.name[:min(len(a.name), v1.MaxNameBytes)])
		c.relay.logger.Warn("refused an announcement", c.appendIdentity("reason", reason.claimLabel, "name", name, "error", reason.Description)...)
	}
	a.reportRefusal(relativeName, reason)
}

// queueRefusal is the namePublisher.reportRefusal of moq-lite.
func (a *announceReader) queueRefusal(suffix []byte, reason announceRefusal) {
	c := a.client
	if a.refusalCode = reason.code; a.unsentRefusals == nil {
		a.unsentRefusals = make(chan v1.Refusal, maxUnsentRefusals)
		go c.sendRefusals(a.unsentRefusals)
	}
	if len(a.unsentRefusals) == maxUnsentRefusals {
		return
	}
	description := reason.Description
	if reason == refusalOutsideGrant {
		description = fmt.Sprintf("%s, %.1024s", description, fmt.Sprintf("%+q", c.grant.Put))
	}
	a.unsentRefusals <- v1.Refusal{Broadcast: string(suffix[:min(len(suffix), v1.MaxNameBytes)]), Code: uint64(reason.code), Reason: description}
}

// sendRefusals returns when the session ends, or when a write fails because the client does not know the stream type.
func (c *client) sendRefusals(refusals <-chan v1.Refusal) {
	stream, err := c.openStream([]byte{v1.StreamRefusal}, transport.PriorityDefault)
	for err == nil {
		select {
		case refusal := <-refusals:
			_, err = stream.Write(v1.AppendRefusal(nil, refusal))
		case <-c.session.Context().Done():
			return
		}
	}
}

// closeSession logs err and closes the session with it. It does not wait.
func (c *client) closeSession(err error) {
	go func() {
		if c.session.Context().Err() == nil {
			c.logRefusal("closing a client session", "error", err)
			c.closeWithError(err)
		}
	}()
}

// logRefusal tells the operator why the relay closes a session.
func (c *client) logRefusal(message string, arguments ...any) {
	c.relay.logLimited(message, c.appendIdentity(arguments...)...)
}

func (c *client) appendIdentity(arguments ...any) []any {
	return append(arguments, "address", c.session.GetRemoteAddress().String(), "subject", c.grant.Subject)
}
