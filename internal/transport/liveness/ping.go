// Package liveness derives from a connection's input when its client was last alive.
package liveness

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// MaxInputDelay is the assumed longest time from a client to the relay. It dates
	// input that completes no round trip, or a longer one.
	MaxInputDelay = 750 * time.Millisecond
	// acknowledgementDelay is QUIC's default max_ack_delay of 25 ms and a margin.
	acknowledgementDelay = 35 * time.Millisecond
	// maxProbeInterval leaves six attempts within the publisher timeout of 1.25 s.
	maxProbeInterval = 200 * time.Millisecond
	// maxTimerLateness is the delay from which this process is taken to be short of CPU time.
	maxTimerLateness = 100 * time.Millisecond
	// maxPingGap is the longest time without a measurement after which the receive
	// buffers count as empty. It exceeds two of the relay's ticks.
	maxPingGap = 600 * time.Millisecond
)

// Measurement is a snapshot of a connection's input.
type Measurement struct {
	InputCount uint64 // Of packets or messages.
	// SampleID changes with each sample of the round trip.
	SampleID          int64
	LatestRoundTrip   time.Duration
	ExpectedRoundTrip time.Duration
}

// Pinger implements transport.ClientSession's Ping. It is safe for concurrent use.
type Pinger struct {
	SessionContext context.Context
	// SendProbe sends something whose acknowledgement yields a sample. It must not block.
	SendProbe      func()
	GetMeasurement func() Measurement

	// noBacklogTime is the latest time at which the input was known to have no backlog.
	noBacklogTime atomic.Pointer[time.Time]
}

// Ping implements transport.ClientSession.
//
// It returns at any input, so that a publisher whose media inflates its round trip stays
// live. That needs a recent successful Ping: after a gap, such as a pause of this process,
// input may have waited in a buffer since before the client left. Ping then requires a
// round trip that began during the call, or if its own timer is late, returns the start of an earlier one.
//
// quic-go reports arrivals only through its statistics, or through a tracer that allocates
// for every packet. Ping therefore measures when the acknowledgement is due, and assumes
// the earliest arrival: just after the previous measurement.
func (p *Pinger) Ping(ctx context.Context) (aliveTime time.Time, err error) {
	startTime, previous := time.Now(), p.GetMeasurement()
	interval := min(previous.ExpectedRoundTrip+acknowledgementDelay, maxProbeInterval)
	for previousTime := startTime; ; {
		p.SendProbe()
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return time.Time{}, ctx.Err()
		case <-p.SessionContext.Done():
			return time.Time{}, context.Cause(p.SessionContext)
		}
		currentTime, current := time.Now(), p.GetMeasurement()
		hasSample := current.SampleID != previous.SampleID
		sendTime := previousTime.Add(-current.LatestRoundTrip)
		if hasSample && sendTime.After(startTime) {
			p.raiseNoBacklogTime(previousTime)
			return sendTime, nil
		}
		if current.InputCount > previous.InputCount && p.hasNoBacklog(startTime) {
			p.raiseNoBacklogTime(startTime)
			if hasSample {
				return startTime.Add(-min(current.LatestRoundTrip, MaxInputDelay)), nil
			}
			return startTime.Add(-MaxInputDelay), nil
		}
		if hasSample && previousTime.After(startTime) && currentTime.Sub(previousTime) > interval+maxTimerLateness { // A later result would be older by the time that it arrives.
			return sendTime, nil
		}
		if currentTime.Sub(previousTime) > maxPingGap { // This process was paused.
			startTime = currentTime
		}
		previousTime, previous, interval = currentTime, current, min(2*interval, maxProbeInterval)
	}
}

func (p *Pinger) hasNoBacklog(at time.Time) bool {
	noBacklogTime := p.noBacklogTime.Load()
	return noBacklogTime != nil && at.Sub(*noBacklogTime) <= maxPingGap
}

// raiseNoBacklogTime may lose a concurrent update, which leaves a time that is also true.
func (p *Pinger) raiseNoBacklogTime(at time.Time) {
	if previous := p.noBacklogTime.Load(); previous == nil || at.After(*previous) {
		p.noBacklogTime.Store(&at)
	}
}
