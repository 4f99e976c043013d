package client

import (
	"context"
	"errors"
	"time"

	"github.com/relaymesh/relaymesh/internal/forward"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Frame is a received frame.
type Frame struct {
	PublicationID uint64 // Changes when the broadcast restarts. Group numbers of two publications are unrelated.
	Group         uint64 // The sequence number of its group.
	Index         int    // Its index in the group, from 0.
	Payload       []byte // Read-only. It stays valid after the handler returns.
	// IsRepeated is set if the handler has had this frame under an earlier PublicationID. That happens
	// when a publisher changes relays, because each group of a publication is passed from its first frame.
	// It stays unset if a relay of an earlier release or another implementation forwards the new publication.
	IsRepeated bool
}

// Subscribe calls handleFrame with the frames of a track, from the start of its
// newest group. It waits for the broadcast, follows it when it restarts, and after
// a reconnection within 2 s continues with no lost or repeated frame. It returns
// nil once handleFrame has had the last frames of a track that the publisher completed, and
// ErrFramesMissing instead if any were lost. It also returns that if a publisher has left, its
// last frames cannot be fetched, and no publication follows within 15 s. It returns another error when the track is
// refused, the credentials do not grant name, ctx is done or the client stops.
//
// The calls are sequential. The frames of a group are in order, but a group can
// overtake an earlier one after packet loss or a reroute. A subscriber that is 5 s behind, because of
// its link or its handler, skips old groups. That is no error, and delays no other call.
//
// Subscribe follows name with an announce stream of its own unless a running Watch
// covers it. Watch a common prefix before subscribing to many broadcasts.
func (c *Client) Subscribe(ctx context.Context, name, trackName string, handleFrame func(frame Frame)) error {
	name = v1.NormalizePath(name)
	if err := errors.Join(v1.CheckPath(name), v1.CheckTrackName(trackName)); err != nil {
		return err
	}
	followed := c.followName(name)
	defer c.unfollowName(name)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(followed.ctx, func() { cancel(context.Cause(followed.ctx)) })()
	waiter := &broadcastWaiter{client: c, name: name, followed: followed, handleRefusal: cancel}
	receiver := &trackReceiver{
		client: c, followed: followed, name: name, trackName: trackName,
		filter: repeatFilter{handleFrame: handleFrame}, wake: make(chan time.Time, 1),
	}
	return explainRefusal(name, receiver.receiveTrack(ctx, waiter))
}

// followedName is a name that has running Subscribe calls.
type followedName struct {
	view             *view
	ctx              context.Context // Cancelled with the view, until stopCancellation is called.
	cancel           context.CancelCauseFunc
	stopCancellation func() bool

	referenceCount int
	change         chan struct{} // Closed and replaced when the view's entry for the name changes.
	// hasPublisherLeft describes the latest end. The last frames of such a publication may follow the next start.
	hasPublisherLeft bool
	endTime          time.Time
	receptions       []*reception
	// announcingSession is the latest session that has announced the name, and so grants it.
	announcingSession *moqclient.Session
}

// setViewLocked takes over a reference to v.
func (f *followedName) setViewLocked(v *view) {
	f.view, f.stopCancellation = v, context.AfterFunc(v.ctx, func() { f.cancel(context.Cause(v.ctx)) })
}

func (f *followedName) recordAnnouncingSessionLocked(name string) {
	if current, isShown := f.view.entries[name]; isShown {
		f.announcingSession = current.source.session
	}
}

func (c *Client) followName(name string) *followedName {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	followed := c.followedNames[name]
	if followed == nil {
		followed = &followedName{change: make(chan struct{})}
		followed.ctx, followed.cancel = context.WithCancelCause(context.Background())
		followed.setViewLocked(c.acquireViewLocked(name))
		followed.recordAnnouncingSessionLocked(name)
		c.followedNames[name] = followed
	}
	followed.referenceCount++
	return followed
}

// acquireViewLocked returns a view that covers name and has no slow handler, with a reference for the caller.
func (c *Client) acquireViewLocked(name string) *view {
	prefix := name
	for v := range c.views {
		switch {
		case !v1.HasPrefix(name, v.prefix) || v.ctx.Err() != nil:
		case v.hasSlowHandler:
			prefix = v.prefix // One further announce stream serves all its names.
		default:
			v.referenceCount++
			return v
		}
	}
	return c.startViewLocked(prefix, nil)
}

// moveFollowers gives the Subscribe calls of v a view without a handler, because v reads no input while its handler runs.
// Their entries stay until the new announce stream replaces them, however long its table takes.
func (v *view) moveFollowers() {
	c := v.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	v.hasSlowHandler = true
	var next *view
	for name, followed := range c.followedNames {
		if followed.view != v || !followed.stopCancellation() {
			continue
		}
		if next == nil {
			next = c.startViewLocked(v.prefix, nil)
		} else {
			next.referenceCount++
		}
		followed.setViewLocked(next)
		v.releaseReferenceLocked()
		if current, isShown := v.entries[name]; isShown {
			next.entries[name] = current
		}
	}
}

func (c *Client) unfollowName(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	followed := c.followedNames[name]
	if followed.referenceCount--; followed.referenceCount == 0 {
		delete(c.followedNames, name)
		followed.stopCancellation()
		followed.view.releaseReferenceLocked()
	}
}

// notifyFollowersLocked reports a change of v's entry for name. event is nil if only the entry's source has changed.
func (c *Client) notifyFollowersLocked(v *view, name string, event *Event) {
	followed := c.followedNames[name]
	if followed == nil || followed.view != v {
		return
	}
	followed.recordAnnouncingSessionLocked(name)
	switch {
	case event == nil:
	case !event.IsActive:
		followed.hasPublisherLeft = c.tombstones.hasKey(publicationKey{name: name, id: event.PublicationID})
		followed.endTime = time.Now()
	default: // A start ends the teardown of earlier subscriptions, unless they await last frames.
		for _, earlier := range followed.receptions {
			switch {
			case earlier.subscription != nil && earlier.subscription.IsComplete():
			case c.tombstones.hasKey(publicationKey{name: name, id: earlier.publicationID}):
			case earlier.publicationID == event.PublicationID:
				earlier.cancel()
			default:
				earlier.holdFrames()
			}
		}
	}
	close(followed.change)
	followed.change = make(chan struct{})
	c.receiver.HandleRouteChange(name)
}

// resolveRoute routes a followed name through the session that last announced it.
func (c *Client) resolveRoute(name string) forward.Route {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	followed := c.followedNames[name]
	if followed == nil {
		return forward.Route{}
	}
	current, isShown := followed.view.entries[name]
	if !isShown {
		return forward.Route{}
	}
	return forward.Route{
		State:         forward.RouteActive,
		PublicationID: current.publicationID,
		Upstream:      current.source.session.GetMediaSession(),

		AcceptsPublicationHash: current.source.leases != nil,
	}
}

func (c *Client) hasPublisherLeft(name string, publicationID uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.tombstones.hasKey(publicationKey{name: name, id: publicationID})
}
