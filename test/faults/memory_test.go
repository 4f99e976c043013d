//go:build linux

package faults_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestNamesOfOneCredentialCostNoViewerItsSession(t *testing.T) {
	relay := startRelay(t, "a", "--max-memory-mib", "128", "--max-session-broadcasts", "1000000")
	publisher := moqclient.NewPublisher()
	dialSession(t, relay.clientAddress, publisher)
	viewer, err := clientquic.Dial(t.Context(), relay.clientAddress, clientquic.DialOptions{TLS: unverifiedTLS})
	require.NoError(t, err)
	defer viewer.Close(transport.CodeCancelled, "")

	batchCount := 0
	publishBatch := func() {
		require.NoError(t, publisher.Publish(nil, generateNames(fmt.Sprint("table/", batchCount), 10_000)...))
		batchCount++
		time.Sleep(100 * time.Millisecond)
	}
	for range 60 {
		publishBatch()
	}
	relay.WaitForLog(t, "max-memory-mib")
	// The refusals keep the live memory at its threshold, so a collection can end the shortage until further names arrive.
	for ; ; publishBatch() {
		status, err := relay.admin.GetStatus(t.Context())
		require.NoError(t, err)
		if !status.Ready {
			break
		}
		require.Less(t, batchCount, 200, "the relay is still ready for new sessions")
	}
	require.NoError(t, context.Cause(viewer.Context()))
}

func TestWatchersThatDoNotReadCostNoViewerItsSession(t *testing.T) {
	const sessionCount, watchersPerSession = 60, 30 // Only its unread output makes such a session heavy.
	relay := startRelay(t, "a", "--max-memory-mib", "128")
	publisher := moqclient.NewPublisher()
	require.NoError(t, publisher.Publish(nil, generateNames(strings.Repeat("n", 1000), 100)...))
	recordAnnouncements(t, dialSession(t, relay.clientAddress, publisher)).waitForCounts(t, eventCounts{startCount: 100}, setupTimeout)
	tlsConfig := unverifiedTLS.Clone()
	tlsConfig.NextProtos = []string{transport.ProtocolV1}
	var connections []*quic.Conn
	for range sessionCount + 1 {
		connection, err := quic.DialAddr(t.Context(), relay.clientAddress, tlsConfig, &quic.Config{InitialStreamReceiveWindow: 1024, KeepAlivePeriod: time.Second})
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.CloseWithError(0, "") })
		connections = append(connections, connection)
	}

	for _, connection := range connections[:sessionCount] {
		for range watchersPerSession {
			if stream, err := connection.OpenStream(); err == nil { // Both calls fail once the relay has closed the session.
				_, _ = stream.Write(v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{}))
			}
		}
		time.Sleep(20 * time.Millisecond)
	}
	relay.WaitForLog(t, "max-memory-mib")
	time.Sleep(time.Second)
	require.NoError(t, context.Cause(connections[sessionCount].Context()))
}
