package litedriver

import (
	"context"
	"sync"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/lite"
)

// ExternalLink supplies what the responses of an external relay lack. *external.Link implements it.
type ExternalLink interface {
	// ReserveStream reports whether a subscription may hold a stream until it calls release. onRevoked asks it to end earlier.
	ReserveStream(onRevoked func()) (release func(), isReserved bool)
	// QueryPublication asks the external relay for the publication of its current route of name.
	QueryPublication(ctx context.Context, name string) (publicationID uint64, err error)
	// WatchRestart returns a context that is done once the external relay serves the open subscriptions to name from
	// its next publication. It returns nil if that cannot happen.
	WatchRestart(name string) context.Context
	// WaitForAnnouncements returns true once WatchRestart reflects the announcements that were sent before the groups that have arrived.
	WaitForAnnouncements(ctx context.Context) bool
	// RefreshTrack reports whether a subscription, which has just been sent and lasts until ctx is
	// done, may begin with a group of an earlier publication. If so, it first waits for later groups.
	RefreshTrack(ctx context.Context, name, trackName string) (isStale bool)
}

func (h *host) NewGuard(track media.Track, publicationID uint64, onVerdict func(lite.Verdict)) (lite.Guard, bool) {
	if h.link == nil {
		return lite.TrustingGuard(onVerdict), true
	}
	g := &guard{host: h, track: track, publicationID: publicationID, onVerdict: onVerdict}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	var isReserved bool
	if g.releaseStream, isReserved = h.link.ReserveStream(func() { g.postVerdict(lite.VerdictRevoked) }); !isReserved {
		g.cancel()
		return nil, false
	}
	return g, true
}

// guard implements lite.Guard. An external relay serves a subscription from whichever publisher it prefers at that time.
type guard struct {
	host          *host
	track         media.Track
	publicationID uint64
	onVerdict     func(lite.Verdict)
	ctx           context.Context
	cancel        context.CancelFunc
	releaseStream func()
	// generation is the result of WatchRestart. It is set before VerdictConfirmed.
	generation             context.Context
	firstGroupConfirmation sync.Once
	isRejected             bool // It is written within firstGroupConfirmation.
}

// Close releases the stream at once, because a plain subscription takes over that of a refused tunnel.
func (g *guard) Close() {
	g.cancel()
	g.releaseStream()
}

func (g *guard) postCall(run func()) {
	g.host.session.GetLoop().Post(func() {
		if g.ctx.Err() == nil {
			run()
		}
	})
}

func (g *guard) postVerdict(verdict lite.Verdict) { g.postCall(func() { g.onVerdict(verdict) }) }

func (g *guard) ConfirmSubscription() {
	go func() {
		link := g.host.link
		if g.generation = link.WatchRestart(g.track.Broadcast); g.generation != nil {
			stop := context.AfterFunc(g.generation, func() { g.postVerdict(lite.VerdictOtherPublication) })
			context.AfterFunc(g.ctx, func() { stop() })
		}
		switch {
		case link.RefreshTrack(g.ctx, g.track.Broadcast, g.track.Name):
			g.postVerdict(lite.VerdictStaleGroup)
		case !g.hasRoute():
			g.postVerdict(lite.VerdictOtherPublication)
		default:
			g.postVerdict(lite.VerdictConfirmed)
		}
	}()
}

func (g *guard) hasRoute() bool {
	id, err := g.host.link.QueryPublication(g.ctx, g.track.Broadcast)
	return err == nil && id == g.publicationID
}

func (g *guard) CheckRoute(onDone func(hasRoute bool)) {
	go func() {
		hasRoute := g.hasRoute()
		g.postCall(func() { onDone(hasRoute) })
	}()
}

func (g *guard) ConfirmGroup(onConfirmed func()) {
	go func() {
		// The publisher can change while SUBSCRIBE travels to it. A missing route does not count: last groups can follow the end.
		g.firstGroupConfirmation.Do(func() {
			id, err := g.host.link.QueryPublication(g.ctx, g.track.Broadcast)
			g.isRejected = err == nil && id != g.publicationID
		})
		if g.isRejected || g.generation != nil && (!g.host.link.WaitForAnnouncements(g.ctx) || g.generation.Err() != nil) {
			g.postVerdict(lite.VerdictOtherPublication)
		} else {
			g.postCall(onConfirmed)
		}
	}()
}
