package relay

import (
	"fmt"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// maxUnsentRefusals bounds the refusals that wait for a client to read them. Further ones are only counted.
const maxUnsentRefusals = 64

// refusalReason is why a client's announcement is refused.
type refusalReason struct {
	label       string // Of the metric and the log record.
	code        transport.ErrorCode
	description string // For the client.
}

var (
	refusalOutsideGrant = refusalReason{"client_outside_grant", transport.CodeUnauthorized, "the name is outside the put prefixes of the credentials"}
	refusalTransitClaim = refusalReason{"client_transit_claim", transport.CodeProtocolViolation, "the hop list has more than the publisher's ID"}
	refusalInvalidName  = refusalReason{"client_invalid_name", transport.CodeProtocolViolation, "the name is reserved, or exceeds a limit together with the session's root"}
	refusalLimit        = refusalReason{"client_broadcast_limit", transport.CodeLimitExceeded, "max-session-broadcasts or max-broadcasts is reached"}
)

func newRefusalCounters() map[string]uint64 {
	return map[string]uint64{refusalOutsideGrant.label: 0, refusalTransitClaim.label: 0, refusalInvalidName.label: 0, refusalLimit.label: 0}
}

// refuseAnnouncementLocked counts the refusal of the current message, and queues it for the client.
func (a *announceReader) refuseAnnouncementLocked(reason refusalReason) {
	c := a.client
	c.relay.clientRefusals[reason.label]++
	a.refusalLabel = reason.label
	a.refusedName = append(a.refusedName[:0], a.name[:min(len(a.name), v1.MaxNameBytes)]...)
	if a.unsentRefusals == nil {
		a.unsentRefusals = make(chan v1.Refusal, maxUnsentRefusals)
		go c.sendRefusals(a.unsentRefusals)
	}
	if len(a.unsentRefusals) == maxUnsentRefusals {
		return
	}
	description := reason.description
	if reason == refusalOutsideGrant {
		description = fmt.Sprintf("%s, %.1024s", description, fmt.Sprintf("%+q", c.grant.Put))
	}
	suffix := a.message.Suffix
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

// logRefusal tells the operator about a request that the relay has refused.
func (c *client) logRefusal(message string, arguments ...any) {
	c.relay.logLimited(message, append(arguments, "address", c.session.GetRemoteAddress().String(), "subject", c.grant.Subject)...)
}
