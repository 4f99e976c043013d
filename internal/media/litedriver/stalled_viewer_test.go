package litedriver

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// @moq/net discards the groups that its application has not read when FIN arrives.
func TestStalledViewerHasTimeToReadTheLastGroupsBeforeFIN(t *testing.T) {
	for stallDuration := time.Duration(0); stallDuration <= 2*time.Second; stallDuration += 250 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			writer := newTestNode(t).startLog(nil)
			viewer := writer.subscribeAs(lite.RemoteClient, v1.Options{})
			advanceTime(time.Second)
			viewer.link.Cut()
			time.AfterFunc(stallDuration, viewer.link.Heal)
			writer.writeGroups(1, 1)
			writer.endLog(media.EndCompleted)
			for hasGroup := false; !hasGroup; advanceTime(linkDelay) {
				viewer.mutex.Lock()
				hasGroup = len(viewer.groups) > 0
				viewer.mutex.Unlock()
			}
			arrivalTime := time.Now()
			_, err := io.ReadAll(viewer)
			require.NoError(t, err)
			require.GreaterOrEqual(t, time.Since(arrivalTime), 500*time.Millisecond, "stall of %v", stallDuration)
		})
	}
}
