package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/outcome"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// maxLatency is how far a subscriber may be behind before it skips old groups.
const maxLatency = 5 * time.Second

// maxTableDuration is how long the initial table of an announce stream may take to repeat a name.
const maxTableDuration = 2 * time.Minute

// Frame is a received frame.
type Frame struct {
	PublicationID uint64 // Changes when the broadcast restarts. Group numbers of two publications are unrelated.
	Group         uint64 // The sequence number of its group.
	Index         int    // Its index in the group, from 0.
	Payload       []byte // Read-only. It stays valid after the handler returns.
	// IsRepeated is set if the handler has had this frame under an earlier PublicationID. That happens
	// when a broadcast restarts although its Producer continues, because each group of a publication is passed from its first frame.
	IsRepeated bool
	// MayBeRepeated is set if the handler has had a frame with this Group and Index before the track was
	// interrupted, and a plain moq-lite-04 session on the route hides whether that was the same frame.
	// A group that recurs with the same payloads and PublicationID is not passed again.
	MayBeRepeated bool
}

// SubscribeOptions configure SubscribeWithOptions.
type SubscribeOptions struct {
	// Priority orders the tracks of a congested link, up to the publisher's. Higher values go first.
	Priority uint8
	// MaxLatency is how far the handler may be behind before it skips old groups, or the rest of a
	// publication that has a successor. It is at most 5 s. 0 means 5 s, or no skips if the track has PublishOptions.IsOrdered.
	MaxLatency time.Duration
	// RequiresVerification makes ResultUnverified fail with ErrUnverified.
	RequiresVerification bool
	// OnReport, if set, is called after the last frame of each publisher, in sequence with the calls of the handler.
	OnReport func(report Report)
}

func (o SubscribeOptions) makeViewerConfig(track media.Track) media.ViewerConfig {
	return media.ViewerConfig{
		Track: track, Preferences: media.Preferences{MaxLatency: cmp.Or(o.MaxLatency, maxLatency), Priority: o.Priority},
		KeepsOrderedLogs: o.MaxLatency == 0, ReplaysOpenGroups: true, OutlastsAnnouncement: true,
	}
}

// Subscribe calls handleFrame with the frames of a track, from the start of its newest group. It waits
// for the broadcast, follows it when it restarts, and fetches the frames that it misses in an outage.
//
// It returns nil once handleFrame has had the last frames of a track that the publisher completed, and
// ErrFramesMissing instead if any may be lost, or if it has begun a later publication that continues. It also returns that if a publication ends with such a loss, or
// is unreachable for 15 s, and no other has started. It returns another error when the track is refused or
// fails, the credentials do not grant name, ctx is done or the client stops.
//
// The calls are sequential, and the frames of a group are in order. Unless the track has PublishOptions.IsOrdered, a group
// can overtake an earlier one after packet loss or a reroute, and a subscriber that is 5 s behind, because of
// its link or its handler, skips old groups. That is no error, and delays no other call.
//
// Subscribe follows name with an announce stream of its own unless a running Watch
// covers it. Watch a common prefix before subscribing to many broadcasts.
func (c *Client) Subscribe(ctx context.Context, name, trackName string, handleFrame func(frame Frame)) error {
	_, err := c.SubscribeWithOptions(ctx, name, trackName, SubscribeOptions{}, handleFrame)
	return err
}

// SubscribeWithOptions is Subscribe with options. It also returns the worst result of the publishers that have ended.
func (c *Client) SubscribeWithOptions(
	ctx context.Context, name, trackName string, options SubscribeOptions, handleFrame func(frame Frame),
) (Result, error) {
	name = v1.NormalizePath(name)
	if err := errors.Join(v1.CheckPath(name), v1.CheckTrackName(trackName)); err != nil {
		return ResultPending, err
	}
	if options.MaxLatency < 0 || options.MaxLatency > maxLatency {
		return ResultPending, fmt.Errorf("MaxLatency is %v, expected 0 to %v", options.MaxLatency, maxLatency)
	}
	track := media.Track{Broadcast: name, Name: trackName}
	viewer := c.publisher.NewViewer(options.makeViewerConfig(track))
	defer func(callerContext context.Context) {
		if callerContext.Err() != nil || c.ctx.Err() != nil {
			viewer.WithdrawNotices()
		}
		viewer.Close()
	}(ctx)
	followed := c.followName(name, viewer)
	defer c.unfollowName(name, viewer)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(followed.ctx, func() { cancel(context.Cause(followed.ctx)) })()
	go func() { cancel(c.checkGrants(ctx, name, followed)) }()
	receiver := &trackReceiver{
		client: c, followed: followed, track: track, options: options, viewer: viewer, handleFrame: handleFrame, startTime: time.Now(),
	}
	receiver.tracker = outcome.NewTracker(receiver)
	err := receiver.receiveTrack(ctx)
	return receiver.tracker.GetWorstResult(), explainRefusal(name, err)
}

// followedName is a name that has running Subscribe calls.
type followedName struct {
	view             *view
	ctx              context.Context // Cancelled with the view, until stopCancellation is called.
	cancel           context.CancelCauseFunc
	stopCancellation func() bool

	viewers  map[*moqclient.Viewer]struct{}
	latestID uint64    // Of the publication that was shown last.
	endTime  time.Time // Of the latest end.
	// connectedDurationAtEnd is that of Client.connectionClock at endTime.
	connectedDurationAtEnd time.Duration
	// announcingSession is the latest session that has announced the name, and so grants it.
	announcingSession *moqclient.Session
}

// setViewLocked takes over a reference to v.
func (f *followedName) setViewLocked(v *view) {
	f.view, f.stopCancellation = v, context.AfterFunc(v.ctx, func() { f.cancel(context.Cause(v.ctx)) })
}

// updateViewerLocked tells viewer which publication the view shows for name.
func (f *followedName) updateViewerLocked(name string, viewer *moqclient.Viewer) {
	current, isShown := f.view.entries[name]
	if !isShown {
		viewer.SetAnnounced(media.Publication{}, 0, nil)
		return
	}
	f.latestID, f.announcingSession = current.shownID, current.source.session
	publication := media.Publication{ID: current.publicationID, Origin: current.originID}
	if publication.ID == 0 { // Another implementation has announced it without hops.
		publication = media.AnyPublication
	}
	viewer.SetAnnounced(publication, cmp.Or(current.shownID, publication.ID), current.source.session)
}

func (c *Client) followName(name string, viewer *moqclient.Viewer) *followedName {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	followed := c.followedNames[name]
	if followed == nil {
		followed = &followedName{viewers: map[*moqclient.Viewer]struct{}{}}
		followed.ctx, followed.cancel = context.WithCancelCause(context.Background())
		followed.setViewLocked(c.acquireViewLocked(name))
		c.followedNames[name] = followed
	}
	followed.viewers[viewer] = struct{}{}
	followed.updateViewerLocked(name, viewer)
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
// Their entries stay until the new announce stream replaces them, or they expire.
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
			next.setEntryLocked(name, current)
			next.scheduleCopyExpiry(name, current)
		}
	}
}

// scheduleCopyExpiry ends an entry from another view unless v's own stream replaces it. That never mentions a name that has already ended.
// A viewer of records reads a live log without an announcement too, so an end within a large table does not interrupt it.
func (v *view) scheduleCopyExpiry(name string, copied entry) {
	delay := maxTableDuration
	if copied.source.session.GetTransport().GetProtocol() == transport.ProtocolClient {
		delay = staleLimit
	}
	time.AfterFunc(delay, func() { v.expireEntry(name, copied) })
}

func (c *Client) unfollowName(name string, viewer *moqclient.Viewer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	followed := c.followedNames[name]
	if delete(followed.viewers, viewer); len(followed.viewers) == 0 {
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
	if event != nil && !event.IsActive {
		followed.endTime, followed.connectedDurationAtEnd = time.Now(), c.connectionClock.getConnectedDuration()
	}
	for viewer := range followed.viewers {
		followed.updateViewerLocked(name, viewer)
	}
}
