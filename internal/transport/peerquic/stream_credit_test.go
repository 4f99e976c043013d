package peerquic

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
)

// burstStreamCount is above the 16,384 control frames that quic-go queues.
const burstStreamCount = 40_000

// runSessionPair calls test in virtual time, with both ends of a session.
func runSessionPair(t *testing.T, test func(t *testing.T, path *simulatedPath, sender, receiver transport.PeerSession)) {
	bubble.RunTest(t, func(t *testing.T) {
		path := startPath(t, 0, pathProperties{roundTrip: 20 * millisecond})
		sender, receiver := connectEndpoints(t, path.startEndpoint(t, "192.0.2.1"), path.startEndpoint(t, "198.51.100.1"))
		test(t, path, sender, receiver)
	})
}

func sendEmptyStreams(ctx context.Context, session transport.Session, streamCount int) error {
	for range streamCount {
		stream, err := session.OpenSendStream(ctx)
		if err != nil {
			return err
		}
		if err := stream.Close(); err != nil {
			return err
		}
	}
	return nil
}

func readStreams(t *testing.T, session transport.Session, streamCount int) {
	for range streamCount {
		stream, err := session.AcceptReceiveStream(t.Context())
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, stream)
		require.NoError(t, err)
	}
}

func TestSessionSurvivesGroupsThatCompleteWhileItCannotSend(t *testing.T) {
	runSessionPair(t, func(t *testing.T, path *simulatedPath, sender, receiver transport.PeerSession) {
		require.NoError(t, sendEmptyStreams(t.Context(), sender, burstStreamCount))
		time.Sleep(time.Second)
		path.setProperties(pathProperties{loss: 1})
		media, err := receiver.OpenSendStream(t.Context())
		require.NoError(t, err)
		go writeUntilError(media) // It fills the congestion window.
		time.Sleep(100 * millisecond)

		readStreams(t, receiver, burstStreamCount)
		path.setProperties(pathProperties{roundTrip: 20 * millisecond})
		time.Sleep(2 * time.Second)
		require.NoError(t, context.Cause(receiver.Context()))
	})
}

func TestSessionSurvivesBurstOfResetSubscriptions(t *testing.T) {
	runSessionPair(t, func(t *testing.T, path *simulatedPath, sender, receiver transport.PeerSession) {
		path.setProperties(pathProperties{roundTrip: 20 * millisecond, mbitPerSecond: 10})
		var accepted []transport.Stream
		for range burstStreamCount {
			stream, err := sender.OpenStream(t.Context())
			require.NoError(t, err)
			require.NoError(t, stream.Close())
		}
		for range burstStreamCount {
			stream, err := receiver.AcceptStream(t.Context())
			require.NoError(t, err)
			accepted = append(accepted, stream)
		}
		time.Sleep(time.Second)
		for _, stream := range accepted {
			stream.CancelWrite(transport.CodeNoRoute)
			stream.CancelRead(transport.CodeNoRoute)
		}
		time.Sleep(5 * time.Second)
		require.NoError(t, context.Cause(receiver.Context()))
	})
}

func TestStreamCreditIsLimitedAndRenewed(t *testing.T) {
	runSessionPair(t, func(t *testing.T, _ *simulatedPath, sender, receiver transport.PeerSession) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		require.NoError(t, sendEmptyStreams(ctx, sender, quic.MaxStreamCount))
		require.ErrorIs(t, sendEmptyStreams(ctx, sender, 1), context.DeadlineExceeded)

		readStreams(t, receiver, 2*quic.StreamCreditStep)
		require.NoError(t, sendEmptyStreams(t.Context(), sender, 2*quic.StreamCreditStep))
	})
}
