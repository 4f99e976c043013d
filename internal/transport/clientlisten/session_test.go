package clientlisten

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

func TestStreamsCarryMoreThanTheWindowInBothDirections(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, kind string) {
		f := newFixture(t, nil)
		client, server, _ := f.connectPair(kind, "/")
		assert.Equal(t, transport.ProtocolV1, server.GetProtocol())
		assert.Contains(t, server.GetRemoteAddress().String(), "127.0.0.1:")
		expected := make([]byte, 9<<20)
		rand.Read(expected)

		clientStream, err := client.OpenStream(f.ctx)
		require.NoError(t, err)
		go func() {
			_, err := clientStream.Write(expected)
			assert.NoError(t, err)
			assert.NoError(t, clientStream.Close())
		}()
		serverStream, err := server.AcceptStream(f.ctx)
		require.NoError(t, err)
		go func() {
			_, err := io.Copy(serverStream, serverStream)
			assert.NoError(t, err)
			assert.NoError(t, serverStream.Close())
		}()
		actual, err := io.ReadAll(clientStream)
		require.NoError(t, err)
		assert.True(t, bytes.Equal(expected, actual), "the echo differs")
	})
}

func TestStreamCreditIsReturned(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, kind string) {
		f := newFixture(t, nil)
		client, server, _ := f.connectPair(kind, "/")
		const groupCount = MaxSessionStreams + 100
		go func() {
			for range groupCount {
				group, err := client.OpenSendStream(f.ctx)
				if !assert.NoError(t, err) {
					return
				}
				_, err = group.Write([]byte("frame"))
				assert.NoError(t, err)
				assert.NoError(t, group.Close())
			}
		}()
		for range groupCount {
			group, err := server.AcceptReceiveStream(f.ctx)
			require.NoError(t, err)
			content, err := io.ReadAll(group)
			require.NoError(t, err)
			require.Equal(t, "frame", string(content))
		}
	})
}

func TestRawSessionHolds25000StreamsOfEachKind(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	client, server, _ := f.connectPair(kindRawQUIC, "")
	for range 25_000 {
		for _, session := range []transport.Session{client, server} {
			_, err := session.OpenStream(f.ctx)
			require.NoError(t, err)
			_, err = session.OpenSendStream(f.ctx)
			require.NoError(t, err)
		}
	}
}

func TestResetCodesReachTheRemoteSide(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, kind string) {
		f := newFixture(t, nil)
		client, server, _ := f.connectPair(kind, "/")
		clientStream, err := client.OpenStream(f.ctx)
		require.NoError(t, err)
		clientStream.SetPriority(transport.PriorityControl)
		_, err = clientStream.Write([]byte{2})
		require.NoError(t, err)
		serverStream, err := server.AcceptStream(f.ctx)
		require.NoError(t, err)

		require.NoError(t, clientStream.SetReadDeadline(time.Now()))
		_, err = clientStream.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NoError(t, clientStream.SetReadDeadline(time.Time{}))

		serverStream.CancelWrite(transport.CodeNoRoute)
		serverStream.CancelRead(transport.CodeNotFound)
		_, err = io.ReadAll(clientStream)
		assert.Equal(t, &transport.Error{Code: transport.CodeNoRoute, IsRemote: true}, err)
		_, err = clientStream.Write(make([]byte, 16<<20))
		assert.Equal(t, &transport.Error{Code: transport.CodeNotFound, IsRemote: true}, err)
	})
}

func TestCloseCodeAndReasonReachBothSides(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, kind string) {
		f := newFixture(t, nil)
		for _, isServerClosing := range []bool{true, false} {
			client, server, _ := f.connectPair(kind, "/")
			local, remote := client, transport.Session(server)
			if isServerClosing {
				local, remote = remote, local
			}
			local.Close(transport.CodeDuplicate, "duplicate Active")
			expected := transport.Error{Code: transport.CodeDuplicate, Reason: "duplicate Active", IsSession: true}
			assert.Equal(t, &expected, f.waitForCause(local))
			expected.IsRemote = true
			assert.Equal(t, &expected, f.waitForCause(remote))
			_, err := remote.AcceptStream(f.ctx)
			assert.Equal(t, &expected, err)
		}
	})
}

func TestStopAcceptingKeepsSessionsAndCloseEndsThem(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, kind string) {
		f := newFixture(t, nil)
		client, server, _ := f.connectPair(kind, "/")
		f.listener.StopAccepting()
		_, _, err := f.listener.Accept(f.ctx)
		require.ErrorIs(t, err, net.ErrClosed)
		_, err = f.dialSession(kind, "/")
		require.Error(t, err)
		require.NoError(t, pingClient(f.ctx, server))

		require.NoError(t, f.listener.Close())
		requireCode(t, transport.CodeClosed, f.waitForCause(client))
	})
}
