//go:build linux

package faults_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// 2,500 names with this prefix take 10 s on slowDownlink.
var (
	longPrefix   = strings.Repeat("x", 220)
	slowDownlink = netem.Properties{Delay: 10 * time.Millisecond, MbitPerSecond: 0.5}
)

func hasEnd(recorder *eventRecorder, name string) bool {
	return slices.ContainsFunc(recorder.listEvents(), func(event recordedEvent) bool { return event.Name == name && !event.IsActive })
}

// interruptRepeatedly cuts the packets from the relay for 0.4 s in each 1.3 s, which pauses a stream as a retransmission does on a long path.
func interruptRepeatedly(path *emulatedPath, properties netem.Properties, duration time.Duration) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(900 * time.Millisecond) {
		path.setDirection(fromRelay, netem.Properties{IsCut: true})
		time.Sleep(400 * time.Millisecond)
		path.setDirection(fromRelay, properties)
	}
}

// moveBacklog has a Watch at edge that needs 5 s for the names of a publisher at first.
// A plain publisher stays at first, so edge has a name of that origin for a whole lease after its loss.
type moveBacklog struct {
	first, next, edge          *relayProcess
	watcherPath, publisherPath *emulatedPath // The latter leads to the publisher's next relay.
	recorder                   *eventRecorder
}

const backlogNameCount = 4000

var backlogDownlink = netem.Properties{Delay: 10 * time.Millisecond, MbitPerSecond: 1.5}

func startMoveBacklog(t *testing.T) *moveBacklog {
	edge := startRelay(t, "edge")
	next := startRelay(t, "next", "--peer", edge.peerAddress)
	b := &moveBacklog{
		edge: edge, next: next, first: startRelay(t, "first", "--peer", edge.peerAddress, "--peer", next.peerAddress),
		watcherPath: startPath(t, edge.clientAddress, backlogDownlink), publisherPath: startPath(t, next.clientAddress, netem.Properties{}),
	}
	require.NoError(t, dialClient(t, b.first.clientAddress, b.publisherPath.address).Publish(nil, generateNames(longPrefix, backlogNameCount)...))
	plain := moqclient.NewPublisher()
	require.NoError(t, plain.Publish(nil, "plain"))
	dialSession(t, b.first.clientAddress, plain)
	b.recorder = recordWatch(t, dialClient(t, b.watcherPath.address), "")
	b.recorder.waitForCounts(t, eventCounts{startCount: backlogNameCount + 1}, time.Minute)
	return b
}

func TestMoveOfAPublisherRestartsNoNameInASlowWatch(t *testing.T) {
	for signal, interruptionDelay := range map[syscall.Signal]time.Duration{syscall.SIGTERM: 0, syscall.SIGKILL: 4500 * time.Millisecond} {
		runVirtualSubtest(t, signal.String(), func(t *testing.T) {
			b := startMoveBacklog(t)
			require.NoError(t, b.first.Signal(signal))
			time.Sleep(interruptionDelay)
			interruptRepeatedly(b.watcherPath, backlogDownlink, 20*time.Second)
			require.Equal(t, eventCounts{startCount: backlogNameCount + 1, endCount: 1}, b.recorder.getCounts())
		})
	}
}

func TestLeaseOfMovedNamesCoversNoPublisherThatHasStayed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		b := startMoveBacklog(t)
		require.NoError(t, b.first.Signal(syscall.SIGKILL))
		time.Sleep(4200 * time.Millisecond)
		b.watcherPath.setProperties(netem.Properties{IsCut: true})
		time.Sleep(800 * time.Millisecond)
		require.True(t, hasEnd(b.recorder, "plain"))
	})
}

func TestLeaseOfMovedNamesEndsWithTheirPublisher(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		b := startMoveBacklog(t)
		require.NoError(t, dialClient(t, b.next.clientAddress).Publish(nil, "other"))
		require.NoError(t, b.first.Signal(syscall.SIGTERM))
		time.Sleep(time.Second)
		b.publisherPath.setProperties(netem.Properties{IsCut: true})
		require.NoError(t, b.first.Signal(syscall.SIGKILL))
		time.Sleep(3500 * time.Millisecond)
		require.NoError(t, b.edge.Signal(syscall.SIGKILL))
		time.Sleep(1500 * time.Millisecond)
		require.GreaterOrEqual(t, b.recorder.getCounts().endCount, backlogNameCount+1)
	})
}

// The delays decide whether the publisher or the Watch moves first.
func TestSlowWatchThatMovesWithItsPublisherRestartsNoName(t *testing.T) {
	for _, delay := range []time.Duration{0, 100 * time.Millisecond, 300 * time.Millisecond} {
		for _, isPublisherDelayed := range []bool{false, true} {
			runVirtualSubtest(t, fmt.Sprint(delay, isPublisherDelayed), func(t *testing.T) {
				next := startRelay(t, "next")
				first := startRelay(t, "first", "--peer", next.peerAddress)
				publisherPath, watcherPath := netem.Properties{}, slowDownlink
				if isPublisherDelayed {
					publisherPath.Delay += delay
				} else {
					watcherPath.Delay += delay
				}
				names := generateNames(longPrefix, 2500)
				publisher := dialClient(t, first.clientAddress, startPath(t, next.clientAddress, publisherPath).address)
				require.NoError(t, publisher.Publish(nil, names...))
				recorder := recordWatch(t, dialClient(t, first.clientAddress, startPath(t, next.clientAddress, watcherPath).address), "")
				recorder.waitForCounts(t, eventCounts{startCount: len(names)}, setupTimeout)

				first.stopProcess(t, syscall.SIGTERM)
				publisher.Unpublish(names[0])
				time.Sleep(3 * time.Second) // The next relay has all names by now.
				publisher.Unpublish(names[len(names)-1])
				time.Sleep(maxEndDelay)
				expected := eventCounts{startCount: len(names), endCount: 2}
				require.Equal(t, expected, recorder.getCounts())
				time.Sleep(20 * time.Second)
				require.Equal(t, expected, recorder.getCounts())
			})
		}
	}
}

const roomCount, roomNameCount = 25, 100

func publishRooms(t *testing.T, origin *relayProcess) {
	publisher := dialClient(t, origin.clientAddress)
	for index := range roomCount {
		require.NoError(t, publisher.Publish(nil, generateNames(fmt.Sprint(index, "/", longPrefix), roomNameCount)...))
	}
}

func watchRooms(t *testing.T, watcher *client.Client) (recorders []*eventRecorder) {
	for index := range roomCount {
		recorders = append(recorders, recordWatch(t, watcher, fmt.Sprint(index)))
	}
	return recorders
}

func requireUninterruptedRooms(t *testing.T, recorders []*eventRecorder) {
	time.Sleep(20 * time.Second)
	for _, recorder := range recorders {
		require.Equal(t, eventCounts{startCount: roomNameCount}, recorder.getCounts())
	}
}

func TestDrainRestartsNoNameOfManySmallWatches(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		next := startRelay(t, "next")
		first := startRelay(t, "first", "--peer", next.peerAddress)
		publishRooms(t, next)
		recorders := watchRooms(t, dialClient(t, first.clientAddress, startPath(t, next.clientAddress, slowDownlink).address))
		requireUninterruptedRooms(t, recorders)
		first.stopProcess(t, syscall.SIGTERM)
		requireUninterruptedRooms(t, recorders)
	})
}

// Each stream gets a packet every 0.5 s, and its first lease is renewed only after its table.
func TestManySlowWatchesLoadTheirTablesWithoutAnEnd(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		origin := startRelay(t, "origin")
		publishRooms(t, origin)
		time.Sleep(time.Second)
		requireUninterruptedRooms(t, watchRooms(t, dialClient(t, startPath(t, origin.clientAddress, slowDownlink).address)))
	})
}

// The leases of the silent publisher's names take 6 s on the path. The longer outage ages them enough to be listed.
// Before the shorter one the path is fast, so that its congestion window would take the whole list at once.
func TestOutageOfALargePublisherDelaysNoOtherEventInWatch(t *testing.T) {
	for outageDuration, initialProperties := range map[time.Duration]netem.Properties{1900 * time.Millisecond: {}, 3400 * time.Millisecond: slowDownlink} {
		runVirtualSubtest(t, outageDuration.String(), func(t *testing.T) {
			origin := startRelay(t, "origin")
			names, large := generateNames("large", 20_000), moqclient.NewPublisher()
			require.NoError(t, large.Publish(nil, names...))
			access, path := startPath(t, origin.clientAddress, netem.Properties{}), startPath(t, origin.clientAddress, initialProperties)
			largeSession := dialSession(t, access.address, large)
			other := dialClient(t, origin.clientAddress)
			require.NoError(t, other.Publish(nil, "ends", "stays"))
			recorder := recordWatch(t, dialClient(t, path.address), "")
			recorder.waitForCounts(t, eventCounts{startCount: len(names) + 2}, time.Minute)

			path.setProperties(slowDownlink)
			access.setProperties(netem.Properties{IsCut: true})
			time.Sleep(outageDuration)
			access.setProperties(netem.Properties{})
			recordAnnouncements(t, largeSession) // Its request is the first input after the outage.
			other.Unpublish("ends")
			require.NoError(t, other.Publish(nil, "starts"))
			expected := eventCounts{startCount: len(names) + 3, endCount: 1}
			recorder.waitForCounts(t, expected, 2*time.Second)
			time.Sleep(10 * time.Second)
			require.Equal(t, expected, recorder.getCounts())
		})
	}
}

// countEndsBehindBacklog returns the ends of remainingCount live names while the ends of 7,500 others take 10 s on a path with short cuts.
func countEndsBehindBacklog(t *testing.T, sharesOrigin bool, remainingCount int) int {
	edge := startRelay(t, "edge")
	origin := edge
	if !sharesOrigin {
		origin = startRelay(t, "origin", "--peer", edge.peerAddress)
	}
	names, large := generateNames(longPrefix, 7500), dialClient(t, origin.clientAddress)
	require.NoError(t, large.Publish(nil, names...))
	require.NoError(t, dialClient(t, edge.clientAddress).Publish(nil, generateNames("stays", remainingCount)...))
	path := startPath(t, edge.clientAddress, backlogDownlink)
	recorder := recordWatch(t, dialClient(t, path.address), "")
	recorder.waitForCounts(t, eventCounts{startCount: len(names) + remainingCount}, time.Minute)

	large.Unpublish(names...)
	time.Sleep(maxEndDelay)
	interruptRepeatedly(path, backlogDownlink, 20*time.Second)
	counts := recorder.getCounts()
	require.Equal(t, remainingCount, counts.startCount-counts.endCount)
	return counts.endCount - len(names)
}

func TestBacklogOfEndsRestartsNoNameOfAnotherOrigin(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) { require.Zero(t, countEndsBehindBacklog(t, false, 1)) })
}

func TestBacklogOfEndsRestartsNoNameOfTheirOrigin(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) { require.Zero(t, countEndsBehindBacklog(t, true, 1000)) })
}

func TestBacklogOfEndsRestartsNoNameOfTheirLargeOrigin(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var violation error
		if endCount := countEndsBehindBacklog(t, true, 2000); endCount > 0 {
			violation = fmt.Errorf("live names have ended %d times", endCount)
		}
		testsupport.ExpectFailure(t, violation)
	})
}

// Each report has room for the remaining names of one origin, so most have an old lease of their own when the backlog ends.
// With this endedCount the last output is short, so the input then pauses and the client applies its leases.
func TestBacklogOfEndsLeavesNoObsoleteLease(t *testing.T) {
	const originCount, remainingCount, endedCount = 6, 1024, 1570
	runInVirtualTime(t, func(t *testing.T) {
		edge := startRelay(t, "edge")
		var endNames []func()
		for index := range originCount {
			publisher := dialClient(t, startRelay(t, fmt.Sprint("origin", index), "--peer", edge.peerAddress).clientAddress)
			names := generateNames(fmt.Sprint(index, longPrefix), endedCount)
			require.NoError(t, publisher.Publish(nil, append(generateNames(fmt.Sprint("stays", index), remainingCount), names...)...))
			endNames = append(endNames, func() { publisher.Unpublish(names...) })
		}
		recorder := recordWatch(t, dialClient(t, startPath(t, edge.clientAddress, backlogDownlink).address), "")
		expected := eventCounts{startCount: originCount * (remainingCount + endedCount)}
		recorder.waitForCounts(t, expected, time.Minute)
		for _, unpublish := range endNames {
			unpublish()
		}
		time.Sleep(30 * time.Second)
		expected.endCount = originCount * endedCount
		require.Equal(t, expected, recorder.getCounts())
	})
}

// A session has too few announce streams for a stream of IDs beside each of these, so the draining relay must wait for their names.
func TestDrainRestartsNoNameOfHundredsOfWatches(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		next := startRelay(t, "next")
		first := startRelay(t, "first", "--peer", next.peerAddress)
		publisher := dialClient(t, next.clientAddress)
		watcher := dialClient(t, first.clientAddress, startPath(t, next.clientAddress, slowDownlink).address)
		var recorders []*eventRecorder
		for index := range 350 {
			require.NoError(t, publisher.Publish(nil, generateNames(fmt.Sprint(index, "/", longPrefix), 8)...))
			recorders = append(recorders, recordWatch(t, watcher, fmt.Sprint(index)))
		}
		time.Sleep(maxStartDelay)
		first.stopProcess(t, syscall.SIGTERM)
		time.Sleep(maxEndDelay)
		endCount := 0
		for _, recorder := range recorders {
			endCount += recorder.getCounts().endCount
		}
		require.Zero(t, endCount)
	})
}
