//go:build linux

package faults_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestBroadcastsReturnAfterASecondProcessHasEndedThem(t *testing.T) {
	testsupport.RunWithEachRelease(t, true, func(t *testing.T, releasePath string) {
		for _, role := range []string{"survivor", "neighbor"} {
			t.Run("the "+role+" runs the release", func(t *testing.T) {
				t.Parallel()
				startRole := func(name string, arguments ...string) *relayProcess {
					r := newRelay(name, arguments...)
					if name == role {
						r.executablePath = releasePath
					}
					r.startProcess(t)
					return r
				}
				neighbor := startRole("neighbor")
				path := startPath(t, neighbor.peerAddress, netem.Properties{})
				survivor := startRole("survivor", "--peer", path.address)
				recorder := recordWatch(t, dialClient(t, neighbor.clientAddress), "")
				require.NoError(t, dialClient(t, survivor.clientAddress).Publish(nil, generateNames("live", 10)...))
				recorder.waitForCounts(t, eventCounts{10, 0}, setupTimeout)

				path.setProperties(netem.Properties{IsCut: true})
				secondProcess := startRelay(t, "survivor", "--peer", neighbor.peerAddress)
				recorder.waitForCounts(t, eventCounts{10, 10}, setupTimeout)
				secondProcess.stopProcess(t, syscall.SIGKILL)
				path.setProperties(netem.Properties{})
				exitTime := time.Now()
				assert.Less(t, recorder.waitForCounts(t, eventCounts{20, 10}, setupTimeout).Sub(exitTime), maxStartDelay)
			})
		}
	})
}

func TestDrainingProcessLeavesItsLinksToItsReplacement(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		neighbor := startRelay(t, "neighbor")
		draining := startRelay(t, "origin", "--peer", neighbor.peerAddress, "--drain-timeout", "1m")
		draining.waitForLinks(t, 1)
		recorder := recordAnnouncements(t, dialSession(t, draining.clientAddress, nil)) // This session ignores GOAWAY.
		require.NoError(t, dialClient(t, neighbor.clientAddress).Publish(nil, "first"))
		recorder.waitForCounts(t, eventCounts{1, 0}, setupTimeout)
		require.NoError(t, draining.Signal(syscall.SIGTERM))
		replacement := startRelay(t, "origin", "--peer", neighbor.peerAddress)
		recorder.waitForCounts(t, eventCounts{1, 1}, setupTimeout)
		replacement.waitForLinks(t, 1)
	})
}

func TestReplacementOfARunningPreviousReleaseKeepsItsBroadcasts(t *testing.T) {
	testsupport.RunWithEachRelease(t, true, func(t *testing.T, releasePath string) {
		for _, neighborBuild := range []string{"this build", "the release"} {
			t.Run("its neighbor runs "+neighborBuild, func(t *testing.T) {
				t.Parallel()
				neighbor := newRelay("neighbor")
				if neighborBuild == "the release" {
					neighbor.executablePath = releasePath
				}
				neighbor.startProcess(t)
				gateway, replaced := startRelay(t, "gateway", "--peer", neighbor.peerAddress), newRelay("origin", "--peer", neighbor.peerAddress)
				replaced.executablePath = releasePath
				replaced.startProcess(t)
				recorder := recordAnnouncements(t, dialSession(t, gateway.clientAddress, nil))
				require.NoError(t, dialClient(t, replaced.clientAddress).Publish(nil, "first"))
				recorder.waitForCounts(t, eventCounts{1, 0}, setupTimeout)

				// The path opens after the publication, so that the first live set has it.
				path := startPath(t, gateway.peerAddress, netem.Properties{IsCut: true})
				replacement := startRelay(t, "origin", "--peer", path.address)
				local := recordWatch(t, dialClient(t, replacement.clientAddress), "live")
				require.NoError(t, dialClient(t, replacement.clientAddress).Publish(nil, "live/x"))
				local.waitForCounts(t, eventCounts{1, 0}, setupTimeout)
				path.setProperties(netem.Properties{})
				replacement.waitForLinks(t, 1)
				time.Sleep(maxStartDelay)
				var violation error
				if counts := local.getCounts(); counts != (eventCounts{1, 0}) {
					violation = fmt.Errorf("the replacement's broadcast has the counts %+v, expected one start", counts)
				}
				require.NoError(t, violation)
			})
		}
	})
}
