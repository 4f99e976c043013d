//go:build linux

// Package sessions_test tests a relay process against overload by clients, and faults of their network and of its host.
package sessions_test

import (
	"context"
	"crypto/tls"
	"log"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

const waitTimeout = 30 * time.Second

var (
	binaryPath    string
	unverifiedTLS = &tls.Config{InsecureSkipVerify: true}
)

func TestMain(m *testing.M) {
	if address := os.Getenv(tenantVariable); address == "" {
		testsupport.RunWithBinary(m, &binaryPath)
	} else if err := runTenant(address); err != nil {
		log.Fatal(err)
	}
}

func newRelayCommand(environment ...string) *exec.Cmd {
	const freePort = "127.0.0.1:0"
	command := exec.Command(binaryPath, "relay", "--dev", "--name", "a", "--listen", freePort, "--peer-listen", freePort, "--admin-listen", freePort)
	command.Env = append(os.Environ(), environment...)
	return command
}

func startRelay(t *testing.T, environment ...string) (process testsupport.Process, clientAddress string) {
	process = testsupport.StartProcess(t, newRelayCommand(environment...), nil)
	clientAddress, _, _ = process.WaitForRelayAddresses(t)
	return process, clientAddress
}

func dialClient(t *testing.T, address string) *client.Client {
	connection, err := client.Dial(t.Context(), address, client.Options{TLS: unverifiedTLS})
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	return connection
}

// eventCounts are what a watcher has seen.
type eventCounts struct{ startCount, endCount int }

// startWatch returns a function that waits until connection has seen the expected events.
func startWatch(t *testing.T, connection *client.Client) (waitForEvents func(expected eventCounts)) {
	var mutex sync.Mutex
	var actual eventCounts
	go func() {
		_ = connection.Watch(context.Background(), "", func(events []client.Event) { // A failure shows in the counts.
			mutex.Lock()
			defer mutex.Unlock()
			for _, event := range events {
				if event.IsActive {
					actual.startCount++
				} else {
					actual.endCount++
				}
			}
		})
	}()
	return func(expected eventCounts) {
		t.Helper()
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			mutex.Lock()
			defer mutex.Unlock()
			assert.Equal(collect, expected, actual)
		}, waitTimeout, 10*time.Millisecond)
	}
}
