package forward

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCompletionIsHandedOverOnlyOnAnUnreportedPath(t *testing.T) {
	for name, test := range map[string]struct {
		isReported, isCut        bool
		minDuration, maxDuration time.Duration
	}{
		"reports on every link": {isReported: true},
		"earlier release":       {minDuration: CompletionHandoverTimeout, maxDuration: CompletionHandoverTimeout + time.Second},
		"silent path":           {isCut: true, minDuration: CompletionHandoverTimeout, maxDuration: CompletionHandoverTimeout + time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				completion := make(chan error)
				publisher := newPublisher(t, func(context.Context, *TrackWriter) error { return <-completion })
				transit, edge := newRelay(t), newRelay(t)
				links := buildRoute(publisher, newRelay(t), transit)
				if test.isReported {
					connectNodes(transit, edge)
				} else {
					connectEarlierRelease(transit, edge)
				}
				edge.routeThrough(transit, firstPublication)
				startViewer(t, transit)
				advanceTime(time.Second)
				defer startViewer(t, edge).Close()
				if advanceTime(time.Second); test.isCut {
					links[1].Cut()
				}
				completion <- nil
				advanceTime(0)
				startTime := time.Now()
				for publisher.IsHandingOverCompletion(broadcastName) {
					advanceTime(linkDelay)
				}
				require.GreaterOrEqual(t, time.Since(startTime), test.minDuration)
				require.LessOrEqual(t, time.Since(startTime), test.maxDuration)
			})
		})
	}
}
