package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestForeignRestartAfterAReturnWithoutALeaseGetsAnUnusedID(t *testing.T) {
	t.Parallel()
	route := newForeignRoute("")
	f := newExternalFixture(t, route)
	f.external.restartName(route)
	f.observer.waitForEvents("x", active, ended, active)
	usedID := f.getRoute("x").Selected.PublicationID
	f.external.setRoute("x", nil)
	f.observer.waitForEvents("x", active, ended, active, ended)
	f.external.setRoute("x", route)
	f.observer.waitForEvents("x", active, ended, active, ended, active)
	f.external.restartName(route)
	startTime := time.Now()
	f.observer.waitForEvents("x", active, ended, active, ended, active, ended, active)
	var violation error
	if f.getRoute("x").Selected.PublicationID == usedID {
		violation = fmt.Errorf("the restart has reused the publication ID %d, and took %s", usedID, time.Since(startTime))
	}
	testsupport.ExpectIntermittentFailure(t, violation)
}
