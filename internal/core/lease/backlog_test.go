package lease_test

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestVersionsOfATableAllocateLittleBesideItsMembers(t *testing.T) {
	const versionCount, changeCount = 40, 1024
	p := newPath(t, 1)
	d := p.links[0]
	p.advanceTick()
	for id := range uint64(versionCount * changeCount) {
		p.origin.SetLocalState(id+1, lease.Live)
		d.to.members[id+1] = lease.Silent // The map of the test does not grow during the measurement.
	}
	items := d.takeChanges()
	require.Equal(t, versionCount, countItems(t, items)[changesItemType])
	allocatedBytes := testsupport.MeasureAllocatedBytes(func() {
		require.NoError(t, d.receiver.HandleItems(items))
		d.to.ApplyVersions()
	})
	require.Equal(t, p.origin.members, d.to.members)
	require.Less(t, allocatedBytes, 2*versionCount*changeCount*int(unsafe.Sizeof(lease.Member{})))
}
