//go:build linux && load

package faults_test

import (
	"context"
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/relaymesh/relaymesh/client"
)

var herdSize = flag.Int("herd-size", 6000, "number of clients in TestWatchersThatMoveTogetherSeeNoRestart")

// The clients need about eight cores and 8 GiB, and the relay to which they move has one.
func TestWatchersThatMoveTogetherSeeNoRestart(t *testing.T) {
	const roomCount, namesPerRoom = 100, 10
	destination := newRelay("destination")
	destination.environment = []string{"GOMAXPROCS=1"}
	destination.startProcess(t)
	source := startRelay(t, "source", "--peer", destination.peerAddress)
	publisher := dialClient(t, destination.clientAddress)
	for room := range roomCount {
		require.NoError(t, publisher.Publish(nil, generateNames(fmt.Sprint("room-", room), namesPerRoom)...))
	}
	var startCount, endCount atomic.Int64
	countEvents := func(events []client.Event) {
		for _, event := range events {
			if event.IsActive {
				startCount.Add(1)
			} else {
				endCount.Add(1)
			}
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var dials errgroup.Group
	dials.SetLimit(16)
	for index := range *herdSize {
		dials.Go(func() error {
			watcher, err := client.Dial(ctx, source.clientAddress, client.Options{TLS: unverifiedTLS, FallbackAddresses: []string{destination.clientAddress}})
			if err == nil {
				go func() { _ = watcher.Watch(t.Context(), fmt.Sprint("room-", index%roomCount), countEvents) }()
			}
			return err
		})
	}
	require.NoError(t, dials.Wait())
	require.Eventually(t, func() bool { return startCount.Load() >= int64(*herdSize*namesPerRoom) }, setupTimeout, pollInterval)

	// Real clients do not share one collector, whose assists can stop a session's goroutine for longer than its idle timeout.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	runtime.GC()
	drainTime := time.Now()
	require.NoError(t, source.Signal(syscall.SIGTERM))
	require.Eventually(t, func() bool {
		status, err := destination.admin.GetStatus(t.Context())
		t.Logf("after %.1f s: %d sessions, %d refused handshakes, %d ends",
			time.Since(drainTime).Seconds(), status.Counts.ClientSessions, status.Counters.ClientRefusals["handshake-limit"], endCount.Load())
		return err == nil && status.Counts.ClientSessions > *herdSize
	}, 25*time.Second, time.Second)
	time.Sleep(time.Second)
	require.Zero(t, endCount.Load()/namesPerRoom, "watchers that saw a restart")
}
