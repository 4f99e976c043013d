package litedriver

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestSubscriberThatNeverReadsDelaysNobody(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const groupCount, groupFrameCount, frameBytes, frameInterval = 20, 10, 20_000, 100 * time.Millisecond
		n := newTestNode(t)
		w := n.startLog(nil)
		blocked := &scriptedViewer{t: t, link: transporttest.NewLink(t, transporttest.Options{Delay: 2 * linkDelay, MaxGroupStreams: 6})}
		n.attachSession(blocked.link.Listener, configureRemote(lite.RemoteClient), false)
		blocked.sendSubscribe(v1.Options{})
		reader := n.subscribeAs(lite.RemoteClient, v1.Options{})
		for range groupCount {
			for range groupFrameCount {
				n.loop.Call(func() { assert.NoError(t, w.writer.AppendObject(&media.Object{Payload: make([]byte, frameBytes)})) })
				advanceTime(frameInterval)
			}
			n.loop.Call(w.writer.FinishGroup)
		}
		n.loop.Call(func() {
			assert.Less(t, n.node.GetStatistics().CachedBytes, frameBytes*int((media.Retention+2500*time.Millisecond)/frameInterval))
		})
		advanceTime(3 * time.Second)
		expected := map[uint64]string{}
		for sequence := range uint64(groupCount) {
			expected[sequence] = strings.Repeat(string(v1.AppendVarint(nil, frameBytes))+string(make([]byte, frameBytes)), groupFrameCount)
		}
		reader.requireGroups(expected)

		// Once it reads, it skips from its first groups to recent ones.
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for sequence := uint64(0); sequence < groupCount-1; {
			stream, err := blocked.link.Dialer.AcceptReceiveStream(ctx)
			require.NoError(t, err)
			_, _ = v1.ReadVarint(stream) // A reset also fails the next read.
			if header, err := v1.ReadMessage(stream, v1.ParseGroup); err == nil {
				sequence = header.Sequence
				require.NotEqualValues(t, 10, sequence)
				_, _ = io.Copy(io.Discard, stream)
			}
		}
	})
}
