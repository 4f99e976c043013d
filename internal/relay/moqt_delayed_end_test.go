package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/moqtclient"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// Both publishers leave together. The thread that ends the standby's name is blocked for 2 s, while another answers the echoes.
func TestMoQTEchoThatOvertakesAnEndStartsNoName(t *testing.T) {
	var violation error
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a")
		o := r.observeAll()
		standby := dialMoQT(t, r.GetClientAddress(), moqtclient.Options{Draft: moqt.Draft22}).publishNamespace("live")
		o.waitForEvents("live", active)
		winner := r.publishNames("winner", "live")
		o.waitForEvents("live", active, ended, active)
		winner.Unpublish("live")
		time.Sleep(2 * time.Second)
		standby.Cancel()
		o.waitForActiveCount(0)
		if events := o.getEvents("live"); len(events) > 4 {
			violation = fmt.Errorf("the events are %v, expected no start after the second end", events)
		}
	})
	testsupport.ExpectFailure(t, violation)
}
