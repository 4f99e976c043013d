//go:build linux

package faults_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestStandbyAtTheSameOriginOfThePreviousReleaseReturns(t *testing.T) {
	testsupport.RunWithEachRelease(t, true, func(t *testing.T, releasePath string) {
		origin := newRelay("origin")
		origin.executablePath = releasePath
		origin.startProcess(t)
		edge := startRelay(t, "edge", "--peer", origin.peerAddress)
		recorder := recordAnnouncements(t, dialSession(t, edge.clientAddress, nil))
		standby, newest := dialClient(t, origin.clientAddress), dialClient(t, origin.clientAddress)
		require.NoError(t, standby.Publish(nil, "live/a"))
		recorder.waitForCounts(t, eventCounts{1, 0}, setupTimeout)
		require.NoError(t, newest.Publish(nil, "live/a"))
		recorder.waitForCounts(t, eventCounts{2, 1}, setupTimeout)

		newest.Unpublish("live/a")
		time.Sleep(maxStartDelay)
		var violation error
		if counts := recorder.getCounts(); counts.startCount < 3 {
			violation = fmt.Errorf("the standby is not announced %v after the newest publisher left: %+v", maxStartDelay, counts)
		}
		require.NoError(t, violation)
	})
}
