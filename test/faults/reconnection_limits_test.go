//go:build linux

package faults_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
)

// startLimitedRelay sets limit to 1. It returns the paths and queries of the URLs for two credentials.
func startLimitedRelay(t *testing.T, limit string) (relay *relayProcess, query, otherQuery string) {
	directory := t.TempDir()
	runCommand := func(arguments ...string) string {
		command := exec.Command(binaryPath, arguments...)
		command.Dir = directory
		return strings.TrimSpace(testsupport.RunCommand(t, command, 0))
	}
	runCommand("token", "key")
	relay = startRelay(t, "a", "--token-key", filepath.Join(directory, "token.pub.jwk"), "--credential-publish-factor", "1", "--"+limit, "1")
	return relay, "/?jwt=" + runCommand("token", "issue", "--get", "", "--put", ""), "/?jwt=" + runCommand("token", "issue", "--get", "live", "--put", "live")
}

func TestLimitClosesNoSilentSessionThatDoesNotCountTowardsIt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay, query, _ := startLimitedRelay(t, "max-credential-watched-prefixes")
		path := startPath(t, relay.clientAddress, netem.Properties{})
		require.NoError(t, dialClient(t, "https://"+path.address+query).Publish(nil, "live"))
		events := recordWatch(t, dialClient(t, "https://"+relay.clientAddress+query), "")
		events.waitForCounts(t, eventCounts{1, 0}, setupTimeout)
		excess := dialClient(t, "https://"+relay.clientAddress+query)
		path.setProperties(netem.Properties{Loss: 1})
		startTime := time.Now()
		require.ErrorContains(t, excess.Watch(t.Context(), "", func([]client.Event) {}), "limit")
		require.Less(t, time.Since(startTime), 2500*time.Millisecond, "the refusal has waited for the publisher")
	})
}

func TestDeadSessionTakesNoShareOfItsCredentialFromTheNext(t *testing.T) {
	// Each function makes tenant use its whole limit, and returns when that has had its effect.
	for limit, useLimit := range map[string]func(t *testing.T, tenant, other *client.Client, name string){
		"max-session-broadcasts": func(t *testing.T, tenant, other *client.Client, name string) {
			require.NoError(t, tenant.Publish(nil, name))
			recordWatch(t, other, name).waitForCounts(t, eventCounts{1, 0}, 10*time.Second)
		},
		"max-credential-watched-prefixes": func(t *testing.T, tenant, other *client.Client, name string) {
			require.NoError(t, other.Publish(nil, name))
			recordWatch(t, tenant, name).waitForCounts(t, eventCounts{1, 0}, 10*time.Second)
		},
		"max-credential-subscriptions": func(t *testing.T, tenant, other *client.Client, name string) {
			require.NoError(t, other.Publish(newPeriodicProducer([]byte("frame")), name))
			var hasFrame atomic.Bool
			go func() { _ = tenant.Subscribe(t.Context(), name, "data", func(client.Frame) { hasFrame.Store(true) }) }()
			require.Eventually(t, hasFrame.Load, 10*time.Second, pollInterval)
		},
	} {
		runVirtualSubtest(t, limit, func(t *testing.T) {
			relay, query, otherQuery := startLimitedRelay(t, limit)
			other, path := dialClient(t, "https://"+relay.clientAddress+otherQuery), startPath(t, relay.clientAddress, netem.Properties{})
			useLimit(t, dialClient(t, "https://"+path.address+query), other, "live/first")
			path.setProperties(netem.Properties{Loss: 1})
			useLimit(t, dialClient(t, "https://"+relay.clientAddress+query), other, "live/second")
		})
	}
}

func TestOnlyLiveSessionsCountAgainstALimitOnSessions(t *testing.T) {
	for _, limit := range []string{"max-credential-sessions", "max-client-sessions"} {
		runVirtualSubtest(t, limit, func(t *testing.T) {
			relay, query, _ := startLimitedRelay(t, limit)
			path, url := startPath(t, relay.clientAddress, netem.Properties{}), "https://"+relay.clientAddress+query
			dialClient(t, "https://"+path.address+query)
			startTime := time.Now()
			_, err := client.Dial(t.Context(), url, client.Options{TLS: unverifiedTLS})
			require.ErrorContains(t, err, limit)
			require.Less(t, time.Since(startTime), time.Second)

			path.setProperties(netem.Properties{Loss: 1})
			excess, err := clientquic.Dial(t.Context(), url, clientquic.DialOptions{TLS: unverifiedTLS})
			require.NoError(t, err)
			path.setProperties(netem.Properties{}) // The cut has been too short.
			<-excess.Context().Done()
			require.Less(t, time.Since(startTime), 4*time.Second)

			path.setProperties(netem.Properties{Loss: 1})
			startTime = time.Now()
			successor := dialClient(t, url)
			require.NoError(t, successor.Publish(nil, "live"))
			recorder := recordWatch(t, successor, "")
			recorder.waitForCounts(t, eventCounts{1, 0}, setupTimeout)
			require.Less(t, time.Since(startTime), time.Second, "a publisher that fails over would miss its lease")
			time.Sleep(maxEndDelay)
			require.Equal(t, eventCounts{1, 0}, recorder.getCounts())
		})
	}
}

// Each source port takes an entry of every NAT and load balancer on the path.
func TestClientOfAnUnansweringAddressOpensFewSourcePorts(t *testing.T) {
	const outage, maxPortCount = 25 * time.Second, 50
	var violation error
	runInVirtualTime(t, func(t *testing.T) {
		backend, portCount := startRelay(t, "backend"), atomic.Int64{}
		dialClient(t, startLoadBalancer(t, func() string {
			portCount.Add(1)
			return backend.clientAddress
		}))
		backend.stopProcess(t, syscall.SIGKILL)
		if time.Sleep(outage); portCount.Load() > maxPortCount {
			violation = fmt.Errorf("the client has used %d source ports in %v, expected at most %d", portCount.Load(), outage, maxPortCount)
		}
	})
	testsupport.ExpectFailure(t, violation)
}
