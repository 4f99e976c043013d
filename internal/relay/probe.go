package relay

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// rateSampleInterval is the time between two looks at the congestion controller of a session with a probe stream.
	rateSampleInterval = 500 * time.Millisecond
	// A value is reported again once it has changed by more than 1/rateChangeDivisor, so a quiet session costs no packets.
	rateChangeDivisor = 8
	// rateGrowthPerSample doubles an estimate in 14 s. See journal/client-versions.md.
	rateGrowthPerSample = 1.025
)

// rateReporter answers a probe stream with the session's send rate and round trip. It ignores the client's target rates.
type rateReporter struct {
	messageReader
	client             *client
	isWriting, isEnded atomic.Bool
	// Only reportRate uses the fields below.
	reported v1.Probe
	estimate rateEstimate
}

// rateEstimate remembers a bottleneck. A window divided by the round trip is the bottleneck's rate only while that has a
// queue. Once a player has selected a lower rendition, the same window suggests a multiple, and the player would select the higher one again.
type rateEstimate struct {
	minRoundTrip time.Duration
	limit        float64 // In bits per second. 0 before the first queue.
}

func (e *rateEstimate) addSample(bitsPerSecond uint64, roundTrip time.Duration) (estimated uint64) {
	sample := float64(bitsPerSecond)
	e.minRoundTrip, e.limit = min(cmp.Or(e.minRoundTrip, roundTrip), roundTrip), min(e.limit*rateGrowthPerSample, float64(v1.MaxPortableID))
	if roundTrip > 2*e.minRoundTrip {
		e.limit = min(cmp.Or(e.limit, sample), sample)
	}
	return uint64(min(cmp.Or(e.limit, sample), sample))
}

// serveProbe resets the stream of the Go package, with a code that tells it whether another relay would serve it better.
func (p *liteProtocol) serveProbe(stream transport.Stream) {
	if p.usesRecords() {
		transport.ResetStream(stream, p.getProbeCode())
		return
	}
	clearReadDeadline(stream)
	reporter := &rateReporter{client: p.client}
	hasStarted := p.callOnLoop(func() {
		if p.rateReporter != nil { // One timer per session bounds the cost.
			p.rateReporter.endInputLocked(nil)
		}
		p.rateReporter = reporter
		reporter.startInputLocked(p.client, stream, reporter)
	})
	if hasStarted {
		reporter.reportRate(true)
	}
}

func (c *client) getProbeCode() transport.ErrorCode {
	c.relay.mutex.Lock()
	defer c.relay.mutex.Unlock()
	// A cordon or an expired certificate hides the isolation in the relay's state. A drain moves the clients itself.
	if c.relay.getTableStateLocked() == admin.StateIsolated && c.relay.getStateLocked() != admin.StateDraining {
		return transport.CodeNoRoute
	}
	return transport.CodeCancelled
}

// reportRate repeats itself until the stream ends. It does not take Relay.mutex.
func (r *rateReporter) reportRate(isFirst bool) {
	if r.isEnded.Load() || r.client.session.Context().Err() != nil {
		return
	}
	bitsPerSecond, roundTrip := r.client.listenerSession.GetSendRate()
	current := v1.Probe{BitsPerSecond: min(r.estimate.addSample(bitsPerSecond, roundTrip), v1.MaxPortableID), RoundTripMilliseconds: uint64((roundTrip + time.Millisecond - 1).Milliseconds())}
	hasChanged := isNotableChange(r.reported.BitsPerSecond, current.BitsPerSecond) || isNotableChange(r.reported.RoundTripMilliseconds, current.RoundTripMilliseconds)
	if isFirst || hasChanged && r.client.hasSubscriptions() && !r.isWriting.Load() {
		r.isWriting.Store(true)
		if r.reported = current; r.stream.QueueOutput(r.client.version.AppendProbe(nil, current), true) != nil {
			return
		}
	}
	time.AfterFunc(rateSampleInterval, func() { r.reportRate(false) })
}

func isNotableChange(previous, current uint64) bool {
	return max(previous, current)-min(previous, current) > previous/rateChangeDivisor
}

// NotifyWritable implements transport.StreamObserver.
func (r *rateReporter) NotifyWritable() { r.isWriting.Store(false) }

// handleBytesLocked implements inputHandler.
func (r *rateReporter) handleBytesLocked(data []byte, _ bool) (consumedBytes int, err error) {
	for {
		byteCount, err := r.client.version.ParseProbe(data[consumedBytes:], &v1.Probe{})
		if errors.Is(err, v1.ErrIncomplete) {
			return consumedBytes, nil
		} else if err != nil {
			return consumedBytes, err
		}
		consumedBytes += byteCount
	}
}

func (r *rateReporter) handleEndLocked(err error) {
	code := transport.CodeCancelled
	if r.isEnded.Store(true); errors.Is(err, v1.ErrMalformed) {
		code = transport.CodeDecodingFailed
	}
	r.stream.CancelRead(code)
	r.stream.CancelWrite(code)
}
