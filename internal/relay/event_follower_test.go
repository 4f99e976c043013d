package relay_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/eventfeed"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
	"github.com/relaymesh/relaymesh/internal/events"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
)

// adminEndpoint implements eventfeed.Client without HTTP.
type adminEndpoint struct {
	*testRelay
	// isOld hides what a relay of version 0.4 lacks.
	isOld bool
	// isPaused delays all responses, and isDown fails them.
	isPaused, isDown atomic.Bool
}

func (e *adminEndpoint) waitForResponse(ctx context.Context) error {
	for e.isPaused.Load() && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	if e.isDown.Load() {
		return errors.New("the admin server is down")
	}
	return ctx.Err()
}

func (e *adminEndpoint) GetStatus(ctx context.Context) (admin.Status, error) {
	if err := e.waitForResponse(ctx); err != nil {
		return admin.Status{}, err
	}
	status, err := e.testRelay.GetStatus(ctx)
	if e.isOld {
		status.APIVersion, status.LacksTable = 1, false
	}
	return status, err
}

func (e *adminEndpoint) OpenEventStream(ctx context.Context, request events.Request) (io.ReadCloser, error) {
	reader, writer := io.Pipe()
	feed := e.OpenEventFeed()
	request.HasFastHeartbeats = request.HasFastHeartbeats && !e.isOld
	go func() {
		defer feed.Close()
		writer.CloseWithError(events.ServeStream(ctx, feed, request, func(batch []events.Event) error {
			err := e.waitForResponse(ctx)
			for index := 0; index < len(batch) && err == nil; index++ {
				err = json.NewEncoder(writer).Encode(batch[index])
			}
			return err
		}))
	}()
	return reader, nil
}

// followedMesh is a full mesh with a follower. Any other address is silent.
type followedMesh struct {
	t         *testing.T
	endpoints []*adminEndpoint
	selector  *eventfeed.Selector
	isBlocked atomic.Bool

	mutex   sync.Mutex
	changes map[string][]string
}

func startFollowedMesh(t *testing.T, relayCount int, isOld bool) *followedMesh {
	m := &followedMesh{t: t, changes: map[string][]string{}}
	byAddress := map[string]*adminEndpoint{}
	var relays []fleet.Relay
	for index := range relayCount {
		added := &adminEndpoint{testRelay: startRelay(t, fmt.Sprint("r", index)), isOld: isOld}
		for _, earlier := range m.endpoints {
			linkPath(t, added.testRelay, earlier.testRelay)
		}
		m.endpoints, byAddress[added.settings.Name] = append(m.endpoints, added), added
		relays = append(relays, fleet.Relay{Address: added.settings.Name, Status: new(added.getStatus())})
	}
	time.Sleep(3 * time.Second)
	logger, selector := slog.New(slog.DiscardHandler), eventfeed.NewSelector(nil, 5*time.Second)
	silent := &adminEndpoint{}
	silent.isPaused.Store(true)
	m.selector, selector.NewClient = selector, func(address string) eventfeed.Client { return cmp.Or(byAddress[address], silent) }
	selector.TrackRelays(t.Context(), logger, func(context.Context) []fleet.Relay { return relays })
	follower := &eventfeed.Follower{Relays: selector, Logger: logger, Output: m.recordEvent}
	var done sync.WaitGroup
	done.Go(func() { assert.NoError(t, follower.FollowEvents(t.Context())) })
	t.Cleanup(done.Wait)
	time.Sleep(2 * time.Second)
	require.Len(t, m.listEndpoints(true), min(3, relayCount))
	return m
}

func (m *followedMesh) recordEvent(event events.Event) {
	for m.isBlocked.Load() && m.t.Context().Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.changes[event.Name] = append(m.changes[event.Name], event.Type+" "+event.Cause)
}

func (m *followedMesh) getChanges(name string) []string {
	return readLocked(&m.mutex, func() []string { return slices.Clone(m.changes[name]) })
}

func (m *followedMesh) listEndpoints(isFollowed bool) []*adminEndpoint {
	return slices.DeleteFunc(slices.Clone(m.endpoints), func(e *adminEndpoint) bool { return e.getStatus().Counts.EventStreams > 0 != isFollowed })
}

// setPartition cuts, or restores, the links between side and the other relays.
func (m *followedMesh) setPartition(isCut bool, side ...*adminEndpoint) {
	for _, inside := range side {
		for _, outside := range m.endpoints {
			if !slices.Contains(side, outside) {
				inside.setCut(outside.testRelay, isCut)
				outside.setCut(inside.testRelay, isCut)
			}
		}
	}
}

var followedVersions = map[string]bool{"current": false, "0.4": true}

func TestFaultsOfFollowedRelaysEndNoLiveBroadcast(t *testing.T) {
	type testCase struct {
		isOld      bool
		applyFault func(m *followedMesh, followed, others []*adminEndpoint)
	}
	cases := map[string]testCase{}
	for name, applyFault := range map[string]func(m *followedMesh, followed, others []*adminEndpoint){
		"all are cordoned and then isolated": func(m *followedMesh, followed, _ []*adminEndpoint) {
			for _, e := range followed {
				require.NoError(m.t, e.SetCordoned(true))
				m.setPartition(true, e)
			}
		},
		"two are partitioned and the third fails": func(m *followedMesh, followed, others []*adminEndpoint) {
			m.setPartition(true, append(slices.Clone(others[:3]), followed[1:]...)...)
			time.Sleep(8 * time.Second)
			followed[0].isPaused.Store(true)
		},
		"one is isolated while the output is blocked": func(m *followedMesh, followed, _ []*adminEndpoint) {
			m.isBlocked.Store(true)
			followed[1].publishNames("", "blocked")
			m.setPartition(true, followed[0])
			time.Sleep(8 * time.Second)
			m.setPartition(false, followed[0])
			time.Sleep(8 * time.Second)
			m.isBlocked.Store(false)
		},
	} {
		for version, isOld := range followedVersions {
			cases[name+", "+version] = testCase{isOld, applyFault}
		}
	}
	runVirtualCases(t, cases, func(t *testing.T, c testCase) {
		m := startFollowedMesh(t, 7, c.isOld)
		followed, others := m.listEndpoints(true), m.listEndpoints(false)
		publisher := others[3].publishNames("", "early")
		time.Sleep(4 * time.Second)
		c.applyFault(m, followed, others)
		time.Sleep(10 * time.Second)
		require.NoError(t, publisher.Publish(newProducer(""), "late"))
		time.Sleep(time.Second)
		require.Equal(t, []string{"start publish"}, m.getChanges("early"))
		require.Equal(t, []string{"start publish"}, m.getChanges("late"))
	})
}

func TestSecondPublisherAtAFollowedRelayTakesOverUnlessThatIsCutOff(t *testing.T) {
	runVirtualCases(t, map[string]bool{"linked": false, "cut off": true}, func(t *testing.T, isCut bool) {
		m := startFollowedMesh(t, 3, false)
		m.endpoints[1].publishNames("", "x")
		time.Sleep(4 * time.Second)
		m.setPartition(isCut, m.endpoints[0])
		m.endpoints[0].publishNames("", "x")
		time.Sleep(15 * time.Second)
		expected := []string{"start publish"}
		if !isCut {
			expected = append(expected, "end takeover", "start takeover")
		}
		require.Equal(t, expected, m.getChanges("x"))
	})
}

func TestPauseOfAFollowedRelayLosesNoShortBroadcast(t *testing.T) {
	runVirtualCases(t, followedVersions, func(t *testing.T, isOld bool) {
		m := startFollowedMesh(t, 3, isOld)
		m.endpoints[0].isPaused.Store(true)
		publisher := m.endpoints[1].publishNames("", "x")
		time.Sleep(500 * time.Millisecond)
		publisher.Unpublish("x")
		time.Sleep(500 * time.Millisecond)
		m.endpoints[0].isPaused.Store(false)
		time.Sleep(10 * time.Second)
		require.Equal(t, []string{"start publish", "end departure"}, m.getChanges("x"))
	})
}

func TestPauseOfAFollowedRelayDelaysNoEndPastFiveSeconds(t *testing.T) {
	runVirtualCases(t, followedVersions, func(t *testing.T, isOld bool) {
		m := startFollowedMesh(t, 3, isOld)
		var lateEnds []error
		for pauseTime := 3500 * time.Millisecond; pauseTime < 4700*time.Millisecond; pauseTime += 30 * time.Millisecond {
			name := pauseTime.String()
			publisher := m.endpoints[1].publishNames("", name)
			time.Sleep(pauseTime - 2*time.Second)
			require.NoError(t, publisher.socket.Close())
			time.Sleep(pauseTime)
			m.endpoints[0].isPaused.Store(true)
			time.Sleep(5*time.Second - pauseTime)
			if len(m.getChanges(name)) < 2 {
				lateEnds = append(lateEnds, fmt.Errorf("no end within 5 s of a crash, with a pause after %v", pauseTime))
			}
			time.Sleep(400 * time.Millisecond)
			require.Equal(t, []string{"start publish", "end timeout"}, m.getChanges(name), "pause after %v", pauseTime)
			m.endpoints[0].isPaused.Store(false)
		}
		if isOld { // Its heartbeats are 500 ms apart. The phase of those decides whether an end is late.
			testsupport.ExpectIntermittentFailure(t, errors.Join(lateEnds...))
		}
		require.Empty(t, lateEnds)
	})
}

func TestEndAtAnOriginWhoseOnlyPeerHasFallenSilentIsTimely(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		m := startFollowedMesh(t, 2, false)
		for pauseTime := 2 * time.Second; pauseTime < 4500*time.Millisecond; pauseTime += 100 * time.Millisecond {
			name := pauseTime.String()
			publisher := m.endpoints[1].publishNames("", name)
			time.Sleep(4 * time.Second)
			require.NoError(t, publisher.socket.Close())
			time.Sleep(pauseTime)
			m.endpoints[0].isPaused.Store(true)
			m.setPartition(true, m.endpoints[0])
			time.Sleep(5*time.Second - pauseTime)
			require.Equal(t, []string{"start publish", "end timeout"}, m.getChanges(name), "pause after %v", pauseTime)
			m.endpoints[0].isPaused.Store(false)
			m.setPartition(false, m.endpoints[0])
			time.Sleep(10 * time.Second)
		}
	})
}

func TestFollowerReturnsToItsOnlyRelayAmongManySilentOnes(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		m := startFollowedMesh(t, 1, false)
		relays := []fleet.Relay{{Address: "r0", Status: new(m.endpoints[0].getStatus())}}
		for index := range 600 {
			relays = append(relays, fleet.Relay{Address: fmt.Sprint("silent-", index)})
		}
		linkPath(t, m.endpoints[0].testRelay, startRelay(t, "unlisted"))
		m.selector.TrackRelays(t.Context(), slog.New(slog.DiscardHandler), func(context.Context) []fleet.Relay { return relays })
		time.Sleep(5 * time.Second)
		m.endpoints[0].isDown.Store(true)
		time.Sleep(150 * time.Millisecond)
		m.endpoints[0].isDown.Store(false)
		m.endpoints[0].publishNames("", "x")
		time.Sleep(10 * time.Second)
		require.Equal(t, []string{"start publish"}, m.getChanges("x"))
	})
}

func TestFollowerGetsEveryEventOfAnOutageOfAllAdminServers(t *testing.T) {
	runVirtualCases(t, map[string]int{"one relay": 1, "three relays": 3}, func(t *testing.T, relayCount int) {
		m := startFollowedMesh(t, relayCount, false)
		publisher := m.endpoints[0].publishNames("", "kept", "ended")
		time.Sleep(time.Second)
		for _, e := range m.endpoints {
			e.isDown.Store(true)
		}
		time.Sleep(time.Second)
		require.NoError(t, publisher.Publish(newProducer(""), "short"))
		time.Sleep(time.Second)
		publisher.Unpublish("short", "ended")
		time.Sleep(20 * time.Second)
		require.Equal(t, []string{"start publish"}, m.getChanges("ended"))
		for _, e := range m.endpoints {
			e.isDown.Store(false)
		}
		time.Sleep(5 * time.Second)
		require.Equal(t, []string{"start publish"}, m.getChanges("kept"))
		require.Equal(t, []string{"start publish", "end departure"}, m.getChanges("ended"))
		require.Equal(t, []string{"start publish", "end departure"}, m.getChanges("short"))
		require.Equal(t, []string{"disconnected ", "connected "}, m.getChanges("")[2:])
		require.Len(t, m.listEndpoints(true), relayCount)
	})
}

// The search for a replacement of the first stream begins before the others close, and ends after that.
func TestFollowerGetsEveryEventOfAnOutageThatOutlastsItsStreamsDuringASearch(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		m := startFollowedMesh(t, 3, false)
		m.endpoints[0].isPaused.Store(true)
		time.Sleep(500 * time.Millisecond)
		m.endpoints[1].isPaused.Store(true)
		m.endpoints[2].isPaused.Store(true)
		publisher := m.endpoints[0].publishNames("", "short")
		time.Sleep(time.Second)
		publisher.Unpublish("short")
		time.Sleep(1200 * time.Millisecond)
		for _, e := range m.endpoints {
			e.isPaused.Store(false)
		}
		time.Sleep(5 * time.Second)
		require.Equal(t, []string{"start publish", "end departure"}, m.getChanges("short"))
	})
}

// Each fault hits one relay at a time, and never the origin, so the output must equal what the publisher did.
func TestRandomFaultsOfOneRelayLeaveTheEventsExact(t *testing.T) {
	seeds := map[string]uint64{}
	for seed := range uint64(8) {
		seeds[fmt.Sprint("seed ", seed)] = seed
	}
	runVirtualCases(t, seeds, func(t *testing.T, seed uint64) {
		m, random := startFollowedMesh(t, 5, seed%2 == 1), rand.New(rand.NewPCG(seed, 0))
		publisher, isLive, expected := m.endpoints[4].publishNames("", "kept"), map[string]bool{}, map[string][]string{"kept": {"start publish"}}
		changeNames := func(duration time.Duration) {
			for range duration / (200 * time.Millisecond) {
				name := fmt.Sprint(random.IntN(6))
				if isLive[name] = !isLive[name]; isLive[name] {
					require.NoError(t, publisher.Publish(newProducer(""), name))
					expected[name] = append(expected[name], "start publish")
				} else {
					publisher.Unpublish(name)
					expected[name] = append(expected[name], "end departure")
				}
				time.Sleep(200 * time.Millisecond)
			}
		}
		for range 6 {
			victim := m.endpoints[random.IntN(4)]
			setFault := []func(bool){victim.isPaused.Store, victim.isDown.Store, func(isCut bool) { m.setPartition(isCut, victim) }}[random.IntN(3)]
			setFault(true)
			changeNames(time.Duration(random.Int64N(int64(7 * time.Second))))
			setFault(false)
			changeNames(2 * time.Second)
		}
		time.Sleep(6 * time.Second)
		for name, changes := range expected {
			require.Equal(t, changes, m.getChanges(name), name)
		}
	})
}
