// Package virtualnet runs whole relays and their clients in the virtual time of testing/synctest, on a UDP network in memory.
// The load of the host then has no effect on a test, so it can assert any deadline.
package virtualnet

import (
	"net"
	"testing"
	"time"

	"github.com/relaymesh/relaymesh/internal/cpuload"
	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
)

// settleDuration exceeds every timeout that can outlast the cleanup of a test. A bubble's clock stops at its end.
const settleDuration = 5 * time.Minute

func init() { clientquic.OpenSocket = OpenSocket }

// RunTest calls run in a bubble whose clock starts at the current time. run must not call t.Run or t.Parallel, or use real sockets.
// It keeps cores busy, so a test that calls it must not be parallel if its package has tests in real time.
func RunTest(t *testing.T, run func(t *testing.T)) {
	t.Helper()
	startTime := time.Now() // Publication IDs, tokens and certificates depend on the date.
	var inner *testing.T
	bubble.RunTest(t, func(t *testing.T) {
		inner = t
		time.Sleep(time.Until(startTime))
		t.Cleanup(func() { time.Sleep(settleDuration) })
		run(t)
	})
	if inner.Skipped() { // Otherwise an expected failure would be listed as a pass.
		t.SkipNow()
	}
}

// IsActive reports whether the caller runs in virtual time.
func IsActive() bool { return cpuload.IsTimeVirtual() }

// OpenSocket returns a socket with a new address: a virtual one in virtual time, and otherwise one of the system.
func OpenSocket() (net.PacketConn, error) {
	if IsActive() {
		return Listen(AllocateHost() + ":49152")
	}
	return net.ListenUDP("udp", nil)
}
