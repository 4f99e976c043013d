package relay

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Probes wait for room in the run queue, so the time that they take shows their cost, whatever the speed of the machine and
// whatever else runs on it. That time decides how many publishers the relay admits, and how often it probes each.

const (
	// maxAdmittedDuration of one probe for each publisher leaves room for a garbage collection. Without that
	// room, late answers make both sides of each session retransmit, which saturates the relay for longer than a lease.
	maxAdmittedDuration = timing.Tick / 3
	// minAdmittedPublishers are not the cause of a shortage of CPU time.
	minAdmittedPublishers = 256
	// maxTickDuration is the time for the probes of one tick. Further probes are spread over the following ticks.
	maxTickDuration = timing.Tick * 3 / 4
	// maxSkippedTicks keeps the stamps fresh behind a long path.
	maxSkippedTicks = 5
	// pingRecoveryInterval is the least time after which one tick fewer is skipped. It exceeds the longest period.
	pingRecoveryInterval = 2 * time.Second
	// probeCostTicks is the time constant of the cost of a probe.
	probeCostTicks = 4
)

// probePeriod is guarded by Relay.mutex.
type probePeriod struct {
	// recentProbeCount probes have taken recentDuration. Both decay.
	recentProbeCount int
	recentDuration   time.Duration
	// skippedTickCount is the number of ticks between two probes of one client, and neededAt the last tick that needed so many.
	skippedTickCount int
	neededAt         timing.Time
	isFull           bool // The relay could not keep further publishers.
}

// recordProbes takes the probes of one tick. A pause of the relay counts for at most a tick.
func (p *probePeriod) recordProbes(probeCount int, duration time.Duration) {
	p.recentProbeCount += probeCount - p.recentProbeCount/probeCostTicks
	p.recentDuration += min(duration, timing.Tick) - p.recentDuration/probeCostTicks
}

func (p *probePeriod) adjustPeriod(now timing.Time, publisherCount int) {
	duration := p.recentDuration * time.Duration(publisherCount) / time.Duration(max(p.recentProbeCount, 1))
	if neededCount := min(int(duration/maxTickDuration), maxSkippedTicks); neededCount >= p.skippedTickCount {
		p.skippedTickCount, p.neededAt = neededCount, now
	} else if now-p.neededAt >= pingRecoveryInterval {
		p.skippedTickCount, p.neededAt = p.skippedTickCount-1, now
	}
	p.isFull = publisherCount >= minAdmittedPublishers && duration > maxAdmittedDuration
}
