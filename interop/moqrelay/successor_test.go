//go:build interop

package moqrelay

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// A successor's random hop ID can be lower or higher than its predecessor's, so the test has several.
func TestForeignSuccessorStartsInTimeOnALongPath(t *testing.T) {
	t.Parallel()
	const nameCount = 16
	m := startMesh(t, meshOptions{oneWayDelay: 75 * time.Millisecond}, "O-a-B-c")
	edge := m.startObservers("c").list[0]
	replacePublishers := map[string]func() time.Time{}
	for index := range nameCount {
		name, current, successor := fmt.Sprint("live/", index), m.openPublisher("O"), m.openPublisher("O")
		current.publishNames(name)
		replacePublishers[name] = func() time.Time {
			current.unpublishNames(name)
			return successor.publishNames(name)
		}
	}
	for name := range replacePublishers {
		waitUntil(t, func(c *assert.CollectT) { assert.Len(c, edge.getEventTimes(name), 1) })
	}
	publishTimes := map[string]time.Time{}
	for name, replacePublisher := range replacePublishers {
		time.Sleep(70 * time.Millisecond)
		publishTimes[name] = replacePublisher()
	}
	var maxDelay time.Duration
	for name, publishTime := range publishTimes {
		waitUntil(t, func(c *assert.CollectT) { assert.Len(c, edge.getEventTimes(name), 3) })
		maxDelay = max(maxDelay, edge.getEventTimes(name)[2].Sub(publishTime))
	}
	t.Logf("the last successor started after %s", maxDelay)
	assert.LessOrEqual(t, maxDelay, startLimit)
}
