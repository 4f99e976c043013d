package relay

import (
	"strings"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/lite"
)

// mediaHub forwards frames: a media.Node, the loop that drives it, and its share of the relay's limits. Hubs would share only
// the routing table. Its fields and methods belong to the loop, unless a comment says otherwise. The loop takes
// Relay.mutex, so the holder of that must not wait for the loop.
type mediaHub struct {
	relay   *Relay
	loop    *driver.Loop
	node    *media.Node
	adapter *lite.Adapter
	router  *router
	memory  mediaMemory
	counts  mediaCounts
	// shedTimes has the tracks that have shed a subscriber within refusalDuration, and maybe earlier.
	shedTimes map[media.Track]time.Duration

	statisticsMutex sync.Mutex
	statistics      mediaStatistics // As of the loop's last round.
}

type mediaCounts struct {
	peerSubscriptionCount int
	receivedFrameCount    uint64 // A frame that arrives on two routes during a reroute counts twice.
	refusalCounts         [refusalReasonCount]uint64
}

type mediaStatistics struct {
	mediaCounts
	trackCount                int
	clientBytes               uint64
	memoryBytes               int
	hasMemory, isMemoryScarce bool
}

func (r *Relay) newMediaHub() *mediaHub {
	h := &mediaHub{relay: r, loop: driver.NewLoop(), memory: r.newMediaMemory(), shedTimes: map[media.Track]time.Duration{}}
	h.router = &router{Relay: r, usedNames: map[string][]localPublication{}}
	h.node = media.NewNode(media.Config{
		Router: h.router, RelayID: r.id, GetTenant: getTenant, OnBroadcastUse: h.router.setNameUsed, OnLoss: h.logLoss,
	}, 0)
	h.adapter = lite.NewAdapter(h.node)
	h.loop.SetMachine(h.node)
	h.loop.SetCPUMonitor(r.admission.monitor.IsShortOfCPU)
	h.loop.SetRoundEnd(h.finishRound)
	h.loop.LimitHeldBytes(h.memory.getHeldLimit(), func(session *driver.Session) {
		r.logLimited("closed a session whose incomplete frames or unread output exhaust max-cache-mib",
			"address", session.GetTransport().GetRemoteAddress().String())
	})
	h.finishRound()
	return h
}

// getTenant returns the first segment of a name. Unlike a credential, it is the same at every relay.
func getTenant(name string) string {
	tenant, _, _ := strings.Cut(name, "/")
	return tenant
}

func (h *mediaHub) logLoss(track media.Track, _ media.LogID, ranges media.RangeSet) {
	h.relay.logLimited("requested frames have no copy left", "name", track.Broadcast, "track", track.Name, "first_range", ranges[0].String())
}

func (h *mediaHub) logOversizedFrame(track media.Track, payloadBytes, maxBytes uint64) {
	h.relay.logLimited("refused a frame above the size limit", "name", track.Broadcast, "track", track.Name,
		"bytes", payloadBytes, "limit", maxBytes)
}

func (h *mediaHub) finishRound() {
	current := h.node.GetStatistics()
	if cacheLimit, hasChanged := h.memory.updateUsage(current, h.loop.GetHeldBytes()); hasChanged {
		h.node.SetMaxBytes(cacheLimit)
	}
	h.loop.SetBatchInterval(getBatchInterval(current.TrackCount))
	h.statisticsMutex.Lock()
	defer h.statisticsMutex.Unlock()
	h.statistics = mediaStatistics{
		mediaCounts: h.counts, trackCount: current.TrackCount, clientBytes: h.loop.CountClientBytes(),
		memoryBytes: h.memory.getUsedBytes(), hasMemory: h.memory.hasCapacity(), isMemoryScarce: h.memory.isScarce(),
	}
}

// getBatchInterval trades latency for CPU time at a relay with many tracks. See journal/subscriptions.md.
func getBatchInterval(trackCount int) time.Duration {
	const minTrackCount, intervalPerTrack, maxInterval = 256, 8 * time.Microsecond, 10 * time.Millisecond
	if trackCount < minTrackCount {
		return 0
	}
	return min(time.Duration(trackCount)*intervalPerTrack, maxInterval)
}

// getStatistics is safe for concurrent use, under any lock.
func (h *mediaHub) getStatistics() mediaStatistics {
	h.statisticsMutex.Lock()
	defer h.statisticsMutex.Unlock()
	return h.statistics
}

// reportRouteChange is safe for concurrent use, under any lock.
func (h *mediaHub) reportRouteChange(name string) {
	h.loop.Post(func() {
		h.node.HandleRouteChange(name)
		h.adapter.HandleRouteChange(name)
	})
}
