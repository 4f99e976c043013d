package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// slowOutputStream is a transport.ControlStream whose output takes a whole clientPhaseDuration.
type slowOutputStream struct{ transport.ControlStream }

func (slowOutputStream) QueueOutput([]byte, bool) error {
	time.Sleep(clientPhaseDuration)
	return nil
}

func TestScanStepsThatFillTheirPhaseDoNotStarveLiveOutput(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		core := nodetest.NewMesh(t, 1).Relays[0]
		l := &clientLoop{relay: &Relay{node: core.Node, pendingOutputs: map[*announceWriter]timing.Time{}}}
		addWriter := func(isScanning bool) *announceWriter {
			w := &announceWriter{client: &client{endpoint: endpoint{relay: l.relay}, loop: l, quota: &quota.Session{}}, isScanning: isScanning}
			w.stream, w.sources = slowOutputStream{}, []*announce.Watcher{core.AddWatcher("").Watcher}
			l.addWriter(w)
			return w
		}
		firstScan, live := addWriter(true), addWriter(false)
		for range 10 {
			addWriter(true)
		}
		core.Publish("x")
		for range 2 {
			l.writeOutputsLocked(0)
		}
		require.Positive(t, firstScan.pendingBytes)
		require.Positive(t, live.pendingBytes)
	})
}
