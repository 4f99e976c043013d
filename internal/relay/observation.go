package relay

import (
	"context"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// crawlTimeout applies to each relay of a crawl.
const crawlTimeout = 3 * time.Second

// GetHistograms implements admin.Source.
func (r *Relay) GetHistograms() *admin.Histograms { return r.histograms }

// observeRoundLocked samples one start per round, so that a storm pays nothing per name. A publication's ID holds the time at its origin.
// One that is older than timing.Retention, or part of a table, has only become reachable.
func (r *Relay) observeRoundLocked(duration time.Duration) {
	r.histograms.RoundDuration.Update(duration.Seconds())
	if id := r.node.Announcer.TakeLastStartID(); id != 0 && r.node.HasTable() {
		now := time.Now()
		if delay := now.Sub(publisher.DecodeIDTime(id, now)); delay < timing.Retention {
			r.histograms.StartDelay.Update(max(delay, 0).Seconds())
		}
	}
}

// CrawlMesh implements admin.Source.
func (r *Relay) CrawlMesh(ctx context.Context, seed string) ([]admin.MeshRelay, error) {
	select {
	case r.meshCrawl <- struct{}{}:
		defer func() { <-r.meshCrawl }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	crawler, err := fleet.NewCrawler([]string{seed}, "", crawlTimeout)
	if err != nil {
		return nil, err
	}
	return fleet.DescribeMesh(crawler.CrawlRelays(ctx)), nil
}
