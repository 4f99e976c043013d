package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A second run of a program sends the same groups as the first, and its viewer joins after group 0.
func TestSecondRunWithoutAProductionIsPassedWhole(t *testing.T) {
	const joinSequence, groupCount = 2, 10
	for name, test := range map[string]struct {
		ended                         []byte
		firstInterval, secondInterval time.Duration // Between the groups of each run.
	}{
		"takeover":                 {encodeEnded(""), 400 * time.Millisecond, 400 * time.Millisecond},
		"departure after over 8 s": {encodeEnded("", firstID), time.Second, time.Second},
		"backlog without a pause":  {encodeEnded(""), 400 * time.Millisecond, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
				frames := relay.startSubscribe("a")
				announcements := relay.acceptAnnounceStream("a")
				sendRun := func(publicationID, startSequence uint64, interval time.Duration) (sent []Frame) {
					relay.send(announcements, encodeActive("", publicationID))
					_, request := relay.acceptUnreportedSubscription(publicationID, startSequence+1)
					for sequence := startSequence; sequence < groupCount; sequence++ {
						advanceTime(interval)
						relay.sendGroup(request, sequence, "frame")
						sent = append(sent, Frame{PublicationID: publicationID, Group: sequence, Payload: []byte("frame"), MayBeRepeated: publicationID == secondID})
					}
					return sent
				}
				expected := sendRun(firstID, 0, test.firstInterval)
				relay.send(announcements, test.ended)
				expected = append(expected, sendRun(secondID, joinSequence, test.secondInterval)...)
				advanceTime(5 * time.Second)
				require.ElementsMatch(t, expected, frames.takeItems())
			})
		})
	}
}
