package relay

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/activity"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// clientActivity is what the operator can learn of a client, whatever its protocol.
type clientActivity struct {
	activity  activity.Session
	startTime time.Time
}

// startActivity precedes all other use of c.activity.
func (c *client) startActivity() { c.activity.Owner, c.startTime = c, time.Now() }

// finishActivity follows the end of the session.
func (c *client) finishActivity() {}

// HandleOverflow implements activity.Owner.
func (c *client) HandleOverflow(activity.Report) {}

// recordWatch takes a prefix relative to the root, and whether the grant covers any name under it.
func (c *client) recordWatch(relativePrefix string, isGranted bool) {
	prefix := v1.JoinPath(c.grant.Root, relativePrefix)
	if c.activity.RecordWatch(prefix); !isGranted {
		c.activity.RecordRefusal(activity.RequestWatch, prefix, refusalOutsideGetPrefixes.Description)
	}
}

// recordPublication takes an absolute name.
func (c *client) recordPublication(name []byte) {}

// recordSubscriptionRefusal is recordRequestRefusal for a subscription to a name relative to the root.
func (c *client) recordSubscriptionRefusal(relativeName string, refusal quota.Refusal) transport.ErrorCode {
	c.activity.RecordRefusal(activity.RequestSubscribe, v1.JoinPath(c.grant.Root, relativeName), refusal.Description)
	return c.recordRequestRefusal(refusal)
}
