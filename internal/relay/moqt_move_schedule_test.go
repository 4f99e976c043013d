package relay_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/moqtclient"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

var moqtMoveCount = flag.Int("moqt-moves", 16, "number of schedules of TestMovesOfAMoQTPublisherLoseNoObjectSilently")

const (
	movedObjectInterval = 100 * time.Millisecond
	movedObjectCount    = 120
	movedTrackLead      = 2 * time.Second // The viewers subscribe in it.
)

// movedTrack is what a publisher sends in each of its sessions. Object n is due n intervals after startTime, and has the payload n.
type movedTrack struct {
	draft                  *moqt.Draft
	groupSize, idStep      int
	groupStep              int
	subgroupCount          int
	lag                    time.Duration // Of the second subgroup.
	moveInterval           time.Duration
	usesPublish, hasFetch  bool
	statesGroupEnd         bool
	outage, overlap, delay time.Duration // Those between two sessions, and that of the first move.
	departure              string        // How a session ends.
	startTime              time.Time
}

func pickElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func generateMovedTrack(random *rand.Rand) *movedTrack {
	track := &movedTrack{
		draft: pickElement(random, moqt.Drafts...), groupSize: pickElement(random, 4, 10, 30, movedObjectCount), idStep: pickElement(random, 1, 1, 3),
		subgroupCount: 1 + random.IntN(2), lag: pickElement(random, 0, 250*time.Millisecond), usesPublish: random.IntN(4) == 0, statesGroupEnd: random.IntN(3) > 0,
		departure: pickElement(random, "close", "idle", "crash", "origin crash"), delay: time.Duration(1000+random.IntN(2000)) * time.Millisecond,
	}
	track.hasFetch = !track.usesPublish && random.IntN(3) > 0
	if track.departure == "close" || random.IntN(2) == 0 { // A close would otherwise end the name.
		track.overlap = time.Second
	} else {
		track.outage = pickElement(random, 0, 1500*time.Millisecond)
	}
	track.groupStep, track.moveInterval = 1, 4550*time.Millisecond
	return track
}

// generateIrregularTrack adds unused group IDs, a lag of several groups, and moves in quick succession.
func generateIrregularTrack(random *rand.Rand) *movedTrack {
	track := generateMovedTrack(random)
	track.groupSize, track.groupStep = pickElement(random, 2, 4, 10), pickElement(random, 1, 2, 1000)
	track.lag = pickElement(random, 0, 250*time.Millisecond, 450*time.Millisecond, 1200*time.Millisecond)
	track.moveInterval = track.outage + time.Duration(100+random.IntN(3000))*time.Millisecond
	return track
}

func (m *movedTrack) makeObject(number int) moqt.Object {
	index := number % m.groupSize
	return moqt.Object{
		Location: moqt.Location{Group: uint64(number / m.groupSize * m.groupStep), Object: uint64(index * m.idStep)},
		Subgroup: uint64(index % m.subgroupCount), Payload: []byte(strconv.Itoa(number)),
	}
}

func (m *movedTrack) countDueObjects() int {
	return min(max(int((time.Since(m.startTime)+movedObjectInterval)/movedObjectInterval), 0), movedObjectCount)
}

func (m *movedTrack) sendFetched(session *moqtclient.Session, requestID uint64, first, end int) {
	var objects []moqt.Object
	for number := first; number < end; number++ {
		objects = append(objects, m.makeObject(number))
	}
	_ = session.SendFetched(requestID, objects...)
}

// makeAnswer returns a message that accepts a subscription, and the number of the first object that this gets.
func (m *movedTrack) makeAnswer(message moqt.Message) (moqt.Message, int) {
	first := m.countDueObjects()
	if first > 0 {
		message.Parameters.Largest = new(m.makeObject(first - 1).Location)
	}
	return message, first
}

// sendObjects completes the track unless ctx is done before.
func (m *movedTrack) sendObjects(ctx context.Context, request *moqtclient.Request, first int) {
	var senders sync.WaitGroup
	for subgroup := range m.subgroupCount {
		senders.Go(func() {
			var writer *moqtclient.SubgroupWriter
			for number := first + (first+subgroup)%m.subgroupCount; number < movedObjectCount; number += m.subgroupCount {
				object, err := m.makeObject(number), error(nil)
				select {
				case <-time.After(time.Until(m.startTime) + time.Duration(number)*movedObjectInterval + time.Duration(subgroup)*m.lag):
				case <-ctx.Done():
					return
				}
				if writer == nil {
					isGroupEnd := m.statesGroupEnd && subgroup+1 == m.subgroupCount
					writer, err = request.Session.OpenSubgroup(moqt.Subgroup{Group: object.Group, ID: object.Subgroup, IsGroupEnd: isGroupEnd})
				}
				if err != nil || writer.WriteObject(object) != nil {
					return
				}
				if number%m.groupSize+m.subgroupCount >= m.groupSize {
					_, writer = writer.Close(), nil
				}
			}
		})
	}
	if senders.Wait(); ctx.Err() == nil {
		_ = request.SendMessage(moqt.Message{Type: moqt.TypePublishDone, Code: moqt.DoneTrackEnded, StreamCount: m.draft.UnknownStreamCount})
	}
}

// connectPublisher returns a function that ends the session as m.departure says.
func (m *movedTrack) connectPublisher(t *testing.T, origin *testRelay) (leave func()) {
	ctx, stopSending := context.WithCancel(t.Context())
	joinedNumber := make(chan int, 1)
	serveRequest := func(request *moqtclient.Request) {
		switch message := request.Message; {
		case message.Type == moqt.TypeSubscribe:
			answer, first := m.makeAnswer(moqt.Message{Type: moqt.TypeSubscribeOK})
			if joinedNumber <- first; request.SendMessage(answer) == nil && m.hasFetch && m.draft.HasFill && first > 0 {
				m.sendFetched(request.Session, message.RequestID, (first-1)/m.groupSize*m.groupSize, first)
			}
			m.sendObjects(ctx, request, first)
		case message.Type != moqt.TypeFetch || !m.hasFetch:
			request.Refuse(moqt.ErrorNotSupported)
		case message.IsJoining:
			first := <-joinedNumber
			m.sendFetched(request.Session, message.RequestID, (first-1)/m.groupSize*m.groupSize, first)
		default:
			filter := message.Parameters.Filter
			m.sendFetched(request.Session, message.RequestID, (int(filter.Start.Group)+m.groupStep-1)/m.groupStep*m.groupSize, (int(filter.End.Group)/m.groupStep+1)*m.groupSize)
		}
	}
	p := dialMoQT(t, origin.GetClientAddress(), moqtclient.Options{Draft: m.draft, Setup: []moqt.Pair{movingHopID}, OnRequest: serveRequest})
	if m.usesPublish {
		message, first := m.makeAnswer(makeMoQTRequest(moqt.TypePublish, "x", "video"))
		go m.sendObjects(ctx, p.openRequest(message).Request, first)
	} else {
		p.publishNamespace("x")
	}
	return func() {
		switch stopSending(); m.departure {
		case "close":
			p.Close()
		case "idle":
			time.AfterFunc(3*time.Second, p.Close)
		case "crash":
			p.Kill()
		case "origin crash":
			origin.killRelay()
		}
	}
}

// receivedObject has the index of a frame, or the ID of an object of MoQT.
type receivedObject struct {
	group, index uint64
	payload      string
}

// movedTrackViewer records a subscription of any version.
type movedTrackViewer struct {
	mutex    sync.Mutex
	objects  []receivedObject
	hasEnded bool
	err      error // The loss that its end has reported.
}

func (v *movedTrackViewer) recordObject(group, index uint64, payload []byte) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.objects = append(v.objects, receivedObject{group, index, string(payload)})
}

func (v *movedTrackViewer) recordEnd(err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.hasEnded, v.err = true, errors.Join(v.err, err)
}

func startMovedTrackViewers(t *testing.T, edge *testRelay) map[string]*movedTrackViewer {
	moqtViewer, liteViewer, goViewer := &movedTrackViewer{}, &movedTrackViewer{}, &movedTrackViewer{}
	request := dialMoQT(t, edge.GetClientAddress(), moqtclient.Options{Draft: moqt.Draft22, OnDelivery: func(d moqtclient.Delivery) {
		if d.End == nil && d.Status == moqt.StatusNormal {
			moqtViewer.recordObject(d.Group, d.Object.Object, d.Payload)
		}
	}}).subscribeVideo("x", moqt.Parameters{})
	request.expectMessage(moqt.TypeSubscribeOK)
	require.NoError(t, request.SetReadDeadline(time.Time{}))
	go func() {
		done, err := request.ReadMessage()
		if err == nil && done.Code != moqt.DoneTrackEnded {
			err = errors.New(done.Reason)
		}
		moqtViewer.recordEnd(err)
	}()
	lite := edge.connectLite06(6)
	stream := lite.sendSubscribe("x", v1.Options{}, func(header v1.Group, frames io.Reader) {
		index := header.StartFrame
		_ = lite.readFrames(frames, func(payload []byte, _ int64) {
			liteViewer.recordObject(header.Sequence, index, payload)
			index++
		})
	})
	clearDeadline(stream)
	go func() {
		_, err := io.ReadAll(stream)
		liteViewer.recordEnd(err)
	}()
	mesh := dialMesh(t, edge)
	go func() {
		goViewer.recordEnd(mesh.Subscribe(t.Context(), "x", "video", func(frame client.Frame) { goViewer.recordObject(frame.Group, uint64(frame.Index), frame.Payload) }))
	}()
	return map[string]*movedTrackViewer{"MoQT": moqtViewer, "moq-lite": liteViewer, "Go": goViewer}
}

// checkViewer returns the error of a viewer that should have none. Any other violation fails the test.
func (m *movedTrack) checkViewer(t *testing.T, version string, v *movedTrackViewer) error {
	waitUntil(t, version+" has a result", func() bool { return readLocked(&v.mutex, func() bool { return v.hasEnded }) })
	time.Sleep(time.Second) // Objects can follow the result.
	v.mutex.Lock()
	defer v.mutex.Unlock()
	var numbers, missing, repeated, misplaced []int
	for _, received := range v.objects {
		number, _ := strconv.Atoi(received.payload)
		expected := m.makeObject(number)
		isIndexedByID := version == "MoQT" || m.subgroupCount == 1 && m.idStep == 1
		if received.group != expected.Group || isIndexedByID && received.index != expected.Object {
			misplaced = append(misplaced, number)
		}
		if slices.Contains(numbers, number) {
			repeated = append(repeated, number)
		}
		numbers = append(numbers, number)
	}
	assert.Empty(t, misplaced, "%s has objects under a wrong number", version)
	assert.Empty(t, repeated, "%s has objects twice", version)
	for number := range movedObjectCount {
		if !slices.Contains(numbers, number) {
			missing = append(missing, number)
		}
	}
	// Only consecutive IDs show that two logs without a fill adjoin.
	isRecoverable := m.hasFetch || m.overlap > m.lag && m.idStep == 1
	if version == "moq-lite" && m.subgroupCount > 1 && (m.lag > 250*time.Millisecond || m.lag > time.Duration(m.groupSize)*movedObjectInterval) {
		isRecoverable = false // Its group cannot be reopened after an assumed end.
	}
	if v.err == nil || isRecoverable {
		assert.Empty(t, missing, "%s lacks objects, and has the result %v", version, v.err)
	}
	if isRecoverable && v.err != nil {
		return fmt.Errorf("%s has an error after a recoverable move: %w", version, v.err)
	}
	return nil
}

func TestMovesOfAMoQTPublisherLoseNoObjectSilently(t *testing.T) {
	runMoveSchedules(t, generateMovedTrack)
}

func TestMovesOfAnIrregularMoQTTrackLoseNoObjectSilently(t *testing.T) {
	runMoveSchedules(t, generateIrregularTrack)
}

func runMoveSchedules(t *testing.T, generateTrack func(*rand.Rand) *movedTrack) {
	seeds := map[string]uint64{}
	for seed := range uint64(*moqtMoveCount) {
		seeds[fmt.Sprint("seed ", seed)] = seed
	}
	runVirtualCases(t, seeds, func(t *testing.T, seed uint64) {
		assert.NoError(t, runMoveSchedule(t, generateTrack(rand.New(rand.NewPCG(seed, 0)))))
	})
}

// runMoveSchedule returns the errors of checkViewer.
func runMoveSchedule(t *testing.T, track *movedTrack) (needlessErr error) {
	t.Logf("schedule: %s %+v", track.draft.Protocol, *track)
	relays := versionMixes["alternating"].startRelays(t, "edge", "first", "second", "third")
	for _, origin := range relays[1:] {
		linkPath(t, relays[0], origin)
	}
	watcher := relays[0].observeAll()
	track.startTime = time.Now().Add(movedTrackLead)
	leave := track.connectPublisher(t, relays[1])
	viewers := startMovedTrackViewers(t, relays[0])
	for index, origin := range relays[2:] {
		time.Sleep(time.Until(track.startTime) + track.delay + time.Duration(index)*track.moveInterval)
		time.AfterFunc(track.overlap, leave)
		time.Sleep(track.outage)
		leave = track.connectPublisher(t, origin)
	}
	time.Sleep(time.Until(track.startTime) + (movedObjectCount-1)*movedObjectInterval)
	assert.Equal(t, []string{active}, watcher.getEvents("x"))
	for version, viewer := range viewers {
		needlessErr = errors.Join(needlessErr, track.checkViewer(t, version, viewer))
	}
	return needlessErr
}

// The publisher has no FETCH, and its sessions overlap, so each viewer gets every object.
func TestMoveOfAMoQTPublisherWithoutFetchCausesNoNeedlessError(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const seed = 489
		testsupport.ExpectFailure(t, runMoveSchedule(t, generateIrregularTrack(rand.New(rand.NewPCG(seed, 0)))))
	})
}
