package sim

import (
	"math"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/border"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// borderCore is the core of this tree beside external relays. It calls package border as package external does.
type borderCore struct {
	currentCore
	coreDrainer
	links      []*borderLink
	nextPollAt time.Duration
	isRunDue   bool
}

// borderLink implements border.Transport and sessionHandler.
type borderLink struct {
	*externalSession
	link       *border.Link
	dueAnswers []func()
}

// createCore returns the core for a process of r.
func (r *relay) createCore(config coreConfig) core {
	if r.isExternal() {
		return newExternalCore(config.process)
	}
	created := coreConstructors[config.process.build](config)
	if !slices.ContainsFunc(r.peerings, (*peering).isExternal) {
		return created
	}
	current := created.(currentCore) // The border of the previous release is not part of its core.
	current.Announcer.ReportAllRoutes(true)
	return &borderCore{currentCore: current, coreDrainer: current.getDrainer()}
}

func (p *process) handleRouteChange(name string) {
	if c, isBorder := p.core.(*borderCore); isBorder {
		for _, l := range c.links {
			l.link.HandleRouteChange(name)
			c.isRunDue = true
		}
	}
}

func (c *borderCore) getDrainer() coreDrainer { return c }

func (c *borderCore) HandOverRoutes() {
	c.coreDrainer.HandOverRoutes()
	for _, l := range c.links {
		l.link.HandleDrain()
	}
}

func (c *borderCore) Drain() {
	c.coreDrainer.Drain()
	c.HandOverRoutes()
}

func (c *borderCore) addLink(transport *connection) coreLink {
	if !transport.remote.process.isExternal() {
		return c.currentCore.addLink(transport)
	}
	l := &borderLink{}
	l.externalSession, transport.isV1 = newExternalSession(transport, l), false
	l.link = border.New(border.Config{
		Peer:  claims.PeerConfig{ID: transport.remote.process.id, Owner: transport},
		Table: c.Table, Announcer: c.Announcer, Transport: l, Seed: transport.process.Uint64(),
		RoundTrip: transport.GetMinRoundTrip(), IdleTimeout: externalIdleTimeout, MaxAnnouncements: maxBroadcasts,
	})
	c.links = append(c.links, l)
	return l
}

func (c *borderCore) removeLink(removed coreLink) {
	l, isBorder := removed.(*borderLink)
	if !isBorder {
		c.currentCore.removeLink(removed)
		return
	}
	c.links = slices.DeleteFunc(c.links, func(other *borderLink) bool { return other == l })
	l.link.Close()
}

func (c *borderCore) Run() time.Duration {
	now := c.Table.GetTime()
	if c.isRunDue = false; now >= c.nextPollAt {
		c.nextPollAt = now + border.PollInterval
	}
	c.Table.Review()
	for _, l := range slices.Clone(c.links) {
		if l.isIdle() {
			l.transport.closeSilently()
		} else {
			l.link.Run()
			c.Table.Review()
			l.writeOutput()
			l.transport.process.hasNewClaims = true
		}
	}
	if next := c.currentCore.Run(); !c.isRunDue {
		return min(next, c.nextPollAt)
	}
	return now
}

func (l *borderLink) writeOutput() {
	l.keepAlive()
	for _, writeFrame := range l.dueAnswers {
		writeFrame()
	}
	l.dueAnswers = nil
	c := l.transport
	err := c.tap.decodeMessages(l.link.AppendExports(nil, math.MaxInt), func(message *v1.Announce) {
		l.sendAnnounce(v1.Announce{Active: message.Active, Suffix: message.Suffix, Hops: slices.Clone(message.Hops)})
	})
	if err != nil {
		c.process.simulation.reportViolation(KindProtocol, "output of %s to %s: %v", c.process.name, c.remote.process.name, err)
	}
}

// WakeExports does nothing, because each Run writes the exports.
func (*borderLink) WakeExports() {}

func (l *borderLink) GetLastAcknowledgement() time.Duration {
	return l.transport.GetLastAcknowledgement()
}

func (l *borderLink) OpenQuery(query *border.Query) func() {
	stream := &requestStream{onAnnounce: func(message v1.Announce) {
		l.logAnnounce("answer", query.Request.Prefix, message)
		query.HandleAnnounce(message)
	}}
	l.openStream(stream, func(handler sessionHandler) { handler.handleQuery(query.Request, stream) })
	return stream.cancelRequest
}

func (l *borderLink) OpenTableTrack(track *border.TableTrack) func() {
	if p := l.transport.process; p.simulation.options.Log != nil {
		p.simulation.logLine(p.name, "track", "%.20s through %s", track.Request.Broadcast, l.transport.remote.process.name)
	}
	return l.sendSubscribe(track.Request, &requestStream{onFrame: track.HandleFrame, onEnd: func(bool) { track.HandleEnd() }})
}

func (l *borderLink) OpenProbe(probe *border.Probe) func() {
	return l.sendSubscribe(probe.Request, &requestStream{onEnd: probe.HandleEnd})
}

func (l *borderLink) handleAnnounce(message v1.Announce) { l.link.HandleAnnounce(message) }

// handleQuery is never called: an external relay has one announce stream.
func (*borderLink) handleQuery(v1.AnnounceRequest, *requestStream) {}

func (l *borderLink) handleSubscribe(request v1.Subscribe, stream *requestStream) {
	var answer *border.Answer
	var isDue, isFinished bool
	writeFrame := func() {
		if isDue = false; isFinished {
			return
		}
		var output, payload []byte
		if output, isFinished = answer.AppendFrame(nil); len(output) > 0 {
			_, _ = v1.ParseFrame(output, &payload) // The requester rejects a malformed payload.
			stream.sendFrame(payload)
		}
		if isFinished {
			answer.Close()
			stream.sendEnd(true)
		}
	}
	answer = l.link.HandleSubscribe(request, func() {
		if !isDue {
			isDue, l.dueAnswers = true, append(l.dueAnswers, writeFrame)
		}
	})
	if answer == nil {
		stream.sendEnd(false)
		return
	}
	stream.onCancel = func() {
		isFinished = true
		answer.Close()
	}
}
