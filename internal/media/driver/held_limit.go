package driver

import (
	"fmt"
	"slices"

	"github.com/relaymesh/relaymesh/internal/fairshare"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// tenantKey is a credential, or the owner of the broadcasts that relays transfer.
type tenantKey struct {
	name         string
	isCredential bool
}

// holder is a session of a client, an InputTransfer, or a flow to a relay.
type holder struct {
	tenant    tenantKey
	heldBytes int
	isInput   bool
	shed      func() (releasedBytes int)
}

// getUrgency is highest for the holder that its tenant loses first. Incomplete frames go from the shortest on, so that others can finish.
func (h holder) getUrgency() int {
	if h.isInput {
		return -h.heldBytes
	}
	return h.heldBytes
}

// enforceHeldLimit sheds from the tenants that hold the most.
func (l *Loop) enforceHeldLimit() {
	m := &l.memory
	if m.heavySessions == nil || l.GetHeldBytes() <= m.MaxBytes {
		return
	}
	shedsEvicted := m.hasExcessEvictions()
	if m.getSheddableBytes(shedsEvicted) < m.MaxBytes/2 { // Admitted subscriptions hold the rest.
		return
	}
	holders := l.listHolders(shedsEvicted)
	slices.SortFunc(holders, func(a, b holder) int { return a.getUrgency() - b.getUrgency() })
	excessBytes := min(l.GetHeldBytes()-m.MaxBytes, m.getSheddableBytes(shedsEvicted)-m.MaxBytes/2)
	for _, h := range fairshare.RankByTenant(holders, func(h holder) (tenantKey, int64) { return h.tenant, int64(h.heldBytes) }) {
		if excessBytes > 0 {
			excessBytes -= h.Item.shed()
		}
	}
}

func (m *memoryState) getSheddableBytes(includesEvicted bool) (byteCount int) {
	if includesEvicted {
		byteCount = m.evictedBytes
	}
	for s := range m.heavySessions {
		byteCount += s.heldBytes
	}
	for stream := range m.heavyInputs {
		if stream.session.isClosed {
			delete(m.heavyInputs, stream)
		} else if _, isCounted := m.heavySessions[stream.session]; !isCounted {
			byteCount += stream.heldBytes
		}
	}
	return byteCount
}

func (l *Loop) listHolders(includesEvicted bool) (holders []holder) {
	m, clientBytes := &l.memory, map[*Session]int{}
	for s := range m.heavySessions {
		clientBytes[s] = 0
	}
	for _, f := range slices.Clone(l.scheduler.reviewedFlows) {
		switch evictedBytes := f.getEvictedBytes(); {
		case evictedBytes == 0 || !includesEvicted:
		case f.session.isClosed:
			f.Close(transport.CodeCancelled)
		case f.session.config.IsClient:
			clientBytes[f.session] += evictedBytes
		case f.config.OnShed != nil:
			holders = append(holders, holder{tenantKey{name: m.GetTenant(f.config.Broadcast)}, evictedBytes, false, func() int {
				f.shedFlow()
				return evictedBytes
			}})
		}
	}
	inputBytes := map[*Session]int{}
	for stream := range m.heavyInputs {
		holders = append(holders, m.makeInputHolder(stream))
		inputBytes[stream.session] += stream.heldBytes
	}
	for s, evictedBytes := range clientBytes {
		if otherBytes := s.heldBytes + evictedBytes - inputBytes[s]; otherBytes > inputBytes[s] { // A publisher that is only fast keeps its session.
			holders = append(holders, holder{tenantKey{s.config.Tenant, true}, otherBytes, false, func() int { return s.shedSession(evictedBytes) }})
		}
	}
	return holders
}

func (m *memoryState) makeInputHolder(stream *Stream) holder {
	broadcast, heldBytes, s := stream.transfer.GetBroadcast(), stream.heldBytes, stream.session
	tenant := tenantKey{s.config.Tenant, true}
	if !s.config.IsClient {
		tenant = tenantKey{name: m.GetTenant(broadcast)}
	}
	return holder{tenant, heldBytes, true, func() int {
		if s.isClosed {
			return 0
		}
		stream.transfer.Shed(stream)
		m.OnShedInput(broadcast)
		return heldBytes
	}}
}

// shedSession closes a session with a share of evictedBytes, unless its protocol releases half of what it holds.
func (s *Session) shedSession(evictedBytes int) (releasedBytes int) {
	heldBytes := s.heldBytes + evictedBytes
	if releaser, canRelease := s.protocol.(MemoryReleaser); canRelease {
		releaser.ReleaseMemory()
		if releasedBytes = heldBytes - s.heldBytes - evictedBytes; releasedBytes >= heldBytes/2 {
			return releasedBytes
		}
	}
	s.Abort(transport.CodeLimitExceeded, fmt.Sprintf(
		"incomplete frames and unread output of the session hold %d KiB, and the relay's share for them is used up (max-cache-mib)", heldBytes>>10))
	s.loop.memory.OnClose(s)
	return heldBytes
}
