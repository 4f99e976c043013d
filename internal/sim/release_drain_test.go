package sim

import (
	"fmt"
	"testing"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// withRelease makes the relays r<index> run the previous release.
func (s script) withRelease(t *testing.T, indexes ...int) script {
	if !isReleaseAvailable() {
		t.Skip("this test needs the build tag release")
	}
	for _, index := range indexes {
		s.Relays[s.FindRelay(fmt.Sprint("r", index))].Build = trace.OldBuild
	}
	return s
}

// The drain of r1 puts some relays beyond the hop limit, so routes must have the fewest hops. The shortest chain passes r1, which renews no lease.
func TestRouteOfFewestHopsLeavesADrainingRelay(t *testing.T) {
	links := "r0-r2:120 r2-r3:120 r3-r4:120 r4-r5:120 r5-r6:120 r6-r1:120 r0-r7:12 r23-r1:13 r1-r0:6"
	for index, delay := range []int{20, 17, 17, 6, 7, 8, 7, 3, 15, 12, 12, 19, 5, 13, 12, 20} {
		links += fmt.Sprintf(" r%d-r%d:%d", 7+index, 8+index, delay)
	}
	for startTime := 4000; startTime < 6400; startTime += 600 {
		s := newScript(links, allV2).withRelease(t, 1, 2, 5, 6, 7, 11, 14, 15, 16, 20)
		drainTime := startTime + 8300
		schedule := s.publish(0, "r6", "x").stop(1500, "r0").start(startTime, "r0").stop(drainTime, "r1").build(drainTime + 8000)
		runScript(t, schedule, func(o outcome) {
			o.requireRestartsAfter(drainTime, 0, "r0", "r7", "r10", "r13", "r14", "r15", "r16", "r17")
		})
	}
}
