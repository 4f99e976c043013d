//go:build linux

package fleet_test

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const (
	frameInterval = 40 * time.Millisecond
	frameBytes    = 1000
	// churnInterval is the time between two short broadcasts, of which churnWindow are live at once.
	churnInterval = 50 * time.Millisecond
	churnWindow   = 20
)

func produceFrames(ctx context.Context, track client.TrackWriter) error {
	for index := 0; wait.Sleep(ctx, frameInterval); index++ {
		if index%25 == 0 {
			track.FinishGroup()
		}
		if err := track.WriteFrame(make([]byte, frameBytes)); err != nil {
			return err
		}
	}
	return nil
}

// watcher records what a subscriber sees at one relay.
type watcher struct {
	client *client.Client

	mutex      sync.Mutex
	live       map[string]bool
	startCount map[string]int
	// firstRestart describes the first name that has started twice.
	firstRestart string
}

func (m *mesh) startWatcher(r *relay) *watcher {
	w := &watcher{client: m.dialRelay(r, m.token), live: map[string]bool{}, startCount: map[string]int{}}
	go func() {
		_ = w.client.Watch(m.ctx, "", func(events []client.Event) {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			for _, event := range events {
				if delete(w.live, event.Name); event.IsActive {
					w.live[event.Name] = true
					if w.startCount[event.Name]++; w.startCount[event.Name] == 2 && w.firstRestart == "" {
						w.firstRestart = fmt.Sprintf("%s restarted at %s at %s", event.Name, r.name, time.Now().Format(time.StampMilli))
					}
				}
			}
		})
	}()
	return w
}

func (w *watcher) listLive() map[string]bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return maps.Clone(w.live)
}

func (w *watcher) describeName(name string) (isLive bool, startCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.live[name], w.startCount[name]
}

// countRestarts counts false ends and reappearances, since the test starts each name once.
func (w *watcher) countRestarts(t *testing.T) (restartCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.firstRestart != "" {
		t.Log(w.firstRestart)
	}
	for _, startCount := range w.startCount {
		restartCount += startCount - 1
	}
	return restartCount
}

// workload publishes at the relays that always run, and knows the true set of broadcasts.
type workload struct {
	*mesh
	publishers []*client.Client
	watchers   []*watcher
	// churnMutex pauses the short broadcasts while it is held.
	churnMutex sync.Mutex

	liveMutex sync.Mutex
	live      map[string]bool
}

func (m *mesh) startWorkload(relays []*relay) *workload {
	l := &workload{mesh: m, live: map[string]bool{}}
	for _, r := range relays {
		l.publishers, l.watchers = append(l.publishers, m.dialRelay(r, m.token)), append(l.watchers, m.startWatcher(r))
	}
	l.changeNames("steady", 0, *nameCount, true)
	go func() {
		for index := 0; wait.Sleep(m.ctx, churnInterval); index++ {
			l.churnMutex.Lock()
			l.changeNames("short", index, index+1, true)
			l.changeNames("short", max(0, index-churnWindow), max(0, index-churnWindow+1), false)
			l.churnMutex.Unlock()
		}
	}()
	return l
}

// changeNames starts or ends the broadcasts PREFIX/INDEX from firstIndex up to endIndex, which it spreads over the publishers.
func (l *workload) changeNames(prefix string, firstIndex, endIndex int, isStart bool) {
	batches := map[*client.Client][]string{}
	for index := firstIndex; index < endIndex; index++ {
		publisher := l.publishers[index%len(l.publishers)]
		batches[publisher] = append(batches[publisher], fmt.Sprint(prefix, "/", index))
	}
	for publisher, names := range batches {
		if l.recordNames(isStart, names...); !isStart {
			publisher.Unpublish(names...)
		} else if err := publisher.Publish(produceFrames, names...); l.ctx.Err() == nil {
			assert.NoError(l.t, err)
		}
	}
}

func (l *workload) recordNames(isLive bool, names ...string) {
	l.liveMutex.Lock()
	defer l.liveMutex.Unlock()
	for _, name := range names {
		if delete(l.live, name); isLive {
			l.live[name] = true
		}
	}
}

// waitUntilTrue waits until each set equals the true one, and pauses the short broadcasts meanwhile.
func (l *workload) waitUntilTrue(description string, listSets ...func() map[string]bool) time.Duration {
	l.t.Helper()
	l.churnMutex.Lock()
	defer l.churnMutex.Unlock()
	return l.waitUntil(description, func() error {
		for ; len(listSets) > 0; listSets = listSets[1:] {
			if actual := listSets[0](); !maps.Equal(actual, l.live) {
				return fmt.Errorf("it has %d names, expected %d", len(actual), len(l.live))
			}
		}
		return nil
	})
}

func (l *workload) waitForWatchers(watchers []*watcher) {
	l.t.Helper()
	var listSets []func() map[string]bool
	for _, w := range watchers {
		listSets = append(listSets, w.listLive)
	}
	l.waitUntilTrue("each watcher has the true set", listSets...)
}

// viewer is one session that subscribes to one broadcast.
type viewer struct {
	client        *client.Client
	subject, name string
	receivedBytes atomic.Uint64
	ended         chan struct{}
}

func (m *mesh) startViewer(r *relay, subject, name string) *viewer {
	v := &viewer{client: m.dialRelay(r, m.issueToken(subject)), subject: subject, name: name, ended: make(chan struct{})}
	go func() {
		defer close(v.ended)
		_ = v.client.Subscribe(m.ctx, name, "video", func(frame client.Frame) { v.receivedBytes.Add(uint64(len(frame.Payload))) })
	}()
	return v
}

func (m *mesh) waitForFrames(viewers []*viewer, frameCount uint64) {
	m.t.Helper()
	m.waitUntil("each viewer has frames", func() error {
		for _, v := range viewers {
			if actual := v.receivedBytes.Load() / frameBytes; actual < frameCount {
				return fmt.Errorf("%s has %d frames, expected %d", v.subject, actual, frameCount)
			}
		}
		return nil
	})
}

func (m *mesh) waitForBlockRefusal(publisher *client.Client) {
	m.t.Helper()
	select {
	case err := <-publisher.GetRefusals():
		require.True(m.t, strings.Contains(err.Error(), "blocked"), err)
	case <-time.After(waitTimeout):
		require.FailNow(m.t, "the publisher got no refusal")
	}
}
