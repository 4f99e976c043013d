package relay_test

import (
	"cmp"
	"context"
	"io"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// The track of a numberedTrack has frames 0, 1, 2 and so on, each with its decimal number as the payload.
const (
	numberedTrackName      = "video"
	numberedFramesPerGroup = 3
	numberedTimescale      = 90_000
	numberedTimestampStep  = 3003 // Frame n has n times this timestamp.
)

// clientVersion is one row and one column of TestEachPairOfVersions.
type clientVersion struct {
	hasTimestamps bool
	// publish announces name, and serves track under it. leave ends the name cleanly, and kill ends the session without a packet.
	publish func(t *testing.T, address, name string, track *numberedTrack) (leave, kill func())
	// connectViewer passes all starts and ends to observer. Its result subscribes to numberedTrackName.
	connectViewer func(t *testing.T, address string, observer *observer) (subscribe func(name string, viewer *numberedViewer))
}

var clientVersions = map[string]clientVersion{
	transport.ProtocolClient: {publish: publishWithRecords, connectViewer: connectViewerWithRecords},
	transport.ProtocolV1:     makeLiteVersion(v1.Lite04),
	transport.ProtocolLite05: makeLiteVersion(v1.Lite05),
	transport.ProtocolLite06: makeLiteVersion(v1.Lite06),
	transport.ProtocolLite07: lite07Version,
	transport.ProtocolMoQT18: makeMoQTVersion(moqt.Draft18),
	transport.ProtocolMoQT22: makeMoQTVersion(moqt.Draft22),
}

// numberedTrack is the content of one publisher.
type numberedTrack struct {
	isCompleted atomic.Bool
	frameCount  atomic.Int64
}

// produceGroups calls writeGroup with the first frame number of each group. It returns nil once isCompleted is set.
func (n *numberedTrack) produceGroups(ctx context.Context, writeGroup func(firstNumber int) error) error {
	for ticks := time.Tick(20 * time.Millisecond); !n.isCompleted.Load(); {
		if err := writeGroup(int(n.frameCount.Add(numberedFramesPerGroup)) - numberedFramesPerGroup); err != nil {
			return err
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// numberedViewer records one subscription.
type numberedViewer struct {
	mutex     sync.Mutex
	numbers   []int
	endNumber int             // It follows the highest of numbers.
	seconds   map[int]float64 // The timestamps, by frame number.
	err       error
}

// recordFrame takes the timestamp in seconds, or 0 if the version has none.
func (v *numberedViewer) recordFrame(payload []byte, seconds float64) {
	number, err := strconv.Atoi(string(payload))
	if err != nil {
		number = -1
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.seconds == nil {
		v.seconds = map[int]float64{}
	}
	v.numbers, v.seconds[number], v.endNumber = append(v.numbers, number), seconds, max(v.endNumber, number+1)
}

// recordEnd takes io.EOF for a track that has ended cleanly, after its last frame.
func (v *numberedViewer) recordEnd(err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.err = err
}

func (v *numberedViewer) getEnd() error { return readLocked(&v.mutex, func() error { return v.err }) }

func (v *numberedViewer) listNumbers() []int {
	return readLocked(&v.mutex, func() []int { return slices.Sorted(slices.Values(v.numbers)) })
}

func (v *numberedViewer) waitForNumber(t *testing.T, number int) {
	t.Helper()
	waitUntil(t, "frame "+strconv.Itoa(number)+" or a later one arrives", func() bool {
		return readLocked(&v.mutex, func() bool { return v.endNumber > number })
	})
}

type versionPair struct {
	*numberedViewer
	track            *numberedTrack
	name             string
	observer         *observer
	expectsTimestamp bool
	awaitsPublisher  bool // The Go package waits for 15 s after the end of the name.
}

// checkCompletion expects each frame once, from the start of the viewer's first group on.
func (p versionPair) checkCompletion(t *testing.T) {
	waitUntil(t, "the subscription ends", func() bool { return p.getEnd() != nil })
	require.ErrorIs(t, p.getEnd(), io.EOF)
	actual := p.listNumbers()
	var expected []int
	for number := actual[0] - actual[0]%numberedFramesPerGroup; number < int(p.track.frameCount.Load()); number++ {
		if expected = append(expected, number); p.expectsTimestamp {
			require.InDelta(t, float64(number*numberedTimestampStep)/numberedTimescale, p.seconds[number], 1e-6, "frame %d", number)
		}
	}
	assert.Equal(t, expected, actual)
}

// versionMesh has a publisher of each version at one relay, and a viewer of each version for each of them at another. Of
// the two transit relays between those, one has v1 links.
type versionMesh struct {
	transits     map[string]*testRelay
	edge         *testRelay
	leaves, kill []func()
	pairs        map[string]versionPair
}

func startVersionMesh(t *testing.T) *versionMesh {
	origin, edge := startRelay(t, "origin"), startRelay(t, "edge")
	m := &versionMesh{edge: edge, pairs: map[string]versionPair{}, transits: map[string]*testRelay{}}
	for _, protocol := range []string{"v1", "v2"} {
		m.transits[protocol] = startRelay(t, protocol, withProtocol(protocol))
	}
	linkPath(t, origin, m.transits["v1"], edge)
	tracks := map[string]*numberedTrack{}
	for name, version := range clientVersions {
		tracks[name] = &numberedTrack{}
		leave, kill := version.publish(t, origin.GetClientAddress(), "live/"+name, tracks[name])
		m.leaves, m.kill = append(m.leaves, leave), append(m.kill, kill)
	}
	for viewerName, version := range clientVersions {
		o := newObserver(t)
		subscribe := version.connectViewer(t, edge.GetClientAddress(), o)
		for name, track := range tracks {
			pair := versionPair{&numberedViewer{}, track, "live/" + name, o, version.hasTimestamps && clientVersions[name].hasTimestamps, viewerName == transport.ProtocolClient}
			o.waitForEvents(pair.name, active)
			subscribe(pair.name, pair.numberedViewer)
			m.pairs[name+" to "+viewerName] = pair
		}
	}
	m.waitForFurtherFrames(t)
	linkPath(t, origin, m.transits["v2"], edge)
	m.waitForFurtherFrames(t)
	return m
}

func (m *versionMesh) waitForFurtherFrames(t *testing.T) {
	expected := map[*numberedTrack]int{}
	for _, p := range m.pairs {
		expected[p.track] = int(p.track.frameCount.Load()) + 3*numberedFramesPerGroup
	}
	m.checkPairs(t, func(t *testing.T, p versionPair) { p.waitForNumber(t, expected[p.track]) })
}

// checkPairs waits for one pair at a time. Under the race detector, the polling of all at once takes more CPU time than the relays.
func (m *versionMesh) checkPairs(t *testing.T, check func(*testing.T, versionPair)) {
	for name, pair := range m.pairs {
		func() {
			defer func() {
				if t.Failed() {
					t.Fatalf("the pair %s has failed", name)
				}
			}()
			check(t, pair)
		}()
	}
}

func (m *versionMesh) checkCleanEnd(t *testing.T) {
	for pair := range maps.Values(m.pairs) {
		pair.track.isCompleted.Store(true)
	}
	m.checkPairs(t, func(t *testing.T, p versionPair) { p.checkCompletion(t) })
	for _, leave := range m.leaves {
		leave()
	}
	for pair := range maps.Values(m.pairs) {
		pair.observer.waitForEvents(pair.name, active, ended)
	}
}

func TestEachPairOfVersions(t *testing.T) {
	runVirtualCases(t, map[string]func(*versionMesh, *testing.T){
		"clean end": (*versionMesh).checkCleanEnd,
		"killed transit relay": func(m *versionMesh, t *testing.T) {
			m.transits[m.edge.getRoute("live/"+transport.ProtocolV1).Selected.Peer].killRelay()
			m.waitForFurtherFrames(t)
			m.checkCleanEnd(t)
		},
		"killed publisher": func(m *versionMesh, t *testing.T) {
			for _, kill := range m.kill {
				kill()
			}
			m.checkPairs(t, func(t *testing.T, p versionPair) {
				waitUntilEqual(t, []string{active, ended}, func() []string { return p.observer.getEvents(p.name) })
				waitUntil(t, "the subscription ends", func() bool { return p.getEnd() != nil || p.awaitsPublisher })
				assert.NotErrorIs(t, p.getEnd(), io.EOF, "the track was not completed")
			})
		},
	}, func(t *testing.T, check func(*versionMesh, *testing.T)) { check(startVersionMesh(t), t) })
}

func publishWithRecords(t *testing.T, address, name string, track *numberedTrack) (leave, kill func()) {
	conn := listenOnNewHost(t)
	silenced := &faultySocket{PacketConn: conn}
	socket := clientquic.NewSocket(silenced)
	t.Cleanup(func() { _ = socket.Close() })
	dialed, err := clientquic.Dial(t.Context(), address, clientquic.DialOptions{TLS: unverifiedTLS, Socket: socket, OffersExtensions: true})
	require.NoError(t, err)
	publisher := moqclient.NewPublisher()
	moqclient.NewSession(dialed, moqclient.Options{Publisher: publisher})
	require.NoError(t, publisher.Publish(func(ctx context.Context, writer *moqclient.TrackWriter) error {
		return track.produceGroups(ctx, func(firstNumber int) (err error) {
			for index := 0; index < numberedFramesPerGroup && err == nil; index++ {
				err = writer.WriteFrame([]byte(strconv.Itoa(firstNumber + index)))
			}
			writer.FinishGroup()
			return err
		})
	}, name))
	return func() { publisher.Unpublish(name) }, func() { silenced.applyChange(func() { silenced.isSilent = true }) }
}

func connectViewerWithRecords(t *testing.T, address string, o *observer) func(string, *numberedViewer) {
	mesh, err := client.Dial(t.Context(), address, client.Options{TLS: unverifiedTLS})
	require.NoError(t, err)
	t.Cleanup(mesh.Close)
	go func() {
		_ = mesh.Watch(t.Context(), "", func(events []client.Event) {
			for _, event := range events {
				o.recordBatch([]v1.Announce{{Active: event.IsActive, Suffix: []byte(event.Name)}})
			}
		})
	}()
	return func(name string, viewer *numberedViewer) {
		go func() {
			err := mesh.Subscribe(t.Context(), name, numberedTrackName, func(frame client.Frame) { viewer.recordFrame(frame.Payload, 0) })
			viewer.recordEnd(cmp.Or(err, io.EOF))
		}()
	}
}
