package events

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// modelFeed is a table whose names change during each scan.
type modelFeed struct {
	mutex      sync.Mutex
	log        *Log
	startTime  time.Time
	random     *rand.Rand
	live       map[string]uint64
	lastID     uint64
	lacksNames bool
	lag        time.Duration
}

func newModelFeed() *modelFeed {
	return &modelFeed{log: NewLog(), startTime: time.Now(), random: rand.New(rand.NewPCG(1, 1)), live: map[string]uint64{}}
}

func (f *modelFeed) GetLog() *Log { return f.log }
func (f *modelFeed) Close()       {}

func (f *modelFeed) GetStatus(context.Context) (Status, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return Status{Relay: "a", LacksNames: f.lacksNames, Elapsed: time.Since(f.startTime), Time: time.Now(), Lag: f.lag}, nil
}

func formatName(index int) string { return fmt.Sprintf("tenant-%d/%d", index%2, index) }

const nameCount = 200

func (f *modelFeed) changeNames(changeCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for range changeCount {
		name := formatName(f.random.IntN(nameCount))
		record := Record{Name: name, ID: f.live[name], Change: announce.EndDeparture, Elapsed: time.Since(f.startTime)}
		if delete(f.live, name); record.ID == 0 {
			f.lastID++
			f.live[name], record.ID, record.Change = f.lastID, f.lastID, announce.StartPublish
		}
		f.log.AppendRecord(record)
	}
}

func (f *modelFeed) ListLive(_ context.Context, prefix string) (live []Record, _ error) {
	for index := range nameCount {
		f.changeNames(1)
		if id := f.listNames(prefix)[formatName(index)]; id != 0 {
			live = append(live, Record{Name: formatName(index), ID: id})
		}
	}
	return live, nil
}

func (f *modelFeed) listNames(prefix string) map[string]uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	names := maps.Clone(f.live)
	maps.DeleteFunc(names, func(name string, _ uint64) bool { return !v1.HasPrefix(name, prefix) })
	return names
}

// consumer fails the test unless the starts and ends of each name alternate.
type consumer struct {
	t              *testing.T
	live           map[string]uint64
	position       string
	snapshotCauses []string
	// beforeBatch, if set, runs once.
	beforeBatch func()
}

func (c *consumer) handleBatch(batch []Event) error {
	if c.beforeBatch != nil && batch[0].Type != TypeHeartbeat {
		c.beforeBatch()
		c.beforeBatch = nil
	}
	for _, event := range batch {
		switch c.position = event.Position; event.Type {
		case TypeSnapshotBegin:
			c.live, c.snapshotCauses = map[string]uint64{}, append(c.snapshotCauses, event.Cause)
		case TypeStart:
			assert.NotContains(c.t, c.live, event.Name)
			c.live[event.Name] = event.PublicationID
		case TypeEnd:
			assert.Equal(c.t, c.live[event.Name], event.PublicationID, event.Name)
			delete(c.live, event.Name)
		}
	}
	return nil
}

// followFeed serves c while change runs, and for a second after it.
func (c *consumer) followFeed(feed *modelFeed, prefix string, change func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	result := make(chan error)
	go func() { result <- ServeStream(ctx, feed, Request{Prefix: prefix, Position: c.position}, c.handleBatch) }()
	change()
	time.Sleep(time.Second)
	cancel()
	require.ErrorIs(c.t, <-result, context.Canceled)
}

func TestStreamEqualsTableAfterSnapshotAndResumption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, prefix := range []string{"", "tenant-1"} {
			feed, c := newModelFeed(), &consumer{t: t}
			for range 3 {
				feed.changeNames(3000)
				c.followFeed(feed, prefix, func() { feed.changeNames(1000) })
				require.Equal(t, feed.listNames(prefix), c.live)
			}
			require.Equal(t, []string{CauseNoPosition}, c.snapshotCauses)
		}
	})
}

func TestLostPositionGivesSnapshot(t *testing.T) {
	const overflowCount = MaxLogBytes / recordBytes
	for name, losePosition := range map[string]func(*modelFeed, *consumer){
		"another relay":   func(feed *modelFeed, _ *consumer) { feed.log = NewLog() },
		"future position": func(_ *modelFeed, c *consumer) { c.position += "0" },
		"malformed":       func(_ *modelFeed, c *consumer) { c.position = strings.Repeat("-", 100) },
		"too old": func(feed *modelFeed, _ *consumer) {
			feed.changeNames(2 * recordsPerChunk)
			time.Sleep(Retention + time.Second)
		},
		"slow consumer": func(feed *modelFeed, c *consumer) {
			feed.changeNames(1)
			c.beforeBatch = func() { feed.changeNames(overflowCount) }
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			feed, c := newModelFeed(), &consumer{t: t}
			c.followFeed(feed, "", func() {})
			losePosition(feed, c)
			c.followFeed(feed, "", func() {})
			require.Equal(t, []string{CauseNoPosition, CausePositionLost}, c.snapshotCauses, name)
			require.Equal(t, feed.listNames(""), c.live, name)
			require.LessOrEqual(t, feed.log.byteCount, MaxLogBytes+recordsPerChunk*100, name)
		})
	}
}

func TestSnapshotWaitsForTheTableAndForOverdueEnds(t *testing.T) {
	for _, lacksNames := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			feed, c := newModelFeed(), &consumer{t: t}
			if feed.lacksNames = lacksNames; !lacksNames {
				feed.lag = HeartbeatInterval
			}
			c.followFeed(feed, "", func() { feed.changeNames(10) })
			require.Empty(t, c.snapshotCauses)
			require.Empty(t, c.position)
			c.followFeed(feed, "", func() {
				time.Sleep(time.Second)
				feed.mutex.Lock()
				defer feed.mutex.Unlock()
				feed.lacksNames, feed.lag = false, 0
			})
			require.Equal(t, feed.listNames(""), c.live)
		})
	}
}

// A consumer of several relays takes a name that is still live at the time of a heartbeat for evidence from then.
func TestHeartbeatOfAStarvedRelayPrecedesTheChangesThatItOvertakes(t *testing.T) {
	for _, lag := range []time.Duration{0, HeartbeatInterval / 2} {
		synctest.Test(t, func(t *testing.T) {
			feed, heartbeatCount := newModelFeed(), 0
			feed.lag = lag
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var completeUntil time.Time
			err := ServeStream(ctx, feed, Request{}, func(batch []Event) error {
				for _, event := range batch {
					if event.Type == TypeHeartbeat && event.Position != "" {
						heartbeatCount, completeUntil = heartbeatCount+1, event.Time
						require.GreaterOrEqual(t, time.Since(event.Time), lag)
					} else if event.Position != "" {
						require.False(t, event.Time.Before(completeUntil.Truncate(time.Millisecond)))
					}
				}
				feed.changeNames(1)
				time.Sleep(2 * HeartbeatInterval) // Both a change and a heartbeat are then due.
				return nil
			})
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.Positive(t, heartbeatCount)
		})
	}
}
