package moqclient

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
)

const (
	maxEventBatchSize = 256
	// maxBatchDuration is the time within which a consumer must handle a batch to get a larger one. The
	// frames of a slow consumer thus wait in the cache, where the maximum latency applies to them.
	maxBatchDuration = 10 * time.Millisecond
)

// Viewer passes the events of a media.Viewer to one consuming goroutine. It uses all sessions of its Publisher.
type Viewer struct {
	endpoint  *endpoint
	broadcast string
	batches   chan []media.Event
	// requestedCount is the limit of the batch that the consumer waits for, or 0.
	requestedCount atomic.Int32
	mayHaveEvents  atomic.Bool

	// The fields below belong to the loop. The consumer reads events and batchTime while it has requested no batch.
	inner     *media.Viewer
	route     *viewerRoute
	events    []media.Event
	batchTime time.Time
}

// NewViewer returns a viewer that waits for SetAnnounced. It sets config.ID and config.OnReady itself.
func (p *Publisher) NewViewer(config media.ViewerConfig) *Viewer {
	e := p.endpoint
	v := &Viewer{endpoint: e, broadcast: config.Track.Broadcast, batches: make(chan []media.Event, 1)}
	v.requestedCount.Store(1)
	task := e.loop.NewTask(v.fillBatch)
	config.ID = rand.Uint64()
	config.OnReady = func() {
		v.mayHaveEvents.Store(true)
		task.Schedule()
	}
	e.loop.Post(func() {
		if e.routes[v.broadcast] == nil {
			e.routes[v.broadcast] = &viewerRoute{}
		}
		v.inner, v.route = e.node.AddViewer(config), e.routes[v.broadcast]
		v.route.viewerCount++
	})
	return v
}

// WithdrawNotices calls media.Node.WithdrawNotices. It is for a client whose viewers are all being closed.
func (p *Publisher) WithdrawNotices() (isPending bool) {
	p.endpoint.loop.Call(func() { isPending = p.endpoint.node.WithdrawNotices() })
	return isPending
}

// SetAnnounced sets the publication to follow, which session announces, and which is shown as shownID. All are zero for none. It does not wait.
func (v *Viewer) SetAnnounced(publication media.Publication, shownID uint64, session *Session) {
	v.endpoint.loop.Post(func() {
		if v.route.announced = publication; session != nil {
			v.route.link = session.link
		}
		v.inner.SetAnnouncedAs(publication, shownID)
		v.endpoint.node.HandleRouteChange(v.broadcast)
		v.endpoint.adapter.HandleRouteChange(v.broadcast)
	})
}

// GetBatches returns the channel of events. A batch is valid until RequestBatch, which must precede the next one.
func (v *Viewer) GetBatches() <-chan []media.Event { return v.batches }

// RequestBatch says that the consumer has handled the last batch.
func (v *Viewer) RequestBatch() {
	batchSize := 1
	if time.Since(v.batchTime) < maxBatchDuration {
		batchSize = min(2*len(v.events)+1, maxEventBatchSize)
	}
	clear(v.events)
	if v.requestedCount.Store(int32(batchSize)); v.mayHaveEvents.Load() {
		v.endpoint.loop.Post(v.fillBatch)
	}
}

func (v *Viewer) fillBatch() {
	batchSize := int(v.requestedCount.Load())
	if batchSize == 0 || v.inner == nil {
		return
	}
	for v.events = v.events[:0]; len(v.events) < batchSize; {
		event, isFound := v.inner.TakeEvent()
		if !isFound {
			v.mayHaveEvents.Store(false)
			break
		}
		v.events = append(v.events, event)
	}
	if len(v.events) > 0 {
		v.batchTime = time.Now()
		v.requestedCount.Store(0)
		v.batches <- v.events
	}
}

// WithdrawNotices calls media.Viewer.WithdrawNotices. It does not wait.
func (v *Viewer) WithdrawNotices() { v.endpoint.loop.Post(func() { v.inner.WithdrawNotices() }) }

// Close is the last call of a viewer.
func (v *Viewer) Close() {
	v.endpoint.loop.Post(func() {
		v.inner.Close()
		v.inner = nil
		if v.route.viewerCount--; v.route.viewerCount == 0 {
			delete(v.endpoint.routes, v.broadcast)
		}
	})
}
