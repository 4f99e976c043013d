package forward

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// sendBackloggedGroups begins ten groups a second for 7 s before it completes any. It returns an error if the relay refuses one.
func sendBackloggedGroups(t *testing.T, config SessionConfig) (violation error) {
	const groupCount = 70
	runInVirtualTime(t, func(t *testing.T) {
		relay := newRelay(t)
		local, remote := relay.connectScriptedClient(config, transporttest.Options{})
		relay.setRoute(Route{State: RouteActive, PublicationID: firstPublication, Upstream: local})
		recorder := startViewer(t, relay)
		source := &scriptedSource{t: t, session: remote}
		source.acceptRequest()
		var groups []transport.SendStream
		for sequence := range uint64(groupCount) {
			group, err := remote.OpenSendStream(t.Context())
			require.NoError(t, err)
			_, err = group.Write(append(v1.AppendGroup([]byte{v1.StreamGroup}, v1.Group{SubscribeID: source.request.ID, Sequence: sequence}), "\x05fr"...))
			require.NoError(t, err)
			groups = append(groups, group)
			advanceTime(100 * time.Millisecond)
		}
		for sequence, group := range groups {
			if _, err := group.Write([]byte("ame")); err != nil {
				violation = fmt.Errorf("group %d was refused: %w", sequence, err)
			}
		}
		recorder.Close()
	})
	return violation
}

func TestBackloggedGroupsOfAPublisherAreNotRefused(t *testing.T) {
	require.NoError(t, sendBackloggedGroups(t, SessionConfig{}))
	testsupport.ExpectFailure(t, sendBackloggedGroups(t, SessionConfig{MayIgnorePriorities: true}))
}
