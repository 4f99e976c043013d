//go:build interop

package moqrelay

import (
	"context"
	"crypto/tls"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// The limits of promises 1 and 2.
const (
	endLimit   = 5 * time.Second
	startLimit = 3 * time.Second
)

func (m *mesh) dialTransport(relayName string) transport.Session {
	session, err := clientquic.Dial(m.t.Context(), m.relays[relayName].clientAddress, clientquic.DialOptions{TLS: &tls.Config{InsecureSkipVerify: true}})
	require.NoError(m.t, err)
	return session
}

func (m *mesh) openSession(relayName string, publisher *moqclient.Publisher) *moqclient.Session {
	return m.openSessionWithOptions(relayName, moqclient.Options{Publisher: publisher})
}

func (m *mesh) openSessionWithOptions(relayName string, options moqclient.Options) *moqclient.Session {
	opened := moqclient.NewSession(m.dialTransport(relayName), options)
	m.t.Cleanup(opened.Close)
	return opened
}

type publisher struct {
	*moqclient.Publisher
	t *testing.T
}

func (m *mesh) openPublisher(relayName string) publisher {
	p := publisher{moqclient.NewPublisher(), m.t}
	m.openSession(relayName, p.Publisher)
	return p
}

// publishNames and unpublishNames return the time just before the change.
func (p publisher) publishNames(names ...string) time.Time {
	now := time.Now()
	require.NoError(p.t, p.Publish(func(ctx context.Context, track *moqclient.TrackWriter) error {
		if track.GetTrackName() != "video" {
			return moqclient.ErrTrackNotFound
		}
		for ticks := time.Tick(50 * time.Millisecond); ctx.Err() == nil; <-ticks {
			if err := track.WriteFrame([]byte(track.GetBroadcastName())); err != nil {
				return err
			}
			track.FinishGroup()
		}
		return nil
	}, names...))
	return now
}

func (p publisher) unpublishNames(names ...string) time.Time {
	now := time.Now()
	p.Unpublish(names...)
	return now
}

// observer records every announcement of one relay, unfiltered.
type observer struct {
	relayName string
	session   *moqclient.Session
	mutex     sync.Mutex
	// eventTimes alternates between starts and ends, by name.
	eventTimes map[string][]time.Time
}

type observers struct {
	t    *testing.T
	list []*observer
}

func (m *mesh) startObservers(relayNames ...string) observers {
	started := observers{t: m.t}
	for _, relayName := range relayNames {
		o := &observer{relayName: relayName, session: m.openSession(relayName, nil), eventTimes: map[string][]time.Time{}}
		started.list = append(started.list, o)
		go func() {
			_ = o.session.Watch(m.t.Context(), "", func(batch []v1.Announce) {
				o.mutex.Lock()
				defer o.mutex.Unlock()
				for _, message := range batch {
					knownHops := slices.DeleteFunc(slices.Sorted(slices.Values(message.Hops)), func(hop uint64) bool { return hop == 0 })
					assert.Len(m.t, knownHops, len(slices.Compact(knownHops)), "%s repeats an ID in %v", relayName, message.Hops)
					// moq-relay sends an Ended for a name that it has withheld.
					if name := string(message.Suffix); message.Active == (len(o.eventTimes[name])%2 == 0) {
						o.eventTimes[name] = append(o.eventTimes[name], time.Now())
					} else {
						assert.True(m.t, !message.Active && isExternal(relayName), "%s repeats an event of %s", relayName, name)
					}
				}
			})
		}()
	}
	return started
}

func (o *observer) getEventTimes(name string) []time.Time {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.Clone(o.eventTimes[name])
}

// requireEvent checks that each observer's last event for each name is number
// eventCount, from 1, and that it came within limit after since.
func (all observers) requireEvent(eventCount int, since time.Time, limit time.Duration, names ...string) {
	t := all.t
	t.Helper()
	var delays []time.Duration
	for _, o := range all.list {
		for _, name := range names {
			for len(o.getEventTimes(name)) < eventCount && time.Since(since) < limit+waitTimeout {
				time.Sleep(10 * time.Millisecond)
			}
			times := o.getEventTimes(name)
			require.Len(t, times, eventCount, "events of %s at %s", name, o.relayName)
			delays = append(delays, times[eventCount-1].Sub(since))
		}
	}
	slices.Sort(delays)
	t.Logf("event %d: median %s, maximum %s", eventCount, delays[len(delays)/2].Round(time.Millisecond), slices.Max(delays).Round(time.Millisecond))
	require.Positive(t, delays[0], "event %d precedes its cause", eventCount)
	require.LessOrEqual(t, slices.Max(delays), limit, "delay of event %d", eventCount)
}

// requireNoFurtherEvent checks that each observer has eventCount events for each name after duration.
func (all observers) requireNoFurtherEvent(eventCount int, duration time.Duration, names ...string) {
	all.t.Helper()
	time.Sleep(duration)
	for _, o := range all.list {
		require.NoError(all.t, o.session.Context().Err(), "session at %s", o.relayName)
		for _, name := range names {
			require.Len(all.t, o.getEventTimes(name), eventCount, "events of %s at %s", name, o.relayName)
		}
	}
}

// subscribeTrack returns a function that waits until each observer has received further frames of name.
func (all observers) subscribeTrack(name string) (requireFrames func()) {
	frameCounts := make([]atomic.Int64, len(all.list))
	for index, o := range all.list {
		_, err := o.session.Subscribe(name, "video", moqclient.Handler{OnFrame: func(frame moqclient.Frame) {
			assert.Equal(all.t, name, string(frame.Payload))
			frameCounts[index].Add(1)
		}})
		require.NoError(all.t, err)
	}
	return func() {
		all.t.Helper()
		for index := range frameCounts {
			frameCounts[index].Store(0)
		}
		waitUntil(all.t, func(c *assert.CollectT) {
			for index, o := range all.list {
				assert.GreaterOrEqual(c, frameCounts[index].Load(), int64(5), "frames of %s at %s", name, o.relayName)
			}
		})
	}
}
