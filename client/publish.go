package client

import (
	"context"
	"fmt"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// MaxFrameBytes is the largest frame payload.
const MaxFrameBytes = moqclient.MaxFrameBytes

const maxUnreadRefusals = 64

var (
	// ErrTrackNotFound is what a Producer returns for a track that it does not have, and Subscribe then returns.
	ErrTrackNotFound = moqclient.ErrTrackNotFound
	// ErrTrackClosed means that a frame was written after the track had ended or lost its subscribers.
	ErrTrackClosed = moqclient.ErrTrackClosed
)

// Producer generates one track. It is called on a new goroutine when the track
// gets its first subscriber anywhere in the mesh, and ctx is cancelled soon after
// the last one leaves or the broadcast ends. It is called again for a later
// subscriber. Returning nil completes the track; an error fails its subscriptions.
type Producer func(ctx context.Context, track TrackWriter) error

// TrackWriter adds frames to a track. Its methods are safe for concurrent use
// and never wait for the network: a slow subscriber loses old groups.
type TrackWriter interface {
	GetBroadcastName() string
	GetTrackName() string
	// WriteFrame appends a copy of payload to the current group, or starts a group with it.
	WriteFrame(payload []byte) error
	// FinishGroup completes the current group. A new subscriber starts at the first
	// frame of the newest group, so start one at each key frame.
	FinishGroup()
}

// PublishOptions describe the tracks of a broadcast.
type PublishOptions struct {
	// IsOrdered makes subscribers get the groups in order, and skip none unless they set SubscribeOptions.MaxLatency. It suits
	// data such as the lines of a log. Otherwise the newest group goes first, which suits live media.
	IsOrdered bool
}

// Publish announces broadcasts, in one batch, until Unpublish or Close. produce
// generates their tracks on demand; if it is nil they have none. A name that is
// already published ends and starts again.
//
// A name has up to 1,024 bytes of UTF-8 and 32 segments. Publish does not wait
// for the relay: see GetRefusals.
func (c *Client) Publish(produce Producer, names ...string) error {
	return c.PublishWithOptions(produce, PublishOptions{}, names...)
}

// PublishWithOptions is Publish with options.
func (c *Client) PublishWithOptions(produce Producer, options PublishOptions, names ...string) error {
	if c.ctx.Err() != nil {
		return context.Cause(c.ctx)
	}
	if produce == nil {
		return c.publisher.Publish(nil, names...)
	}
	produceTrack := func(ctx context.Context, track *moqclient.TrackWriter) error { return produce(ctx, track) }
	return c.publisher.PublishWithProperties(produceTrack, media.TrackProperties{IsOrdered: options.IsOrdered}, names...)
}

// GetRefusals returns a channel with an error for each published name that the relay
// refuses. It wraps ErrUnauthorized if the credentials do not grant the name. Other names
// stay live, and a reconnection announces all again. At most 64 errors wait to be read.
func (c *Client) GetRefusals() <-chan error { return c.refusals }

func convertRefusal(refusal v1.Refusal) error {
	err := fmt.Errorf("the relay refused to publish %q: %s", refusal.Broadcast, refusal.Reason)
	if refusal.Code == uint64(transport.CodeUnauthorized) {
		err = fmt.Errorf("%w: %w", ErrUnauthorized, err)
	}
	return err
}

func (c *Client) queueRefusal(refusal v1.Refusal) {
	select {
	case c.refusals <- convertRefusal(refusal):
	default:
	}
}

// Unpublish ends broadcasts, in one batch. It ignores names that are not published.
func (c *Client) Unpublish(names ...string) {
	c.publisher.Unpublish(names...)
}
