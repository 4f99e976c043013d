//go:build linux

package faults_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestNameWithAStandbyMovesInAFullTable(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fallback := startRelay(t, "fallback", "--max-broadcasts", "1000")
		draining := startRelay(t, "draining", "--max-broadcasts", "1000", "--peer", fallback.peerAddress)
		recorder := recordWatch(t, dialClient(t, fallback.clientAddress), "live")
		for index := range 2 {
			require.NoError(t, dialClient(t, draining.clientAddress, fallback.clientAddress).Publish(nil, "live"))
			recorder.waitForCounts(t, eventCounts{index + 1, index}, setupTimeout)
		}
		for tenant := range 30 {
			dialConformingPublisher(t, fallback.clientAddress)(true, generateNames(fmt.Sprint("tenant", tenant), 100))
		}
		time.Sleep(maxStartDelay)
		expected := recorder.getCounts()

		draining.stopProcess(t, syscall.SIGTERM)
		time.Sleep(10 * time.Second)
		require.Equal(t, expected, recorder.getCounts())
	})
}

func TestRestartedOriginAdmitsAsManyNamesAsItsPreviousProcess(t *testing.T) {
	for name, testCase := range map[string]struct {
		otherTenantCount int
		linkDelay        time.Duration
	}{
		"beyond the share":                      {5, 0},
		"in a full table that arrives too late": {7, 100 * time.Millisecond},
	} {
		runVirtualSubtest(t, name, func(t *testing.T) {
			const nameCount = 3000
			other := startRelay(t, "other", "--max-broadcasts", "10000")
			path := startPath(t, other.peerAddress, netem.Properties{Delay: testCase.linkDelay})
			origin := startRelay(t, "origin", "--max-broadcasts", "10000", "--peer", path.address)
			recorder := recordWatch(t, dialClient(t, other.clientAddress), "live")
			require.NoError(t, dialClient(t, origin.clientAddress).Publish(nil, generateNames("live", nameCount)...))
			recorder.waitForCounts(t, eventCounts{nameCount, 0}, setupTimeout)
			time.Sleep(maxEndDelay)
			for tenant := range testCase.otherTenantCount {
				dialConformingPublisher(t, other.clientAddress)(true, generateNames(fmt.Sprint("tenant", tenant), 1000))
			}
			time.Sleep(maxStartDelay)

			origin.stopProcess(t, syscall.SIGKILL)
			origin.startProcess(t)
			time.Sleep(10 * time.Second)
			require.Equal(t, eventCounts{nameCount, 0}, recorder.getCounts())
		})
	}
}

// restartBeforeClient restarts r, and delays the return of the client on path by less than its lease.
func restartBeforeClient(t *testing.T, r *relayProcess, path *emulatedPath) {
	path.setProperties(netem.Properties{IsCut: true})
	r.stopProcess(t, syscall.SIGKILL)
	r.startProcess(t)
	time.Sleep(1500 * time.Millisecond)
	path.setProperties(netem.Properties{})
}

// Each side of the partition admits nameCount names. The other side's names leave later, so the table has room at the end.
func TestOriginThatRestartsInAnOverfilledTableKeepsItsNames(t *testing.T) {
	findMissingNames := func(restartsOrigin bool) (violation error) {
		runInVirtualTime(t, func(t *testing.T) {
			const nameCount = 90
			other := startRelay(t, "other", "--max-broadcasts", "100")
			peerPath := startPath(t, other.peerAddress, netem.Properties{})
			origin := startRelay(t, "origin", "--max-broadcasts", "100", "--peer", peerPath.address)
			clientPath, otherNames := startPath(t, origin.clientAddress, netem.Properties{}), generateNames("other", nameCount)
			require.NoError(t, dialClient(t, clientPath.address).Publish(nil, generateNames("live", nameCount)...))
			recordWatch(t, dialClient(t, other.clientAddress), "live").waitForCounts(t, eventCounts{nameCount, 0}, setupTimeout)
			peerPath.setProperties(netem.Properties{IsCut: true})
			time.Sleep(maxEndDelay)
			announceOther := dialConformingPublisher(t, other.clientAddress)
			announceOther(true, otherNames)
			recordWatch(t, dialClient(t, other.clientAddress), "other").waitForCounts(t, eventCounts{nameCount, 0}, setupTimeout)
			peerPath.setProperties(netem.Properties{})
			if time.Sleep(maxEndDelay); restartsOrigin {
				restartBeforeClient(t, origin, clientPath)
			}
			time.Sleep(maxEndDelay)

			announceOther(false, otherNames)
			recorder := recordWatch(t, dialClient(t, other.clientAddress), "live")
			time.Sleep(setupTimeout)
			if counts := recorder.getCounts(); counts.startCount-counts.endCount < nameCount {
				violation = fmt.Errorf("the counts are %+v, expected %d live names in a table that has room for them", counts, nameCount)
			}
		})
		return violation
	}
	require.NoError(t, findMissingNames(false))
	testsupport.ExpectFailure(t, findMissingNames(true))
}

// findEndsAfterARestart restarts the origin of an established tenant, and of one that returns before it and has had excessCount names refused.
func findEndsAfterARestart(t *testing.T, excessCount int) (violation error) {
	runInVirtualTime(t, func(t *testing.T) {
		const nameCount, guaranteedCount = 2000, 1000
		other := startRelay(t, "other", "--max-broadcasts", "5000")
		origin := startRelay(t, "origin", "--max-broadcasts", "5000", "--peer", other.peerAddress)
		path, recorder := startPath(t, origin.clientAddress, netem.Properties{}), recordWatch(t, dialClient(t, other.clientAddress), "live")
		require.NoError(t, dialClient(t, path.address).Publish(nil, generateNames("live", nameCount)...))
		recorder.waitForCounts(t, eventCounts{nameCount, 0}, setupTimeout)
		time.Sleep(maxEndDelay)
		require.NoError(t, dialClient(t, origin.clientAddress).Publish(nil, generateNames("tenant", guaranteedCount+excessCount)...))
		time.Sleep(maxEndDelay)
		recordWatch(t, dialClient(t, other.clientAddress), "tenant").waitForCounts(t, eventCounts{guaranteedCount, 0}, setupTimeout)

		restartBeforeClient(t, origin, path)
		time.Sleep(2 * maxEndDelay)
		if violation = recorder.checkNoEnd(); violation != nil {
			origin.WaitForLog(t, "its share of the routing table")
		}
	})
	return violation
}

// The live set of the previous process does not name credentials, so the tenant that returns first takes the room.
func TestRefusedNamesDisplaceNoEstablishedOnesAtARestartedOrigin(t *testing.T) {
	testsupport.ExpectFailure(t, findEndsAfterARestart(t, 1000))
}

// In about half of the runs, the live set of the previous process arrives without a stamp.
func TestRestartedOriginAdmitsThePreviousNamesOfATenantThatReturnsLate(t *testing.T) {
	for range 10 {
		require.NoError(t, findEndsAfterARestart(t, 0))
	}
}
