// Package forward moves tracks, groups and frames between sessions. Relays use
// it on peer links and client sessions alike, and clients use it to serve and
// receive tracks. docs/clients.md describes its behavior.
//
// Lock order: Forwarder.evictionMutex, broadcast.mutex,
// the Router's locks, then any one of the other mutexes. No stream method
// is called while broadcast.mutex is held.
package forward

import (
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Limits.
const (
	// MaxFrameBytes is the largest frame payload.
	MaxFrameBytes = 16 << 20
	// DefaultMaxSubscriptions is the default of SessionConfig.MaxSubscriptions.
	DefaultMaxSubscriptions = 100_000
	// MaxLinkSubscriptions limits the subscriptions in each direction of a link between relays.
	MaxLinkSubscriptions = 250_000
	// MaxDuplicateSubscriptions limits the subscriptions of one session to one track.
	MaxDuplicateSubscriptions = 1024

	// cacheDuration is the longest outage that loses no frame. It covers two reroutes in
	// succession, each of a whole lease (4.55 s), a retry delay and a round trip of 2 s.
	cacheDuration        = 15 * time.Second
	maxTrackGroupCount   = 1024
	maxTrackBytes        = 2 * MaxFrameBytes
	defaultMaxCacheBytes = 512 << 20

	// teardownDelay lets the last frames of a track arrive, and keeps the closing
	// of streams from competing for CPU with the announcements of a storm.
	teardownDelay = 500 * time.Millisecond
	// reconnectTimeout is how long a track that is not at its origin waits for a subscriber whose session failed.
	reconnectTimeout = 5 * time.Second
	// maxClientLag is how long a client may leave a superseded group unread.
	maxClientLag = 5 * time.Second
	// stallTimeout is how long the last groups of a track may make no progress.
	stallTimeout = cacheDuration
)

// Forwarder holds the tracks that have subscribers. It is safe for concurrent
// use, and has no goroutine or timer while it has no track.
type Forwarder struct {
	// MaxMemoryBytes limits the resident memory of tracks, subscriptions and cached groups, and
	// MaxCacheBytes the part of the groups. They may be set before the first use.
	MaxMemoryBytes, MaxCacheBytes int64
	// OnRefusal, if set before the first use, is called for each refused or shed subscription. It must not block.
	OnRefusal func(reason, name string)
	// OnUndelivered, if set before the first use, is called when frames of a produced track may not
	// have reached a subscriber. err wraps ErrFramesMissing. It must not block or call the Forwarder.
	OnUndelivered func(err error)

	router                Router
	executor              executor
	evictionMutex         sync.Mutex
	cachedBytes           atomic.Int64 // Heap memory.
	overheadBytes         atomic.Int64
	backlogBytes          atomic.Int64 // The sum of Session.backlogBytes.
	clientBytes           atomic.Uint64
	refusalCounts         [refusalReasonCount]atomic.Uint64
	downstreamCount       atomic.Int64 // Since the start.
	peerSubscriptionCount atomic.Int64
	uncountedTrackCount   atomic.Int64 // See retainEndedTrackLocked.
	trackCount            atomic.Int64
	receivedFrameCount    atomic.Uint64
	// nextSequence numbers the first group of a produced track, so that a track
	// that is produced a second time does not reuse group numbers. See also newProduction.
	nextSequence atomic.Uint64
	// publisherID and productionCount form the ID of a production.
	publisherID     uint32
	productionCount atomic.Uint64
	productionEnds  productionEnds

	mutex      sync.Mutex
	broadcasts map[string]*broadcast
}

// New returns a Forwarder that subscribes along the routes of router.
func New(router Router) *Forwarder {
	f := &Forwarder{MaxMemoryBytes: math.MaxInt64, MaxCacheBytes: defaultMaxCacheBytes, router: router, broadcasts: map[string]*broadcast{}}
	f.executor.trackCount, f.executor.processorCount = &f.trackCount, runtime.GOMAXPROCS(0)
	f.publisherID = rand.Uint32()
	return f
}

// HandleRouteChange schedules a new resolution of name. It does not block, may
// be called under the Router's locks, and ignores names that are not watched.
func (f *Forwarder) HandleRouteChange(name string) {
	f.mutex.Lock()
	b := f.broadcasts[name]
	f.mutex.Unlock()
	if b != nil && !b.isRefreshScheduled.Swap(true) {
		f.executor.submitTask(func() {
			b.mutex.Lock()
			defer b.mutex.Unlock()
			b.isRefreshScheduled.Store(false)
			if !b.isReleased {
				b.refreshRoutesLocked()
			}
		})
	}
}

// HandleSubscribe takes over a subscribe stream of session after its SUBSCRIBE
// was read and authorized. name is the absolute broadcast name. It calls the
// Router and returns without waiting for the network.
func (f *Forwarder) HandleSubscribe(session *Session, stream transport.Stream, request v1.Subscribe, name string) {
	b := f.lockBroadcast(name)
	code, isAdmitted := b.admitSubscriptionLocked(&downstream{
		session: session, stream: stream, id: request.ID, options: request.Options,
		number: f.downstreamCount.Add(1), isRelay: session.config.IsRelay,
	}, request)
	b.releaseIfUnusedLocked()
	b.mutex.Unlock()
	if !isAdmitted {
		session.config.OnSubscriptionEnd()
		transport.ResetStream(stream, session.encodeCode(code))
	}
}

func (f *Forwarder) listBroadcasts() []*broadcast {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.AppendSeq(make([]*broadcast, 0, len(f.broadcasts)), maps.Values(f.broadcasts))
}

// IsRequestCheap reports whether a subscription to name would add no broadcast: name has a track, or memory is exhausted.
func (f *Forwarder) IsRequestCheap(name string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.broadcasts[name] != nil || !f.hasOverheadCapacity()
}

// CountPeerSubscriptions returns how many subscriptions other relays hold to tracks
// that are not ending. A draining relay can exit when it is 0.
func (f *Forwarder) CountPeerSubscriptions() int {
	return int(f.peerSubscriptionCount.Load())
}

// CountTracks returns how many tracks have a source, including those that are ending.
func (f *Forwarder) CountTracks() int {
	return int(f.trackCount.Load())
}

// CountReceivedFrames returns how many frames upstreams have begun to deliver.
// A frame that arrives on two routes during a reroute counts twice.
func (f *Forwarder) CountReceivedFrames() uint64 {
	return f.receivedFrameCount.Load()
}

// lockBroadcast returns the broadcast of name, locked and with its current route.
// The caller adds a track or calls releaseIfUnusedLocked.
func (f *Forwarder) lockBroadcast(name string) *broadcast {
	for {
		f.mutex.Lock()
		b := f.broadcasts[name]
		if b == nil {
			b = &broadcast{forwarder: f, name: name, tracks: map[trackKey]*track{}}
			f.broadcasts[name] = b
		}
		f.mutex.Unlock()
		b.mutex.Lock()
		if !b.isReleased {
			if len(b.openTracks) == 0 {
				f.router.WatchRoute(name)
			}
			b.refreshRoutesLocked()
			return b
		}
		b.mutex.Unlock()
	}
}
