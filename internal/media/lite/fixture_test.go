package lite

import (
	"fmt"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// testRun continues itself.
const testRun = 0x101

var testPublication = media.Publication{ID: 7, Origin: 1}

// testRelay is one node in virtual time, with a publisher's session and a viewer's. It is their Host, Directory and Router.
type testRelay struct {
	node                  *media.Node
	publisher, viewer     *Session
	served                Served
	hasRoute, isCongested bool
	now                   timing.Time
	tasks                 []func()
	timers                []*testTimer
	requests, groups      []*testStream // Those that the relay has opened.
}

func newTestRelay(publisherVersion, viewerVersion v1.Version) *testRelay {
	r := &testRelay{now: time.Minute, served: Served{Publication: testPublication, Run: testRun}, hasRoute: true}
	r.node = media.NewNode(media.Config{Router: r, RelayID: 1}, r.now)
	adapter := NewAdapter(r.node)
	r.publisher = adapter.AddSession(r, Config{Directory: r, Version: publisherVersion})
	r.viewer = adapter.AddSession(r, Config{Directory: r, Version: viewerVersion})
	return r
}

func (r *testRelay) advanceTime(duration time.Duration) {
	for end := r.now + duration; ; r.now += 50 * time.Millisecond {
		r.node.Advance(r.now)
		for _, timer := range slices.Clone(r.timers) {
			if timer.deadline <= r.now {
				timer.deadline = timing.Infinity
				timer.run()
			}
		}
		for r.node.Run(); len(r.tasks) > 0; r.node.Run() {
			task := r.tasks[0]
			r.tasks = r.tasks[1:]
			task()
		}
		if r.now >= end {
			return
		}
	}
}

// findRequest returns the latest stream of streamType that the relay has opened, or an unused one.
func (r *testRelay) findRequest(streamType byte) *testStream {
	for _, stream := range slices.Backward(r.requests) {
		if len(stream.output) > 0 && stream.output[0] == streamType {
			return stream
		}
	}
	return r.newStream()
}

func (r *testRelay) newStream() *testStream { return &testStream{relay: r} }

func (r *testRelay) GetTime() timing.Time            { return r.now }
func (r *testRelay) GetRandomNumber() uint64         { return uint64(r.now) }
func (r *testRelay) NewTask(run func()) func()       { return func() { r.tasks = append(r.tasks, run) } }
func (r *testRelay) ConfirmWrites(onDone func(bool)) { r.NewTask(func() { onDone(true) })() }
func (r *testRelay) ProbeSource(_ string, onDone func(bool)) {
	r.NewTask(func() { onDone(!r.isCongested) })()
}
func (r *testRelay) NewFlow(_ media.Track, handler FlowHandler) Flow {
	return &testFlow{relay: r, handler: handler}
}
func (r *testRelay) FindServed(string) Served { return r.served }
func (r *testRelay) ListPublications(string) []media.Publication {
	return []media.Publication{r.served.Publication}
}

func (r *testRelay) NewTimer(run func()) Timer {
	r.timers = append(r.timers, &testTimer{timing.Infinity, run})
	return r.timers[len(r.timers)-1]
}

func (r *testRelay) OpenStream() Stream {
	r.requests = append(r.requests, r.newStream())
	return r.requests[len(r.requests)-1]
}

func (*testRelay) SetReader(stream Stream, onReadable func()) {
	stream.(*testStream).onReadable = onReadable
	stream.SetPaused(stream.(*testStream).isPaused)
}

func (*testRelay) NewGuard(_ media.Track, _ uint64, onVerdict func(Verdict)) (Guard, bool) {
	return TrustingGuard(onVerdict), true
}

func (r *testRelay) FindPublication(_ string, id uint64) (media.Publication, State) {
	if id != r.served.Publication.ID {
		return media.Publication{ID: id}, StateAbsent
	}
	return r.served.Publication, StateAnnounced
}

func (r *testRelay) FindNextHop(_ string, publication media.Publication) media.Route {
	if !r.hasRoute || publication.ID != r.served.Publication.ID {
		return media.Route{}
	}
	return media.Route{Session: r.publisher.GetNeighbor()}
}

type testTimer struct {
	deadline timing.Time
	run      func()
}

func (t *testTimer) SetDeadline(deadline timing.Time) { t.deadline = deadline }

type testFlow struct {
	relay    *testRelay
	handler  FlowHandler
	streams  []*testStream
	isClosed bool
}

func (*testFlow) SetPreferences(media.Preferences) {}
func (f *testFlow) RequestTurn()                   { f.callHandler(func() { f.handler.HandleTurn(1 << 20) }) }

func (f *testFlow) callHandler(call func()) {
	f.relay.NewTask(func() {
		if !f.isClosed {
			call()
		}
	})()
}

func (f *testFlow) OpenGroup(uint64) Stream {
	stream := f.relay.newStream()
	f.relay.groups = append(f.relay.groups, stream)
	f.AdoptStream(stream)
	return stream
}

func (f *testFlow) AdoptStream(stream Stream) {
	stream.(*testStream).flow, f.streams = f, append(f.streams, stream.(*testStream))
}

func (f *testFlow) Close(code transport.ErrorCode) {
	f.isClosed = true
	for _, stream := range f.streams {
		stream.Reset(code)
	}
}

// testStream takes all output at once.
type testStream struct {
	relay                 *testRelay
	flow                  *testFlow
	input, output         []byte
	readErr               error
	outputEnd             string // "FIN", or the code of a reset.
	onReadable            func()
	isPaused, isCancelled bool
}

func (s *testStream) addInput(data []byte, readErr error) *testStream {
	s.input, s.readErr = append(s.input, data...), readErr
	s.SetPaused(s.isPaused)
	return s
}

func (s *testStream) SetPaused(isPaused bool) {
	s.isPaused = isPaused
	s.relay.NewTask(func() {
		if s.onReadable != nil && !s.isPaused && !s.isCancelled && (len(s.input) > 0 || s.readErr != nil) {
			s.onReadable()
		}
	})()
}

func (s *testStream) Peek() ([]byte, error)          { return s.input, s.readErr }
func (s *testStream) Discard(byteCount int)          { s.input = s.input[byteCount:] }
func (s *testStream) CancelRead(transport.ErrorCode) { s.isCancelled = true }
func (s *testStream) Write(data []byte)              { s.WriteFrame(data, nil) }
func (*testStream) GetUnsentBytes() int              { return 0 }
func (*testStream) IsWaitingForCredit() bool         { return false }

func (s *testStream) WriteFrame(prefix, payload []byte) {
	if s.outputEnd == "" {
		s.output = append(append(s.output, prefix...), payload...)
	}
}

func (s *testStream) Finish() {
	if s.outputEnd != "" {
		return
	}
	if s.outputEnd = "FIN"; s.flow != nil {
		s.flow.callHandler(func() { s.flow.handler.HandleWriteEnd(s, nil) })
	}
}

func (s *testStream) Reset(code transport.ErrorCode) {
	if s.isCancelled = true; s.outputEnd == "" {
		s.outputEnd = fmt.Sprint(code)
	}
}
