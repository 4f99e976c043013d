//go:build linux

package fleet_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http/httptest"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/activity"
	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// shortestAlertDuration is the least "for" of the alerts on states and links in deploy/alerts.yml.
const shortestAlertDuration = 30 * time.Second

// TestFleet logs its figures. The steps share one mesh, whose first half always runs.
func TestFleet(t *testing.T) {
	m := prepareMesh(t)
	kept, added := m.relays[:*relayCount/2], m.relays[*relayCount/2:]
	m.listInDNS(kept)
	for _, r := range kept {
		m.startRelay(r)
	}
	m.waitUntilHealthy(kept)
	l := m.startWorkload(kept)
	l.waitForWatchers(l.watchers)

	m.listInDNS(m.relays)
	for _, r := range added {
		m.startRelay(r)
	}
	l.checkHealth("doubled to", m.relays)
	checkMeshPicture(l)
	checkAudience(l)
	checkTakedown(l, added)
	checkDirectory(l, added[0])

	l.checkHealth("stayed at", m.relays)

	// As docs/fleet.md says, the relays leave DNS one interval before they stop.
	if m.listInDNS(kept); !*isAbrupt {
		time.Sleep(m.dnsInterval + m.dnsInterval/2)
	}
	m.stopRelays(syscall.SIGTERM, added...)
	l.checkHealth("halved to", kept)
}

func (l *workload) checkHealth(step string, relays []*relay) {
	duration, report := l.waitUntilHealthy(relays)
	l.waitForWatchers(l.watchers)
	restartCount := 0
	for _, w := range l.watchers {
		restartCount += w.countRestarts(l.t)
	}
	var faultEndCount uint64 // It tells a relay's false ends from those of a starved client.
	for _, r := range report.Relays {
		faultEndCount = max(faultEndCount, r.Status.Counters.FaultEnds)
	}
	l.t.Logf("DNS: %s %d relays; no alert condition after %v; %d links, %d hops across; %d restarts at %d watchers, and at most %d ends without a departure at a relay",
		step, len(relays), duration, len(report.Links), report.Current.LongestPathHops, restartCount, len(l.watchers), faultEndCount)
	if *isStrict {
		assert.Less(l.t, duration, shortestAlertDuration)
		assert.Zero(l.t, restartCount)
	}
}

// checkMeshPicture has only a certificate, so the relay must crawl with its own.
func checkMeshPicture(l *workload) {
	l.runCommand("cert", "admin", "alice")
	ctx, err := admin.CredentialFlags{CA: "ca.crt", Cert: "alice.crt", Key: "alice.key"}.AttachCredentials(l.t.Context())
	require.NoError(l.t, err)
	l.waitUntil("the status page has each relay", func() error {
		relays, err := admin.FetchJSON[[]admin.MeshRelay](ctx, l.relays[0].getAddress(adminPort), "/api/mesh")
		if relays = slices.DeleteFunc(relays, func(r admin.MeshRelay) bool { return r.State == "" }); len(relays) != len(l.relays) {
			return fmt.Errorf("%d relays have answered: %w", len(relays), err)
		}
		return nil
	})
}

func checkAudience(l *workload) {
	const viewersPerRelay = 2
	var viewers []*viewer
	expected := map[string]int{}
	for index := range viewersPerRelay * len(l.relays) {
		name := fmt.Sprint("steady/", int(math.Sqrt(float64(index)))) // The audiences differ in size.
		viewers = append(viewers, l.startViewer(l.relays[index%len(l.relays)], fmt.Sprint("viewer-", index), name))
		expected[name]++
	}
	if l.waitForFrames(viewers, 5); *isStrict {
		l.waitForFrames(viewers, 400)
	}
	var audience fleet.Audience
	waitForAudience := func() {
		l.waitUntil("the audience equals the viewers", func() error {
			output, err := exec.Command(binaryPath, "audience", "--json", "--seed", l.relays[0].getAddress(adminPort)).Output()
			err, actual := errors.Join(err, json.Unmarshal(output, &audience)), map[string]int{}
			for _, group := range audience.Groups {
				if group.Viewers > 0 {
					actual[group.Name] = group.Viewers
				}
			}
			if err != nil || !reflect.DeepEqual(expected, actual) {
				return fmt.Errorf("it is %v, expected %v: %w", actual, expected, err)
			}
			return nil
		})
	}
	waitForAudience()
	l.t.Logf("audience: %d viewers of %d broadcasts at %d relays, each count exact", audience.Total.Viewers, len(expected), audience.RelayCount)

	for _, v := range viewers {
		v.client.Close()
		<-v.ended
	}
	clear(expected)
	waitForAudience()
	var receivedBytes, loggedBytes uint64
	var worstError float64
	for index, v := range viewers {
		var logged uint64
		l.waitUntil("the access log has the viewer's bytes", func() error {
			if logged = sumLoggedBytes(l.relays[index%len(l.relays)], v); logged < v.receivedBytes.Load() {
				return fmt.Errorf("%s has %d bytes, expected at least %d", v.subject, logged, v.receivedBytes.Load())
			}
			return nil
		})
		receivedBytes, loggedBytes = receivedBytes+v.receivedBytes.Load(), loggedBytes+logged
		worstError = max(worstError, float64(logged)/float64(v.receivedBytes.Load())-1)
	}
	l.t.Logf("access log: %d bytes logged, %d in the audience, %d received; the worst session is off by %.2f%%",
		loggedBytes, audience.Total.Bytes, receivedBytes, 100*worstError)
	if *isStrict {
		assert.Less(l.t, worstError, 0.01)
		assert.Equal(l.t, loggedBytes, audience.Total.Bytes)
	}
}

func sumLoggedBytes(r *relay, v *viewer) (byteCount uint64) {
	content, _ := os.ReadFile(r.name + ".log")
	for line := range strings.Lines(string(content)) {
		var record struct {
			Subject string
			activity.Report
		}
		if json.Unmarshal([]byte(line), &record) == nil && record.Subject == v.subject {
			for _, usage := range record.Subscribed {
				if usage.Name == v.name {
					byteCount += usage.Bytes
				}
			}
		}
	}
	return byteCount
}

func checkTakedown(l *workload, added []*relay) {
	const name = "pirate/final"
	origin, edge := added[0], added[1]
	publisher, watchers := l.dialRelay(origin, l.token), l.watchers
	for _, r := range added {
		watchers = append(watchers, l.startWatcher(r))
	}
	require.NoError(l.t, publisher.Publish(produceFrames, name))
	l.recordNames(true, name)
	viewers := []*viewer{l.startViewer(edge, "near", name), l.startViewer(l.relays[0], "far", name)}
	l.waitForFrames(viewers, 5)
	l.waitForWatchers(watchers)

	editTime := time.Now()
	l.blockNames("pirate")
	l.recordNames(false, name)
	l.waitUntil("the name has ended everywhere", func() error {
		for index, w := range watchers {
			if isLive, _ := w.describeName(name); isLive {
				return fmt.Errorf("it is live at %s", l.relays[index].name)
			}
		}
		return nil
	})
	l.waitForBlockRefusal(publisher)
	duration := time.Since(editTime).Round(time.Millisecond)
	l.waitUntil("each relay has the block", func() error {
		for _, r := range fleet.QueryRelays(l.ctx, l.listAdminAddresses(), waitTimeout) {
			if r.Status == nil || r.Status.Counts.BlockedNames != 1 {
				return fmt.Errorf("%s lacks it", r.Address)
			}
		}
		return nil
	})
	appliedDuration, bytesAtEnd := time.Since(editTime).Round(time.Millisecond), viewers[0].receivedBytes.Load()+viewers[1].receivedBytes.Load()

	l.stopRelays(syscall.SIGKILL, origin)
	l.stopRelays(syscall.SIGTERM, edge)
	l.startRelay(origin)
	l.startRelay(edge)
	for _, r := range l.relays {
		returning := l.dialRelay(r, l.token)
		require.NoError(l.t, returning.Publish(produceFrames, name))
		l.waitForBlockRefusal(returning)
		returning.Close()
	}
	l.waitUntilHealthy(l.relays)
	l.waitForWatchers(watchers)
	l.t.Logf("takedown: ended at %d relays %v after the edit, and applied by all within %v; refused at each after two restarts", len(watchers), duration, appliedDuration)
	for _, w := range watchers[len(l.watchers):] {
		w.client.Close()
	}
	if *isStrict {
		assert.Less(l.t, appliedDuration, l.sourceInterval+5*time.Second)
		assert.Equal(l.t, bytesAtEnd, viewers[0].receivedBytes.Load()+viewers[1].receivedBytes.Load())
		for _, w := range watchers {
			_, startCount := w.describeName(name)
			assert.Equal(l.t, 1, startCount)
		}
	}
}

func (m *mesh) listAdminAddresses() (addresses []string) {
	for _, r := range m.relays {
		addresses = append(addresses, r.getAddress(adminPort))
	}
	return addresses
}

func checkDirectory(l *workload, followed *relay) {
	directory := newBackend(l.t)
	server := httptest.NewServer(directory)
	l.t.Cleanup(server.Close)
	startFollower := func(seed *relay) testsupport.Process {
		return testsupport.StartProcess(l.t, exec.Command(binaryPath, "events", "--seed", seed.getAddress(adminPort), "--webhook", server.URL, "--timeout", waitTimeout.String()), nil)
	}
	logStep := func(step string) {
		duration := l.waitUntilTrue("the directory has the true set after "+step, directory.listLive)
		l.t.Logf("webhook: the directory equals the %d true broadcasts %v after %s", len(directory.listLive()), duration, step)
	}
	follower := startFollower(followed)
	logStep("the start")
	l.changeNames("first-storm", 0, *nameCount, true)
	logStep("a storm of starts")

	directory.isDown.Store(true)
	l.changeNames("first-storm", 0, *nameCount/2, false)
	l.changeNames("second-storm", 0, *nameCount, true)
	l.waitUntil("the webhook is retried", func() error {
		if refusedCount := directory.refusedCount.Load(); refusedCount < 3 || *isStrict && refusedCount < 8 {
			return fmt.Errorf("it has refused %d requests", refusedCount)
		}
		return nil
	})
	directory.isDown.Store(false)
	logStep("an outage of the webhook during two storms")

	doomed := l.dialRelay(followed, l.token)
	require.NoError(l.t, doomed.Publish(produceFrames, "doomed"))
	l.recordNames(true, "doomed")
	l.waitUntilTrue("the directory has a broadcast of its own relay", directory.listLive)
	l.changeNames("second-storm", 0, *nameCount, false)
	l.stopRelays(syscall.SIGKILL, followed)
	doomed.Close()
	l.recordNames(false, "doomed")
	logStep("the crash of its relay in a storm of ends")

	require.NoError(l.t, follower.Kill())
	l.startRelay(followed)
	l.changeNames("first-storm", *nameCount/2, *nameCount, false)
	l.changeNames("third-storm", 0, *nameCount/2, true)
	startFollower(l.relays[0])
	logStep("a crash of `relaymesh events` during two storms")
	directory.mutex.Lock()
	l.t.Logf("webhook: %d requests with the events %v", directory.requestCount, directory.causeCounts)
	directory.mutex.Unlock()
	l.waitUntilHealthy(l.relays)
}
