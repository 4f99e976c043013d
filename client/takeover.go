package client

import "slices"

// A takeover can hide the end of the replaced publication: its publisher may leave before the next
// subscription reaches it, or may have left while the client changed relays. The replaced subscription
// therefore stays until the next one delivers. Its further frames are passed only if its track has ended.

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
		hasLaterFrames := slices.ContainsFunc(r.receptions[index+1:], func(later *reception) bool { return later.hasFrames.Load() })
		switch hasEnded, isObsolete := replaced.subscription.ReviewTakeover(hasLaterFrames); {
		case hasEnded:
			close(*replaced.release.Swap(nil))
		case isObsolete:
			replaced.cancel()
		default:
			isPending = true
		}
	}
	return isPending
}
