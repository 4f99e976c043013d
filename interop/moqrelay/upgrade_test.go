//go:build interop

package moqrelay

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// rollingUpgrade is a mesh with an observer at each of its relays, a foreign publisher at O, and a publisher at a.
type rollingUpgrade struct {
	*mesh
	observers                       observers
	foreignPublisher, meshPublisher publisher
	// foreignNames share one publication ID. meshName lasts for as long as the process of a.
	foreignNames []string
	meshName     string
	stepCount    int
}

// b and c are the borders of both external relays. Each relay can be absent without disconnecting another.
func TestMeshWithExternalRelaysIsUpgradedAndRolledBack(t *testing.T) {
	releasePath := testsupport.BuildRelease(t)
	orders := map[string]string{"borders first": "a b c d v z", "borders last": "z d v a b c", "alternating": "b z v a d c"}
	runCases(t, orders, func(t *testing.T, order string) {
		names := strings.Fields(order)
		m := newMesh(t, meshOptions{oneWayDelay: 10 * time.Millisecond}, "O-b-d-z-v-c-O", "a-M-b", "M-c")
		for _, name := range names {
			m.relays[name].binaryPath = releasePath
		}
		m.startRelays(append([]string{"O", "M"}, names...)...)
		m.waitForLinks()
		u := &rollingUpgrade{mesh: m, observers: m.startObservers(names...), foreignPublisher: m.openPublisher("O"), foreignNames: []string{"x", "y"}}
		u.observers.requireEvent(1, u.foreignPublisher.publishNames(u.foreignNames...), startLimit, u.foreignNames...)
		u.startMeshPublisher()
		for _, path := range []string{binaryPath, releasePath} {
			for _, name := range names {
				t.Logf("replacing %s with %s", name, path)
				u.replaceRelay(name, path)
				u.checkPromises()
			}
		}
	})
}

func (u *rollingUpgrade) startMeshPublisher() {
	u.meshPublisher, u.meshName = u.openPublisher("a"), fmt.Sprint("stable/", u.stepCount)
	u.observers.requireEvent(1, u.meshPublisher.publishNames(u.meshName), startLimit, u.meshName)
}

func (u *rollingUpgrade) replaceRelay(name, path string) {
	u.stepCount++
	u.observers.list = slices.DeleteFunc(u.observers.list, func(o *observer) bool { return o.relayName == name })
	stableNames := append([]string{u.meshName}, u.foreignNames...)
	if name == "a" {
		u.observers.requireEvent(2, u.meshPublisher.unpublishNames(u.meshName), endLimit, u.meshName)
		stableNames = u.foreignNames
		defer u.startMeshPublisher()
	}
	r := u.relays[name]
	u.sendSignal(name, syscall.SIGTERM)
	waitUntil(u.t, func(c *assert.CollectT) {
		_, err := r.admin.ListPeers(u.t.Context())
		assert.Error(c, err, "%s is still running", name)
	})
	r.binaryPath = path
	startTime := time.Now()
	u.startRelays(name)
	u.waitForLinks()
	restarted := u.startObservers(name)
	restarted.requireEvent(1, startTime, time.Since(startTime)+startLimit, stableNames...)
	u.observers.list = append(u.observers.list, restarted.list...)
}

// checkPromises starts and ends a name of each publisher, and requires frames but no event of their other names.
func (u *rollingUpgrade) checkPromises() {
	foreignName, meshName := fmt.Sprint("foreign/", u.stepCount), fmt.Sprint("mesh/", u.stepCount)
	startTime := u.foreignPublisher.publishNames(foreignName)
	u.meshPublisher.publishNames(meshName)
	u.observers.requireEvent(1, startTime, startLimit, foreignName, meshName)
	u.observers.subscribeTrack(foreignName)()
	u.observers.subscribeTrack(meshName)()
	endTime := u.foreignPublisher.unpublishNames(foreignName)
	u.meshPublisher.unpublishNames(meshName)
	u.observers.requireEvent(2, endTime, endLimit, foreignName, meshName)
	u.observers.requireNoFurtherEvent(2, time.Second, foreignName, meshName)
	u.observers.requireNoFurtherEvent(1, 0, append([]string{u.meshName}, u.foreignNames...)...)
}
