//go:build interop

package moqrelay

import (
	"context"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const foreignGroupInterval = 50 * time.Millisecond

// foreignPublisher publishes the name "x" in plain moq-lite-04. Like a camera, it numbers its groups by time and keeps none.
type foreignPublisher struct {
	session   transport.Session
	startTime time.Time
	// endSequence is the group before which it completes the track.
	endSequence atomic.Uint64
}

func (m *mesh) startForeignPublisher(relayName string) *foreignPublisher {
	p := &foreignPublisher{session: m.dialTransport(relayName), startTime: time.Now()}
	p.endSequence.Store(math.MaxUint64)
	m.t.Cleanup(p.closeSession)
	hops := []uint64{1 + rand.Uint64N(v1.MaxPortableID/2)}
	go func() {
		for {
			stream, err := p.session.AcceptStream(context.Background())
			if err != nil {
				return
			}
			if streamType, _ := v1.ReadVarint(stream); streamType == v1.StreamAnnounce {
				_, _ = stream.Write(v1.AppendAnnounce(nil, true, []byte("x"), hops))
			} else if streamType == v1.StreamSubscribe {
				go p.serveSubscription(stream)
			}
		}
	}()
	return p
}

func (p *foreignPublisher) closeSession() { p.session.Close(transport.CodeCancelled, "") }

func (p *foreignPublisher) getSequence() uint64 {
	return uint64(time.Since(p.startTime) / foreignGroupInterval)
}

func (p *foreignPublisher) completeTrack() { p.endSequence.Store(p.getSequence() + 2) }

func (p *foreignPublisher) serveSubscription(stream transport.Stream) {
	request, err := v1.ReadMessage(stream, v1.ParseSubscribe)
	if err != nil || request.Broadcast != "x" {
		transport.ResetStream(stream, transport.CodeCancelled)
		return
	}
	var isCancelled atomic.Bool
	go func() {
		_, _ = io.Copy(io.Discard, stream)
		isCancelled.Store(true)
	}()
	_, _ = stream.Write(v1.AppendSubscribeOK(nil, v1.Options{}))
	for sequence := p.getSequence(); sequence < p.endSequence.Load(); sequence++ {
		group, err := p.session.OpenSendStream(context.Background())
		if err != nil || isCancelled.Load() {
			transport.ResetStream(stream, transport.CodeCancelled)
			return
		}
		header := v1.AppendGroup([]byte{v1.StreamGroup}, v1.Group{SubscribeID: request.ID, Sequence: sequence})
		_, _ = group.Write(v1.AppendFrame(header, []byte("x")))
		_ = group.Close()
		time.Sleep(time.Until(p.startTime.Add(time.Duration(sequence+1) * foreignGroupInterval)))
	}
	_ = stream.Close()
}

// groupViewer is a running call of Subscribe. It fails the test at a repeated frame without a mark.
type groupViewer struct {
	t       *testing.T
	result  chan error
	cancel  context.CancelFunc
	mutex   sync.Mutex
	groups  map[uint64]bool
	reports []client.Result
}

func (m *mesh) startGroupViewer(relayName string) *groupViewer {
	v, connection := &groupViewer{t: m.t, result: make(chan error, 1), groups: map[uint64]bool{}}, m.dialClient(relayName)
	options := client.SubscribeOptions{OnReport: func(report client.Report) {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.reports = append(v.reports, report.Result)
	}}
	ctx, cancel := context.WithTimeout(m.t.Context(), 2*waitTimeout)
	v.cancel = cancel
	go func() {
		_, err := connection.SubscribeWithOptions(ctx, "x", "video", options, func(frame client.Frame) {
			v.mutex.Lock()
			defer v.mutex.Unlock()
			assert.False(m.t, v.groups[frame.Group] && !frame.IsRepeated && !frame.MayBeRepeated, "group %d has arrived twice", frame.Group)
			v.groups[frame.Group] = true
		})
		v.result <- err
	}()
	v.waitForFurtherGroups(20)
	return v
}

func (v *groupViewer) getHistory() (groups []uint64, reports []client.Result) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.Sorted(maps.Keys(v.groups)), slices.Clone(v.reports)
}

func (v *groupViewer) waitForFurtherGroups(groupCount int) {
	v.t.Helper()
	previous, _ := v.getHistory()
	waitUntil(v.t, func(c *assert.CollectT) {
		groups, _ := v.getHistory()
		assert.GreaterOrEqual(c, len(groups), len(previous)+groupCount)
	})
}

func (v *groupViewer) countMissingGroups() int {
	groups, _ := v.getHistory()
	return int(groups[len(groups)-1]-groups[0]) + 1 - len(groups)
}

var viewerPaths = map[string][]string{
	"at the origin": {"c-O"}, "in the mesh": {"O-c"}, "behind a transit relay": {"O-a-B-c"}, "at another external relay": {"O-a-B"},
}

func getLastRelay(path string) string { return path[len(path)-1:] }

func TestEndOfAForeignPublisherIsUnverifiedAndNoLoss(t *testing.T) {
	ends := map[string]func(*foreignPublisher){"completion": (*foreignPublisher).completeTrack, "departure": (*foreignPublisher).closeSession}
	runCases(t, viewerPaths, func(t *testing.T, paths []string) {
		runSubtests(t, ends, func(t *testing.T, endTrack func(*foreignPublisher)) {
			m := startMesh(t, lan, paths...)
			source, viewer := m.startForeignPublisher("O"), m.startGroupViewer(getLastRelay(paths[0]))
			endTrack(source)
			waitUntil(t, func(c *assert.CollectT) {
				_, reports := viewer.getHistory()
				assert.Equal(c, []client.Result{client.ResultUnverified}, reports)
			})
			require.Zero(t, viewer.countMissingGroups())
		})
	})
}

func TestGroupsThatAnExternalRelayDiscardsAtAnEndDuringACutAreReported(t *testing.T) {
	runCases(t, map[string]string{"at the border": "O-c", "behind the border": "O-a-c"}, func(t *testing.T, path string) {
		m := startMesh(t, lan, path)
		source, viewer, cut := m.startForeignPublisher("O"), m.startGroupViewer("c"), &m.links[path[:3]].isCut
		cut.Store(true)
		time.AfterFunc(400*time.Millisecond, source.closeSession)
		time.AfterFunc(800*time.Millisecond, func() { cut.Store(false) })
		waitUntil(t, func(c *assert.CollectT) {
			_, reports := viewer.getHistory()
			assert.Equal(c, []client.Result{client.ResultUnknown}, reports)
		})
	})
}

// moq-relay unsubscribes from the publisher when it loses its last subscriber, so the groups of the outage never reach a relay.
func TestGroupsThatAFailoverBesideAForeignOriginLosesAreReported(t *testing.T) {
	t.Parallel()
	m := startMesh(t, meshOptions{oneWayDelay: 75 * time.Millisecond}, "O-P-b-c", "O-Q-v-w-c")
	source, viewer := m.startForeignPublisher("O"), m.startGroupViewer("c")
	requirePlainFrames := m.startObservers("c").subscribeTrack("x")
	m.links["P-O"].isCut.Store(true)
	viewer.waitForFurtherGroups(100)
	requirePlainFrames()
	source.completeTrack()
	if err := <-viewer.result; viewer.countMissingGroups() > 0 {
		require.ErrorIs(t, err, client.ErrFramesMissing)
	} else {
		require.NoError(t, err)
	}
}

func TestReconnectionOfAPublisherAtAnExternalRelayIsExact(t *testing.T) {
	runCases(t, viewerPaths, func(t *testing.T, paths []string) {
		m := startMesh(t, lan, paths...)
		source, uplink := m.dialClientThroughLink("O")
		var isComplete atomic.Bool
		require.NoError(t, source.Publish(func(_ context.Context, track client.TrackWriter) (err error) {
			for ticks := time.Tick(foreignGroupInterval); err == nil && !isComplete.Load(); <-ticks {
				err = track.WriteFrame([]byte("frame"))
				track.FinishGroup()
			}
			return err
		}, "x"))
		viewer := m.startGroupViewer(getLastRelay(paths[0]))
		uplink.isCut.Store(true)
		time.Sleep(4 * time.Second)
		uplink.isCut.Store(false)
		viewer.waitForFurtherGroups(150)
		isComplete.Store(true)
		require.NoError(t, <-viewer.result)
		require.Zero(t, viewer.countMissingGroups())
		_, reports := viewer.getHistory()
		require.Equal(t, client.ResultComplete, reports[len(reports)-1])
	})
}
