package sim

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// slowSubscribersLabel is the label of a mark with which each process has a slowSubscriber.
const slowSubscribersLabel = "slow-subscribers"

// KindSlowSubscriber is a wrong message or a wrong final state at a slowSubscriber.
const KindSlowSubscriber check.Kind = "slow_subscriber"

const (
	slowReadInterval       = 100 * time.Millisecond
	maxSubscriberStall     = 20 * time.Second
	maxSubscriberJoinDelay = 10 * time.Second
)

// slowSubscriber follows all names at a limited rate, and sometimes stops reading. No deadline applies to it, but its
// starts and ends must alternate, no name may return without a publisher, and it must have the table once it has caught up.
type slowSubscriber struct {
	random
	process      *process
	watcher      coreWatcher // Nil until it has connected.
	tap          announceTap
	bytesPerRead int
	endTimes     map[string]time.Duration
}

func (p *process) addSlowSubscriber() {
	if s := p.simulation; s.hasSlowSubscribers {
		source := newRandom(s.seed, p.name+slowSubscribersLabel+s.now.String())
		p.slowSubscriber = &slowSubscriber{random: source, process: p, bytesPerRead: 256 << source.IntN(6), endTimes: map[string]time.Duration{}}
		p.scheduleEvent(source.drawDuration(0, maxSubscriberJoinDelay), eventObserverRead, p.slowSubscriber)
	}
}

// handleEvent reads without a limit from the epilogue on.
func (u *slowSubscriber) handleEvent(event) {
	p, delay := u.process, slowReadInterval
	if p.advanceClock(); u.watcher == nil {
		u.watcher = p.core.addWatcher(func() {})
	}
	if untilEpilogue := p.simulation.epilogueAt - p.simulation.now; untilEpilogue <= 0 {
		u.readAllMessages()
	} else if u.readMessages(); u.drawBool(0.01) {
		delay = min(u.drawDuration(0, maxSubscriberStall), untilEpilogue)
	}
	p.scheduleEvent(delay, eventObserverRead, u)
}

func (u *slowSubscriber) readAllMessages() {
	for hasMessages := true; hasMessages; {
		hasMessages = u.readMessages()
	}
}

func (u *slowSubscriber) readMessages() (hasMessages bool) {
	s := u.process.simulation
	s.readBuffer = u.watcher.AppendOutput(s.readBuffer[:0], u.bytesPerRead)
	err := u.tap.decodeMessages(s.readBuffer, func(message *v1.Announce) {
		name := string(message.Suffix)
		if s.options.Log != nil {
			s.logLine(u.process.name, "slow subscriber", "%s", s.formatAnnouncement(message))
		}
		if !message.Active {
			u.endTimes[name] = s.now
		} else if started := s.findPublication(publicationKey{int(s.broadcastByName[name]), message.Hops[0]}); started != nil {
			if _, knownAt := started.getDeparture(); u.endTimes[name] > knownAt {
				s.reportViolation(KindSlowSubscriber, "%s starts %q after its end at %v, although its publisher has left by %v", u.process.name, name, u.endTimes[name], knownAt)
			}
		}
	})
	if err != nil {
		s.reportViolation(KindSlowSubscriber, "output of %s: %v", u.process.name, err)
	}
	return len(s.readBuffer) > 0
}

// checkSlowSubscribers runs with checkConvergence.
func (s *simulation) checkSlowSubscribers() {
	for _, r := range s.relays {
		u := r.latest.slowSubscriber
		if u == nil || u.watcher == nil {
			continue
		}
		for _, name := range s.names {
			if isAnnounced := findAnnounced(r.latest.core.inspectName(name)).isAnnounced; isAnnounced != u.tap.isActive[string(name)] {
				s.reportViolation(KindSlowSubscriber, "%s has %q with announced=%t, and its slow subscriber has the opposite", r.name, name, isAnnounced)
			}
		}
	}
}
