package forward

import (
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// orderedRequest is a relay's subscription whose ordered flag a peer or Go publisher of an earlier release obeys.
// Without the flag, such a source interrupts a frame for each newer group, and completes no single-frame group on a slow link.
type orderedRequest struct {
	stream  transport.Stream
	options v1.Options
}

// requestNewestFirstLocked clears the ordered flag, once. It follows a group with several frames,
// of which a slow link delivers a prefix, whereas ordered delivery would accumulate latency.
func (u *upstream) requestNewestFirstLocked() {
	request := u.orderedRequest
	if request == nil {
		return
	}
	u.orderedRequest, request.options.Ordered = nil, false
	u.track.broadcast.forwarder.executor.submitTask(func() {
		_, _ = request.stream.Write(v1.AppendSubscribeUpdate(nil, request.options)) // readResponses gets the reason of a failure.
	})
}
