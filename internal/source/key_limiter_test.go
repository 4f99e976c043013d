package source

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestObsoleteTokensDoNotDelayThePollForANewKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, pollCount := newKeyLimiter(), 0
		for range 25 {
			if time.Sleep(time.Second); limiter.allowPoll("obsolete") {
				pollCount++
			}
		}
		require.Equal(t, 3, pollCount)
		require.True(t, limiter.allowPoll("new"))
		for index := range 100 {
			require.False(t, limiter.allowPoll(fmt.Sprint("invented", index)))
		}
	})
}
