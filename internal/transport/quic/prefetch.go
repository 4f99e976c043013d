package quic

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/prefetch"
	"github.com/relaymesh/relaymesh/internal/transport/congestion"
)

// prefetchState precedes the first packet at now. A loop with thousands of connections finds none of them
// in the cache, and the misses would cost more than the packet's work. See journal/client-quic.md.
func (c *Connection) prefetchState(now time.Duration, keys *packetKeys) {
	if now == c.prefetchTime {
		return
	}
	c.prefetchTime = now
	prefetch.GetRegion(c).StartLoad()
	keys.headerRegion.StartLoad()
	keys.region.StartLoad()
	if reno, isReno := c.recovery.controller.(*congestion.Reno); isReno {
		prefetch.GetRegion(reno).StartLoad()
	}
	if numbers := c.application.received.numbers; len(numbers) > 0 {
		prefetch.GetRegion(&numbers[0]).StartLoad()
	}
	c.application.sent.packets.prefetchFront()
	c.application.sent.frames.prefetchFront()
	c.streams.lastSentRegion.StartLoad()
}

func (d *deque[Element]) prefetchFront() {
	if len(d.ring) > 0 {
		prefetch.GetRegion(d.getElement(d.start)).StartLoad()
	}
}
