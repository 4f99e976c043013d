package client

import (
	"cmp"

	"github.com/relaymesh/relaymesh/internal/forward"
)

// A takeover can hide the end of the replaced publication: its publisher may leave before the next
// subscription reaches it, or may have left while the client changed relays. The replaced subscription
// therefore stays until the next one delivers. Its further frames are passed only if its track has ended, or to fill a gap.

// holdFrames blocks the reception's further frames until reviewTakeovers has decided on them.
func (r *reception) holdFrames() {
	r.release.CompareAndSwap(nil, new(make(chan struct{})))
}

// reviewTakeovers reports whether a reception still holds its frames.
func (r *trackReceiver) reviewTakeovers() (isPending bool) {
	for index, replaced := range r.receptions {
		if replaced.release.Load() == nil || replaced.ctx.Err() != nil {
			continue
		}
		var laterFrame *forward.Frame
		for _, later := range r.receptions[index+1:] {
			laterFrame = cmp.Or(laterFrame, later.firstFrame.Load())
		}
		switch isNeeded, isObsolete := replaced.subscription.ReviewTakeover(laterFrame); {
		case isNeeded:
			close(*replaced.release.Swap(nil))
		case isObsolete:
			replaced.cancel()
		default:
			isPending = true
		}
	}
	return isPending
}
