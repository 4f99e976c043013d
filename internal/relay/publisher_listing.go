package relay

import (
	"context"

	"github.com/relaymesh/relaymesh/internal/routing"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// setRequestLocked is the callback of routing.PublisherSession.
func (c *client) setRequestLocked(request routing.ClientRequest) {
	if c.cancelListing != nil {
		c.cancelListing()
		c.cancelListing = nil
	}
	if request == routing.RequestNothing {
		return
	}
	ctx, cancel := context.WithCancel(c.session.Context())
	c.cancelListing = cancel
	if request == routing.RequestListing {
		go c.readListing(ctx)
	} else {
		go c.probeSending(ctx)
	}
}

// readListing requests the client's names on a second stream, and reads them until ctx is cancelled.
func (c *client) readListing(ctx context.Context) {
	stream, err := c.requestAnnouncements(ctx, "")
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { cancelAnnounceRequest(stream) })
	go c.probeSending(ctx)
	reader := announceReader{client: c, listingContext: ctx}
	_ = readMessages(stream, idleClientBytes, reader.handleBytes) // A client may refuse a second request in any way.
	c.relay.lockAndAdvance()
	defer c.relay.unlockAndRun()
	if c.recordListingInputLocked(ctx) == nil {
		c.publisher.HandleListingEnd()
	}
}

// probeSending finds out when a client that lists no name can send again. Its QUIC stack answers
// a cancelled request with RESET_STREAM, which waits for the congestion window as its ends do.
func (c *client) probeSending(ctx context.Context) {
	stream, err := c.requestAnnouncements(ctx, v1.NormalizePath(reservedPrefix))
	if err != nil {
		return
	}
	cancelAnnounceRequest(stream)
	// On TCP the answer to a ping has already shown it.
	if waiter, isQUIC := stream.(interface{ WaitForFinalSize(context.Context) }); isQUIC {
		waiter.WaitForFinalSize(ctx)
	}
	c.relay.lockAndAdvance()
	defer c.relay.unlockAndRun()
	_ = c.recordListingInputLocked(ctx)
}

// recordListingInputLocked returns an error if the listing of ctx is cancelled, which input that ends another interruption causes too.
func (c *client) recordListingInputLocked(ctx context.Context) error {
	if ctx.Err() == nil {
		c.publisher.HandleStreamInput()
	}
	return ctx.Err()
}

// cancelAnnounceRequest sends FIN, since a reset could discard the stream's type.
func cancelAnnounceRequest(stream transport.Stream) {
	_ = stream.Close() // It fails only if the client has cancelled the stream.
	stream.CancelRead(transport.CodeCancelled)
}
