package clientlisten

import (
	"context"
	"time"

	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// maxEmergencyInputBytes lets acknowledgements and single announcements pass while memory is exhausted.
const maxEmergencyInputBytes = 256

// emergencyBacklogBytes is the unread input that the publishers of one credential may have while memory is exhausted.
const emergencyBacklogBytes = 1 << 20

// mustWaitForMemory reports whether input of byteCount bytes could claim memory that the relay lacks. session is nil before
// its authentication. Frames that the relay reads stay within the cache's limit, so no tenant stops those of another.
func (l *Listener) mustWaitForMemory(session *Session, byteCount int) bool {
	if session == nil {
		return l.exceedsMemory(nil, nil, byteCount)
	}
	return l.exceedsMemory(session.Quota, session, byteCount)
}

func (l *Listener) exceedsMemory(account *quota.Session, backlog quicloop.Backlog, byteCount int) bool {
	// The guard reads the runtime's metrics, which an acknowledgement must not pay for.
	if byteCount <= maxEmergencyInputBytes || !l.memoryGuard.IsInEmergency() {
		return false
	}
	if account == nil {
		return true
	}
	allowedBytes := int64(emergencyBacklogBytes * account.GetBroadcastShare())
	if allowedBytes == 0 {
		return true
	}
	streamCount, unreadBytes := backlog.GetBacklog()
	return int64(streamCount*streamBytes+byteCount)+unreadBytes > allowedBytes
}

// waitForMemory returns when mustWaitForMemory is false, or ctx is done.
func (l *Listener) waitForMemory(ctx context.Context, session *Session, byteCount int) {
	const pollInterval = 30 * time.Millisecond
	for ctx.Err() == nil && l.mustWaitForMemory(session, byteCount) {
		wait.Sleep(ctx, pollInterval)
	}
}
