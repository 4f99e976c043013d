package relay_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/activity"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
)

// sumAccessLog returns the sums of subscribed and of frame_bytes over all records.
func sumAccessLog(t *testing.T, path string) (subscribedBytes, frameBytes uint64) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for line := range bytes.Lines(content) {
		var record struct {
			Event      string
			Subscribed []activity.Usage
			FrameBytes uint64 `json:"frame_bytes"`
		}
		require.NoError(t, json.Unmarshal(line, &record))
		require.Contains(t, []string{"end", "names"}, record.Event)
		for _, usage := range record.Subscribed {
			subscribedBytes += usage.Bytes
		}
		frameBytes += record.FrameBytes
	}
	return subscribedBytes, frameBytes
}

func TestAccessLogLacksAtMostAMinuteAndCountsNoByteTwice(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "access.log")
		r := startRelay(t, "a", func(options *relay.Options) { options.Settings.AccessLog = path })
		publisher := r.publishNames("label", "x")
		r.observeAll().waitForActiveCount(1)
		viewer := r.subscribeVideo("x")
		var sentBytes []uint64
		for second := range 130 {
			sentBytes = append(sentBytes, r.getAudience("x").Bytes)
			if loggedBytes, _ := sumAccessLog(t, path); second >= 60 {
				require.GreaterOrEqual(t, loggedBytes, sentBytes[second-60], "second %d", second)
			}
			time.Sleep(time.Second)
		}
		publisher.Unpublish("x")
		time.Sleep(5 * time.Second)
		require.NoError(t, r.Close())
		r.CloseAccessLog()
		subscribedBytes, frameBytes := sumAccessLog(t, path)
		expected := uint64(len("label") * len(viewer.getFrames()))
		require.Equal(t, []uint64{expected, expected, expected}, []uint64{subscribedBytes, frameBytes, r.getAudience("x").Bytes})
	})
}

func TestBytesThatACrashedViewerHasNotReceivedAreNotBilled(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a")
		r.publishNames("label", "x")
		r.observeAll().waitForActiveCount(1)
		client := connectClient(t, r.GetClientAddress())
		viewer := client.subscribeTrack("x", "video")
		viewer.waitForFrames("label")
		require.NoError(t, client.socket.Close())
		time.Sleep(time.Minute)
		billedBytes, receivedBytes := r.getAudience("x").Bytes, uint64(len("label")*len(viewer.getFrames()))
		require.GreaterOrEqual(t, billedBytes, receivedBytes)
		var violation error
		if billedBytes > receivedBytes {
			violation = fmt.Errorf("%d bytes are billed, expected the %d that the viewer has received", billedBytes, receivedBytes)
		}
		testsupport.ExpectFailure(t, violation)
	})
}
