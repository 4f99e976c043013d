package relay_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

func TestMoQTGroupBelowTheFirstIsDelivered(t *testing.T) {
	runOnMoQTTrack(t, makeAnswerWithLargest(5, 0), func(t *testing.T, m *moqtTrack) {
		m.sendFill(t, makeMoQTObject(5, 0))
		m.viewer.waitForObjects("5/0 #0 5.0")
		time.Sleep(time.Second)
		m.publisher.writeSubgroup(moqt.Subgroup{Group: 2}, 0)
		var violation error
		if subscribed, _ := m.viewer.listDeliveries(); !slices.Contains(subscribed, "2/0 #0 2.0") {
			violation = errors.New("group 2 is dropped")
		}
		testsupport.ExpectFailure(t, violation)
	})
}
