package lease_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/field"
)

const changesItemType, snapshotItemType = 18, 20

func countItems(t *testing.T, items []byte) map[uint64]int {
	counts := map[uint64]int{}
	for len(items) > 0 {
		itemType, _, byteCount, err := field.ParseItem(items)
		require.NoError(t, err)
		counts[itemType], items = counts[itemType]+1, items[byteCount:]
	}
	return counts
}

func TestPeerThatIsBehindGetsVersionsOrASnapshot(t *testing.T) {
	for name, test := range map[string]struct {
		versionCount, changeCount int
		interval                  timing.Time
		needsSnapshot             bool
	}{
		"versions in several chunks":    {2000, 1, 0, false},
		"versions larger than a chunk":  {4, 1024, 0, false},
		"more bytes than a catch-up":    {20, 1024, 0, true},
		"versions older than the limit": {3000, 1, timing.Retention / 1000, true},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPath(t, 1)
			d := p.links[0]
			p.advanceTick()
			for version := range test.versionCount {
				for change := range test.changeCount { // Alternating IDs take eight bytes each.
					p.origin.SetLocalState(uint64(1+change%2<<52+version*test.changeCount+change), lease.Live)
				}
				p.clock.Now += test.interval
				p.origin.StampLocalSet(p.clock.Now)
				p.origin.Tick()
			}
			items := d.takeChanges()
			if counts := countItems(t, items); test.needsSnapshot {
				require.Equal(t, []int{0, 1}, []int{counts[changesItemType], counts[snapshotItemType]})
			} else {
				require.Equal(t, []int{test.versionCount, 0}, []int{counts[changesItemType], counts[snapshotItemType]})
			}
			require.NoError(t, d.receiver.HandleItems(items))
			d.to.ApplyVersions()
			require.Equal(t, p.origin.members, d.to.members)
		})
	}
}

func TestVersionsOfManyOriginsShareTheirAllocations(t *testing.T) {
	const originCount = 100
	clock := timing.NewClock(timing.Lease)
	receiver := newRelay(clock, originCount+1, 7, true)
	var links []direction
	for index := range uint64(originCount) {
		d := addLink(clock, newRelay(clock, index+1, 7, true), receiver)
		d.from.SetLocalState(1<<52, lease.Live)
		d.from.StampLocalSet(clock.Now)
		d.sendHeartbeat(t)
		links = append(links, d)
	}
	var inputs [2][originCount][]byte // AllocsPerRun calls its function twice.
	for run, versionCount := range []int{1, 20} {
		for index, d := range links {
			for version := range versionCount {
				d.from.SetLocalState(1<<52, []lease.State{lease.Silent, lease.Live}[version%2])
				d.from.FlushLocalChanges()
			}
			inputs[run][index] = d.takeChanges()
		}
	}
	run := 0
	allocationCount := testing.AllocsPerRun(1, func() {
		for index, d := range links {
			require.NoError(t, d.receiver.HandleItems(inputs[run][index]))
			receiver.ApplyVersions()
		}
		run++
	})
	require.Less(t, allocationCount, float64(originCount/2))
}
