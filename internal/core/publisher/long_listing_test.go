package publisher_test

import (
	"fmt"
	"testing"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// The client could list the 200 gated names in 2 s, but is asked for all 3,000.
func TestManyStandbysOfALargeTableDoNotWaitForItsListing(t *testing.T) {
	const gatedCount = 200
	c, names := newClient(t, false), nodetest.GenerateNames(0, 3000)
	c.establishNames(names...)
	c.addPrimary(names[len(names)-gatedCount:]...)
	c.listingRate = 25
	c.edge.Session.Close()
	c.advanceTime(maxStartDelay)
	var violation error
	if startCount := len(c.listStarts()); startCount < gatedCount {
		violation = fmt.Errorf("%d of %d standbys have started after %v", startCount, gatedCount, maxStartDelay)
	}
	testsupport.ExpectFailure(t, violation)
}
