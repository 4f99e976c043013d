//go:build linux

package faults_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// Each publisher sends 160 kbit/s over 12 kbit/s, on which a full packet takes 0.8 s.
func TestPublisherWhoseFramesExceedItsUplinkKeepsItsNames(t *testing.T) {
	const publisherCount = 10
	var violation error
	runInVirtualTime(t, func(t *testing.T) {
		origin := startRelay(t, "origin")
		viewer := dialClient(t, origin.clientAddress)
		recorder := recordAnnouncements(t, dialSession(t, origin.clientAddress, nil))
		for index := range publisherCount {
			name, path := fmt.Sprint("live/", index), startPath(t, origin.clientAddress, netem.Properties{})
			require.NoError(t, dialClient(t, path.address).Publish(newPeriodicProducer(make([]byte, 400)), name))
			recorder.waitForCounts(t, eventCounts{startCount: index + 1}, setupTimeout)
			go func() { _ = viewer.Subscribe(t.Context(), name, "video", func(client.Frame) {}) }()
			time.AfterFunc(time.Second, func() {
				path.setProperties(netem.Properties{Delay: 200 * time.Millisecond, Loss: 0.1, MbitPerSecond: 0.012})
			})
		}
		time.Sleep(20 * time.Second)
		violation = recorder.checkNoEnd()
	})
	testsupport.ExpectIntermittentFailure(t, violation)
}
