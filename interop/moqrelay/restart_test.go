//go:build interop

package moqrelay

import (
	"testing"
	"time"
)

// The pauses end before, about at and after the expiry of the lease, and about when the table forgets the name.
func TestForeignNameRestartsOnceAtRelaysWithSeveralExternalLinks(t *testing.T) {
	pauses := map[string]time.Duration{"0.1 s": 100 * time.Millisecond, "1 s": time.Second, "3 s": 3 * time.Second, "5 s": 5 * time.Second, "13 s": 13 * time.Second}
	runCases(t, map[string][]string{"hub": {"a-O-c-a"}, "ring behind the origin": {"O-B-a-D-c-B", "O-D"}}, func(t *testing.T, paths []string) {
		runSubtests(t, pauses, func(t *testing.T, pause time.Duration) {
			m := startMesh(t, lan, paths...)
			observers, p := m.startObservers("a", "c"), m.openPublisher("O")
			observers.requireEvent(1, p.publishNames("x"), startLimit, "x")
			observers.subscribeTrack("x")()
			p.unpublishNames("x")
			time.Sleep(pause)
			observers.requireEvent(3, p.publishNames("x"), endLimit, "x")
			observers.subscribeTrack("x")()
			observers.requireNoFurtherEvent(3, quietDuration, "x")
		})
	})
}
