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
)

// Version 0.3 cannot report its isolation. The only sign of a mesh behind it is a name of another origin, and this fallback announces none.
func TestPublisherDoesNotMoveToAPlainRelayThatIsIsolatedToo(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { advanceTime(time.Minute) })
		var probeCode atomic.Uint64
		probeCode.Store(uint64(transport.CodeCancelled))
		client, err := startScriptedClient(t, func(context.Context) (transport.Session, error) {
			return extendedSession{dialProbedRelay(t, func() transport.ErrorCode { return transport.ErrorCode(probeCode.Load()) })}, nil
		}, func(context.Context) (transport.Session, error) {
			return dialProbedRelay(t, func() transport.ErrorCode { return transport.CodeCancelled }), nil
		})
		require.NoError(t, err)
		defer client.Close()
		require.NoError(t, client.Publish(nil, "a"))
		advanceTime(2 * time.Second)
		first, _ := client.getSession()
		probeCode.Store(uint64(transport.CodeNoRoute))
		advanceTime(4 * isolationCheckPeriod)
		if current, _ := client.getSession(); current != first {
			violation = errors.New("the publisher has left its relay's subscribers for a relay without a mesh")
		}
	})
	testsupport.ExpectFailure(t, violation)
}
