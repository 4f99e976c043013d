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

// runLateFailback ends a takeover once the replaced producer has been stopped. It returns how many of its frames the viewer lacks, and the error of Subscribe.
func runLateFailback(t *testing.T, releasePath string) (missingCount int64, err error) {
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
	err = dialClient(t, edge.clientAddress).Subscribe(ctx, "live/a", "data", func(frame client.Frame) {
		isReceived[string(frame.Payload)] = true
		startTakeover()
	})
	delete(isReceived, "newest")
	return writtenCount.Load() - int64(len(isReceived)), err
}

func TestTakeoverBehindThePreviousReleaseLosesNoFrameSilently(t *testing.T) {
	testsupport.RunWithEachRelease(t, true, func(t *testing.T, releasePath string) {
		if missingCount, err := runLateFailback(t, releasePath); err != nil {
			require.ErrorIs(t, err, client.ErrFramesMissing)
		} else {
			require.LessOrEqual(t, missingCount, int64(0), "Subscribe returned nil")
		}
	})
}

// Version 0.3 serves only the running production, so the frames between the takeover and the stop of the previous one are lost.
func TestLateFailbackBehindThePreviousReleaseLosesNoFrame(t *testing.T) {
	releasePath := testsupport.BuildRelease(t)
	t.Parallel()
	var violation error
	if missingCount, err := runLateFailback(t, releasePath); missingCount > 0 {
		require.ErrorIs(t, err, client.ErrFramesMissing)
		violation = fmt.Errorf("the viewer lacks %d frames that the publisher still had", missingCount)
	}
	testsupport.ExpectIntermittentFailure(t, violation)
}
