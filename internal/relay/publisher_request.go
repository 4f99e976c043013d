package relay

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/announceid"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// requestSender implements publisher.Client. Its methods are called with Relay.mutex held.
type requestSender struct {
	client     *client
	echoStream transport.ControlStream // The first announce stream, or nil if the client has not negotiated echoes.
	isClosing  bool
}

// listingScope is the Owner of a publisher.Request that is sent as a listing.
type listingScope struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func (s *requestSender) SendRequest(request *publisher.Request) {
	if s.echoStream != nil {
		_ = s.echoStream.QueueOutput([]byte{v1.EchoRequest}, false) // It fails only once the client has ended the stream.
		return
	}
	ctx, cancel := context.WithCancel(s.client.session.Context())
	request.Owner, request.IsUnsent = listingScope{ctx, cancel}, true
	go s.client.readListing(ctx, request)
}

func (*requestSender) CancelRequest(request *publisher.Request) {
	request.Owner.(listingScope).cancel()
}

func (s *requestSender) CloseSession(cause error) {
	if s.isClosing {
		return
	}
	s.isClosing = true
	go func() {
		s.client.logRefusal("closing a client session", "error", cause)
		s.client.session.Close(transport.CodeTimeout, cause.Error())
	}()
}

// openConfirmationStream logs a long wait for the client's stream credit.
func (c *client) openConfirmationStream(ctx context.Context, prefix string) (transport.Stream, error) {
	logTimer := time.AfterFunc(publisher.AnswerTimeout, func() {
		c.logRefusal("cannot confirm a client's broadcasts, because it grants no stream", "prefix", prefix)
	})
	defer logTimer.Stop()
	return c.reservingSession.openListingStream(ctx)
}

// readListing requests the client's names under request.Prefix on a further stream, and reads them until ctx is cancelled.
func (c *client) readListing(ctx context.Context, request *publisher.Request) {
	prefix, _ := v1.CutPrefix(request.Prefix, c.grant.Root)
	stream, err := c.openConfirmationStream(ctx, prefix)
	if err != nil {
		return
	}
	c.callOnLoop(func() {
		if c.publisher != nil {
			c.publisher.HandleRequestSent(request)
		}
	})
	// The client may withhold the credit for the request.
	context.AfterFunc(ctx, func() { _ = stream.SetWriteDeadline(time.Now().Add(timing.Tick)) })
	if err = c.writeAnnounceRequest(stream, prefix); err != nil {
		transport.ResetStream(stream, transport.CodeCancelled)
	} else {
		context.AfterFunc(ctx, func() {
			_ = stream.Close() // A reset could discard the stream's type. It fails only if the client has cancelled the stream.
			stream.CancelRead(transport.CodeCancelled)
		})
	}
	c.callOnLoop(func() {
		if reader := (&announceReader{namePublisher: namePublisher{client: c}, root: request.Prefix, listing: request, ids: &announceid.Decoder{Version: c.version}}); err == nil {
			reader.startInputLocked(c, stream, reader)
		} else {
			c.handleListingEndLocked(request, err)
		}
	})
}

func (c *client) handleListingEndLocked(request *publisher.Request, err error) {
	// A listing that ends with FIN may only lack a name whose end is in transit.
	if c.publisher != nil && request.Owner.(listingScope).ctx.Err() == nil && !errors.Is(err, io.EOF) && !isSessionEnd(err) {
		c.publisher.HandleRefusal(request)
	}
}

func isSessionEnd(err error) bool {
	transportErr, hasCode := errors.AsType[*transport.Error](err)
	return hasCode && transportErr.IsSession || isTimeout(err)
}
