// Package ietf translates between the track log of package media and the sessions of IETF MoQT clients. It runs on a driver.Loop.
//
// A subscription or a fetch reads a media.Viewer. An upstream copies one track of the client to a media.Writer. A log's
// indices are dense, and object IDs need not be. So an index is the order of arrival at the origin, and metadata has the ID.
package ietf

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Config configures a Session. Names are absolute.
type Config struct {
	// Config supplies the directory, the root, the limits and the counters, which are the same in every version.
	lite.Config
	Draft     *moqt.Draft
	Rules     *SessionRules
	Datagrams transport.DatagramSession
	// TakeRequestID returns the relay's next request ID.
	TakeRequestID func() uint64
	// AllowsName reports whether the client may read a broadcast, and IsStarting whether a publication of it waits at its gate.
	AllowsName, IsStarting func(name string) bool
	// FindBroadcast returns the client's live publication of name, or nil.
	FindBroadcast func(name string) (*Broadcast, media.Publication)
	// LogProblem tells the operator of something that is refused or dropped.
	LogProblem func(message string, arguments ...any)
}

// Session is the media state of one client. It implements driver.Protocol, and its methods must be called on the loop.
type Session struct {
	config   Config
	driver   *driver.Session
	loop     *driver.Loop
	node     *media.Node
	adapter  *lite.Adapter
	neighbor *media.Session

	requests       map[*trackRequest]struct{}
	subscriptions  map[uint64]*subscription      // By request ID.
	subscribed     map[media.Track]*subscription // The latest. It is empty with moqt.Draft.AllowsDuplicates.
	waitingJoins   []*fetch
	nextTrackAlias uint64
	collectedBytes int // Of all fetches.

	broadcasts  map[*Broadcast]struct{} // Those that have a source.
	aliases     map[uint64]*upstream
	fills       map[uint64]*upstream // By the request ID of their fetch stream.
	early       earlyInputs
	queuedCount atomic.Int32 // Of the datagrams that wait for the loop.

	event media.Event // The one that is being handled.
	// scratch and propertyScratch hold bytes that a stream copies.
	scratch         []byte
	propertyScratch [16]byte
}

// NewSession adds a neighbor to node. adapter reports the changes of its routes.
func NewSession(node *media.Node, adapter *lite.Adapter, session *driver.Session, config Config) *Session {
	s := &Session{
		config: config, driver: session, loop: session.GetLoop(), node: node, adapter: adapter,
		requests: map[*trackRequest]struct{}{}, subscriptions: map[uint64]*subscription{}, subscribed: map[media.Track]*subscription{},
		broadcasts: map[*Broadcast]struct{}{}, aliases: map[uint64]*upstream{}, fills: map[uint64]*upstream{},
	}
	s.neighbor = node.AddSession(media.SessionConfig{OnReady: s.loop.NewTask(s.takeMessages).Schedule, IsAdapter: true})
	s.early.timer = s.loop.NewTimer(s.reviewEarlyInputs)
	config.Datagrams.SetDatagramHandler(s.queueDatagram)
	return s
}

// GetNeighbor returns the session as the node knows it.
func (s *Session) GetNeighbor() *media.Session { return s.neighbor }

// HandleSubscribe is never called, since no stream of moq-lite is passed to the driver.
func (*Session) HandleSubscribe(*driver.Stream, v1.Subscribe) {}

// HandleGroup is never called either.
func (*Session) HandleGroup(*driver.Stream, v1.Group) {}

// HandleHeaderFailure is never called either.
func (*Session) HandleHeaderFailure(error) {}

// HandleClose implements driver.Protocol.
func (s *Session) HandleClose(cause error) {
	closure, isClosed := errors.AsType[*transport.Error](cause)
	isOrderly := isClosed && closure.Code == transport.CodeCancelled
	for r := range s.requests {
		r.closeRequest(!isOrderly)
	}
	for b := range s.broadcasts {
		b.End()
		for _, u := range b.upstreams {
			u.finishLog(isOrderly)
		}
	}
	s.early.timer.SetDeadline(driver.Never)
	s.neighbor.Close(!isOrderly)
}

// HandleRequest takes over the stream of a SUBSCRIBE, a TRACK_STATUS or a FETCH. The caller has authorized track, and acquired its quota.
func (s *Session) HandleRequest(stream *driver.Stream, message moqt.Message, track media.Track) {
	if code, isAdmitted := s.config.Admit(track); !isAdmitted {
		s.Refuse(stream, MakeRequestError(code))
		return
	}
	if message.Type == moqt.TypeFetch {
		s.serveFetch(stream, &message, track)
	} else {
		s.serveSubscription(stream, &message, track)
	}
}

// Refuse answers a request with a REQUEST_ERROR.
func (s *Session) Refuse(stream *driver.Stream, refusal moqt.Message) {
	s.sendMessage(stream, refusal)
	finishStream(stream)
}

func (s *Session) sendMessage(stream *driver.Stream, message moqt.Message) {
	s.scratch = s.config.Draft.AppendMessage(s.scratch[:0], message)
	stream.Write(s.scratch)
}

// finishStream sends FIN, and discards the further input. STOP_SENDING could make the client cancel the request before it has read the last message.
func finishStream(stream *driver.Stream) {
	stream.SetWriteObserver(nil)
	stream.Finish()
	stream.SetReader(driver.ReaderFunc(discardInput))
}

func discardInput(stream *driver.Stream) {
	data, _ := stream.Peek()
	stream.Discard(len(data))
}

// readMessages passes the whole messages of stream to handle, until that returns false. It then returns nil, and otherwise the stream's error.
func (s *Session) readMessages(stream *driver.Stream, state *StreamState, handle func(*moqt.Message) (isOpen bool)) error {
	for !s.driver.IsClosed() {
		data, readErr := stream.Peek()
		message, byteCount, err := s.config.Draft.ParseMessage(data)
		switch {
		case err == nil:
			stream.Discard(byteCount)
			if violation := s.config.Rules.CheckMessage(state, &message); violation != nil {
				s.failSession(violation.Code, violation.Err)
			} else if !handle(&message) {
				return nil
			}
		case !errors.Is(err, moqt.ErrIncomplete):
			s.failSession(moqt.CloseProtocolViolation, err)
		case len(data) > 0 && errors.Is(readErr, io.EOF):
			s.failSession(moqt.CloseProtocolViolation, errors.New("a request stream ends within a message"))
		default:
			return readErr
		}
	}
	return nil
}

func (s *Session) failUnexpected(message *moqt.Message) {
	s.failSession(moqt.CloseProtocolViolation, fmt.Errorf("message type %#x is unexpected on this request stream", uint64(message.Type)))
}

func (s *Session) failSession(code uint32, err error) {
	if !s.driver.IsClosed() {
		s.config.LogProblem("closing a client session", "error", err)
		s.driver.Abort(transport.MakeNativeCode(code), err.Error())
	}
}
