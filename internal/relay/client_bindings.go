package relay

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/wire/mediawire"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// maxBindingRequests may wait for their announcements. The session's further media messages wait behind them.
	maxBindingRequests  = 256
	bindingPollInterval = 20 * time.Millisecond
	// maxOfferedLogs is the number of a track's logs from which offers add none. A publisher repeats the offer of an ended log.
	maxOfferedLogs = 1024
)

func (c *client) mayPublish(name string) bool {
	relativeName, _ := v1.CutPrefix(name, c.grant.Root)
	return c.grant.AllowsPut([]byte(relativeName))
}

// handleOffer ignores an offer unless the client may publish the name, and the log has a publication that began at this relay.
// The table need not know that one, since the relay may have restarted.
func (g *clientGate) handleOffer(offer media.Offer) bool {
	h := g.hub
	if !g.takeToken() {
		return false
	}
	if !g.client.mayPublish(offer.Track.Broadcast) {
		g.client.recordRequestRefusal(refusalOutsideGrant.Refusal)
		return true
	}
	isLocal := false
	for index, stated := range offer.Log.Publications {
		offer.Log.Publications[index] = h.router.resolvePublication(offer.Track.Broadcast, stated)
		isLocal = isLocal || offer.Log.Publications[index].Origin == h.relay.id
	}
	switch hasState, _ := h.node.InspectLog(offer.Track, offer.Log.ID); {
	case !isLocal:
	case !hasState && h.node.CountLogs(offer.Track) >= maxOfferedLogs:
		h.recordRefusal(refusalDuplicateLimit, offer.Track)
	case (!hasState || len(offer.Ranges)*media.RangeBytes > retainedTrackBytes) && !h.hasMemory(classResumedByClient):
		h.recordRefusal(refusalMemory, offer.Track)
	default:
		if g.protocol.ApplyMessage(offer); offer.Log.HasEnded {
			h.router.recordOffer(offer)
		}
	}
	return true
}

// sendBindings tells the publisher the publications of name that the router has found at its session.
func (g *clientGate) sendBindings(name string) {
	r := g.hub.relay
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.usedNames[name] == nil {
		return
	}
	locals := r.usedNames[name].locals
	for index := range slices.Backward(locals) {
		if local := &locals[index]; local.publisher == g.mediaSession && !local.isBound {
			local.isBound = true
			g.protocol.SendMessage(mediawire.Binding{
				BindingRequest: mediawire.BindingRequest{Broadcast: name, ActiveNumber: local.activeCount},
				Publication:    media.Publication{ID: local.id, Origin: g.hub.relay.id},
			})
		}
	}
}

func (g *clientGate) handleBindingRequest(request mediawire.BindingRequest) bool {
	if len(g.bindingRequests) == maxBindingRequests || !g.takeToken() {
		return false
	}
	if !g.answerBindingRequest(request) {
		if g.bindingRequests = append(g.bindingRequests, request); !g.bindingTimer.IsRunning() {
			g.bindingTimer.SetDeadline(g.hub.loop.GetTime() + bindingPollInterval)
		}
	}
	return true
}

func (g *clientGate) answerBindingRequests() {
	if g.bindingRequests = slices.DeleteFunc(g.bindingRequests, g.answerBindingRequest); len(g.bindingRequests) > 0 {
		g.bindingTimer.SetDeadline(g.hub.loop.GetTime() + bindingPollInterval)
	}
	g.protocol.ResumeInput()
}

// answerBindingRequest reports false if the request has overtaken its announcement.
func (g *clientGate) answerBindingRequest(request mediawire.BindingRequest) bool {
	c, binding := g.client, mediawire.Binding{BindingRequest: request}
	c.relay.lockAndAdvance()
	defer c.relay.mutex.Unlock()
	if c.activeCount < request.ActiveNumber {
		return false
	}
	if id, isLive := c.findOwnPublicationLocked([]byte(request.Broadcast)); id != 0 && c.mayPublish(request.Broadcast) {
		if binding.Publication = (media.Publication{ID: id, Origin: c.relay.id}); isLive {
			binding.ActiveNumber = c.activeCount // The name may have been announced again.
		}
	}
	g.protocol.SendMessage(binding)
	return true
}

// findOwnPublicationLocked returns the client's live publication of name, or else its latest one.
func (c *client) findOwnPublicationLocked(name []byte) (id uint64, isLive bool) {
	c.relay.node.Table.Review()
	for p := range c.relay.node.Table.FindName(name).IterateSiblings() {
		if p.GetOwner() == any(&c.endpoint) {
			return p.ID, true
		} else if p.GetPublisherOwner() == any(&c.endpoint) {
			id = max(id, p.ID)
		}
	}
	return id, false
}

// findShownID is lite.Config.FindShownID.
func (c *client) findShownID(name string) uint64 {
	c.relay.lockAndAdvance()
	defer c.relay.mutex.Unlock()
	p := c.relay.node.Announcer.FindAnnounced([]byte(name))
	for _, w := range slices.Backward(c.watchers) {
		if p != nil && w.GetPrefix() == name && w.HasStarted(p.Index) {
			return w.ShownID
		}
	}
	return 0
}
