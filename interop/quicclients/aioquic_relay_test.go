//go:build interop

package quicclients

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestAioquicReceivesEveryGroupOfAioquic(t *testing.T) {
	runForEachScheme(t, func(t *testing.T, scheme string) {
		publisherPath, viewerPath, waitForStart := startRelay(t)
		testsupport.StartProcess(t, exec.Command("python3", "relay.py", "publisher", scheme+publisherPath.Address), nil)
		waitForStart()
		testsupport.RunCommand(t, exec.Command("python3", "relay.py", "subscriber", scheme+viewerPath.Address), 0)
		assert.GreaterOrEqual(t, min(publisherPath.RebindingCount.Load(), viewerPath.RebindingCount.Load()), int64(minRebindingCount))
	})
}
