package lease

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// No live set crosses an external relay. The relay behind it has evidence for each publication, and turns that into
// proxy sets, which are flooded and stamped like live sets. They differ in three ways:
//   - A member is the key of a name and a publication ID, because all names of a foreign publisher share one ID.
//   - Left means that the writer has no recent evidence. It ends nothing.
//   - They are sent only to peers that have negotiated them.

const (
	// proxyFlag marks the origin ID in the key of a proxy set. Hop IDs have 62 bits.
	proxyFlag = 1 << 63
	// maxProxySets leaves room for the live sets, whatever origins an external relay names.
	maxProxySets = maxSets / 2
	// maxProxyLag is how far a member's evidence may lag before the stamps of its set continue without it.
	maxProxyLag = timing.StampTimeout
)

// GetProxyID returns the ID under which a proxy set lists the publication with a key.
func GetProxyID(publicationKey uint64) uint64 { return publicationKey>>12 + 1 }

// ProxySource identifies evidence that arrives together. Each source has one proxy set.
type ProxySource struct {
	OriginID, PeerID uint64
	// HopCount is the length of the chain.
	HopCount int
	// Path separates the sources behind one peer whose evidence differs in age.
	Path uint64
}

// ProxyMember is the evidence for one publication. Its owner sets ID, a result of GetProxyID, and must not copy it.
type ProxyMember struct {
	ID       uint64
	writer   *proxyWriter
	position int // In writer.members.
	heardAt  timing.Time
	isListed bool
}

// proxyWriter is the state of a proxy set that this relay writes.
type proxyWriter struct {
	source    ProxySource
	set       *Set
	members   []*ProxyMember
	changes   []Member // Those of the next versions.
	stampedAt timing.Time
	isDue     bool
}

type proxyState struct {
	proxyWriters    map[ProxySource]*proxyWriter
	dueProxyWriters []*proxyWriter
	proxySetCount   int
	// writtenSetCount, added to the local incarnation, gives each proxy set its own.
	writtenSetCount uint64
}

// RenewProxyMember records that the publisher of m was heard at heardAt or later. StampProxySets must follow.
func (t *Table) RenewProxyMember(m *ProxyMember, source ProxySource, heardAt timing.Time) {
	if m.writer == nil || m.writer.source != source || m.writer.set.isRemoved {
		m.Remove()
		if m.writer = t.getProxyWriter(source); m.writer == nil {
			return
		}
		m.position, m.heardAt = len(m.writer.members), timing.Never
		m.writer.members = append(m.writer.members, m)
	}
	if heardAt > m.heardAt {
		m.heardAt = min(heardAt, t.clock.Now)
		m.writer.requestStamp()
	}
}

// Remove takes m out of its proxy set, if it has one. Table.StampProxySets must follow.
func (m *ProxyMember) Remove() {
	w := m.writer
	if w == nil {
		return
	}
	w.setListed(m, false)
	last := w.members[len(w.members)-1]
	w.members[m.position], last.position = last, m.position
	w.members, m.writer = slices.Delete(w.members, len(w.members)-1, len(w.members)), nil
	w.requestStamp()
}

// getProxyWriter creates a writer if necessary. It returns nil if there are too many sets.
func (t *Table) getProxyWriter(source ProxySource) *proxyWriter {
	if w := t.proxyWriters[source]; w != nil {
		return w
	}
	t.writtenSetCount++
	s := t.getSet(setKey{source.OriginID | proxyFlag, t.local.incarnation + t.writtenSetCount})
	if s == nil {
		return nil
	}
	if t.proxyWriters == nil {
		t.proxyWriters = map[ProxySource]*proxyWriter{}
	}
	s.writer = &proxyWriter{source: source, set: s, stampedAt: timing.Never}
	t.proxyWriters[source] = s.writer
	return s.writer
}

func (t *Table) removeProxySet(s *Set) {
	if t.proxySetCount--; s.writer != nil {
		delete(t.proxyWriters, s.writer.source)
	}
}

func (w *proxyWriter) requestStamp() {
	if t := w.set.table; !w.isDue {
		w.isDue, t.dueProxyWriters = true, append(t.dueProxyWriters, w)
	}
}

func (w *proxyWriter) setListed(m *ProxyMember, isListed bool) {
	if isListed == m.isListed {
		return
	}
	change := Member{ID: m.ID, State: Left}
	if m.isListed = isListed; isListed {
		change.State = Live
	}
	w.changes = append(w.changes, change)
}

// StampProxySets makes versions and stamps of the changes to proxy members since the last call.
func (t *Table) StampProxySets() {
	for _, w := range t.dueProxyWriters {
		if w.isDue = false; !w.set.isRemoved {
			w.stampSet()
		}
	}
	t.dueProxyWriters = slices.Delete(t.dueProxyWriters, 0, len(t.dueProxyWriters))
}

// stampSet lists exactly the members whose evidence is as recent as the stamp. Evidence thus keeps its age, and a loop renews nothing.
func (w *proxyWriter) stampSet() {
	s := w.set
	w.stampedAt = max(w.stampedAt, w.findOldestEvidence())
	for _, m := range w.members {
		w.setListed(m, m.heardAt >= w.stampedAt)
	}
	for changes := range slices.Chunk(w.changes, maxChangesPerItem) {
		for _, change := range changes {
			s.setState(change.ID, change.State)
		}
		s.removeHoles()
		s.recordVersion(encodeChanges(changes), nil, true)
	}
	w.changes = nil
	s.table.applyStamp(s.index, stamp{heardAt: w.stampedAt, version: s.version, hops: w.source.HopCount})
}

// findOldestEvidence ignores the members that lag by more than maxProxyLag, so that none expires the leases of the others.
func (w *proxyWriter) findOldestEvidence() timing.Time {
	newestAt := timing.Never
	for _, m := range w.members {
		newestAt = max(newestAt, m.heardAt)
	}
	oldestAt := newestAt
	for _, m := range w.members {
		if newestAt-m.heardAt <= maxProxyLag {
			oldestAt = min(oldestAt, m.heardAt)
		}
	}
	return oldestAt
}

func (p *Peer) acceptsSet(s *Set) bool { return !s.IsProxy || p.SupportsProxySets }

// DiscardOutput drops what is queued for a peer that has no control stream.
func (p *Peer) DiscardOutput() { p.dueSets, p.forgottenKeys = nil, nil }
