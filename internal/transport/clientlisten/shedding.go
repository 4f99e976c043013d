package clientlisten

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/fairshare"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
)

// The memory that a client can make the relay hold.
const (
	connectionBytes    = 30 << 10
	subscriptionBytes  = 12 << 10
	streamBytes        = 1 << 10
	pendingHeaderBytes = 8 << 10
	watcherBytes       = 6 << 10
	largeWriteBytes    = 72 << 10
	// minHeavyBytes is well above what a viewer or an ordinary publisher holds.
	minHeavyBytes = 256 << 10
	// Sessions are the cause of a shortage if they hold at least one part in maxExcessRatio of the excess.
	// A tenant has no part in it if another one holds maxExcessRatio times as much.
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
	// tenant is the credential, or the session if it has none. It is nil for all connections without a session.
	tenant any
	// heldBytes are queues and unread data. admittedBytes are the connection, its subscriptions, and the broadcasts beyond its credential's share.
	heldBytes, admittedBytes int64
	startTime                time.Time
}

// listCandidates returns the oldest first.
func (l *Listener) listCandidates() (candidates []candidate) {
	l.mutex.Lock()
	sessions := slices.Collect(maps.Keys(l.sessions))
	for conn := range l.connectionsWithoutSession {
		candidates = append(candidates, candidate{Transport: conn, admittedBytes: connectionBytes})
	}
	l.mutex.Unlock()
	for _, session := range sessions {
		candidates = append(candidates, l.makeCandidate(session))
	}
	candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return c.Context().Err() != nil })
	for index, c := range candidates {
		candidates[index].heldBytes += getTransportBytes(c.Transport)
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return a.startTime.Compare(b.startTime) })
	return candidates
}

func (l *Listener) makeCandidate(session *Session) candidate {
	account := session.Quota
	c := candidate{Transport: session.Transport, tenant: session, startTime: session.startTime}
	if credential := account.GetCredential(); credential != "" {
		c.tenant = credential
	}
	c.heldBytes = account.GetHeldBytes() + int64((len(session.PendingHeaders)+len(session.PendingGroups))*pendingHeaderBytes+
		(account.GetAmount(quota.WatchedPrefixes)+account.GetAmount(quota.IDStreamPrefixes))*watcherBytes+int(session.LargeWriteCount.Load())*largeWriteBytes)
	tableBytes := float64(max(l.getExcessTableBytes(account), 0)) * account.GetBroadcastShare()
	c.admittedBytes = int64(connectionBytes+account.GetAmount(quota.Subscriptions)*subscriptionBytes) + int64(tableBytes)
	return c
}

func getTransportBytes(session Transport) int64 {
	streamCount, byteCount := session.GetBacklog()
	if conn, isOnLoop := session.(*quicloop.ClientConn); isOnLoop {
		outputCount, outputBytes := conn.GetHeldOutput()
		streamCount, byteCount = streamCount+outputCount, byteCount+outputBytes
	}
	return int64(streamCount)*streamBytes + byteCount
}

func (l *Listener) shedHeavySessions(excessBytes int64) bool {
	selected := selectHeavySessions(l.listCandidates(), excessBytes)
	l.shedCandidates(selected)
	return len(selected) > 0
}

func (l *Listener) shedNewestSessions(fraction float64, excessBytes int64) {
	l.shedCandidates(selectNewestSessions(l.listCandidates(), fraction, excessBytes))
}

// selectHeavySessions returns the heavy sessions of the tenants that hold the most in those, up to excessBytes.
func selectHeavySessions(candidates []candidate, excessBytes int64) (selected []candidate) {
	heavy := slices.DeleteFunc(candidates, func(c candidate) bool { return c.heldBytes < minHeavyBytes })
	slices.SortStableFunc(heavy, func(a, b candidate) int { return getMagnitude(a.heldBytes) - getMagnitude(b.heldBytes) })
	ranked, totalBytes := rankCandidates(heavy, func(c candidate) int64 { return c.heldBytes })
	if totalBytes*maxExcessRatio < excessBytes {
		return nil
	}
	for _, r := range ranked {
		if excessBytes > 0 && r.TenantBytes*maxExcessRatio >= ranked[0].TenantBytes {
			selected, excessBytes = append(selected, r.Item), excessBytes-r.Item.heldBytes
		}
	}
	return selected
}

// selectNewestSessions returns fraction of the candidates' memory, but never the last one: the
// connections without a session, and then the newest sessions of the tenants that have the most memory.
func selectNewestSessions(candidates []candidate, fraction float64, excessBytes int64) (selected []candidate) {
	getBytes := func(c candidate) int64 { return c.heldBytes + c.admittedBytes }
	ranked, totalBytes := rankCandidates(candidates, getBytes)
	if totalBytes*maxExcessRatio < excessBytes {
		return nil
	}
	remainingBytes := fraction * float64(totalBytes)
	for _, hasSession := range []bool{false, true} {
		for _, r := range ranked {
			if (r.Item.tenant != nil) == hasSession && remainingBytes > 0 && len(selected) < len(ranked)-1 {
				selected, remainingBytes = append(selected, r.Item), remainingBytes-float64(getBytes(r.Item))
			}
		}
	}
	return selected
}

// rankCandidates puts the newest session first among tenants of the same magnitude.
func rankCandidates(candidates []candidate, getBytes func(candidate) int64) (ranked []fairshare.Ranked[candidate], totalBytes int64) {
	ranked = fairshare.RankByTenant(candidates, func(c candidate) (any, int64) {
		totalBytes += getBytes(c)
		return c.tenant, getBytes(c)
	})
	slices.SortStableFunc(ranked, func(a, b fairshare.Ranked[candidate]) int {
		return cmp.Or(getMagnitude(b.TenantBytes)-getMagnitude(a.TenantBytes), b.Item.startTime.Compare(a.Item.startTime))
	})
	return ranked, totalBytes
}

// getMagnitude makes estimates equal that are within a factor of two, or below minHeavyBytes.
func getMagnitude(byteCount int64) int { return bits.Len64(uint64(max(byteCount, minHeavyBytes-1))) }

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
	if l.IsShortOfMemory() && l.getExcessTableBytes(account) > 0 {
		return errShortOfMemory
	}
	return nil
}

func (l *Listener) getExcessTableBytes(account *quota.Session) int64 {
	return account.GetCredentialTableBytes() - l.options.MaxMemoryBytes/tableShareDivisor
}
