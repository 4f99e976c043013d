package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// The relay that dials a link's replacement can read the source later than the one that loses the entry.
func TestLinkOutlastsItsEntryInTheSource(t *testing.T) {
	t.Parallel()
	listener := startRelay(t, "listener")
	server := startSourceServer(t, fmt.Sprintf("version = 1\npeer = [%q]", listener.GetPeerAddress()))
	startRelay(t, "dialer", server.configureRelay).waitForPeerState("listener", admin.PeerUp)

	changeTime := time.Now()
	server.setContent("version = 1")
	listener.waitForLog("the peer was removed from the configuration")
	assert.Greater(t, time.Since(changeTime), timing.Lease)
}
