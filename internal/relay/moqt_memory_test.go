package relay_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// sparseGroupBytes is the least memory of the ID ranges of one group of publishSparseGroups.
const sparseGroupBytes = media.MaxRanges * media.RangeBytes

// publishSparseGroups publishes a track of "sparse" whose groups have media.MaxRanges empty objects with even IDs.
func (p *moqtPeer) publishSparseGroups(trackAlias, groupCount uint64) moqtRequest {
	message := makeMoQTRequest(moqt.TypePublish, "sparse", fmt.Sprint(trackAlias))
	message.TrackAlias = trackAlias
	request := p.openRequest(message)
	request.expectMessage(moqt.TypeRequestOK)
	for group := range groupCount {
		header := moqt.Subgroup{TrackAlias: trackAlias, Group: group, IsGroupEnd: true}
		output := header.AppendHeader(nil)
		for index := range uint64(media.MaxRanges) {
			output = header.AppendObjectPrefix(output, &moqt.Object{Location: moqt.Location{Group: group, Object: 2 * index}})
		}
		stream, err := p.OpenUniStreamSync(p.Context())
		require.NoError(p.t, err)
		_, err = stream.Write(output)
		require.NoError(p.t, errors.Join(err, stream.Close()))
	}
	return request
}

func TestMoQTObjectIDRangesCountAsMediaMemoryUntilTheirTrackEnds(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const groupCount = 32
		r := startRelay(t, "a")
		request := r.connectMoQT(t, moqt.Draft22).publishSparseGroups(0, groupCount)
		time.Sleep(2 * media.Retention) // The cache keeps only the newest group.
		require.Greater(t, r.getStatus().Counts.MediaMemoryBytes, int64(groupCount*sparseGroupBytes))
		request.Cancel()
		time.Sleep(2 * media.Retention)
		require.Zero(t, r.getStatus().Counts.MediaMemoryBytes)
	})
}

func TestMoQTPublisherWithSparseObjectIDsKeepsItsSessionWithinTheHeldLimit(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const trackCount, groupCount, heldLimitBytes = 7, 256, media.MaxObjectBytes * 3 / 2
		require.Greater(t, trackCount*groupCount*sparseGroupBytes, heldLimitBytes)
		r := startRelay(t, "a", withSmallCache)
		publisher := r.connectMoQT(t, moqt.Draft22)
		for trackAlias := range uint64(trackCount) {
			publisher.publishSparseGroups(trackAlias, groupCount)
			waitUntilEqual(t, (trackAlias+1)*groupCount*media.MaxRanges, func() uint64 { return r.getStatus().Counters.Frames })
		}
		require.Less(t, r.getStatus().Counts.MediaMemoryBytes, int64(heldLimitBytes))
		require.NoError(t, publisher.Context().Err())
	})
}

func TestMoQTPublishIsRefusedWithoutMemoryForItsTrack(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const retainedTrackBytes = 3 << 10
		publisher := startRelay(t, "a", withLimits(func(limits *config.Limits) { limits.MaxCacheMiB = 1 })).connectMoQT(t, moqt.Draft22)
		for trackAlias := range uint64((1<<20)/8*7/retainedTrackBytes + 1) {
			publisher.publishSparseGroups(trackAlias, 0)
			time.Sleep(time.Millisecond)
		}
		publisher.openRequest(makeMoQTRequest(moqt.TypePublish, "x", "video")).expectEnd(moqt.TypeRequestError, moqt.ErrorExcessiveLoad)
	})
}

func TestMoQTPublisherKeepsItsSessionWithLargeIncompleteObjects(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const trackCount = 4
		r := startRelay(t, "a", withSmallCache)
		publisher, object := r.connectMoQT(t, moqt.Draft22), moqt.Object{Payload: make([]byte, media.MaxObjectBytes)}
		for trackAlias := range uint64(trackCount) {
			publisher.publishSparseGroups(trackAlias, 0)
		}
		var writers sync.WaitGroup
		for trackAlias := range uint64(trackCount) {
			header := moqt.Subgroup{TrackAlias: trackAlias}
			stream, err := publisher.OpenUniStreamSync(publisher.Context())
			require.NoError(t, err)
			data := append(header.AppendObjectPrefix(header.AppendHeader(nil), &object), object.Payload[:media.MaxObjectBytes/2]...)
			writers.Go(func() { _, _ = stream.Write(data) }) // The relay may stop the stream.
		}
		writers.Wait()
		time.Sleep(time.Second)
		require.NoError(t, context.Cause(publisher.Context()))
		require.LessOrEqual(t, r.getStatus().Counts.MediaMemoryBytes, int64(media.MaxObjectBytes*3/2))
		publisher.publishSparseGroups(trackCount, 1)
		waitUntilEqual(t, media.MaxRanges, func() uint64 { return r.getStatus().Counters.Frames })
	})
}
