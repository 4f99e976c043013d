package clientlisten

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
)

// The memory that a client can make the relay hold outside the limits of the table and the cache.
const (
	streamBytes        = 1 << 10
	pendingHeaderBytes = 8 << 10
	watcherBytes       = 6 << 10
	largeWriteBytes    = 72 << 10
	// minHeavyBytes is well above what a viewer or an ordinary publisher holds.
	minHeavyBytes = 256 << 10
	// Heavy sessions are the cause of a shortage if they hold at least one part in maxExcessRatio of the excess.
	maxExcessRatio = 8
	// While memory is short, a credential's broadcasts may grow only to one part in tableShareDivisor of it.
	tableShareDivisor = 8
)

var errShortOfMemory = &quota.Refusal{Reason: quota.ReasonMemory, Description: "the relay is short of memory (max-memory-mib)"}

// abortableSession can close its connection at once. With HTTP/3, Close leaves that open for a second.
type abortableSession interface {
	Transport
	Abort(reason string)
}

// candidate is a session, or an HTTP/3 connection without one.
type candidate struct {
	Transport
	heldBytes              int64
	credentialSessionCount int
	startTime              time.Time
}

// listCandidates omits the backlog from heldBytes.
func (l *Listener) listCandidates() (candidates []candidate) {
	l.mutex.Lock()
	sessions := slices.Collect(maps.Keys(l.sessions))
	for conn := range l.connectionsWithoutSession {
		candidates = append(candidates, candidate{Transport: conn, credentialSessionCount: math.MaxInt})
	}
	l.mutex.Unlock()
	for _, session := range sessions {
		heldBytes := (len(session.PendingHeaders)+len(session.PendingGroups))*pendingHeaderBytes + session.Quota.GetAmount(quota.WatchedPrefixes)*watcherBytes +
			int(session.LargeWriteCount.Load())*largeWriteBytes
		candidates = append(candidates, candidate{session.Transport, int64(heldBytes) + session.Quota.GetHeldBytes(), session.Quota.CountCredentialSessions(), session.startTime})
	}
	return slices.DeleteFunc(candidates, func(c candidate) bool { return c.Context().Err() != nil })
}

// compareCandidates puts the connections without a session first, and then the newest sessions of the credentials that have the most.
func compareCandidates(a, b candidate) int {
	return cmp.Or(cmp.Compare(b.credentialSessionCount, a.credentialSessionCount), b.startTime.Compare(a.startTime))
}

// shedHeavySessions closes the sessions that hold the most, up to excessBytes, and reports whether it has closed any.
func (l *Listener) shedHeavySessions(excessBytes int64) bool {
	var heavy []candidate
	var totalBytes int64
	for _, c := range l.listCandidates() {
		streamCount, unreadBytes := c.GetBacklog()
		if conn, isOnLoop := c.Transport.(*quicloop.ClientConn); isOnLoop {
			outputCount, outputBytes := conn.GetHeldOutput()
			c.heldBytes += int64(outputCount)*streamBytes + outputBytes
		}
		if c.heldBytes += int64(streamCount)*streamBytes + unreadBytes; c.heldBytes >= minHeavyBytes {
			heavy, totalBytes = append(heavy, c), totalBytes+c.heldBytes
		}
	}
	if totalBytes*maxExcessRatio < excessBytes {
		return false
	}
	slices.SortFunc(heavy, func(a, b candidate) int { // The estimates count as equal within a factor of two.
		return cmp.Or(cmp.Compare(bits.Len64(uint64(b.heldBytes)), bits.Len64(uint64(a.heldBytes))), compareCandidates(a, b))
	})
	count := 0
	for ; count < len(heavy) && excessBytes > 0; count++ {
		excessBytes -= heavy[count].heldBytes
	}
	l.shedCandidates(heavy[:count])
	return true
}

// shedNewestSessions closes fraction of the candidates, but never the last one.
func (l *Listener) shedNewestSessions(fraction float64) {
	candidates := l.listCandidates()
	slices.SortFunc(candidates, compareCandidates)
	l.shedCandidates(candidates[:int(math.Ceil(fraction*float64(max(len(candidates)-1, 0))))])
}

func (l *Listener) shedCandidates(candidates []candidate) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, c := range candidates {
		l.recordRefusal(c.GetRemoteAddress().String(), errShortOfMemory.Reason, errShortOfMemory)
		group.Go(func() {
			if conn, canAbort := c.Transport.(abortableSession); canAbort {
				conn.Abort(errShortOfMemory.Description)
			} else {
				c.Close(transport.CodeLimitExceeded, errShortOfMemory.Description)
			}
		})
	}
}

func (l *Listener) setWithoutSession(conn abortableSession, isWithoutSession bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isWithoutSession {
		l.connectionsWithoutSession[conn] = struct{}{}
	} else {
		delete(l.connectionsWithoutSession, conn)
	}
}

// IsShortOfMemory reports whether the listener refuses new sessions for lack of memory.
func (l *Listener) IsShortOfMemory() bool { return l.memoryGuard.IsShortOfMemory() }

// CheckBroadcastMemory returns a refusal if a further broadcast of account's credential could cost other clients their sessions.
func (l *Listener) CheckBroadcastMemory(account *quota.Session) *quota.Refusal {
	if l.IsShortOfMemory() && account.GetCredentialTableBytes() > l.options.MaxMemoryBytes/tableShareDivisor {
		return errShortOfMemory
	}
	return nil
}
