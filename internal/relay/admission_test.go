package relay

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
)

// startSubscriptions requests subscriptionCount subscriptions at once, and returns the count of admitted ones.
func startSubscriptions(ctx context.Context, admission *admissionLimiter, subscriptionCount int, getName func(index int) int) *atomic.Int64 {
	var admittedCount atomic.Int64
	var forwardedNames sync.Map
	for index := range subscriptionCount {
		go admission.admitSubscription(ctx,
			func() bool {
				_, isForwarded := forwardedNames.Load(getName(index))
				return isForwarded
			},
			func() {
				forwardedNames.Store(getName(index), true)
				admittedCount.Add(1)
			})
	}
	synctest.Wait()
	return &admittedCount
}

// runInVirtualTime runs test, and then waits for the CPU monitor's probes to stop.
func runInVirtualTime(t *testing.T, test func(t *testing.T)) {
	bubble.RunTest(t, func(t *testing.T) {
		test(t)
		time.Sleep(time.Second)
	})
}

func getDistinctName(index int) int { return index }

func TestAdmissionIsUnlimitedWithoutContention(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		require.EqualValues(t, 1000, startSubscriptions(t.Context(), newAdmissionLimiter(), 1000, getDistinctName).Load())
	})
}

func TestAdmissionSlowsUnderContentionAndRecovers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		admission := newAdmissionLimiter()
		admission.reduceRate()
		admittedCount := startSubscriptions(t.Context(), admission, 10_000, getDistinctName)
		for range 4 {
			time.Sleep(250 * time.Millisecond)
			admission.reduceRate()
		}
		require.InDelta(t, 100, admittedCount.Load(), admissionBurst)
		time.Sleep(admissionStepCount*admissionStepDuration + time.Second)
		require.EqualValues(t, 10_000, admittedCount.Load())
	})
}

func TestAdmissionChargesOncePerBroadcast(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		admission := newAdmissionLimiter()
		admission.reduceRate()
		admittedCount := startSubscriptions(t.Context(), admission, 10_000, func(index int) int { return index % (2 * admissionBurst) })
		time.Sleep(admissionBurst*maxAdmissionInterval + time.Millisecond)
		require.EqualValues(t, 10_000, admittedCount.Load())
	})
}

func TestAdmissionDoesNotDelayClosedSession(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		admission := newAdmissionLimiter()
		admission.reduceRate()
		ctx, cancel := context.WithCancel(t.Context())
		admittedCount := startSubscriptions(ctx, admission, 1000, getDistinctName)
		cancel()
		synctest.Wait()
		require.EqualValues(t, 1000, admittedCount.Load())
	})
}
