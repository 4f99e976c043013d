package forward

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Behind a relay that states no production, a viewer takes unused sequences for lost groups.
func TestNextProductionOfAnInterruptedTrackSkipsNoSequence(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		groupCounts := make(chan int, 1)
		publisher := newPublisher(t, func(ctx context.Context, track *TrackWriter) (err error) {
			for range <-groupCounts {
				err = track.WriteFrame([]byte("frame"))
				track.FinishGroup()
			}
			<-ctx.Done()
			return err
		})
		var sequences []uint64
		for _, groupCount := range []int{2, 1, 0, 2} {
			groupCounts <- groupCount
			recorder := publisher.startRecorder()
			advanceTime(time.Second)
			recorder.Close()
			for _, frame := range recorder.getFrames() {
				sequences = append(sequences, frame.Group)
			}
			publisher.nextSequence.Add(10) // Another track has used these.
		}
		require.Equal(t, []uint64{0, 1, 2, 3, 4}, sequences)
	})
}
