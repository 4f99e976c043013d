package lite

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestFetchFromATrackWithoutGroupsIsAnswered(t *testing.T) {
	r := newTestRelay(v1.Lite06, v1.Lite06)
	answer := r.newStream()
	r.viewer.HandleFetch(answer, v1.Fetch{TrackRequest: testTrack})
	r.advanceTime(0)
	r.findRequest(v1.StreamTrack).addInput(v1.Lite06.AppendTrackInfo(nil, testInfo), io.EOF)
	r.advanceTime(2*reviewInterval + gapTimeout)
	require.Equal(t, fmt.Sprint(transport.CodeNotFound), answer.outputEnd)
}

func TestFrameThatHasLostItsTimestampGetsTheRelaysTime(t *testing.T) {
	r := newTestRelay(v1.Lite06, v1.Lite06)
	var encoder frameEncoder
	var timestamp int64
	encoder.switchLog(r.viewer, feedKey{}, media.TrackProperties{Timescale: 10})
	encoder.encodePrefix(r.viewer, &media.Object{Timestamp: 7, HasTimestamp: true}, &timestamp)
	encoder.encodePrefix(r.viewer, &media.Object{Extensions: []byte{0, 1, 0}}, &timestamp)
	require.EqualValues(t, 7, timestamp, "a MoQT object without a timestamp repeats the previous one")
	encoder.encodePrefix(r.viewer, &media.Object{}, &timestamp)
	require.EqualValues(t, 10*r.now.Seconds(), timestamp)
}
