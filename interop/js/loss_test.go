//go:build interop

package js

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestChromiumPublishesAndSubscribesOverLossyPaths(t *testing.T) {
	m, kind := newMesh(t, false), clientKind{"chromium", "webtransport"}
	origin := m.startRelay("origin", "v2")
	startClient := func(role, grantFlag string) (*client, *testsupport.LossyPath) {
		path := testsupport.StartLossyPath(t, origin.clientAddress)
		return m.startClient(kind, role, origin, strings.Replace(m.buildURL(origin, grantFlag, ""), origin.clientAddress, path.Address, 1)), path
	}
	publisher, publisherPath := startClient("publisher", "--put")
	subscriber, subscriberPath := startClient("subscriber", "--get")
	for min(publisherPath.RebindingCount.Load(), subscriberPath.RebindingCount.Load()) < 4 {
		subscriber.waitForGroups(25, kind.getName())
	}
	publisher.sendCommand("unpublish")
	subscriber.requireAnnouncements([]string{kind.getName()}, "start", "end")
	for _, finished := range []*client{publisher, subscriber} {
		assert.False(t, finished.getHistory().isClosed)
		assert.Empty(t, finished.getHistory().errors)
	}
}
