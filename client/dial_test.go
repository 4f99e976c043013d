package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
)

func dialSilentAddress(ctx context.Context) (transport.Session, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestSilentAndRefusingAddressesDelayNoOtherAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { advanceTime(time.Minute) })
		startTime := time.Now()
		_, err := startScriptedClient(t, dialSilentAddress, dialSilentAddress)
		assert.ErrorContains(t, err, "no relay answered")
		assert.Equal(t, dialTimeout, time.Since(startTime))

		var refusalTime time.Time
		startTime = time.Now()
		client, err := startScriptedClient(t,
			func(context.Context) (transport.Session, error) {
				assert.GreaterOrEqual(t, time.Since(refusalTime), maxRetryDelay/4)
				refusalTime = time.Now()
				return nil, clientquic.ErrHandshakeRefused
			},
			dialSilentAddress, dialSilentAddress,
			func(context.Context) (transport.Session, error) {
				return transporttest.NewLink(t, transporttest.Options{}).Dialer, nil
			},
		)
		require.NoError(t, err)
		assert.LessOrEqual(t, time.Since(startTime), 750*time.Millisecond)
		client.Close()
	})
}

func TestClientKeepsItsSessionWhileTheNextRelayRefusesAfterTheHandshake(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		previous := *relay
		relay.start()
		previous.sendGoaway()
		relay.session.Close(transport.CodeLimitExceeded, "max-client-sessions")
		advanceTime(time.Minute)
		assert.NoError(t, context.Cause(previous.session.Context()))
	})
}

func TestClientPresentsItsCredentialsAgainAfterARevocation(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		relay.send(relay.acceptLeasedStream(time.Time{}), encodeActive("a", firstID))
		relay.session.Close(transport.CodeUnauthorized, "the CA was removed")
		relay.start()
		relay.send(relay.acceptLeasedStream(time.Time{}), encodeActive("a", firstID))
		advanceTime(time.Minute)
		assert.NoError(t, context.Cause(relay.client.Context()))
		assert.Equal(t, []Event{{"a", true, firstID}}, events.takeItems())
	})
}

func TestRefusalOfAFallbackStopsTheClientOnlyIfItsOwnRelayStaysAway(t *testing.T) {
	for downtime, expectedErr := range map[time.Duration]error{10 * time.Second: nil, time.Hour: ErrUnauthorized} {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { advanceTime(time.Minute) })
			startTime := time.Now()
			client, err := startScriptedClient(t,
				func(ctx context.Context) (transport.Session, error) {
					if elapsed := time.Since(startTime); elapsed > 0 && elapsed < downtime {
						return dialSilentAddress(ctx)
					}
					return transporttest.NewLink(t, transporttest.Options{}).Dialer, nil
				},
				func(context.Context) (transport.Session, error) {
					link := transporttest.NewLink(t, transporttest.Options{})
					link.Listener.Close(transport.CodeUnauthorized, "raw QUIC refuses after the handshake")
					return link.Dialer, nil
				},
			)
			require.NoError(t, err)
			defer client.Close()
			advanceTime(time.Second)
			session, _ := client.getSession()
			session.Close()
			advanceTime(2 * time.Minute)
			assert.ErrorIs(t, context.Cause(client.Context()), expectedErr, "downtime %v", downtime)
		})
	}
}

func TestFallbackThatHasRefusedTheCredentialsOnceIsDialedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { advanceTime(time.Minute) })
		var originDialCount, fallbackDialCount atomic.Int64
		client, err := startScriptedClient(t,
			func(ctx context.Context) (transport.Session, error) {
				if originDialCount.Add(1) > 1 {
					return dialSilentAddress(ctx)
				}
				return transporttest.NewLink(t, transporttest.Options{}).Dialer, nil
			},
			func(context.Context) (transport.Session, error) {
				if fallbackDialCount.Add(1) == 1 {
					return nil, ErrUnauthorized
				}
				return transporttest.NewLink(t, transporttest.Options{}).Dialer, nil
			},
		)
		require.NoError(t, err)
		defer client.Close()
		advanceTime(time.Second)
		lost, _ := client.getSession()
		lost.Close()
		advanceTime(time.Second)
		session, _ := client.getSession()
		assert.NoError(t, session.Context().Err())
	})
}
