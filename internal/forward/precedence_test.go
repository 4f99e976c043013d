package forward

import (
	"context"
	"encoding/binary"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// slowSession shares bytesPerSecond equally among its group streams, and like WebTransport has no priorities.
type slowSession struct {
	transport.Session
	bytesPerSecond int
	turn           chan struct{}
}

type slowStream struct {
	transport.SendStream
	session slowSession
}

func (s slowSession) OpenSendStream(ctx context.Context) (transport.SendStream, error) {
	stream, err := s.Session.OpenSendStream(ctx)
	return slowStream{stream, s}, err
}

func (slowStream) SetPriority(transport.Priority) {}

func (s slowStream) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		packet := data[writtenBytes:min(writtenBytes+1200, len(data))]
		s.session.turn <- struct{}{}
		time.Sleep(time.Duration(len(packet)) * time.Second / time.Duration(s.session.bytesPerSecond))
		<-s.session.turn
		_, err = s.SendStream.Write(packet)
		writtenBytes += len(packet)
	}
	return writtenBytes, err
}

// produceVideo sends 3.1 Mbit/s as 30 frames a second, in groups of a second. A frame starts with its send time.
func produceVideo(ctx context.Context, track *TrackWriter) error {
	for index := 0; ctx.Err() == nil; index++ {
		if index%30 == 0 {
			track.FinishGroup()
		}
		frame := make([]byte, 12_900)
		binary.BigEndian.PutUint64(frame, uint64(time.Now().UnixNano()))
		if err := track.WriteFrame(frame); err != nil {
			return err
		}
		time.Sleep(time.Second / 30)
	}
	return nil
}

func readGroups(session transport.Session, readGroup func(header v1.Group, stream io.Reader)) {
	for {
		stream, err := session.AcceptReceiveStream(context.Background())
		if err != nil {
			return
		}
		go func() {
			_, _ = v1.ReadVarint(stream) // An error recurs at the next read.
			if header, err := v1.ReadMessage(stream, v1.ParseGroup); err == nil {
				readGroup(header, stream)
			}
		}()
	}
}

func discardGroups(session transport.Session) {
	readGroups(session, func(_ v1.Group, stream io.Reader) { _, _ = io.Copy(io.Discard, stream) })
}

// measureLatencies subscribes to video once per option set, for 20 s, and returns each subscription's frame latencies.
func measureLatencies(t *testing.T, bitsPerSecond int, optionSets ...v1.Options) (latencies [][]time.Duration) {
	runInVirtualTime(t, func(t *testing.T) {
		link := transporttest.NewLink(t, transporttest.Options{Delay: linkDelay})
		newPublisher(t, produceVideo).serveSession(slowSession{link.Listener, bitsPerSecond / 8, make(chan struct{}, 1)}, SessionConfig{})
		latencies = make([][]time.Duration, len(optionSets))
		for id, options := range optionSets {
			sendSubscribe(t, link.Dialer, uint64(id), options)
		}
		var mutex sync.Mutex
		go readGroups(link.Dialer, func(header v1.Group, stream io.Reader) {
			for frame := make([]byte, 2+12_900); ; {
				if _, err := io.ReadFull(stream, frame); err != nil {
					return
				}
				mutex.Lock()
				latencies[header.SubscribeID] = append(latencies[header.SubscribeID], time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(frame[2:])))))
				mutex.Unlock()
			}
		})
		advanceTime(20 * time.Second)
	})
	return latencies
}

func countAtMost(latencies []time.Duration, limit time.Duration) (count int) {
	for _, latency := range latencies {
		if latency <= limit {
			count++
		}
	}
	return count
}

// The link carries 387 of the 600 frames.
func TestSlowViewerGetsTheNewestGroupFirst(t *testing.T) {
	require.Greater(t, countAtMost(measureLatencies(t, 2_000_000, v1.Options{})[0], 600*time.Millisecond), 340)
}

func TestOrderedViewerGetsTheOldestGroupUntilItsMaximumLatency(t *testing.T) {
	latencies := measureLatencies(t, 2_000_000, v1.Options{Ordered: true, MaxLatencyMilliseconds: 1500})[0]
	require.Greater(t, countAtMost(latencies, 2700*time.Millisecond), 340)
	require.Equal(t, len(latencies), countAtMost(latencies, 2700*time.Millisecond))
	require.Less(t, countAtMost(latencies, 600*time.Millisecond), 100)
}

func TestHigherPriorityGetsTheBandwidthFirst(t *testing.T) {
	latencies := measureLatencies(t, 4_500_000, v1.Options{Priority: 1}, v1.Options{Priority: 2})
	require.Greater(t, countAtMost(latencies[1], 200*time.Millisecond), 590)
	require.Greater(t, len(latencies[0]), 200)
}

func TestUnreadStreamOfAHigherPriorityStopsNoOther(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		publisher := newPublisher(t, func(ctx context.Context, track *TrackWriter) error {
			_ = track.WriteFrame(make([]byte, 600_000)) // More than the stream's window, and less than the session's.
			return produceOneFrame(1)(ctx, track)
		})
		_, client := publisher.connectScriptedClient(SessionConfig{}, transporttest.Options{})
		sendSubscribe(t, client, 0, v1.Options{Priority: 2})
		_, _, err := acceptGroup(t, client)
		require.NoError(t, err)
		sendSubscribe(t, client, 1, v1.Options{Priority: 1})
		stream, _, err := acceptGroup(t, client)
		require.NoError(t, err)
		require.NoError(t, stream.SetReadDeadline(time.Now().Add(5*time.Second)))
		_, err = io.ReadFull(stream, make([]byte, 600_000))
		require.NoError(t, err)
	})
}
