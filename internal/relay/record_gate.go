package relay

import (
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/records"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/mediawire"
)

const (
	// requestsPerSubscription queries and requests for one track count as one subscription. A viewer has several after a takeover.
	requestsPerSubscription = 8
	// maxTrackRequests bounds the logs and queries of a track that one session can make the node search.
	maxTrackRequests = 8 * requestsPerSubscription
)

// recordGate applies the limits that all sessions with records have. It implements records.Gate for a peer.
type recordGate struct {
	*mediaSession
	protocol         *records.Protocol
	subscribedTracks map[media.SubscriptionID]media.Track
	requestCounts    map[media.Track]int
	// onRelease is called when a subscription is refused or released.
	onRelease func()
}

func newRecordGate(session *mediaSession) *recordGate {
	return &recordGate{
		mediaSession: session, subscribedTracks: map[media.SubscriptionID]media.Track{}, requestCounts: map[media.Track]int{}, onRelease: func() {},
	}
}

func (g *recordGate) HandleInput(message mediawire.Message) bool {
	switch m := message.(type) {
	case media.Query:
		if g.requestCounts[m.Track] == 0 && !g.hub.hasMemory(g.classifyMessage(m)) {
			g.neighbor.RejectMessage(m, uint64(g.hub.recordRefusal(refusalMemory, m.Track)))
			return true
		}
	case media.Request:
		if _, isOpen := g.subscribedTracks[m.Subscription]; !isOpen {
			if !g.addRequest(m, m.Track) {
				return true
			}
			g.subscribedTracks[m.Subscription] = m.Track
			defer g.removeIfEnded(m.Subscription)
		}
	case media.Cancel:
		defer g.removeIfEnded(m.Subscription)
	case media.Offer:
		if g.isRelay {
			return true
		}
	}
	g.protocol.ApplyMessage(message)
	return true
}

// classifyMessage takes a query or a request. Each new subscription begins with a query that names no log.
func (g *recordGate) classifyMessage(message media.Message) admissionClass {
	switch query, isQuery := message.(media.Query); {
	case isQuery && query.Kind == media.QueryCurrent && query.Log == 0:
		return classNew
	case g.isRelay:
		return classResumedByPeer
	}
	return classResumedByClient
}

// needsSubscription reports whether the next addRequest for track counts against the limits.
func (g *recordGate) needsSubscription(track media.Track) bool {
	return g.requestCounts[track]%requestsPerSubscription == 0
}

// addRequest counts message, a query or a request, until removeRequest. If it reports false, it has rejected message.
func (g *recordGate) addRequest(message media.Message, track media.Track) bool {
	code, isAdmitted := transport.ErrorCode(0), true
	if g.requestCounts[track] >= maxTrackRequests && !g.isRelay {
		code, isAdmitted = g.hub.recordRefusal(refusalDuplicateLimit, track), false
	} else if g.needsSubscription(track) {
		code, isAdmitted = g.admitSubscription(track, g.classifyMessage(message))
	}
	if !isAdmitted {
		g.neighbor.RejectMessage(message, uint64(code))
		g.onRelease()
		return false
	}
	g.requestCounts[track]++
	return true
}

func (g *recordGate) removeRequest(track media.Track) {
	if g.requestCounts[track]--; g.requestCounts[track] == 0 {
		delete(g.requestCounts, track)
	}
	if g.needsSubscription(track) {
		g.releaseSubscription(track)
		g.onRelease()
	}
}

func (g *recordGate) removeIfEnded(id media.SubscriptionID) {
	if track, isCounted := g.subscribedTracks[id]; isCounted && !g.neighbor.HasSubscription(id) {
		delete(g.subscribedTracks, id)
		g.removeRequest(track)
	}
}

func (g *recordGate) HandleOutput(message media.Message) {
	switch m := message.(type) {
	case media.Reset:
		g.removeIfEnded(m.Subscription)
	case media.Answer:
		_, isCounted := g.subscribedTracks[m.Subscription]
		if request, isOpen := g.neighbor.DescribeSubscription(m.Subscription); isOpen && !isCounted && g.addRequest(request, request.Track) {
			g.subscribedTracks[m.Subscription] = request.Track
		}
	}
}

func (g *recordGate) HandleObject() { g.hub.counts.receivedFrameCount++ }

func (g *recordGate) HandleClose() {
	for id := range g.subscribedTracks {
		g.removeIfEnded(id)
	}
}
