// Package moqclient is the client side of one moq-lite-04 session. It does not
// reconnect and reports announcements unfiltered. Package client builds on it.
package moqclient

import (
	"context"
	"errors"
	"fmt"

	"github.com/relaymesh/relaymesh/internal/forward"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	maxBatchBytes        = 64 << 10
	maxBatchMessageCount = 256
)

// Options configure a Session.
type Options struct {
	// Publisher holds the broadcasts to announce. It is nil for none.
	Publisher *Publisher
	// ResumesSubscriptions sets forward.SessionConfig.IsRelay, for a caller that
	// routes its own forward.Forwarder through GetMediaSession.
	ResumesSubscriptions bool
	// OnRefusal, if set, is called for each announcement that the relay reports as refused.
	OnRefusal func(refusal v1.Refusal)
}

// Session is a client's session with a relay. It is safe for concurrent use and
// ends with its transport session.
type Session struct {
	transport transport.Session
	media     *forward.Session
	publisher *Publisher
	receiver  *forward.Forwarder
	onRefusal func(v1.Refusal)
}

// NewSession starts to serve the streams that the relay opens on session.
func NewSession(session transport.Session, options Options) *Session {
	s := &Session{
		transport: session,
		media:     forward.NewSession(session, forward.SessionConfig{IsRelay: options.ResumesSubscriptions}),
		publisher: options.Publisher,
		onRefusal: options.OnRefusal,
	}
	if s.publisher == nil {
		s.publisher = NewPublisher()
	}
	s.receiver = forward.New(forward.RouterFunc(func(string) forward.Route {
		return forward.Route{State: forward.RouteActive, Upstream: s.media}
	}))
	go s.acceptStreams()
	go s.media.AcceptGroups()
	return s
}

// Context is the context of the transport session.
func (s *Session) Context() context.Context { return s.transport.Context() }

// Close closes the session, which ends its broadcasts at the relay.
func (s *Session) Close() { s.transport.Close(transport.CodeCancelled, "") }

// GetMediaSession returns the session as an upstream for a forward.Route.
func (s *Session) GetMediaSession() *forward.Session { return s.media }

// Subscribe sends one SUBSCRIBE without waiting for the network. Every call is a
// separate subscription on the wire. It is not retried: handler.OnEnd gets the
// relay's refusal or reset as a *transport.Error. Frame.PublicationID is 0.
func (s *Session) Subscribe(name, trackName string, handler forward.Handler) (*forward.Subscription, error) {
	return s.receiver.Subscribe(v1.NormalizePath(name), trackName, handler)
}

// Watch requests the announcements under prefix and passes them to handleBatch
// as they arrive, without allocating. Suffixes are relative to prefix, and the
// batch is valid only during the call. Watch returns when ctx is done or the
// stream fails; its result is io.EOF after the relay's FIN, and never nil.
func (s *Session) Watch(ctx context.Context, prefix string, handleBatch func(batch []v1.Announce)) error {
	prefix = v1.NormalizePath(prefix)
	if err := v1.CheckPath(prefix); err != nil {
		return err
	}
	stream, err := s.transport.OpenStream(ctx)
	if err != nil {
		return fmt.Errorf("opening an announce stream: %w", err)
	}
	cancelStream := func() { transport.ResetStream(stream, transport.CodeCancelled) }
	defer cancelStream()
	defer context.AfterFunc(ctx, cancelStream)()
	// If the write fails, the read returns the relay's reason.
	_, _ = stream.Write(v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{Prefix: prefix}))
	err = readAnnouncements(v1.NewBatchReader(stream, maxBatchBytes), handleBatch)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func readAnnouncements(reader *v1.BatchReader, handleBatch func([]v1.Announce)) error {
	var messages []v1.Announce
	for consumedBytes := 0; ; {
		data, err := reader.ReadBatch(consumedBytes)
		if err != nil {
			return err
		}
		for consumedBytes = 0; err == nil; {
			messageCount := 0
			for err == nil && messageCount < maxBatchMessageCount {
				if messageCount == len(messages) {
					messages = append(messages, v1.Announce{})
				}
				var byteCount int
				byteCount, err = v1.ParseAnnounce(data[consumedBytes:], &messages[messageCount])
				consumedBytes += byteCount
				if err == nil {
					messageCount++
				} else if errors.Is(err, v1.ErrNameLimit) {
					err = nil
				}
			}
			if messageCount > 0 {
				handleBatch(messages[:messageCount])
			}
		}
		if !errors.Is(err, v1.ErrIncomplete) {
			return err
		}
	}
}

func (s *Session) acceptStreams() {
	for yielder := (forward.Yielder{}); ; yielder.CountStream() {
		stream, err := s.transport.AcceptStream(context.Background())
		if err != nil {
			return
		}
		go s.serveStream(stream)
	}
}

func (s *Session) serveStream(stream transport.Stream) {
	streamType, err := v1.ReadVarint(stream)
	switch {
	case err != nil:
	case streamType == v1.StreamAnnounce:
		if request, err := v1.ReadMessage(stream, v1.ParseAnnounceRequest); err == nil {
			s.publisher.serveAnnouncements(stream, request.Prefix)
		}
	case streamType == v1.StreamSubscribe:
		if request, err := v1.ReadMessage(stream, v1.ParseSubscribe); err == nil {
			s.publisher.forwarder.HandleSubscribe(s.media, stream, request, request.Broadcast)
			return
		}
	case streamType == v1.StreamRefusal && s.onRefusal != nil:
		for {
			refusal, err := v1.ReadMessage(stream, v1.ParseRefusal)
			if err != nil {
				break
			}
			s.onRefusal(refusal)
		}
	}
	transport.ResetStream(stream, transport.CodeCancelled)
}
