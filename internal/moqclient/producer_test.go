package moqclient

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// readLog returns the events of the next log of "a", which a viewer of publisher reads locally.
func readLog(publisher *Publisher) (events []media.Event) {
	publication := media.Publication{ID: 1}
	publisher.endpoint.loop.Call(func() {
		publisher.mutex.Lock()
		defer publisher.mutex.Unlock()
		publisher.getSourceLocked("a").bindPublication(&mediaLink{origin: &origin{}}, publication)
	})
	viewer := publisher.NewViewer(media.ViewerConfig{Track: media.Track{Broadcast: "a", Name: "data"}})
	defer viewer.Close()
	viewer.SetAnnounced(publication, publication.ID, nil)
	for len(events) == 0 || events[len(events)-1].Kind != media.EventResult {
		events = append(events, <-viewer.GetBatches()...)
		viewer.RequestBatch()
	}
	return events
}

func TestNextCallOfAProducerContinuesTheGroupNumbers(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		publisher := NewPublisher()
		defer publisher.StopTimers()
		require.NoError(t, publisher.Publish(func(_ context.Context, track *TrackWriter) error {
			err := track.WriteFrame(nil)
			track.FinishGroup()
			track.FinishGroup()
			return errors.Join(err, track.WriteFrame(nil))
		}, "a"))
		var groups []uint64
		for range 2 {
			for _, event := range readLog(publisher) {
				if event.Kind == media.EventObject {
					groups = append(groups, event.Range.Start.Group)
				}
			}
			time.Sleep(time.Second)
		}
		assert.Equal(t, []uint64{0, 1, 2, 3}, groups)
		assert.False(t, publisher.HasPendingLogs())
		assert.NoError(t, publisher.GetDeliveryError())
	})
}

func TestOversizedFrameIsReportedToItsWriterAndItsViewer(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		publisher := NewPublisher()
		defer publisher.StopTimers()
		require.NoError(t, publisher.Publish(func(_ context.Context, track *TrackWriter) error {
			err := track.WriteFrame(make([]byte, MaxFrameBytes+1))
			assert.ErrorContains(t, err, "frame has 33554433 bytes, the limit is 33554432")
			return err
		}, "a"))
		events := readLog(publisher)
		assert.EqualValues(t, transport.CodeFrameTooLarge, events[len(events)-1].Code)
	})
}
