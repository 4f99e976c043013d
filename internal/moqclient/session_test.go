package moqclient

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestReadAnnouncementsAllocatesNothingPerMessage(t *testing.T) {
	countAllocations := func(expectedCount int) float64 {
		var encoded []byte
		for index := range expectedCount {
			encoded = v1.AppendAnnounce(encoded, true, fmt.Appendf(nil, "live/%d", index), []uint64{uint64(index), 1 << 40})
		}
		return testing.AllocsPerRun(1, func() {
			messageCount := 0
			err := readAnnouncements(bytes.NewReader(encoded), nil, func(batch []v1.Announce) {
				for _, message := range batch {
					if message.Hops[0] == uint64(messageCount) {
						messageCount++
					}
				}
			}, nil)
			require.Equal(t, io.EOF, err)
			require.Equal(t, expectedCount, messageCount)
		})
	}
	assert.InDelta(t, countAllocations(10_000), countAllocations(100_000), 10)
}

func TestSlowAnnounceStreamGetsOnlyTheLatestState(t *testing.T) {
	publisher := NewPublisher()
	require.NoError(t, publisher.Publish(nil, "replaced", "ended"))
	stream := &announcer{session: &Session{}, hasChange: make(chan struct{}, 1), announcedNumbers: map[string]uint64{}}
	publisher.announcers[stream] = struct{}{}
	for range 100 {
		publisher.Unpublish("replaced", "ended", "transient")
		require.NoError(t, publisher.Publish(nil, "replaced", "transient", "started"))
	}
	hops := []uint64{publisher.hopID}
	publisher.Unpublish("transient")

	expected := v1.AppendAnnounce(nil, false, []byte("replaced"), nil)
	expected = v1.AppendAnnounce(expected, true, []byte("replaced"), hops)
	expected = v1.AppendAnnounce(expected, false, []byte("ended"), nil)
	expected = v1.AppendAnnounce(expected, true, []byte("started"), hops)
	assert.Equal(t, expected, publisher.encodeChanges(stream))
	assert.Empty(t, publisher.encodeChanges(stream))
}

func TestNameThatIsPublishedAgainHasTheNextHopID(t *testing.T) {
	publisher := NewPublisher()
	publisher.hopID = 9
	publishNames := func() uint64 {
		require.NoError(t, publisher.Publish(nil, "x", "y"))
		return publisher.publications["y"].hopID
	}
	assert.EqualValues(t, 9, publishNames())
	assert.EqualValues(t, 9+v1.GenerationStride, publishNames())
	publisher.Unpublish("y")
	assert.EqualValues(t, 9+2*v1.GenerationStride, publishNames())
}
