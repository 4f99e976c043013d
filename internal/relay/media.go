package relay

import (
	"strings"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/media/pipe"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
)

// usageInterval is how often a busy hub reads the memory that the others use.
const usageInterval = 10 * time.Millisecond

// mediaHub forwards frames: a media.Node, the loop that drives it, and its part of the relay's limits. Its fields and methods
// belong to the loop, unless a comment says otherwise. The loop takes Relay.mutex, so the holder of that must not wait for the loop.
type mediaHub struct {
	relay       *Relay
	loop        *driver.Loop
	node        *media.Node
	adapter     *lite.Adapter
	router      *router
	pipes       *pipe.Node
	memory      hubMemory
	counts      mediaCounts
	unknownLogs *unknownLogs
	evictions   *driver.SharedEvictions // That of all hubs.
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
	trackCount  int
	clientBytes uint64
	memory      mediaMemory
}

// newMediaHub returns one of hubCount hubs.
func (r *Relay) newMediaHub(host *quicloop.Loop, hubCount int, evictions *driver.SharedEvictions) *mediaHub {
	h := &mediaHub{relay: r, loop: driver.NewLoop(), evictions: evictions, shedTimes: map[media.Track]time.Duration{}}
	h.router, h.memory = &router{Relay: r, hub: h}, hubMemory{mediaLimits: r.getMediaLimits(), hubCount: hubCount}
	h.node = media.NewNode(media.Config{
		Router: h.router, RelayID: r.id, GetTenant: getTenant, OnBroadcastUse: h.router.setNameUsed, OnLoss: h.logLoss, OnEviction: h.loop.HandleEviction,
	}, 0)
	h.adapter, h.pipes = lite.NewAdapter(h.node), pipe.NewNode(h.node, h.loop)
	h.unknownLogs = newUnknownLogs(h)
	h.loop.SetMachine(h.node)
	h.loop.SetCPUMonitor(r.admission.monitor.IsShortOfCPU)
	h.loop.SetRoundEnd(h.finishRound)
	h.loop.LimitHeldBytes(driver.HeldLimit{
		MaxBytes: h.memory.getHeldLimit(), MaxEvictedBytes: max(h.memory.maxBytes/residentFactor, h.memory.getTotalHeldLimit()), Evictions: evictions, GetTenant: getTenant,
		OnClose: func(session *driver.Session) {
			r.logLimited("closed a session whose incomplete frames or unread output exhaust max-cache-mib",
				"address", session.GetTransport().GetRemoteAddress().String())
		},
		OnShedInput: func(broadcast string) { h.recordRefusal(refusalMemory, media.Track{Broadcast: broadcast}) },
	})
	h.node.SetMaxBytes(h.memory.getCacheLimit())
	h.loop.SetHost(host.AddHandler)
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
	h.readOtherUsage(usageInterval)
	h.memory.updateUsage(current, h.loop.GetHeldBytes())
	h.node.SetMaxBytes(h.memory.getCacheLimit())
	h.loop.SetMaxHeldBytes(h.memory.getHeldLimit())
	h.loop.SetBatchInterval(getBatchInterval(current.TrackCount))
	h.statisticsMutex.Lock()
	defer h.statisticsMutex.Unlock()
	h.statistics = mediaStatistics{
		mediaCounts: h.counts, trackCount: max(current.TrackCount-current.SharedLogCount, 0), clientBytes: h.loop.CountClientBytes(),
		memory: mediaMemory{mediaUsage: h.memory.getOwnUsage()},
	}
}

func (h *mediaHub) readOtherUsage(maxAge time.Duration) {
	if now, m := h.loop.GetTime(), &h.memory; m.hubCount > 1 && now-m.othersTime > maxAge {
		m.others, m.othersTime = h.relay.media.sumStatistics(h).memory.mediaUsage, now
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

// reportRouteChange is safe for concurrent use, under any lock.
func (h *mediaHub) reportRouteChange(name string) {
	h.loop.Post(func() {
		h.node.HandleRouteChange(name)
		h.adapter.HandleRouteChange(name)
	})
}
