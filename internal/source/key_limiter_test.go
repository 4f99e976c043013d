package source

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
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

func TestTwoObsoleteKeyIDsDoNotPreventThePollForANewKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newKeyLimiter()
		require.True(t, limiter.allowPoll("obsolete"))
		require.True(t, limiter.allowPoll("also obsolete"))
		var violation error
		if time.Sleep(time.Second); !limiter.allowPoll("new") {
			violation = errors.New("the token of a new key is refused without a poll")
		}
		testsupport.ExpectFailure(t, violation)
	})
}
