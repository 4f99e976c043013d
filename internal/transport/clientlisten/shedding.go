package clientlisten

import (
	"cmp"
	"math"
	"slices"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"

	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
)

var errShortOfMemory = &quota.Refusal{Reason: quota.ReasonMemory, Description: "the relay is short of memory (max-memory-mib)"}

// shedSessions closes the HTTP/3 connections without a session, and fraction of the sessions. The libraries do not
// tell which connection holds memory, so it takes the newest sessions of the credentials that have the most.
func (l *Listener) shedSessions(fraction float64) {
	type candidate struct {
		*Session
		credentialSessionCount int
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for conn := range l.connectionsWithoutSession {
		go abortHTTP3Connection(conn)
	}
	candidates := make([]candidate, 0, len(l.sessions))
	for session := range l.sessions {
		if !session.isShed {
			candidates = append(candidates, candidate{session, session.Quota.CountCredentialSessions()})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.credentialSessionCount, a.credentialSessionCount), b.startTime.Compare(a.startTime))
	})
	// The last one always remains: one session cannot hold much of the memory.
	for _, session := range candidates[:int(math.Ceil(fraction*float64(max(len(candidates)-1, 0))))] {
		session.isShed = true
		l.recordRefusal(session.GetRemoteAddress().String(), errShortOfMemory.Reason, errShortOfMemory)
		if session.http3Conn != nil { // Its session's Close would leave the connection open for a second.
			go abortHTTP3Connection(session.http3Conn)
		} else {
			go session.Close(transport.CodeLimitExceeded, errShortOfMemory.Description)
		}
	}
}

func abortHTTP3Connection(conn *quic.Conn) {
	_ = conn.CloseWithError(quic.ApplicationErrorCode(http3.ErrCodeExcessiveLoad), errShortOfMemory.Description) // Always returns nil.
}

func (l *Listener) setWithoutSession(conn *quic.Conn, isWithoutSession bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isWithoutSession {
		l.connectionsWithoutSession[conn] = struct{}{}
	} else {
		delete(l.connectionsWithoutSession, conn)
	}
}
