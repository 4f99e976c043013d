package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestContentIdentifiesRepeatedFramesWithoutAProduction(t *testing.T) {
	type group struct {
		sequence uint64
		payloads []string
	}
	takeover, departure := encodeEnded(""), encodeEnded("", firstID)
	const longPause = recentGroupDuration + time.Second
	for name, test := range map[string]struct {
		pause         time.Duration // Between group 0 and the groups 6 and 7 of the first publication.
		ended         []byte
		nextID        uint64
		groups        []group
		expectedFlags []bool
	}{
		"move":                       {0, takeover, secondID, []group{{7, []string{"a", "b", "c"}}, {6, []string{"a"}}}, []bool{true, true, false, true}},
		"drain of the first release": {longPause, departure, secondID, []group{{7, []string{"a", "b", "c"}}}, []bool{true, true, false}},
		"different frame":            {0, takeover, secondID, []group{{6, []string{"x"}}, {7, []string{"a"}}}, []bool{false, false}},
		"takeover by a second run":   {0, takeover, secondID, []group{{0, []string{"a"}}, {6, []string{"a"}}}, []bool{false, false}},
		"overtaking in a second run": {0, departure, secondID, []group{{6, []string{"a"}}, {0, []string{"a"}}}, []bool{false, false}},
		"start at an older group":    {longPause, takeover, secondID, []group{{5, []string{"a"}}, {6, []string{"a"}}}, []bool{false, false}},
		"standby":                    {longPause, takeover, firstID - 1, []group{{7, []string{"a"}}}, []bool{false}},
	} {
		runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
			frames := relay.startSubscribe("a")
			announcements := relay.acceptAnnounceStream("a")
			relay.send(announcements, encodeActive("", firstID))
			_, request := relay.acceptUnreportedSubscription(firstID, 1)
			relay.sendGroup(request, 0, "a")
			advanceTime(test.pause)
			relay.sendGroup(request, 6, "a")
			relay.sendGroup(request, 7, "a", "b")
			relay.send(announcements, test.ended, encodeActive("", test.nextID))
			_, request = relay.acceptUnreportedSubscription(test.nextID, 1)
			require.Len(t, frames.takeItems(), 4)
			for _, next := range test.groups {
				relay.sendGroup(request, next.sequence, next.payloads...)
			}
			advanceTime(5 * time.Second)
			var repeatFlags []bool
			for _, frame := range frames.takeItems() {
				repeatFlags = append(repeatFlags, frame.IsRepeated)
			}
			require.Equal(t, test.expectedFlags, repeatFlags, name)
		})
	}
}
