//go:build interop

package moqrelay

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// killSharedTransitRelay returns an error if a name from sourcePath, which ends with A, ends at that failure.
// e and f announce their routes back to the transit relays, which must not prefer those to their own.
func killSharedTransitRelay(t *testing.T, sourcePath string) error {
	m := startMesh(t, meshOptions{oneWayDelay: 20 * time.Millisecond}, sourcePath+"-M-e-N-A", "M-f-N")
	observers := m.startObservers("e", "f")
	observers.requireEvent(1, m.openPublisher(sourcePath[:1]).publishNames("x"), waitTimeout, "x")
	time.Sleep(startLimit)
	selected := m.getRoute(t, "e", "x").Selected
	if selected == nil {
		return fmt.Errorf("e has no route %s after the start", startLimit)
	}
	m.sendSignal(selected.Peer, syscall.SIGKILL)
	time.Sleep(quietDuration)
	for _, o := range observers.list {
		if eventCount := len(o.getEventTimes("x")); eventCount > 1 {
			return fmt.Errorf("%s has %d events of x, expected 1", o.relayName, eventCount)
		}
	}
	return nil
}

func TestRoutesThatReturnFromTheMeshHideNoRouteOfAnExternalRelay(t *testing.T) {
	runSubtests(t, map[string]string{"foreign origin": "A", "mesh origin": "o-A"}, func(t *testing.T, sourcePath string) {
		require.NoError(t, killSharedTransitRelay(t, sourcePath))
	})
}

func TestRoutesThatReturnFromTheMeshHideNoAnonymousRoute(t *testing.T) {
	t.Parallel()
	require.NoError(t, killSharedTransitRelay(t, "O-c-A"))
}
