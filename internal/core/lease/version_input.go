package lease

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/wire/field"
)

// versionItem is an item with changes, a snapshot or a part of one.
type versionItem struct {
	encodedChanges []byte
	version        uint64
	index          uint32 // The peer's, and after bindItem this relay's.
}

func readVersionItem(r *field.Reader) versionItem {
	index, version := r.ReadUnsigned("set index", maxSets-1), r.ReadUnsigned("version", finalVersion-1)
	return versionItem{r.Rest, version, uint32(index)}
}

// bindItem reports whether the item's index is bound.
func (p *Peer) bindItem(item *versionItem) bool {
	handle := p.getBoundHandle(uint64(item.index))
	item.index = handle - 1
	return handle != 0
}

// recordItem notes the peer's version, and reports whether this relay lacks it. A duplicate does not touch the set.
func (p *Peer) recordItem(item versionItem) (isNewer bool) {
	v := &p.views[item.index]
	v.version = max(v.version, item.version)
	return item.version > p.table.summaries[item.index].version && item.index != p.table.local.index
}

// readChangeItems takes a batch of the leading items of typeChanges, and returns the remaining items.
func (p *Peer) readChangeItems(items []byte) (remaining []byte, err error) {
	t, batch := p.table, make([]versionItem, 0, prefetchCount)
	for len(items) > 0 && len(batch) < cap(batch) {
		itemType, value, byteCount, err := field.ParseItem(items)
		if err != nil || itemType != typeChanges {
			break
		}
		r := field.Reader{Rest: value}
		if batch, items = append(batch, readVersionItem(&r)), items[byteCount:]; r.Err != nil {
			return nil, r.Err
		}
	}
	p.prefetchBindings(batch)
	bound := batch[:0]
	for _, item := range batch {
		if p.bindItem(&item) {
			bound = append(bound, item)
		}
	}
	p.prefetchVersions(bound)
	newer := slices.DeleteFunc(bound, func(item versionItem) bool { return !p.recordItem(item) })
	if len(newer) > 1 {
		t.prefetchSets(newer)
	}
	for _, item := range newer {
		s, r := t.sets[item.index], field.Reader{Rest: item.encodedChanges}
		if item.version != s.version+1 { // After a gap the peer has yet to learn that this relay forgot the set.
			continue
		}
		changes := t.queueVersion(s, &r)
		if r.Err != nil {
			return nil, r.Err
		}
		s.recordVersion(item.encodedChanges, p, slices.ContainsFunc(changes, s.isUrgentChange))
	}
	return items, nil
}

func (p *Peer) readSnapshot(r *field.Reader, itemType uint64) {
	item := readVersionItem(r)
	if r.Err != nil || !p.bindItem(&item) || !p.recordItem(item) {
		p.snapshot = nil
		return
	}
	if p.snapshot = readChanges(r, p.snapshot); itemType == typeSnapshot && r.Err == nil {
		p.table.sets[item.index].applySnapshot(item.version, p.snapshot, p)
		p.snapshot = nil
	}
}
