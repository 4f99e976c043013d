//go:build linux && load

package faults_test

import (
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
)

// The clients need about two cores. They only record their GOAWAY, so that no handshake delays it.
func TestDeparturesOfTenThousandClientsAreSpread(t *testing.T) {
	const clientCount, window = 10_000, 500 * time.Millisecond
	source, expectedCounts := startRelay(t, "source"), map[string]int{}
	for _, name := range []string{"first", "second"} {
		destination := newRelay(name, "--peer", source.peerAddress)
		destination.environment = []string{"RELAYMESH_PUBLIC_ADDRESS=" + destination.clientAddress}
		destination.startProcess(t)
		expectedCounts["//"+destination.clientAddress] = clientCount / 2
	}
	var mutex sync.Mutex
	var goawayTimes []time.Time
	var departures sync.WaitGroup
	var dials errgroup.Group
	actualCounts := map[string]int{}
	dials.SetLimit(16)
	for range clientCount {
		dials.Go(func() error {
			options := clientquic.DialOptions{TLS: unverifiedTLS, KeepAlivePeriod: 10 * time.Second, IdleTimeout: time.Minute, OffersExtensions: true}
			connection, err := clientquic.Dial(t.Context(), source.clientAddress, options)
			if err != nil {
				return err
			}
			session := moqclient.NewSession(connection, moqclient.Options{})
			departures.Go(func() {
				select {
				case <-session.GetGoaway():
				case <-session.Context().Done():
				}
				mutex.Lock()
				defer mutex.Unlock()
				goawayTimes = append(goawayTimes, time.Now())
				destination, _, _ := strings.Cut(session.GetGoawayURL(), "?")
				actualCounts[destination]++
			})
			return nil
		})
	}
	require.NoError(t, dials.Wait())
	source.stopProcess(t, syscall.SIGTERM)
	departures.Wait()
	require.Equal(t, expectedCounts, actualCounts)
	peakCount := 0
	for index, startTime := range goawayTimes {
		endIndex, _ := slices.BinarySearchFunc(goawayTimes, startTime.Add(window), time.Time.Compare)
		peakCount = max(peakCount, endIndex-index)
	}
	t.Logf("%d clients got GOAWAY over %v, at most %d within %v", clientCount, goawayTimes[clientCount-1].Sub(goawayTimes[0]), peakCount, window)
	require.Less(t, peakCount, clientCount/4)
}
