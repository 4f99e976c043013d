//go:build interop

package moqrelay

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/forward"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// Its publisher, unlike the Go package, keeps no frames after its relay has unsubscribed.
func TestFailoverBesideAForeignOriginLosesNoGroup(t *testing.T) {
	t.Parallel()
	m := startMesh(t, meshOptions{oneWayDelay: 75 * time.Millisecond}, "O-P-b-c", "O-Q-v-w-c")
	var violation error
	if missingCount := m.countGroupsLostAtCut(m.openPublisher("O"), "P-O"); missingCount > 0 {
		violation = fmt.Errorf("%d groups are missing", missingCount)
	}
	testsupport.ExpectIntermittentFailure(t, violation)
}

func TestProducerStopsAfterItsLastViewerBehindAnExternalRelay(t *testing.T) {
	t.Parallel()
	m := startMesh(t, lan, "a-B-c")
	observers, productions := m.startObservers("c"), make(chan context.Context, 1)
	startTime := time.Now()
	require.NoError(t, m.openPublisher("a").Publish(func(ctx context.Context, _ *forward.TrackWriter) error {
		productions <- ctx
		<-ctx.Done()
		return nil
	}, "x"))
	observers.requireEvent(1, startTime, startLimit, "x")
	subscription, err := observers.list[0].session.Subscribe("x", "video", forward.Handler{})
	require.NoError(t, err)
	time.Sleep(startLimit)
	require.Len(t, productions, 1)

	subscription.Close()
	time.Sleep(endLimit)
	var violation error
	if (<-productions).Err() == nil {
		violation = errors.New("the producer runs 5 s after its last viewer has left")
	}
	testsupport.ExpectFailure(t, violation)
}

func TestBurstOfLinesCrossesADistantExternalRelay(t *testing.T) {
	t.Parallel()
	testsupport.ExpectIntermittentFailure(t, transferLineBurst(t, "a-b-D-c"))
}
