package relay

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/routing"
)

func TestReasonOfAnAlternativeMatchesItsLength(t *testing.T) {
	for _, test := range []struct {
		hopCount             int
		hasFastestPathLength bool
		expected             string
	}{
		{3, true, "not shorter than the selected route"},
		{2, false, "not shorter than the selected route"},
		{1, true, "shorter, but the selected route has no more hops than the fastest path"},
		{1, false, "shorter, but a working route is kept for now"},
	} {
		alternative := routing.ClaimState{Hops: make([]uint64, test.hopCount)}
		publication := routing.PublicationState{
			IsShown: true, IsRouted: true, HasFastestPathLength: test.hasFastestPathLength,
			Claims: []routing.ClaimState{alternative, {Hops: make([]uint64, 2), IsSelected: true}},
		}
		assert.Equal(t, test.expected, explainAlternative(publication, alternative), "%+v", test)
	}
}
