package mediasim

import (
	"io"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// stream is one side of a QUIC stream without flow control. A reset can overtake its bytes. It implements lite.Stream.
type stream struct {
	host        *adapterHost
	remote      *stream
	flow        *flow // Nil unless it is an outgoing group.
	arrivalTime timing.Time
	input       []byte
	inputErr    error
	onReadable  func()

	isPaused, isReadCancelled, hasOutputEnded bool
}

func (h *adapterHost) openStream(owner *flow) *stream {
	local, remote := &stream{host: h, flow: owner}, &stream{host: h.remote.adapter, hasOutputEnded: owner != nil}
	local.remote, remote.remote, remote.onReadable = remote, local, remote.readHeader
	return local
}

func (s *stream) readHeader() {
	if len(s.input) == 0 {
		s.host.session.HandleHeaderFailure(s.inputErr)
		return
	}
	s.onReadable = nil
	if s.input[0] == v1.StreamGroup {
		s.host.session.HandleGroup(s, parseHeader(s, v1.ParseGroup))
	} else {
		s.host.handleSubscribe(s, parseHeader(s, v1.ParseSubscribe))
	}
}

func parseHeader[Header any](s *stream, parse func([]byte, *Header) (int, error)) (header Header) {
	byteCount, err := parse(s.input[1:], &header)
	if err != nil {
		panic(err)
	}
	s.host.getWorld().traceEvent("  %s > %s %T%+v", s.host.remote.process.name, s.host.process.name, header, header)
	s.Discard(1 + byteCount)
	return header
}

func (s *stream) notifyReader() {
	if s.onReadable != nil && !s.isPaused && !s.isReadCancelled && (len(s.input) > 0 || s.inputErr != nil) {
		s.onReadable()
	}
}

func (s *stream) sendInOrder(data []byte, err error) {
	if !s.hasOutputEnded {
		s.arrivalTime = max(s.arrivalTime, s.host.drawArrivalTime())
		s.sendAt(s.arrivalTime, data, err)
	}
}

func (s *stream) sendAt(arrivalTime timing.Time, data []byte, err error) {
	s.hasOutputEnded = err != nil
	s.host.deliverAt(arrivalTime, func() error {
		if r := s.remote; r.inputErr == nil && !r.isReadCancelled {
			if err != nil && s.flow == nil {
				s.host.getWorld().traceEvent("  %s > %s ends a subscription: %v", s.host.process.name, r.host.process.name, err)
			}
			r.input, r.inputErr = append(r.input, data...), err
			r.notifyReader()
		}
		return nil
	})
}

func (s *stream) Peek() ([]byte, error) { return s.input, s.inputErr }
func (s *stream) Discard(byteCount int) { s.input = s.input[min(byteCount, len(s.input)):] }
func (s *stream) Write(data []byte)     { s.WriteFrame(data, nil) }
func (s *stream) WriteFrame(prefix, payload []byte) {
	s.sendInOrder(slices.Concat(prefix, payload), nil)
}
func (*stream) GetUnsentBytes() int      { return 0 }
func (*stream) IsWaitingForCredit() bool { return false }

func (s *stream) SetPaused(isPaused bool) {
	s.isPaused = isPaused
	s.host.runAfter(0, s.notifyReader)
}

func (s *stream) Finish() {
	s.sendInOrder(nil, io.EOF)
	s.host.runAfter(0, func() { s.reportWriteEnd(nil) })
}

func (s *stream) reportWriteEnd(err error) {
	if s.leaveFlow() {
		s.flow.handler.HandleWriteEnd(s, err)
	}
}

func (s *stream) leaveFlow() (wasMember bool) {
	if wasMember = s.flow != nil && slices.Contains(s.flow.streams, s); wasMember {
		s.flow.streams = slices.DeleteFunc(s.flow.streams, func(other *stream) bool { return other == s })
	}
	return wasMember
}

func (s *stream) cancelWrite(code transport.ErrorCode) {
	if !s.hasOutputEnded {
		s.sendAt(s.host.drawArrivalTime(), nil, &transport.Error{Code: code, IsRemote: true})
	}
}

func (s *stream) CancelRead(code transport.ErrorCode) {
	if s.isReadCancelled = true; s.inputErr == nil && s.flow == nil {
		s.host.deliverAt(s.host.drawArrivalTime(), func() error {
			s.remote.cancelWrite(code)
			s.remote.reportWriteEnd(&transport.Error{Code: code, IsRemote: true})
			return nil
		})
	}
}

func (s *stream) Reset(code transport.ErrorCode) {
	s.leaveFlow()
	s.cancelWrite(code)
	s.CancelRead(code)
}

// flow implements lite.Flow.
type flow struct {
	host     *adapterHost
	handler  lite.FlowHandler
	streams  []*stream
	takeTurn func()
	isClosed bool
}

func (*flow) SetPreferences(media.Preferences) {}
func (*flow) AdoptStream(lite.Stream)          { panic("the simulation has no FETCH") }
func (f *flow) RequestTurn()                   { f.takeTurn() }

func (f *flow) OpenGroup(uint64) lite.Stream {
	f.streams = append(f.streams, f.host.openStream(f))
	return f.streams[len(f.streams)-1]
}

func (f *flow) Close(code transport.ErrorCode) {
	for f.isClosed = true; len(f.streams) > 0; {
		f.streams[0].Reset(code)
	}
}

// timer implements lite.Timer.
type timer struct {
	host     *adapterHost
	deadline timing.Time
	run      func()
}

func (t *timer) SetDeadline(deadline timing.Time) {
	if previous := t.deadline; deadline != previous && deadline != timing.Infinity {
		t.host.runAfter(max(deadline-t.host.GetTime(), time.Millisecond), func() {
			if t.deadline == deadline {
				t.deadline = timing.Infinity
				t.run()
			}
		})
	}
	t.deadline = deadline
}
