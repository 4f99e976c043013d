package ietf

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

const (
	// maxQueuedDatagrams may wait for the loop.
	maxQueuedDatagrams = 1024
	// maxEarlyInputs may wait for the message that names their track alias.
	maxEarlyInputs = 2048
	// maxEarlyDatagrams is the length of that queue from which it takes only streams, whose bytes wait under flow control.
	maxEarlyDatagrams = 64
)

var errUnknownAlias = errors.New("no track has its alias")

// earlyInputs have overtaken the message that accepts their track, or belong to one that has ended.
type earlyInputs struct {
	inputs          []earlyInput
	timer           *driver.Timer
	unansweredCount int // Of the relay's subscriptions.
}

// earlyInput is a stream after its header, or else a datagram.
type earlyInput struct {
	key         uint64 // The track alias, or the request ID of a fetch stream.
	reader      *objectReader
	datagram    *moqt.Object
	arrivalTime time.Duration
}

// objectReader reads a subgroup's stream or a fetch stream.
type objectReader struct {
	upstream *upstream
	stream   *driver.Stream
	subgroup moqt.Subgroup
	fetch    *moqt.FetchStream // Nil for a subgroup.
	group    *group            // That of the subgroup.
	last     moqt.Object       // Without its bytes. It is valid if hasObject is set.

	hasObject, hasPartialObject bool
	followsRange                bool // A fetch stream has stated that objects are unknown.
	hasPassedFIN                bool // The log has it with the last object.
}

// HeaderReader is the driver.SessionConfig.HeaderReader of a Session.
type HeaderReader struct {
	// Prefix has the bytes of the stream that were read before it was passed to the driver.
	Prefix []byte
}

// HandleReadable implements driver.Reader.
func (h HeaderReader) HandleReadable(stream *driver.Stream) {
	s := stream.GetProtocol().(*Session)
	data, readErr := stream.Peek()
	if len(h.Prefix) > 0 {
		data = slices.Concat(h.Prefix, data)
	}
	input := earlyInput{reader: &objectReader{stream: stream}}
	var byteCount int
	var err error
	switch streamType, _ := moqt.ParseVarint(data); streamType {
	case moqt.StreamPadding:
		stream.SetReader(driver.ReaderFunc(discardInput))
		return
	case moqt.StreamFetch:
		input.reader.fetch = &moqt.FetchStream{}
		input.key, byteCount, err = moqt.ParseFetchHeader(data)
	default:
		input.reader.subgroup, byteCount, err = moqt.ParseSubgroup(data)
		input.key = input.reader.subgroup.TrackAlias
	}
	switch {
	case err == nil:
		stream.Discard(byteCount - len(h.Prefix))
		stream.SetPaused(true)
		s.routeInput(input)
	case !errors.Is(err, moqt.ErrIncomplete):
		s.failSession(moqt.CloseProtocolViolation, err)
	case readErr != nil:
		stream.Reset(transport.CodeCancelled)
	}
}

// queueDatagram is safe for concurrent use.
func (s *Session) queueDatagram(data []byte) {
	if s.queuedCount.Add(1) > maxQueuedDatagrams {
		s.queuedCount.Add(-1)
		s.config.LogProblem("dropped an object", "error", "its session's queue of datagrams is full")
		return
	}
	data = bytes.Clone(data)
	s.loop.Post(func() {
		s.queuedCount.Add(-1)
		switch trackAlias, object, err := moqt.ParseDatagram(data); {
		case err != nil:
			s.failSession(moqt.CloseProtocolViolation, err)
		case object.IsDatagram && !s.driver.IsClosed():
			s.routeInput(earlyInput{key: trackAlias, datagram: &object})
		}
	})
}

func (s *Session) routeInput(input earlyInput) {
	switch e := &s.early; {
	case s.deliverInput(input):
	case len(e.inputs) >= maxEarlyInputs || input.reader == nil && len(e.inputs) >= maxEarlyDatagrams:
		s.config.LogProblem("dropped an object", "error", errUnknownAlias)
		input.discardInput()
	default:
		input.arrivalTime = s.loop.GetTime()
		if e.inputs = append(e.inputs, input); !e.timer.IsRunning() {
			e.timer.SetDeadline(input.arrivalTime + drainTimeout)
		}
	}
}

func (input earlyInput) discardInput() {
	if input.reader != nil {
		input.reader.stream.Reset(transport.CodeCancelled)
	}
}

// deliverInput reports false if no track has been accepted for input.
func (s *Session) deliverInput(input earlyInput) bool {
	u := s.aliases[input.key]
	if input.reader != nil && input.reader.fetch != nil {
		u = s.fills[input.key]
	}
	switch {
	case u == nil || u.header == nil:
		return false
	case input.reader != nil && input.reader.fetch != nil && u.backfill != nil && input.key == u.backfill.requestID:
		if u.backfill.dataStream != nil {
			return false
		}
		u.backfill.dataStream = input.reader.stream
		input.reader.stream.SetReader(u.backfill)
		input.reader.stream.SetPaused(false)
	case input.reader != nil:
		u.addReader(input.reader)
	default:
		u.addDatagram(input.datagram)
	}
	return true
}

// reviewEarlyInputs discards without a log line, since an ended subscription normally has objects in flight.
func (s *Session) reviewEarlyInputs() {
	e, now := &s.early, s.loop.GetTime()
	timeout := drainTimeout
	if e.unansweredCount > 0 {
		timeout = media.SettleTimeout
	}
	e.inputs = slices.DeleteFunc(e.inputs, func(input earlyInput) bool {
		isDelivered, isExpired := s.deliverInput(input), now-input.arrivalTime >= timeout
		if isExpired && !isDelivered {
			input.discardInput()
		}
		return isDelivered || isExpired
	})
	if len(e.inputs) > 0 && !e.timer.IsRunning() {
		e.timer.SetDeadline(now + drainTimeout)
	}
}

func (u *upstream) addDatagram(datagram *moqt.Object) {
	u.inputTime, u.hasDatagram = u.getTime(), true
	if g := u.openGroup(datagram.Group); g != nil {
		if u.addObject(g, &logObject{Object: *datagram}, false); datagram.IsGroupEnd {
			g.hasEnd, g.endID = true, datagram.Object+1
		}
		g.hasDatagram = true
		u.reviewGroup(g)
	}
}

func (u *upstream) addReader(r *objectReader) {
	if r.upstream, u.inputTime = u, u.getTime(); r.fetch == nil || u.fill.stream == nil {
		u.streamCount++
	}
	if r.fetch == nil {
		r.group = u.openGroup(r.subgroup.Group)
	} else if u.fill.isPending {
		r.group = u.fill.group
	}
	if r.group != nil && len(u.readers) == maxOpenSubgroups {
		u.logProblem("dropped an object", errors.New("its track has 2,048 open streams"))
		r.group.isLost, r.group = true, nil
	}
	if r.group == nil {
		r.stream.Reset(transport.CodeCancelled)
		u.reviewTrack()
		return
	}
	if u.readers = append(u.readers, r); r.fetch == nil {
		r.group.openCount++
		r.group.streamCount++
		u.hasSubgroups = u.hasSubgroups || r.group.streamCount > 1
	}
	r.stream.SetTransfer(u)
	r.stream.SetReader(r)
	r.stream.SetPaused(r.fetch == nil && u.fill.isPending && r.subgroup.Group == u.firstGroup)
}

// HandleReadable implements driver.Reader.
func (r *objectReader) HandleReadable(stream *driver.Stream) {
	u := r.upstream
	data, readErr := stream.Peek()
	if u.inputTime = u.getTime(); r.fetch != nil {
		u.fill.inputTime = u.inputTime
	}
	rest, hasFIN := data, errors.Is(readErr, io.EOF)
	var err error
	for len(rest) > 0 && err == nil {
		var byteCount int
		byteCount, err = r.readObject(rest, hasFIN)
		rest = rest[byteCount:]
	}
	stream.Discard(len(data) - len(rest))
	switch r.hasPartialObject = len(rest) > 0; {
	case errors.Is(err, moqt.ErrObjectTooLarge):
		u.logProblem("refused a frame above the size limit", err)
		u.failTrack(transport.CodeFrameTooLarge)
	case errors.Is(err, moqt.ErrMalformed):
		u.session.failSession(moqt.CloseProtocolViolation, err)
	case hasFIN && r.hasPartialObject:
		u.session.failSession(moqt.CloseProtocolViolation, errors.New("a data stream ends within an object"))
	case readErr == nil:
		u.reviewGroup(r.group)
	case !isSessionError(readErr):
		r.closeReader(hasFIN)
	}
}

func (r *objectReader) readObject(data []byte, hasFIN bool) (byteCount int, err error) {
	var o logObject
	var rangeKind moqt.RangeKind
	if r.fetch == nil {
		o.Object, byteCount, err = r.subgroup.ParseObject(data)
	} else {
		o.Object, rangeKind, byteCount, err = r.fetch.ParseObject(r.upstream.session.config.Draft, data)
	}
	if r.followsRange = r.followsRange || rangeKind == moqt.RangeUnknown; err != nil || rangeKind != 0 || o.Group != r.group.next.Group {
		return byteCount, err
	}
	if !r.hasObject && r.subgroup.HasFirstObject || o.Object.Object == 0 {
		o.flags = flagFirstObject
	}
	if r.fetch != nil && !r.hasObject && !r.followsRange {
		r.group.lacksStart = false
	}
	r.hasPassedFIN = r.fetch == nil && hasFIN && byteCount == len(data)
	r.upstream.addObject(r.group, &o, r.hasPassedFIN)
	r.hasObject, r.last = true, moqt.Object{Location: o.Location, Status: o.Status}
	return byteCount, nil
}

func (r *objectReader) closeReader(hasFIN bool) {
	u, g := r.upstream, r.group
	u.readers = slices.DeleteFunc(u.readers, func(other *objectReader) bool { return other == r })
	switch {
	case r.fetch != nil:
		g.isAbandoned = g.isAbandoned || !hasFIN && r.hasObject
		u.endFill()
	case !hasFIN:
		g.isAbandoned = true
	case !r.hasObject || r.last.Status != moqt.StatusNormal:
	case r.subgroup.IsGroupEnd:
		g.hasEnd, g.endID = true, r.last.Object+1
		fallthrough
	default:
		if !r.hasPassedFIN {
			g.finishSubgroup(r.subgroup.ID)
		}
	}
	if g.inputTime = u.getTime(); r.fetch == nil {
		g.openCount--
	}
	u.reviewGroup(g)
	u.reviewTrack()
}
