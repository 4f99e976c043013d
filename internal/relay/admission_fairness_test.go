package relay

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogOfOneTenantDoesNotDelayTheAdmissionOfAnother(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		admission, isCheap := newAdmissionLimiter(), func() bool { return false }
		admission.reduceRate()
		for index := range 5000 {
			go admission.admitSubscription(t.Context(), isCheap, func() {}, index%500, "busy tenant")
		}
		synctest.Wait()
		var isAdmitted atomic.Bool
		go admission.admitSubscription(t.Context(), isCheap, func() { isAdmitted.Store(true) }, "session", "quiet tenant")
		time.Sleep(admissionBurst*maxAdmissionInterval + time.Millisecond)
		wasAdmitted := isAdmitted.Load()
		time.Sleep(admissionStepCount * admissionStepDuration)
		require.True(t, wasAdmitted)
		synctest.Wait()
		require.Empty(t, admission.queues.tails)
	})
}
