package litedriver

import (
	"context"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wait"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// probeCreditTimeout is how long a script probe waits for stream credit. It is shorter than the pause that ends a track.
const probeCreditTimeout = 100 * time.Millisecond

// batchedWait runs one blocking wait at a time. Each caller gets the result of a wait that began after its call.
type batchedWait struct {
	isRunning bool
	next      func(context.Context) bool
	callbacks []func(bool)
}

func (b *batchedWait) addCaller(session *driver.Session, run func(context.Context) bool, onDone func(bool)) {
	b.next, b.callbacks = run, append(b.callbacks, onDone)
	b.startNext(session)
}

func (b *batchedWait) startNext(session *driver.Session) {
	if b.isRunning || len(b.callbacks) == 0 {
		return
	}
	run, callbacks := b.next, b.callbacks
	*b = batchedWait{isRunning: true}
	go func() {
		ctx, cancel := context.WithTimeout(session.GetTransport().Context(), media.SettleTimeout)
		defer cancel()
		result := run(ctx) && ctx.Err() == nil
		session.GetLoop().Post(func() {
			for _, onDone := range callbacks {
				onDone(result)
			}
			b.isRunning = false
			b.startNext(session)
		})
	}()
}

func (h *host) ConfirmWrites(onDone func(isConfirmed bool)) {
	h.confirmations.addCaller(h.session, h.waitForRetransmissions, onDone)
}

func (h *host) waitForRetransmissions(ctx context.Context) bool {
	switch session := h.session.GetTransport().(type) {
	case transport.ClientSession:
		return session.WaitForRetransmissions(ctx) == nil
	case transport.PeerSession:
		return wait.Sleep(ctx, transport.RetransmissionRoundTripCount*session.GetStatistics().SmoothedRoundTrip)
	}
	return true
}

func (h *host) ProbeSource(broadcast string, onDone func(isIdle bool)) {
	h.probes.addCaller(h.session, func(ctx context.Context) bool {
		if h.needsScriptProbe {
			h.probeScript(ctx, broadcast)
		}
		return h.waitForIdleRoundTrips(ctx)
	}, onDone)
}

// waitForIdleRoundTrips reports false if a publisher has sent only full packets meanwhile, and so has a backlog.
func (h *host) waitForIdleRoundTrips(ctx context.Context) bool {
	client, isClient := h.session.GetTransport().(transport.ClientSession)
	if !isClient {
		return h.waitForRetransmissions(ctx)
	}
	pinger := client.GetPinger()
	before := pinger.GetMeasurement().Delivery
	err := pinger.WaitForRoundTrips(ctx, transport.RetransmissionRoundTripCount)
	after := pinger.GetMeasurement().Delivery
	hasOnlyFullPackets := after.DataPacketCount > before.DataPacketCount && after.ShortDataPacketCount == before.ShortDataPacketCount
	return err == nil && (!hasOnlyFullPackets || h.remote != lite.RemoteClient)
}

// probeScript sends an announce request, and returns at the first byte, FIN or reset of its answer. A browser answers
// pings while the page's script is too busy to open the streams of its last groups. Only that script can answer this request.
func (h *host) probeScript(ctx context.Context, broadcast string) {
	creditContext, cancel := context.WithTimeout(ctx, probeCreditTimeout)
	defer cancel()
	stream, err := h.session.GetTransport().OpenStream(creditContext)
	if err != nil {
		return
	}
	defer transport.ResetStream(stream, transport.CodeCancelled)
	defer context.AfterFunc(ctx, func() { transport.ResetStream(stream, transport.CodeCancelled) })()
	prefix, _ := v1.CutPrefix(broadcast, h.root)
	_, _ = stream.Write(h.version.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{Prefix: prefix}))
	_ = stream.Close() // A publisher that has ended the broadcast answers only this FIN.
	_, _ = stream.Read(make([]byte, 1))
}
