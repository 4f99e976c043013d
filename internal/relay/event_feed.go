package relay

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/events"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// changeRecorder implements announce.ChangeObserver. Relay.mutex guards it.
type changeRecorder struct {
	relay *Relay
	histories
	// log is nil unless a stream is open or has been within events.Retention, so only a relay with consumers pays for it.
	log         *events.Log
	streamCount int
	logExpiry   time.Duration
}

func (c *changeRecorder) HandleChange(change announce.Change, p, replaced *claims.Publication) {
	now := c.relay.node.Table.GetTime()
	if change == announce.EndDeparture && hasSessionTimedOut(p) {
		change = announce.EndTimeout
	}
	if change.IsEnd() || replaced != nil {
		c.recordEnd(cmp.Or(replaced, p), change, now)
	}
	if c.log != nil {
		record := newEventRecord(p)
		record.Change, record.Elapsed = change, now
		c.log.AppendRecord(record)
	}
}

// hasSessionTimedOut reports whether p is local, and its session has ended by an idle timeout. After a pause of the relay, that can precede the expiry of the lease.
func hasSessionTimedOut(p *claims.Publication) bool {
	owner, hasOwner := p.GetPublisherOwner().(*endpoint)
	if !hasOwner || owner.owningClient == nil {
		return false
	}
	var failure interface{ Timeout() bool }
	return errors.As(context.Cause(owner.owningClient.session.Context()), &failure) && failure.Timeout()
}

func newEventRecord(p *claims.Publication) events.Record {
	return events.Record{Name: p.GetName(), ID: p.ID, OriginID: p.GetOriginID(), Run: p.GetRun()}
}

// dropOldRecordsLocked runs at each tick.
func (c *changeRecorder) dropOldRecordsLocked(now time.Duration) {
	if c.dropOldEntries(now); c.log != nil && c.streamCount == 0 && now >= c.logExpiry {
		c.log = nil
		c.relay.node.Announcer.ReportAllChanges(false)
	}
}

// eventFeed implements events.Feed.
type eventFeed struct {
	relay *Relay
	log   *events.Log
}

// OpenEventFeed implements admin.Source.
func (r *Relay) OpenEventFeed() events.Feed {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	c := &r.changes
	if c.streamCount++; c.log == nil {
		c.log = events.NewLog()
		r.node.Announcer.ReportAllChanges(true)
	}
	return eventFeed{r, c.log}
}

func (f eventFeed) GetLog() *events.Log { return f.log }

func (f eventFeed) Close() {
	r := f.relay
	now := r.lockAndAdvance()
	defer r.mutex.Unlock()
	r.changes.streamCount, r.changes.logExpiry = r.changes.streamCount-1, now+events.Retention
}

func (f eventFeed) GetStatus(ctx context.Context) (events.Status, error) {
	r := f.relay
	return queryCore(ctx, r, func(now time.Duration) events.Status {
		status := events.Status{
			Relay: r.initialSettings.Name, State: string(r.getStateLocked()), LacksNames: r.isSynchronizingLocked(),
			LacksTable: r.getTableStateLocked() != admin.StateReady,
			Elapsed:    now, Time: time.Now(), Lag: r.node.GetExpiryLag(), RelayNames: map[uint64]string{r.id: r.initialSettings.Name},
		}
		for id, p := range r.peers {
			status.RelayNames[id] = p.peerName
		}
		return status
	})
}

func (f eventFeed) ListLive(ctx context.Context, prefix string) ([]events.Record, error) {
	var live []events.Record
	err := f.relay.visitPublications(ctx, func(p *claims.Publication) {
		if p.IsAnnounced() && v1.HasPrefix(p.GetName(), prefix) {
			live = append(live, newEventRecord(p))
		}
	}, func() {})
	if err != nil {
		return nil, err
	}
	return live, nil
}

// visitPublications calls visitLocked for each record of the table, and finishBatch without the mutex between batches.
// After an error a call may still be running.
func (r *Relay) visitPublications(ctx context.Context, visitLocked func(*claims.Publication), finishBatch func()) error {
	pacer := queryPacer(time.Now())
	for firstIndex := uint32(0); ; firstIndex += recordsPerQuery {
		hasMore, err := queryCore(ctx, r, func(time.Duration) bool {
			table := r.node.Table
			for index := firstIndex; index < min(firstIndex+recordsPerQuery, table.GetIndexLimit()); index++ {
				if p := table.GetPublication(index); p != nil {
					visitLocked(p)
				}
			}
			return firstIndex+recordsPerQuery < table.GetIndexLimit()
		})
		if !hasMore {
			return err
		}
		finishBatch()
		pacer.pauseIfDue()
	}
}
