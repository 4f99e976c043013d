//go:build linux

package faults_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestTakeoverBehindThePreviousReleaseLosesNoFrameSilently(t *testing.T) {
	testsupport.RunWithEachRelease(t, true, func(t *testing.T, releasePath string) {
		origin := newRelay("origin")
		origin.executablePath = releasePath
		origin.startProcess(t)
		edge := startRelay(t, "edge", "--peer", origin.peerAddress)
		newest := dialClient(t, edge.clientAddress)
		var writtenCount, productionCount atomic.Int64
		require.NoError(t, dialClient(t, origin.clientAddress).Publish(func(_ context.Context, track client.TrackWriter) error {
			hasReturned := productionCount.Add(1) > 1
			for frameCount := 0; !hasReturned || frameCount < 10; frameCount++ {
				if err := track.WriteFrame(fmt.Append(nil, writtenCount.Load())); err != nil {
					newest.Unpublish("live/a")
					return err
				}
				track.FinishGroup()
				writtenCount.Add(1)
				time.Sleep(50 * time.Millisecond)
			}
			return nil
		}, "live/a"))

		ctx, cancel := context.WithTimeout(t.Context(), 2*setupTimeout)
		defer cancel()
		startTakeover := sync.OnceFunc(func() { assert.NoError(t, newest.Publish(newPeriodicProducer([]byte("newest")), "live/a")) })
		isReceived := map[string]bool{}
		err := dialClient(t, edge.clientAddress).Subscribe(ctx, "live/a", "data", func(frame client.Frame) {
			isReceived[string(frame.Payload)] = true
			startTakeover()
		})
		delete(isReceived, "newest")
		var violation error
		if err != nil {
			require.ErrorIs(t, err, client.ErrFramesMissing)
		} else if int64(len(isReceived)) < writtenCount.Load() {
			violation = fmt.Errorf("Subscribe returned nil after %d of %d frames", len(isReceived), writtenCount.Load())
		}
		require.NoError(t, violation)
	})
}
