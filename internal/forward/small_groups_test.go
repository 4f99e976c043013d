package forward

import (
	"context"
	"encoding/binary"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const smallGroupBytes = 1000

// produceSmallGroups sends 400 kbit/s as 50 groups a second. Each is one frame that starts with its send time.
func produceSmallGroups(ctx context.Context, track *TrackWriter) error {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		frame := make([]byte, smallGroupBytes)
		binary.BigEndian.PutUint64(frame, uint64(time.Now().UnixNano()))
		if err := track.WriteFrame(frame); err != nil {
			return err
		}
		track.FinishGroup()
	}
	return nil
}

// measureSmallGroupLatencies returns the latencies of the frames that a link of 200 kbit/s delivers in 30 s, about 700 of 1,500.
func measureSmallGroupLatencies(t *testing.T, options v1.Options) (latencies []time.Duration) {
	runInVirtualTime(t, func(t *testing.T) {
		link := transporttest.NewLink(t, transporttest.Options{Delay: linkDelay, BitsPerSecond: 200_000})
		newPublisher(t, produceSmallGroups).serveSession(link.Listener, SessionConfig{})
		sendSubscribe(t, link.Dialer, 0, options)
		var mutex sync.Mutex
		go readGroups(link.Dialer, func(_ v1.Group, stream io.Reader) {
			if frame, err := io.ReadAll(stream); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(frame[2:])))))
			}
		})
		advanceTime(30 * time.Second)
	})
	require.Greater(t, len(latencies), 600)
	return latencies
}

func TestSmallGroupsExpireAtTheMaximumLatency(t *testing.T) {
	latencies := measureSmallGroupLatencies(t, v1.Options{Ordered: true})
	require.Equal(t, len(latencies), countAtMost(latencies, maxClientLag+time.Second))
}

func TestNewestSmallGroupGoesFirst(t *testing.T) {
	require.Greater(t, countAtMost(measureSmallGroupLatencies(t, v1.Options{}), 1500*time.Millisecond), 600)
}

func TestSlowViewerLeavesOverheadCapacityToOthers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		publisher := newPublisher(t, produceSmallGroups)
		publisher.MaxMemoryBytes = 2 << 20
		link := transporttest.NewLink(t, transporttest.Options{Delay: linkDelay, BitsPerSecond: 200_000})
		publisher.serveSession(link.Listener, SessionConfig{})
		go discardGroups(link.Dialer)
		for id := range uint64(20) {
			sendSubscribe(t, link.Dialer, id, v1.Options{Ordered: true})
		}
		advanceTime(10 * time.Second)
		require.InEpsilon(t, publisher.getOverheadLimit()/2, publisher.overheadBytes.Load(), 0.2)
	})
}
