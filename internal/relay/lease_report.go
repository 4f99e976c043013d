package relay

import (
	"iter"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wait"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// The limit on the polls of one stream. The Go client sends two a second.
const (
	maxPollRate  = 10
	maxPollBurst = 64
)

// leaseReporter turns the output of an announceWriter into that of a v1.StreamLeasedAnnounce.
// Relay.mutex guards it.
type leaseReporter struct {
	relay  *Relay
	prefix string // Absolute.
	// originIDs includes the origin of each broadcast that the stream has started and not ended.
	originIDs map[uint64]struct{}
	// clockOffset is at most the client's time minus the relay's.
	clockOffset time.Duration
	isPolled    bool
}

// serveLeasedAnnouncements takes over a v1.StreamLeasedAnnounce after its type.
func (c *client) serveLeasedAnnouncements(stream transport.Stream) error {
	request, err := v1.ReadMessage(stream, v1.ParseAnnounceRequest)
	if err != nil {
		return err
	}
	clearReadDeadline(stream)
	c.serveAnnouncements(stream, request, &leaseReporter{
		relay: c.relay, prefix: v1.JoinPath(c.grant.Root, request.Prefix),
		originIDs: map[uint64]struct{}{}, clockOffset: -time.Since(c.relay.startTime),
	})
	return nil
}

// readUntilCancelled returns after the opener's FIN or reset. Only a leased stream has input before that.
func (w *announceWriter) readUntilCancelled() {
	if w.leases == nil {
		_, _ = w.stream.Read(make([]byte, 1))
		return
	}
	r := w.client.relay
	for limiter := rate.NewLimiter(maxPollRate, maxPollBurst); wait.Sleep(w.client.session.Context(), limiter.Reserve().Delay()); {
		clientMilliseconds, err := v1.ReadVarint(w.stream)
		if err != nil {
			return
		}
		clockOffset := time.Duration(clientMilliseconds)*time.Millisecond - time.Since(r.startTime)
		r.runWatcherTask(laneLive, func() {
			w.leases.clockOffset, w.leases.isPolled = clockOffset, true
			w.startWritingLocked()
		})
	}
}

// convertOutputLocked returns the messages to send for the ANNOUNCE messages in output, which
// sourceCount watchers wrote. isComplete is set if they have no further output.
func (l *leaseReporter) convertOutputLocked(output []byte, sourceCount int, isComplete bool) []byte {
	var message v1.Announce
	var converted, name []byte
	var newOriginIDs []uint64
	for len(output) > 0 {
		output = output[parseWatcherOutput(output, &message):]
		if message.Active {
			name = v1.AppendJoinedPath(name[:0], l.prefix, message.Suffix)
			originID := l.relay.getOriginLocked(name)
			if _, isKnown := l.originIDs[originID]; !isKnown {
				l.originIDs[originID], newOriginIDs = struct{}{}, append(newOriginIDs, originID)
			}
			message.Hops = append(message.Hops[:1], originID)
		}
		converted = v1.AppendAnnounce(converted, message.Active, message.Suffix, message.Hops)
	}
	// A start follows its origin's first lease.
	output = append(l.appendReportLocked(nil, slices.Values(newOriginIDs)), converted...)
	// A lease must not overtake an end that it no longer covers. A watcher writes its ends before its starts.
	if l.isPolled && (isComplete || message.Active && sourceCount == 1) {
		output, l.isPolled = l.appendReportLocked(output, maps.Keys(l.originIDs)), false
	}
	return output
}

// appendReportLocked forgets the origins that have no announced broadcast.
func (l *leaseReporter) appendReportLocked(output []byte, originIDs iter.Seq[uint64]) []byte {
	now := time.Since(l.relay.startTime)
	report := v1.LeaseReport{ClientMilliseconds: uint64(max(0, (now + l.clockOffset).Milliseconds()))}
	for originID := range originIDs {
		if heardAt, isAnnounced := l.relay.node.Table.GetOriginHeardAt(originID); isAnnounced {
			report.Leases = append(report.Leases, v1.Lease{OriginID: originID, AgeMilliseconds: uint64(max(0, now-heardAt).Milliseconds()) + 1})
		} else {
			delete(l.originIDs, originID)
		}
	}
	return v1.AppendLeaseReport(output, report)
}

// getOriginLocked returns the origin of the publication that is announced for name.
func (r *Relay) getOriginLocked(name []byte) uint64 {
	return r.node.Announcer.FindAnnounced(name).GetOriginID()
}
