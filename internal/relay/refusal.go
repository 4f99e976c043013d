package relay

import (
	"fmt"

	"github.com/relaymesh/relaymesh/internal/activity"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// maxUnsentRefusalBytes bounds the refusals that wait for a client to read them. Further ones are only counted.
	maxUnsentRefusalBytes = 16 << 10
	// maxUnsentLimitRefusalBytes holds those of a whole table. The Go package needs each, or a move gives a refused name the room of an accepted one.
	maxUnsentLimitRefusalBytes = 32 << 20
)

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

// refusalQueue has the encoded refusals that wait for a client. Relay.mutex guards it.
type refusalQueue struct {
	output []byte
	// byteCount includes the output that is being written. The session is charged for it.
	byteCount int
	hasOutput chan struct{} // Nil until the first refusal.
}

// queueRefusal is the namePublisher.reportRefusal of moq-lite.
func (a *announceReader) queueRefusal(suffix []byte, reason announceRefusal) {
	c, q, maxBytes := a.client, &a.refusals, maxUnsentRefusalBytes
	if a.refusalCode = reason.code; q.hasOutput == nil {
		q.hasOutput = make(chan struct{}, 1)
		go c.sendRefusals(q)
	}
	if c.usesRecords() && reason.code == transport.CodeLimitExceeded {
		maxBytes = maxUnsentLimitRefusalBytes
	}
	if q.byteCount >= maxBytes {
		return
	}
	description, previousLength := reason.Description, len(q.output)
	if reason == refusalOutsideGrant {
		description = fmt.Sprintf("%s, %.1024s", description, fmt.Sprintf("%+q", c.grant.Put))
	}
	q.output = v1.AppendRefusal(q.output, v1.Refusal{Broadcast: string(suffix[:min(len(suffix), v1.MaxNameBytes)]), Code: uint64(reason.code), Reason: description})
	q.byteCount += len(q.output) - previousLength
	c.quota.AddHeldBytes(len(q.output) - previousLength)
	select {
	case q.hasOutput <- struct{}{}:
	default:
	}
}

// sendRefusals returns when the session ends, or when a write fails because the client does not know the stream type.
func (c *client) sendRefusals(q *refusalQueue) {
	stream, err := c.openStream([]byte{v1.StreamRefusal}, transport.PriorityDefault)
	for err == nil {
		select {
		case <-q.hasOutput:
		case <-c.session.Context().Done():
			return
		}
		c.relay.mutex.Lock()
		output := q.output
		q.output = nil
		c.relay.mutex.Unlock()
		_, err = stream.Write(output)
		c.relay.mutex.Lock()
		q.byteCount -= len(output)
		c.relay.mutex.Unlock()
		c.quota.AddHeldBytes(-len(output))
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
