package clientlisten

import (
	"context"
	"time"

	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// emergencyBacklogBytes is the unread input that the publishers of one credential may have while memory is exhausted.
const emergencyBacklogBytes = 1 << 20

// mustWaitForMemory reports whether input of byteCount bytes could claim memory that the relay lacks. session is nil before
// its authentication. Frames that the relay reads stay within the cache's limit, so no tenant stops those of another.
func (l *Listener) mustWaitForMemory(session *Session, byteCount int) bool {
	// The guard reads the runtime's metrics, which an acknowledgement must not pay for.
	if byteCount <= maxEmergencyInputBytes || !l.memoryGuard.IsInEmergency() {
		return false
	}
	if session == nil {
		return true
	}
	allowedBytes := int64(emergencyBacklogBytes * session.Quota.GetBroadcastShare())
	if allowedBytes == 0 {
		return true
	}
	streamCount, unreadBytes := session.GetBacklog()
	return int64(streamCount*streamBytes+byteCount)+unreadBytes > allowedBytes
}

// waitForMemory returns when mustWaitForMemory is false, or ctx is done.
func (l *Listener) waitForMemory(ctx context.Context, session *Session, byteCount int) {
	const pollInterval = 30 * time.Millisecond
	for ctx.Err() == nil && l.mustWaitForMemory(session, byteCount) {
		wait.Sleep(ctx, pollInterval)
	}
}

// deliverQUICSession is deliverSession, and tells the streamGate the session of a connection.
func (l *Listener) deliverQUICSession(connectionContext context.Context, session *Session, grant auth.Grant) {
	getConnectionState(connectionContext).secretWriter.session.Store(session)
	l.deliverSession(session, grant)
}
