package border

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// exportFixture is a border at the end of a path of three relays, the first of which has a large table.
type exportFixture struct {
	*fixture
	t     *testing.T
	names []string
	// hopsByName is what the external relay has from the border.
	hopsByName           map[string][]uint64
	endCount, queryCount int
}

func newExportFixture(t *testing.T) *exportFixture {
	m := nodetest.NewPath(t, 3, false)
	f := &exportFixture{fixture: addFixture(m, 2), t: t, names: nodetest.GenerateNames(0, 3000), hopsByName: map[string][]uint64{}}
	m.Relays[0].AddPublisher().Publish(f.names...)
	m.AdvanceTime(timing.Lease)
	for _, name := range f.names {
		f.HandleRouteChange(name)
	}
	f.runExternalRelay(time.Second, 0)
	require.Len(t, f.hopsByName, len(f.names))
	return f
}

// runExternalRelay reflects the border's announcements. It answers queries with a route from otherBorderID, unless that is 0.
func (f *exportFixture) runExternalRelay(duration time.Duration, otherBorderID uint64) {
	f.advanceTime(duration, func() {
		for _, message := range nodetest.DecodeAnnouncements(f.t, f.AppendExports(nil, math.MaxInt)) {
			name := string(message.Suffix)
			if f.hopsByName[name] = message.Hops; !message.Active {
				f.endCount++
			} else if otherBorderID == 0 {
				f.HandleAnnounce(newMessage(name, append(message.Hops, externalID)))
			}
		}
		f.queryCount += len(f.queries)
		for ; len(f.queries) > 0; f.queries = f.queries[1:] {
			names := f.names
			if prefix := f.queries[0].Request.Prefix; prefix != "" {
				names = []string{prefix}
			}
			for index := 0; index < len(names) && otherBorderID != 0; index++ {
				hops := []uint64{f.relay.FindAnnounced(names[index]).ID, f.mesh.Relays[0].Table.GetRelayID(), meshMarker, otherBorderID, externalID}
				f.queries[0].HandleAnnounce(newMessage(names[index][len(f.queries[0].Request.Prefix):], hops))
			}
		}
	})
}

func TestObsoleteHopListsOfALargeTableAreRepeatedOnceTheExternalRelayHasAnotherRoute(t *testing.T) {
	f := newExportFixture(t)
	f.mesh.AddLink(0, 2, false)
	f.runExternalRelay(5*time.Second, 0)
	require.Zero(t, f.endCount, "the only route stays announced")

	f.queryCount = 0
	f.runExternalRelay(time.Second, 1)
	assert.Equal(t, len(f.names), f.endCount)
	assert.Less(t, f.queryCount, len(f.names)/10)
	for _, name := range f.names {
		require.Equal(t, []uint64{f.mesh.Relays[0].Table.GetRelayID(), meshMarker, f.table.GetRelayID()}, f.hopsByName[name][1:])
	}
}

func TestLostRoutesOfALargeTableAreWithdrawnByTheBorderWithTheHigherID(t *testing.T) {
	for otherBorderID, isWithdrawn := range map[uint64]bool{0: false, 1: true, 1 << 52: false} {
		f := newExportFixture(t)
		f.mesh.Relays[0].GetEndpoint(f.mesh.Relays[1]).Disconnect()
		f.runExternalRelay(2*time.Second, otherBorderID)
		assert.Equal(t, map[bool]int{true: len(f.names)}[isWithdrawn], f.endCount, "ID of the other border: %d", otherBorderID)
	}
}
