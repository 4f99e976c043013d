package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// dialProbedRelay returns a session whose relay resets each probe with the result of getCode.
func dialProbedRelay(t *testing.T, getCode func() transport.ErrorCode) transport.Session {
	link := transporttest.NewLink(t, transporttest.Options{Delay: 5 * time.Millisecond})
	go func() {
		for stream, err := link.Listener.AcceptStream(t.Context()); err == nil; stream, err = link.Listener.AcceptStream(t.Context()) {
			if streamType, _ := v1.ReadVarint(stream); streamType == v1.StreamProbe {
				transport.ResetStream(stream, getCode())
			}
		}
	}()
	return link.Dialer
}

// movesToPlainRelay isolates the relay of a publisher for isolationDuration, and reports whether the publisher
// leaves it for a fallback that has no runs and cannot report its own isolation, as version 0.3.
func movesToPlainRelay(t *testing.T, isolationDuration time.Duration) (hasMoved bool) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { advanceTime(time.Minute) })
		var isIsolated atomic.Bool
		client, err := startScriptedClient(t, func(context.Context) (transport.Session, error) {
			return extendedSession{dialProbedRelay(t, func() transport.ErrorCode {
				if isIsolated.Load() {
					return transport.CodeNoRoute
				}
				return transport.CodeCancelled
			})}, nil
		}, func(context.Context) (transport.Session, error) {
			return dialProbedRelay(t, func() transport.ErrorCode { return transport.CodeCancelled }), nil
		})
		require.NoError(t, err)
		defer client.Close()
		require.NoError(t, client.Publish(nil, "a"))
		advanceTime(2 * time.Second)
		first, _ := client.getSession()
		isIsolated.Store(true)
		defer time.AfterFunc(isolationDuration, func() { isIsolated.Store(false) }).Stop()
		advanceTime(4 * isolationCheckPeriod)
		current, _ := client.getSession()
		hasMoved = current != first
	})
	return hasMoved
}

// A move to a relay without runs could restart the name.
func TestPublisherMovesToAPlainRelayOnlyAfterALastingIsolation(t *testing.T) {
	require.False(t, movesToPlainRelay(t, 4500*time.Millisecond))
	require.True(t, movesToPlainRelay(t, time.Hour))
}

// The only sign of a mesh behind a relay of version 0.3 is a name of another origin, and this fallback announces none.
func TestPublisherDoesNotMoveToAPlainRelayThatIsIsolatedToo(t *testing.T) {
	var violation error
	if movesToPlainRelay(t, time.Hour) {
		violation = errors.New("the publisher has left its relay's subscribers for a relay without a mesh")
	}
	testsupport.ExpectFailure(t, violation)
}
