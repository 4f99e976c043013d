//go:build interop

package moqrelay

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/moqclient"
)

// The pauses end before, about at and after the expiry of the lease, and about when the table forgets the name.
func TestForeignNameRestartsOnceAtRelaysWithSeveralExternalLinks(t *testing.T) {
	pauses := map[string]time.Duration{"0.1 s": 100 * time.Millisecond, "1 s": time.Second, "3 s": 3 * time.Second, "5 s": 5 * time.Second, "13 s": 13 * time.Second}
	runCases(t, map[string][]string{"hub": {"a-O-c-a"}, "ring behind the origin": {"O-B-a-D-c-B", "O-D"}}, func(t *testing.T, paths []string) {
		runSubtests(t, pauses, func(t *testing.T, pause time.Duration) {
			m := startMesh(t, lan, paths...)
			observers, p := m.startObservers("a", "c"), m.openPublisher("O")
			observers.requireEvent(1, p.publishNames("x"), startLimit, "x")
			observers.subscribeTrack("x")()
			p.unpublishNames("x")
			time.Sleep(pause)
			observers.requireEvent(3, p.publishNames("x"), endLimit, "x")
			observers.subscribeTrack("x")()
			observers.requireNoFurtherEvent(3, quietDuration, "x")
		})
	})
}

func TestNewFirstGroupAfterAForeignRestartIsDelivered(t *testing.T) {
	t.Parallel()
	const publicationCount, groupCount = 4, 5
	m := startMesh(t, lan, "O-c")
	source, viewer := m.dialClient("O"), m.dialClient("c")
	frames := make(chan client.Frame, 2*publicationCount*groupCount)
	go func() { _ = viewer.Subscribe(t.Context(), "x", "video", func(frame client.Frame) { frames <- frame }) }()
	numberByID := map[uint64]byte{}
	for number := range byte(publicationCount) {
		require.NoError(t, source.Publish(func(ctx context.Context, track client.TrackWriter) (err error) {
			for index := byte(0); index < groupCount && err == nil; index++ {
				err = track.WriteFrame([]byte{number, index})
				track.FinishGroup()
				time.Sleep(100 * time.Millisecond)
			}
			<-ctx.Done()
			return err
		}, "x"))
		for index := range byte(groupCount) {
			select {
			case frame := <-frames:
				require.Equal(t, []byte{number, index}, frame.Payload)
				numberByID[frame.PublicationID] = number
				require.Len(t, numberByID, int(number)+1)
			case <-time.After(waitTimeout):
				require.FailNow(t, "a frame is missing", "publication %d, group %d", number, index)
			}
		}
	}
}

func TestCutBetweenExternalRelaysRepeatsNoFrame(t *testing.T) {
	t.Parallel()
	m := startMesh(t, lan, "O-P-c")
	p := publisher{moqclient.NewPublisher(), t}
	m.openSessionWithOptions("O", moqclient.Options{Publisher: p.Publisher})
	m.startObservers("c").requireEvent(1, p.publishNames("x"), startLimit, "x")
	time.AfterFunc(startLimit, func() { m.links["P-O"].isCut.Store(true) })
	time.AfterFunc(startLimit+3*time.Second, func() { m.links["P-O"].isCut.Store(false) })
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	var violation error
	seenGroups := map[uint64]bool{}
	_ = m.dialClient("c").Subscribe(ctx, "x", "video", func(frame client.Frame) {
		if seenGroups[frame.Group] && !frame.IsRepeated {
			violation = fmt.Errorf("group %d has arrived twice", frame.Group)
		}
		seenGroups[frame.Group] = true
	})
	require.NotEmpty(t, seenGroups)
	require.NoError(t, violation)
}
