package relay

import (
	"maps"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
)

// unknownLogs limits the logs of a track that one credential has named and the hub does not know. Each costs
// a search at every relay up to the origin, which outlasts its request, and a subscription at a plain publisher.
type unknownLogs struct {
	hub         *mediaHub
	expiryTimes map[credentialTrack]map[media.LogID]time.Duration
	timer       *driver.Timer
}

type credentialTrack struct {
	credential string
	client     *client // Only without a credential.
	track      media.Track
}

func newUnknownLogs(h *mediaHub) *unknownLogs {
	u := &unknownLogs{hub: h, expiryTimes: map[credentialTrack]map[media.LogID]time.Duration{}}
	u.timer = h.loop.NewTimer(u.removeExpiredLogs)
	return u
}

// admitLog reports whether c may name log in a query or a request.
func (u *unknownLogs) admitLog(c *client, track media.Track, log media.LogID) bool {
	if _, isDescribed := u.hub.node.InspectLog(track, log); log == 0 || isDescribed {
		return true
	}
	key := credentialTrack{credential: c.quota.GetCredential(), track: track}
	if key.credential == "" {
		key.client = c
	}
	logs := u.expiryTimes[key]
	if _, isCounted := logs[log]; !isCounted && len(logs) >= maxTrackRequests {
		return false
	} else if logs == nil {
		logs = map[media.LogID]time.Duration{}
		u.expiryTimes[key] = logs
	}
	if logs[log] = u.hub.loop.GetTime() + queryTimeout; !u.timer.IsRunning() {
		u.timer.SetDeadline(logs[log])
	}
	return true
}

// removeExpiredLogs keeps the logs that a subscription still waits for.
func (u *unknownLogs) removeExpiredLogs() {
	now := u.hub.loop.GetTime()
	maps.DeleteFunc(u.expiryTimes, func(key credentialTrack, logs map[media.LogID]time.Duration) bool {
		maps.DeleteFunc(logs, func(log media.LogID, expiryTime time.Duration) bool {
			hasState, isDescribed := u.hub.node.InspectLog(key.track, log)
			return isDescribed || !hasState && now >= expiryTime
		})
		return len(logs) == 0
	})
	if len(u.expiryTimes) > 0 {
		u.timer.SetDeadline(now + media.RetryInterval)
	}
}
