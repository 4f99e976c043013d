package bootclock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestSuspendAgesEarlierTimesOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(time.Now())
		time.Sleep(time.Second)
		earlierTime := time.Now()
		time.Sleep(time.Second)
		c.recordSuspended(readSystemSuspended(), time.Now())
		assert.Equal(t, 2*time.Second, c.ReadElapsed(), "a step of the wall clock is no suspend")

		c.recordSuspended(c.systemSuspended+time.Hour, time.Now())
		assert.Equal(t, time.Hour+2*time.Second, c.ReadElapsed())
		assert.Equal(t, time.Second, c.ConvertToElapsed(earlierTime))
		assert.Equal(t, c.ReadElapsed(), c.ConvertToElapsed(time.Now()))
		assert.Equal(t, time.Second, time.Until(c.ConvertToTime(c.ReadElapsed()+time.Second)))
	})
}
