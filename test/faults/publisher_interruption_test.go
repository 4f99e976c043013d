//go:build linux

package faults_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// announceFunc starts or ends names in one write.
type announceFunc func(isActive bool, names []string)

func dialConformingPublisher(t *testing.T, address string) announceFunc {
	publisher := moqclient.NewPublisher()
	dialSession(t, address, publisher)
	return func(isActive bool, names []string) {
		if isActive {
			require.NoError(t, publisher.Publish(nil, names...))
		} else {
			publisher.Unpublish(names...)
		}
	}
}

// dialSingleRequestPublisher connects a client that accepts no stream after the relay's first.
func dialSingleRequestPublisher(t *testing.T, address string) announceFunc {
	session, err := clientquic.Dial(t.Context(), address, clientquic.DialOptions{TLS: unverifiedTLS, IdleTimeout: 30 * time.Second})
	require.NoError(t, err)
	t.Cleanup(func() { session.Close(0, "") })
	stream, err := session.AcceptStream(t.Context())
	require.NoError(t, err)
	return func(isActive bool, names []string) {
		var batch []byte
		for _, name := range names {
			batch = v1.AppendAnnounce(batch, isActive, []byte(name), nil)
		}
		go func() { _, _ = stream.Write(batch) }() // It blocks during an interruption. A failure shows as missing events.
	}
}

func TestNamesThatEndDuringAnInterruptionDoNotReturnWithTheOthers(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		dial           func(*testing.T, string) announceFunc
		scheme         string
		isOriginPaused bool
		endedCount     int
	}{
		"outage":                    {dialConformingPublisher, "", false, 1},
		"outage on WebTransport":    {dialConformingPublisher, "https://", false, 1},
		"outage with one request":   {dialSingleRequestPublisher, "", false, 1},
		"paused origin":             {dialConformingPublisher, "", true, 5000},
		"pause with single request": {dialSingleRequestPublisher, "", true, 5000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			origin := startRelay(t, "origin")
			edge := startRelay(t, "edge", "--peer", origin.peerAddress)
			edge.waitForLinks(t, 1)
			recorder := recordAnnouncements(t, dialSession(t, edge.clientAddress, nil))
			properties := netem.Properties{Delay: 100 * time.Millisecond}
			path := startPath(t, origin.clientAddress, properties)
			announce, names := testCase.dial(t, testCase.scheme+path.address), generateNames("live/a-name-of-typical-length", 1+testCase.endedCount)
			for batch := range slices.Chunk(names, 100) { // One burst would enlarge the publisher's congestion window.
				announce(true, batch)
				time.Sleep(60 * time.Millisecond)
			}
			recorder.waitForCounts(t, eventCounts{len(names), 0}, setupTimeout)

			if testCase.isOriginPaused {
				require.NoError(t, origin.Signal(syscall.SIGSTOP))
			} else {
				path.setProperties(netem.Properties{Loss: 1})
			}
			time.Sleep(time.Second)
			announce(false, names[1:])
			time.Sleep(4 * time.Second)
			path.setProperties(properties)
			require.NoError(t, origin.Signal(syscall.SIGCONT))
			returnTime, expected := time.Now(), eventCounts{len(names) + 1, len(names)}
			time.Sleep(maxEndDelay)
			assert.Equal(t, expected, recorder.getCounts())
			if testCase.endedCount == 1 {
				assert.Less(t, recorder.waitForCounts(t, expected, time.Second).Sub(returnTime), maxStartDelay)
			}
		})
	}
}
