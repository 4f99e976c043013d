//go:build linux

package faults_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/wait"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestRequestsForAnAbsentNameDoNotWaitForAdmission(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay := startRelay(t, "a")
		publisher, names := dialClient(t, relay.clientAddress), generateNames("restarts/that/keep/the/admission/rate/at/100/a/second", 400)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			for wait.Sleep(ctx, 100*time.Millisecond) {
				_ = publisher.Publish(nil, names...) // The names are valid.
			}
		}()
		session, err := clientquic.Dial(ctx, relay.clientAddress, clientquic.DialOptions{TLS: unverifiedTLS})
		require.NoError(t, err)
		defer session.Close(transport.CodeCancelled, "")
		time.Sleep(time.Second)

		streams := make([]transport.Stream, 2000)
		for index := range streams {
			streams[index], err = session.OpenStream(ctx)
			require.NoError(t, err)
			_, err = streams[index].Write(v1.AppendSubscribe([]byte{v1.StreamSubscribe}, v1.Subscribe{ID: uint64(index), Broadcast: "absent", Track: "data"}))
			require.NoError(t, err)
			require.NoError(t, streams[index].SetReadDeadline(time.Now().Add(10*time.Second)))
		}
		for _, stream := range streams {
			_, err := stream.Read(make([]byte, 1))
			require.Equal(t, &transport.Error{Code: transport.CodeNoRoute, IsRemote: true}, err)
		}
	})
}

func TestWaitingRequestsOfAPublisherDoNotStallItsFrames(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay := startRelay(t, "a")
		connection, err := clientquic.Dial(t.Context(), relay.clientAddress, clientquic.DialOptions{TLS: unverifiedTLS})
		require.NoError(t, err)
		for range 100 {
			stream, err := connection.OpenStream(t.Context())
			require.NoError(t, err)
			_, err = stream.Write([]byte{v1.StreamSubscribe})
			require.NoError(t, err)
		}
		publisher := moqclient.NewPublisher()
		require.NoError(t, publisher.Publish(func(_ context.Context, track *moqclient.TrackWriter) error { return track.WriteFrame([]byte("frame")) }, "live/a"))
		defer moqclient.NewSession(connection, moqclient.Options{Publisher: publisher}).Close()

		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		require.ErrorIs(t, dialClient(t, relay.clientAddress).Subscribe(ctx, "live/a", "data", func(client.Frame) { cancel() }), context.Canceled)
	})
}
