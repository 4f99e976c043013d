package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// Stream codes of moq-relay.
const (
	externalCancelCode  = 1
	externalExpiryCode  = 52
	externalNoRouteCode = 54
)

// resetBeforeHeader opens a stream, and resets it with code before its first byte.
func (s *scriptedSource) resetBeforeHeader(code transport.ErrorCode) {
	stream, err := s.session.OpenSendStream(s.t.Context())
	require.NoError(s.t, err)
	stream.CancelWrite(code)
	advanceTime(2 * gapTimeout)
}

// completeExternalTrack runs sendTrack between an external relay's SUBSCRIBE_OK and its FIN, and returns the result of a viewer.
func completeExternalTrack(t *testing.T, sendTrack func(*scriptedSource)) (result error) {
	runInVirtualTime(t, func(t *testing.T) {
		relay := newRelay(t)
		source := routeToScriptedSource(t, relay, externalConfig)
		source.resetBeforeHeader(externalExpiryCode) // It precedes the subscription.
		recorder := startViewer(t, relay)
		source.acceptRequest()
		sendTrack(source)
		require.NoError(t, source.stream.Close())
		advanceTime(stallTimeout)
		require.Len(t, recorder.getResults(), 1)
		result = recorder.getResults()[0]
	})
	return result
}

func TestGroupThatIsDiscardedBeforeItsHeaderIsALoss(t *testing.T) {
	for name, test := range map[string]struct{ before, after []uint64 }{
		"only group":   {},
		"first group":  {after: []uint64{1, 2}},
		"middle group": {before: []uint64{0}, after: []uint64{2}},
		"last group":   {before: []uint64{0, 1}},
	} {
		require.ErrorIs(t, completeExternalTrack(t, func(source *scriptedSource) {
			source.sendGroups(time.Second, test.before...)
			source.resetBeforeHeader(externalExpiryCode)
			source.sendGroups(time.Second, test.after...)
		}), ErrFramesMissing, name)
	}
}

func TestDiscardedGroupOfAnotherTrackIsNoLossForAContinuousTrack(t *testing.T) {
	require.NoError(t, completeExternalTrack(t, func(source *scriptedSource) {
		source.sendGroups(time.Second, 5)
		source.resetBeforeHeader(externalExpiryCode)
		source.sendGroups(linkDelay, 7, 6)
		advanceTime(time.Minute)
	}))
}

func TestIdleOrEmptyTrackOfAnExternalRelayCompletesBesideCancelledStreams(t *testing.T) {
	for _, sequences := range [][]uint64{nil, {0}, {10, 20}} {
		require.NoError(t, completeExternalTrack(t, func(source *scriptedSource) {
			source.sendGroups(time.Second, sequences...)
			advanceTime(time.Minute)
			source.resetBeforeHeader(externalCancelCode)
			source.resetBeforeHeader(externalNoRouteCode)
		}), "groups %v", sequences)
	}
}

// The relay receives the same bytes as if the track had lost its last group.
func TestDiscardedGroupOfAnotherTrackIsNoLossForAnIdleTrack(t *testing.T) {
	testsupport.ExpectFailure(t, completeExternalTrack(t, func(source *scriptedSource) {
		source.sendGroups(time.Minute, 0)
		source.resetBeforeHeader(externalExpiryCode)
	}))
}
