package relay

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/core/routing"
)

func TestReasonOfAnAlternativeNamesTheFirstCause(t *testing.T) {
	working := routing.ClaimState{IsWorking: true}
	for _, test := range []struct {
		publication routing.PublicationState
		claim       routing.ClaimState
		expected    string
	}{
		{routing.PublicationState{}, routing.ClaimState{IsSuspended: true}, "the link is suspended"},
		{routing.PublicationState{IsRouted: true}, routing.ClaimState{}, "waiting for a proof"},
		{routing.PublicationState{}, working, "waiting for a proof"},
		{routing.PublicationState{IsRouted: true, NeedsShortest: true}, working, "another publication is announced"},
		{routing.PublicationState{IsRouted: true, IsAnnounced: true, NeedsShortest: true}, working, "not shorter than the selected route"},
		{routing.PublicationState{IsRouted: true, IsAnnounced: true}, working, "not on the path of least delay and cost"},
	} {
		assert.Contains(t, explainAlternative(test.publication, test.claim), test.expected, "%+v", test)
	}
}
