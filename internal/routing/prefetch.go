package routing

// A storm visits records in random order, and each step from one structure to the next is
// a cache miss. The functions here make one such step for a whole batch in a short loop, so
// that the processor overlaps the misses. They change no state, and Go has no prefetch
// instruction: they are plain loads, whose sum is stored so that the compiler keeps them.
// journal/storm-cpu.md has the measurements.

// PrefetchCount is the size of a batch.
const PrefetchCount = 32

// PrefetchNames loads what an update of each name reads. It takes at most PrefetchCount names.
func (p *Peer) PrefetchNames(names [][]byte) {
	t := p.table
	var hashes [PrefetchCount]uint64
	for i, name := range names {
		hashes[i] = t.hashName(name)
	}
	sum, mask := uint32(0), t.getSlotMask()
	for _, hash := range hashes[:len(names)] {
		sum += t.slots[hash&mask]
	}
	t.prefetchSum += sum
	indexes := make([]Index, 0, PrefetchCount)
	for _, hash := range hashes[:len(names)] {
		for position := hash & mask; t.slots[position] != 0; position = (position + 1) & mask {
			if slot := t.slots[position]; slot&^MaxIndex == getHashTag(hash) {
				indexes = append(indexes, Index(slot&MaxIndex))
				break
			}
		}
	}
	p.PrefetchRecords(indexes)
}

// PrefetchRecords loads the records, rows, names and selected chains of indexes, which may include 0.
func (p *Peer) PrefetchRecords(indexes []Index) {
	t := p.table
	p.prefetchRows(indexes)
	t.prefetchNameBytes(indexes)
	var sum uint32
	for _, index := range indexes {
		if c := t.chains[t.getRecord(index).chain]; c != nil {
			sum += c.prefetchFields()
		}
	}
	t.prefetchSum += sum
}

func (p *Peer) prefetchRows(indexes []Index) {
	var sum uint32
	for _, index := range indexes {
		r, row := p.table.getRecord(index), p.table.getRow(index)
		sum += uint32(r.publication) + uint32(r.flags) + row[0].in + row[p.column].in + row[len(row)-1].in
	}
	p.table.prefetchSum += sum
}

func (t *Table) prefetchNameBytes(indexes []Index) {
	var sum uint32
	for _, index := range indexes {
		if r := t.getRecord(index); r.nameLength > 0 {
			name := t.names.getBytes(r.nameOffset, r.nameLength)
			sum += uint32(name[0]) + uint32(name[len(name)-1])
		}
	}
	t.prefetchSum += sum
}

// prefetchFields reads a field in each cache line of the chain.
func (c *chain) prefetchFields() uint32 {
	return uint32(c.id) + uint32(c.upstreamKey) + uint32(c.renewedAt) + uint32(len(c.followers))
}

// prefetchQueue loads the next batch of a queue, if its head is at the start of one.
func (p *Peer) prefetchQueue(q *indexQueue) {
	if q.head%PrefetchCount == 0 {
		indexes := q.indexes[q.head:][:min(q.getLength(), PrefetchCount)]
		if p.prefetchRows(indexes); !p.config.UsesIndexes {
			p.table.prefetchNameBytes(indexes)
		}
	}
}
