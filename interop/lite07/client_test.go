//go:build interop

package lite07

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

var trackNames = []string{"spans", "gaps", "untimed", "compressed"}

func TestTracksCrossTheMesh(t *testing.T) {
	for _, pair := range [][2]string{{"07", "07"}, {"07", "06"}, {"07", "04"}, {"06", "07"}, {"04", "07"}} {
		t.Run(pair[0]+" to "+pair[1], func(t *testing.T) {
			t.Parallel()
			origin, _, edge := startMesh(t)
			publisher, viewer := connectClient(t, pair[0], origin, ""), connectClient(t, pair[1], edge, "")
			publisher.sendCommand("publish show")
			viewer.sendCommand("watch")
			for _, name := range trackNames {
				viewer.waitForFurtherFrames(viewer.sendCommand("subscribe show "+name+" live"), 20)
			}
			publisher.sendCommand("complete")
			for _, name := range trackNames { // The client reports only the timestamps of 07.
				viewer.requireWholeTrack("subscribe show "+name+" live", publisher, name, name != "untimed" && pair[0] != "04" && pair[1] == "07")
			}
			publisher.sendCommand("unpublish")
			viewer.waitForEvent("end show")
			assert.Len(t, viewer.findEvents("(start|end|closed) .*"), 2)
			assert.Empty(t, publisher.findEvents("closed .*"))
		})
	}
}

// The release 7e914c8 passes on no timestamps.
func TestTracksSurviveTheLossOfATransitRelay(t *testing.T) {
	for name, paths := range map[string][2]string{"to the release": {binaryPath, testsupport.BuildRelease(t)}, "from the release": {testsupport.BuildRelease(t), binaryPath}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			origin, edge := startRelay(t, binaryPath, "origin"), startRelay(t, binaryPath, "edge")
			flags := []string{"--peer", origin.peerAddress, "--peer", edge.peerAddress, "--protocol", "v1"}
			first := startRelay(t, paths[0], "first", flags...)
			publisher, viewer := connectClient(t, "07", origin, ""), connectClient(t, "07", edge, "")
			publisher.sendCommand("publish show")
			for _, name := range trackNames {
				viewer.waitForFurtherFrames(viewer.sendCommand("subscribe show "+name+" live"), 20)
			}
			startRelay(t, paths[1], "second", flags...).WaitForLog(t, "(?s)peer linked.*peer linked")
			viewer.waitForFurtherFrames("subscribe show spans live", 25)
			require.NoError(t, first.Kill())
			viewer.waitForFurtherFrames("subscribe show spans live", 100)
			publisher.sendCommand("complete")
			for _, name := range trackNames {
				viewer.requireWholeTrack("subscribe show "+name+" live", publisher, name, false)
			}
		})
	}
}

func TestEarlierGroupsComeFromThePublisherOrTheCache(t *testing.T) {
	t.Parallel()
	origin, _, edge := startMesh(t)
	publisher, viewer := connectClient(t, "07", origin, ""), connectClient(t, "07", edge, "")
	publisher.sendCommand("publish show")
	viewer.waitForFurtherFrames(viewer.sendCommand("subscribe show gaps live"), 100)
	live := viewer.sendCommand("subscribe show spans live")
	viewer.waitForFurtherFrames(live, 20)
	require.Greater(t, viewer.listFrames(live, true)[0], 10)
	for _, fetcher := range []*client{viewer, connectClient(t, "07", edge, "")} {
		for task, expected := range map[string][]int{"fetch show spans 0": listNumbers(0, 5), "fetch show spans 100": listNumbers(5, 10)} {
			fetcher.sendCommand(task)
			require.Equal(t, "done", fetcher.waitForEvent(task + " (done|error.*)")[0], task)
			assert.Equal(t, expected, fetcher.listFrames(task, true))
		}
		fetcher.waitForEvent(fetcher.sendCommand("fetch show spans 150") + " error.*")
	}
	late := connectClient(t, "07", edge, "")
	oldest := late.sendCommand("subscribe show gaps oldest")
	late.waitForFurtherFrames(oldest, 100)
	late.waitForEvent(late.sendCommand("subscribe show untimed 3") + " error .*upported.*")
	publisher.sendCommand("complete")
	viewer.requireWholeTrack(live, publisher, "spans", true)
	assert.GreaterOrEqual(t, viewer.requireWholeTrack("subscribe show gaps live", publisher, "gaps", true), late.requireWholeTrack(oldest, publisher, "gaps", true))
}

// The client makes the next session before it ends the previous one, as after GOAWAY.
func TestPublisherAndViewerMoveWithoutLoss(t *testing.T) {
	for _, version := range []string{"07", "06"} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			origin, transit, edge := startMesh(t)
			publisher, viewer := connectClient(t, version, origin, ""), connectClient(t, "07", edge, "")
			publisher.sendCommand("publish show")
			viewer.sendCommand("watch")
			task := viewer.sendCommand("subscribe show spans live")
			viewer.waitForFurtherFrames(task, 250) // The relays' tables are complete after a lease.
			for _, moved := range []*client{viewer, publisher} {
				moved.sendCommand("connect " + transit.address + " /")
				viewer.waitForFurtherFrames(task, 25)
				moved.sendCommand("disconnect")
				viewer.waitForFurtherFrames(task, 25)
			}
			publisher.sendCommand("complete")
			viewer.requireWholeTrack(task, publisher, "spans", true)
			assert.Len(t, viewer.findEvents("(start|end) .*"), 1)
		})
	}
}

func TestStandbyConfirmsItsNameAndStarts(t *testing.T) {
	t.Parallel()
	origin, transit, edge := startMesh(t)
	standby, primary, viewer := connectClient(t, "07", origin, ""), connectClient(t, "07", transit, ""), connectClient(t, "07", edge, "")
	var task string
	for index, change := range []struct {
		publisher *client
		command   string
	}{{standby, "publish show"}, {primary, "publish show"}, {primary, "unpublish"}} {
		if change.publisher.sendCommand(change.command); task != "" {
			viewer.waitForEvent(task + " error.*")
		}
		task = viewer.sendCommand("subscribe show " + trackNames[index] + " live")
		viewer.waitForFurtherFrames(task, 20)
	}
}

func TestRenewedTokenOutlastsTheFirst(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runCommand := func(arguments ...string) string {
		command := exec.Command(binaryPath, arguments...)
		command.Dir = directory
		return testsupport.RunCommand(t, command, 0)
	}
	runCommand("token", "key")
	issueToken := func(lifetime, prefix string) string {
		return runCommand("token", "issue", "--put", prefix, "--get", "", "--lifetime", lifetime)
	}
	origin := startRelay(t, binaryPath, "origin", "--token-key", filepath.Join(directory, "token.pub.jwk"))
	token := issueToken("10s", "")
	publisher, expiring, viewer := connectClient(t, "07", origin, token), connectClient(t, "07", origin, token), connectClient(t, "07", origin, issueToken("1h", ""))
	publisher.sendCommand("publish show")
	viewer.sendCommand("watch")
	task := viewer.sendCommand("subscribe show spans live")
	publisher.sendCommand("renew " + issueToken("1h", ""))
	publisher.waitForEvent("renewed")
	expiring.sendCommand("renew " + issueToken("1h", "other"))
	expiring.waitForEvent("not renewed.*")
	expiring.waitForEvent("closed .*")
	viewer.waitForFurtherFrames(task, 100)
	publisher.sendCommand("complete")
	viewer.requireWholeTrack(task, publisher, "spans", true)
	assert.Len(t, viewer.findEvents("(start|end) .*"), 1)
}
