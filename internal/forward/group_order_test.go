package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// applyUpdates reads SUBSCRIBE_UPDATEs into s.request for one second.
func (s *scriptedSource) applyUpdates() (updateCount int) {
	require.NoError(s.t, s.stream.SetReadDeadline(time.Now().Add(time.Second)))
	for ; ; updateCount++ {
		options, err := v1.ReadMessage(s.stream, v1.ParseSubscribeUpdate)
		if err != nil {
			return updateCount
		}
		s.request.Options = options
	}
}

func TestEarlierReleaseIsAskedForOrderedDeliveryOnlyOfSingleFrameGroups(t *testing.T) {
	for name, config := range map[string]SessionConfig{"peer": {IsRelay: true, IsPeer: true}, "publisher": {}} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				relay := newRelay(t)
				source := routeToScriptedSource(t, relay, config)
				defer startViewer(t, relay).Close()
				source.stream, source.request = acceptSubscribe(t, source.session)
				writeBytes(t, source.stream, v1.AppendSubscribeOK(nil, v1.Options{EndGroup: getPublicationTag(firstPublication)}))
				source.sendGroups(frameInterval, 0, 1)
				source.applyUpdates()
				expected := source.request.Options
				require.True(t, expected.Ordered)

				for _, sequence := range []uint64{2, 3} {
					sendGroup(t, source.session, v1.Group{SubscribeID: source.request.ID, Sequence: sequence}, "\x05first\x06second")
				}
				require.Equal(t, 1, source.applyUpdates())
				expected.Ordered = false
				require.Equal(t, expected, source.request.Options)
			})
		})
	}
}
