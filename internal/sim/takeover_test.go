package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The new publication's route moves between the two paths more often than a takeover could complete on either.
func TestReroutesDoNotPostponeATakeover(t *testing.T) {
	for firstCutTime := 7000; firstCutTime < 9000; firstCutTime += 400 {
		s := newScript("A-G:250 A-H:350 H-K:300 K-G:5 G-N:5 N-K:5", alternating).publish(0, "N", "x").publish(8000, "A", "x")
		for cutTime := firstCutTime; cutTime < 22000; cutTime += 2600 {
			s = s.cut(cutTime, "A", "G").heal(cutTime+1100, "A", "G")
		}
		runScript(t, s.build(30000), func(o outcome) {
			o.requireTransitions("x", 3, 3, "N")
			require.Less(o, o.getTransitions("N", "x")[1], 12*time.Second, "the end; the checker judges the gap that follows")
		})
	}
}

func TestTakeoverStartsNoEndedPublicationOfAStoppedOrigin(t *testing.T) {
	t.Parallel()
	require.NoError(t, findFirstFailure(generateAbortedTakeover, 1500))
}

// The origin stops so shortly before the standby's timeout that its stamps are not yet overdue.
func TestTakeoverStartsNoEndedPublicationOfAnOriginThatHasJustStopped(t *testing.T) {
	t.Parallel()
	generate := func(seed uint64) Schedule {
		return buildAbortedTakeover(seed, 2500*time.Millisecond, 2800*time.Millisecond)
	}
	require.NoError(t, findDelayedEnd(generate, 2500))
}
