package forward

import (
	"fmt"
	"testing"
	"time"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestTrackThatAForeignPublisherContinuesAfterItsEndStops(t *testing.T) {
	var violation error
	runInVirtualTime(t, func(t *testing.T) {
		v := startExternalViewer(t)
		v.relay.endForeignPublication()
		v.viewer.setRoute(Route{})
		for range 60 {
			_, _ = v.group.Write([]byte("\x04live"))
			advanceTime(time.Second)
		}
		if len(v.getResults()) == 0 {
			violation = fmt.Errorf("the subscription is open 60 s after the end, with %d frames", len(v.getFrames()))
		}
	})
	testsupport.ExpectFailure(t, violation)
}
