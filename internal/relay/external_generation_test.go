package relay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
)

func TestForeignRestartAfterAReturnWithoutALeaseGetsAnUnusedID(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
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
		assert.NotEqual(t, usedID, f.getRoute("x").Selected.PublicationID)
		assert.Less(t, time.Since(startTime), 3*time.Second)
	})
}
