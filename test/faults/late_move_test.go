//go:build linux

package faults_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// The claims of the moves need about 10 s on the link from the next origin.
func TestMovesWhoseClaimsOutlastTheLeaseEndNothing(t *testing.T) {
	for name, signal := range map[string]syscall.Signal{"crash": syscall.SIGKILL, "drain": syscall.SIGTERM} {
		runVirtualSubtest(t, name, func(t *testing.T) {
			edge, names := startRelay(t, "edge"), generateNames("live", 2500)
			for index := range names {
				names[index] += strings.Repeat("x", 500) // A link would compress a common prefix.
			}
			origin := startRelay(t, "origin", "--peer", edge.peerAddress)
			next := startRelay(t, "next", "--peer", startPath(t, edge.peerAddress, netem.Properties{Delay: 10 * time.Millisecond, MbitPerSecond: 1}).address)
			edge.waitForLinks(t, 2)
			publisher := dialClient(t, origin.clientAddress, next.clientAddress)
			require.NoError(t, publisher.Publish(nil, names...))
			recorders := []*eventRecorder{recordWatch(t, dialClient(t, edge.clientAddress), ""), recordAnnouncements(t, dialSession(t, edge.clientAddress, nil))}
			var idleRecorders []*eventRecorder // A Watch applies its own lease only while its stream is idle.
			for index := 0; index < len(names); index += 250 {
				idleRecorders = append(idleRecorders, recordWatch(t, dialClient(t, edge.clientAddress), names[index]))
			}
			recordAnnouncements(t, dialSession(t, next.clientAddress, nil)).waitForCounts(t, eventCounts{startCount: len(names)}, setupTimeout)

			origin.stopProcess(t, signal)
			time.Sleep(30 * time.Second)
			for _, recorder := range recorders {
				require.Equal(t, eventCounts{startCount: len(names)}, recorder.getCounts())
			}
			for _, recorder := range idleRecorders {
				require.Equal(t, eventCounts{startCount: 1}, recorder.getCounts())
			}
			publisher.Unpublish(names...)
			for _, recorder := range recorders {
				recorder.waitForCounts(t, eventCounts{len(names), len(names)}, maxEndDelay)
			}
		})
	}
}

// failOverTable crashes the relay of an idle publisher after idleDuration. Its uplink to the next relay carries 120 names a second.
func failOverTable(t *testing.T, nameCount int, idleDuration time.Duration) *eventRecorder {
	next, names := startRelay(t, "next"), generateNames(strings.Repeat("x", 500), nameCount)
	origin := startRelay(t, "origin", "--peer", next.peerAddress)
	publisher := dialClient(t, origin.clientAddress, startPath(t, next.clientAddress, netem.Properties{Delay: time.Millisecond, MbitPerSecond: 0.5}).address)
	require.NoError(t, publisher.Publish(nil, names...))
	recorder := recordAnnouncements(t, dialSession(t, next.clientAddress, nil))
	recorder.waitForCounts(t, eventCounts{startCount: nameCount}, setupTimeout)

	time.Sleep(idleDuration)
	origin.stopProcess(t, syscall.SIGKILL)
	time.Sleep(2 * maxEndDelay)
	return recorder
}

func TestIdlePublisherLeavesACrashedRelayInTimeForALongTable(t *testing.T) {
	const nameCount = 185
	for phase := time.Duration(0); phase < 500*time.Millisecond; phase += 100 * time.Millisecond {
		runVirtualSubtest(t, phase.String(), func(t *testing.T) {
			require.Equal(t, eventCounts{startCount: nameCount}, failOverTable(t, nameCount, 2*time.Second+phase).getCounts())
		})
	}
}

// The uplink stands for the time that the next relay needs for a large table or a herd.
func TestFailoverWhoseNamesOutlastTheLeaseEndsNothing(t *testing.T) {
	var violation error
	runInVirtualTime(t, func(t *testing.T) { violation = failOverTable(t, 400, 2*time.Second).checkNoEnd() })
	testsupport.ExpectFailure(t, violation)
}
