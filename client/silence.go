package client

import (
	"context"
	"errors"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const (
	// transportIdleTimeout limits how long a silent session is kept. A relay keeps it for as long.
	transportIdleTimeout = 5 * time.Second
	// The resolution of idleTimeout is finer for a publisher, whose lease depends on it. Both exceed the delay of an acknowledgement.
	silenceCheckPeriod          = 250 * time.Millisecond
	publisherSilenceCheckPeriod = 50 * time.Millisecond
)

var errSilent = errors.New("the relay is silent")

// silence is a period in which the latest session has exceeded idleTimeout.
type silence struct {
	ctx    context.Context // It is done once the relay has answered after all, or the client has stopped.
	cancel context.CancelFunc
}

// watchSilence applies idleTimeout to session until that ends.
func (c *Client) watchSilence(session *moqclient.Session, connection clientquic.Abandoner) {
	var reported *silence
	var timer silenceTimer
	for delay := publisherSilenceCheckPeriod; wait.Sleep(session.Context(), delay); {
		isPublisher := c.publisher.CountBroadcasts() > 0
		if delay = silenceCheckPeriod; reported != nil || isPublisher {
			delay = publisherSilenceCheckPeriod
		}
		switch remaining := timer.update(connection.GetActivity(), isPublisher && session.HasRecords()); {
		case remaining > 0 && reported != nil:
			reported.cancel()
			reported = nil
		case remaining > 0:
			delay = min(delay, remaining)
		case !c.canKeepSilentSession(session):
			connection.Abandon()
		case reported == nil:
			if reported = c.reportSilence(); reported == nil {
				connection.Abandon()
			}
		}
	}
}

// silenceTimer counts from the first packet without an answer, as the idle timeout of QUIC does. An idle client sends that
// up to 1 s late, which a publisher's lease cannot spare. Its timer counts from the relay's first missing ping, if that is earlier.
type silenceTimer struct {
	previous     clientquic.Activity
	previousTime time.Time
	inputTime    time.Time // Of the last update that found a new packet.
	pingDueTime  time.Time // A relay that is short of CPU time pings less often than once per tick.
	wasQuiet     bool      // Nothing had arrived at the previous update either, so a packet is no mere acknowledgement.
	startTime    time.Time // Zero while no packet awaits an answer.
}

// update returns the time until the timeout.
func (t *silenceTimer) update(current clientquic.Activity, expectsPings bool) (remaining time.Duration) {
	isQuiet := current.ReceivedCount == t.previous.ReceivedCount
	if !isQuiet {
		now := time.Now()
		t.startTime, t.inputTime, t.pingDueTime = time.Time{}, now, now.Add(max(timing.Tick, min(now.Sub(t.inputTime), idleTimeout)))
	} else if t.wasQuiet && t.startTime.IsZero() && current.SentCount != t.previous.SentCount {
		if t.startTime = t.previousTime; expectsPings && t.pingDueTime.Before(t.startTime) {
			t.startTime = t.pingDueTime
		}
	}
	t.previous, t.previousTime, t.wasQuiet = current, time.Now(), isQuiet
	if remaining = max(idleTimeout, 3*current.ProbeTimeout); !t.startTime.IsZero() {
		remaining -= time.Since(t.startTime)
	}
	return remaining
}

// canKeepSilentSession reports whether session may stay open while the client dials. The leases of a relay with records
// end its broadcasts in time. The packets of a publisher would renew its lease, although its ends may not get through.
func (c *Client) canKeepSilentSession(session *moqclient.Session) bool {
	latest, _ := c.getSession()
	return session == latest && session.HasRecords() && c.ctx.Err() == nil && c.publisher.CountBroadcasts() == 0 && !c.publisher.HasPendingLogs()
}

// reportSilence returns nil unless monitorSession is running.
func (c *Client) reportSilence() *silence {
	reported := &silence{}
	reported.ctx, reported.cancel = context.WithCancel(c.ctx)
	select {
	case c.silences <- reported:
		return reported
	default:
		reported.cancel()
		return nil
	}
}

// replaceSilentSession dials while current stays open, and keeps whichever answers first. It returns nil if that is current.
func (c *Client) replaceSilentSession(current *moqclient.Session, reported *silence) (transport.Session, error) {
	defer reported.cancel()
	next, err := c.reconnectSession(reported.ctx, errSilent)
	switch {
	case err == nil:
		current.GetTransport().(clientquic.Abandoner).Abandon()
	case reported.ctx.Err() != nil && c.ctx.Err() == nil:
		c.logger.Info("connection restored")
		return nil, nil
	}
	return next, err
}
