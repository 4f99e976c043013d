package relay

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/core/claims"
)

func TestReasonOfAnAlternativeNamesTheFirstCause(t *testing.T) {
	working := claims.ClaimState{IsWorking: true}
	for _, test := range []struct {
		publication claims.PublicationState
		claim       claims.ClaimState
		expected    string
	}{
		{claims.PublicationState{}, claims.ClaimState{IsSuspended: true}, "the link is suspended"},
		{claims.PublicationState{IsRouted: true}, claims.ClaimState{}, "waiting for a proof"},
		{claims.PublicationState{}, working, "waiting for a proof"},
		{claims.PublicationState{IsRouted: true, NeedsShortest: true}, working, "another publication is announced"},
		{claims.PublicationState{IsRouted: true, IsAnnounced: true, NeedsShortest: true}, working, "not shorter than the selected route"},
		{claims.PublicationState{IsRouted: true, IsAnnounced: true}, working, "not on the path of least delay and cost"},
	} {
		assert.Contains(t, explainAlternative(test.publication, test.claim), test.expected, "%+v", test)
	}
}
