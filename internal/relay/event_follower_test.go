package relay_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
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

// followedMesh is a full mesh with a follower. The origin is not among its first candidates.
type followedMesh struct {
	t         *testing.T
	endpoints []*adminEndpoint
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
	selector.NewClient = func(address string) eventfeed.Client { return byAddress[address] }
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
			m.setPartition(true, append(slices.Clone(others[1:]), followed[1:]...)...)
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
		publisher := others[0].publishNames("", "early")
		time.Sleep(4 * time.Second)
		c.applyFault(m, followed, others)
		time.Sleep(10 * time.Second)
		require.NoError(t, publisher.Publish(newProducer(""), "late"))
		time.Sleep(time.Second)
		require.Equal(t, []string{"start publish"}, m.getChanges("early"))
		require.Equal(t, []string{"start publish"}, m.getChanges("late"))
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
	virtualnet.RunTest(t, func(t *testing.T) {
		m := startFollowedMesh(t, 3, false)
		for pauseTime := 3500 * time.Millisecond; pauseTime < 4700*time.Millisecond; pauseTime += 110 * time.Millisecond {
			name := pauseTime.String()
			publisher := m.endpoints[1].publishNames("", name)
			time.Sleep(pauseTime)
			require.NoError(t, publisher.socket.Close())
			time.Sleep(pauseTime)
			m.endpoints[0].isPaused.Store(true)
			time.Sleep(5*time.Second - pauseTime)
			require.Equal(t, []string{"start publish", "end timeout"}, m.getChanges(name), "pause after %v", pauseTime)
			m.endpoints[0].isPaused.Store(false)
		}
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
