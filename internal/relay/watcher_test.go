package relay_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
)

func TestWatchersThatJoinDuringChangesAllReachTheSameView(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a")
		publisher, client := r.publishNames("origin", "live/first", "lively", "other/first"), connectClient(t, r.GetClientAddress())
		const watcherCount = 300
		var observers []*observer
		for index := range watcherCount {
			observers = append(observers, client.observePrefix("live"))
			require.NoError(t, publisher.Publish(nil, fmt.Sprint("live/", index), fmt.Sprint("other/", index)))
			if index%2 == 1 {
				publisher.Unpublish(fmt.Sprint("live/", index-1))
			}
			if index%50 == 0 { // Later watchers then find one that has scanned the table.
				observers[index].waitForEvents(fmt.Sprint(index), active)
			}
		}
		for _, watched := range observers {
			watched.waitForEvents(fmt.Sprint(watcherCount-1), active)
			watched.waitForActiveCount(1 + watcherCount/2)
		}
		publisher.UnpublishAll()
		for _, watched := range observers {
			watched.waitForActiveCount(0)
		}
	})
}
