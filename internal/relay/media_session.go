package relay

import (
	"context"
	"sync/atomic"

	"github.com/relaymesh/relaymesh/internal/activity"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/media/litedriver"
	"github.com/relaymesh/relaymesh/internal/media/records"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// mediaSession is a mediaHub's side of a session. Its exported methods are those of driver.Session.
type mediaSession struct {
	*driver.Session
	hub               *mediaHub
	isRelay           bool
	activity          *activity.Session // Nil for a relay.
	maxSubscriptions  int
	subscriptionBytes int // The memory of one subscription.
	subscriptionCount atomic.Int64

	// The fields below belong to the loop.
	neighbor        *media.Session
	duplicateCounts map[media.Track]int
}

// neighborProtocol is the record encoding or an adapter.
type neighborProtocol interface {
	driver.Protocol
	GetNeighbor() *media.Session
}

// attachSession is safe for concurrent use, under any lock. c is nil for the session of a relay.
func (h *mediaHub) attachSession(session transport.Session, c *client, newProtocol func(*mediaSession, *driver.Session) neighborProtocol) *mediaSession {
	s := &mediaSession{hub: h, isRelay: c == nil, maxSubscriptions: MaxLinkSubscriptions, duplicateCounts: map[media.Track]int{}}
	var config driver.SessionConfig
	if c != nil {
		s.maxSubscriptions, config = h.relay.limits.MaxSessionSubscriptions, driver.SessionConfig{IsClient: true, Tenant: c.quota.GetCredential()}
		config.HeaderReader = c.headerReader
		s.activity, config.GetByteCounter = &c.activity, c.activity.GetByteCounter
	}
	s.Session = h.loop.Attach(session, config, func(attached *driver.Session) driver.Protocol {
		protocol := newProtocol(s, attached)
		s.neighbor = protocol.GetNeighbor()
		return protocol
	})
	return s
}

// attachRecordSession is attachSession for a session that has negotiated records.
func (hubs mediaHubs) attachRecordSession(session transport.Session, c *client) *mediaSession {
	h := hubs.findHub(c)
	return h.attachSession(session, c, func(s *mediaSession, attached *driver.Session) neighborProtocol {
		s.subscriptionBytes = recordSubscriptionBytes
		base := newRecordGate(s)
		config := records.Config{IsPeer: true, Gate: base}
		if c != nil {
			config = records.Config{Root: c.grant.Root, Gate: newClientGate(base, c)}
		}
		base.protocol = records.New(attached, h.node, config)
		return base.protocol
	})
}

// attachLiteSession is attachSession for plain moq-lite-04 and the previous release. The caller has acquired a client's quota for each SUBSCRIBE.
func (hubs mediaHubs) attachLiteSession(session transport.Session, c *client, config litedriver.Config) *mediaSession {
	return hubs.findHub(c).attachSession(session, c, func(s *mediaSession, attached *driver.Session) neighborProtocol {
		s.configureAdapter(c, &config.Config)
		return litedriver.New(s.hub.adapter, attached, config)
	})
}

// configureAdapter adds the limits, the counters and the directory to the configuration of an adapter of any version.
func (s *mediaSession) configureAdapter(c *client, config *lite.Config) {
	h := s.hub
	releaseQuota := func() {
		if c != nil {
			c.quota.Release(quota.Subscriptions, 1)
		}
	}
	s.subscriptionBytes = liteSubscriptionBytes
	config.Admit = func(track media.Track) (code transport.ErrorCode, isAdmitted bool) {
		class := classNew
		if s.isRelay && h.node.HasTrack(track) { // A SUBSCRIBE does not state that it follows a reroute.
			class = classResumedByPeer
		}
		if code, isAdmitted = s.admitSubscription(track, class); !isAdmitted {
			releaseQuota()
		}
		return code, isAdmitted
	}
	config.Release = func(track media.Track) {
		s.releaseSubscription(track)
		releaseQuota()
	}
	config.OnShed = s.HandleShed
	config.OnStreamLimit = func(track media.Track) { h.recordRefusal(refusalUpstreamLimit, track) }
	config.OnObject = func() {
		h.counts.receivedFrameCount++
		h.loop.AddInputCost(1)
	}
	config.Directory, config.RestartRun, config.OnOversizedFrame = h.router, h.router.restartRun, h.logOversizedFrame
}

// hasLeft reports whether the session has ended, and its logs cannot continue on another one.
func (s *mediaSession) hasLeft() bool {
	session := s.GetTransport()
	return s.IsClosed() && (session.GetProtocol() != transport.ProtocolClient || records.IsDeliberateClose(context.Cause(session.Context())))
}

// getRoute returns no route once the session has ended.
func (s *mediaSession) getRoute() media.Route {
	if s.IsClosed() {
		return media.Route{}
	}
	return media.Route{Session: s.neighbor}
}
