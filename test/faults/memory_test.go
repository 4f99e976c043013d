//go:build linux

package faults_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
)

func TestNamesOfOneCredentialCostNoViewerItsSession(t *testing.T) {
	relay := startRelay(t, "a", "--max-memory-mib", "128", "--max-session-broadcasts", "1000000")
	publisher := moqclient.NewPublisher()
	dialSession(t, relay.clientAddress, publisher)
	viewer, err := clientquic.Dial(t.Context(), relay.clientAddress, clientquic.DialOptions{TLS: unverifiedTLS})
	require.NoError(t, err)
	defer viewer.Close(transport.CodeCancelled, "")

	for index := range 60 {
		require.NoError(t, publisher.Publish(nil, generateNames(fmt.Sprint("table/", index), 10_000)...))
		time.Sleep(100 * time.Millisecond)
	}
	relay.WaitForLog(t, "max-memory-mib")
	require.NoError(t, context.Cause(viewer.Context()))
	status, err := relay.admin.GetStatus(t.Context())
	require.NoError(t, err)
	require.False(t, status.Ready, "the relay refuses new sessions")
}
