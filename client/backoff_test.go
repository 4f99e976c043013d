package client

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
)

func TestDialSpreadsItsAttemptsAtABusyRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, slotDuration = 1000, 100 * time.Millisecond
		var mutex sync.Mutex
		var clients sync.WaitGroup
		startTime, attemptCounts := time.Now(), map[time.Duration]int{}
		for range clientCount {
			clients.Go(func() {
				_, err := startScriptedClient(t, func(context.Context) (transport.Session, error) {
					mutex.Lock()
					defer mutex.Unlock()
					attemptCounts[time.Since(startTime).Truncate(slotDuration)]++
					return nil, &clientquic.BusyError{Cause: "it is busy"}
				})
				assert.ErrorContains(t, err, "it is busy")
				assert.GreaterOrEqual(t, time.Since(startTime), maxBusyDialTime)
			})
		}
		clients.Wait()
		delete(attemptCounts, 0)
		for slot, attemptCount := range attemptCounts {
			assert.Less(t, attemptCount, clientCount/2, "attempts at %v", slot)
		}
	})
}

func TestDialRepeatsOnlyARefusedHandshake(t *testing.T) {
	for firstErr, expectsSession := range map[error]bool{
		clientquic.ErrHandshakeRefused: true, errors.New("relay is down"): false, &transport.Error{Code: transport.CodeLimitExceeded}: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { advanceTime(time.Minute) })
			attemptCount := 0
			client, err := startScriptedClient(t, func(context.Context) (transport.Session, error) {
				if attemptCount++; attemptCount == 1 {
					return nil, firstErr
				}
				return transporttest.NewLink(t, transporttest.Options{}).Dialer, nil
			})
			require.Equal(t, expectsSession, err == nil, "first error: %v", firstErr)
			if err == nil {
				client.Close()
			}
		})
	}
}

func TestBackoffRetriesADrainingRelayAsOneThatIsDown(t *testing.T) {
	delays := backoff{drainEndTime: time.Now().Add(time.Hour)}
	assert.Zero(t, delays.getDelay(clientquic.ErrHandshakeRefused))
	assert.LessOrEqual(t, delays.getDelay(clientquic.ErrHandshakeRefused), firstRetryDelay)
}

func TestBackoffWaitsForTheTimeThatABusyRelayNames(t *testing.T) {
	delays := backoff{}
	assert.Equal(t, 7*time.Second, delays.getDelay(&clientquic.BusyError{RetryDelay: 7 * time.Second}))
}
