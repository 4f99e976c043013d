package publisher_test

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	maxStartDelay = 3 * time.Second
	maxEndDelay   = 5 * time.Second
	unlimitedRate = math.MaxInt
)

// scriptedClient is a publisher at the first of two relays, with a send queue for each stream. It implements publisher.Client.
type scriptedClient struct {
	t            *testing.T
	session      *publisher.Session
	mesh         *nodetest.Mesh
	origin, edge *nodetest.Relay
	watcher      *nodetest.Watcher
	events       []string // At edge.

	hasEcho           bool
	isCut             bool
	lacksStreamCredit bool
	// announceRate and listingRate are the messages that arrive per tick. The answers to pings pass them.
	announceRate, listingRate int
	// requestDelay precedes the answer to a request, and roundTrip that to a ping.
	requestDelay, roundTrip time.Duration

	hopID         uint64
	hopIDs        map[string]uint64 // Of the client's names.
	announceQueue []func()
	requests      []*receivedRequest
	prefixes      []string // Of all requests so far, except those that accompany a ping.
	repeatedCount int      // Of those.
	closeCause    error
}

type receivedRequest struct {
	*publisher.Request
	sentAt     timing.Time
	isAnswered bool
	queue      []func()
}

// runClients runs test with a client that echoes and with one that lists its names.
func runClients(t *testing.T, test func(t *testing.T, c *scriptedClient)) {
	t.Run("echo", func(t *testing.T) { test(t, newClient(t, true)) })
	t.Run("listing", func(t *testing.T) { test(t, newClient(t, false)) })
}

// newClient returns a client whose names "kept" and "ended" are announced.
func newClient(t *testing.T, hasEcho bool) *scriptedClient {
	m := nodetest.NewPath(t, 2, false)
	c := &scriptedClient{
		t: t, mesh: m, origin: m.Relays[0], edge: m.Relays[1], watcher: m.Relays[1].AddWatcher(""),
		hasEcho: hasEcho, announceRate: unlimitedRate, listingRate: unlimitedRate, hopIDs: map[string]uint64{},
	}
	c.session = c.origin.Table.Publishers.OpenSession(publisher.SessionConfig{Client: c, RequestedAt: m.Now, HasEcho: hasEcho})
	c.establishNames("kept", "ended")
	return c
}

func (c *scriptedClient) SendRequest(request *publisher.Request) {
	request.IsUnsent = c.lacksStreamCredit
	if c.requests = append(c.requests, &receivedRequest{Request: request, sentAt: c.mesh.Now}); request.IsRepeated {
		c.repeatedCount++
	} else {
		c.prefixes = append(c.prefixes, request.Prefix)
	}
	require.LessOrEqual(c.t, len(c.requests), publisher.MaxOpenRequests)
}

func (c *scriptedClient) CancelRequest(request *publisher.Request) {
	c.requests = slices.DeleteFunc(c.requests, func(received *receivedRequest) bool { return received.Request == request })
}

func (c *scriptedClient) CloseSession(cause error) { c.closeCause = cause }

func (c *scriptedClient) startNames(names ...string) {
	for _, name := range names {
		hopID := c.hopID
		c.hopIDs[name] = hopID
		c.announceQueue = append(c.announceQueue, func() { require.NoError(c.t, c.session.Publish([]byte(name), hopID)) })
	}
}

func (c *scriptedClient) endNames(names ...string) {
	for _, name := range names {
		delete(c.hopIDs, name)
		c.announceQueue = append(c.announceQueue, func() { require.True(c.t, c.session.Unpublish([]byte(name))) })
	}
}

// establishNames starts names, and discards their events.
func (c *scriptedClient) establishNames(names ...string) {
	c.startNames(names...)
	c.advanceTime(timing.Lease)
	c.events = nil
}

// addPrimary makes the client's publications of names standbys of those at edge.
func (c *scriptedClient) addPrimary(names ...string) {
	c.edge.Publish(names...)
	c.advanceTime(timing.Lease)
	c.events, c.prefixes = nil, nil
}

// setPathDelay takes effect with a new session, which measures the delay.
func (c *scriptedClient) setPathDelay(delay time.Duration) {
	link := c.edge.GetEndpoint(c.origin)
	link.Disconnect()
	link.SetDelay(delay)
	link.Reconnect()
	c.advanceTime(2 * timing.Retention)
	c.events = nil
}

func (c *scriptedClient) runOutage(duration time.Duration) {
	c.isCut = true
	c.advanceTime(duration)
	c.isCut = false
}

// blockAnnouncements runs for duration while nothing arrives on the announce stream.
func (c *scriptedClient) blockAnnouncements(duration time.Duration) {
	c.announceRate = 0
	c.advanceTime(duration)
	c.announceRate = unlimitedRate
}

func (c *scriptedClient) advanceTime(duration time.Duration) {
	for range duration / nodetest.Step {
		if c.mesh.AdvanceTime(nodetest.Step); c.mesh.Now%timing.Tick == 0 && !c.isCut {
			c.deliverOutput()
			c.mesh.RunUntilIdle()
		}
		c.events = append(c.events, c.watcher.ReadEvents()...)
	}
}

func (c *scriptedClient) deliverOutput() {
	if c.session.GetBroadcastCount() > 0 {
		c.session.HandlePingAnswer(c.mesh.Now - c.roundTrip)
	}
	for _, request := range c.requests {
		if !request.isAnswered && !request.IsUnsent && c.mesh.Now-request.sentAt >= c.requestDelay {
			c.answerRequest(request)
		}
		deliverMessages(&request.queue, c.listingRate)
	}
	deliverMessages(&c.announceQueue, c.announceRate)
}

func (c *scriptedClient) answerRequest(request *receivedRequest) {
	if request.isAnswered = true; c.hasEcho {
		c.announceQueue = append(c.announceQueue, func() {
			c.CancelRequest(request.Request)
			require.True(c.t, c.session.HandleEcho())
		})
		return
	}
	for _, name := range slices.Sorted(maps.Keys(c.hopIDs)) {
		if hopID := c.hopIDs[name]; v1.HasPrefix(name, request.Prefix) {
			request.queue = append(request.queue, func() { c.session.HandleListedName(request.Request, []byte(name), hopID) })
		}
	}
}

func deliverMessages(queue *[]func(), maxCount int) {
	count := min(len(*queue), maxCount)
	for _, deliverMessage := range (*queue)[:count] {
		deliverMessage()
	}
	*queue = (*queue)[count:]
}

// listStarts returns the names that have started at edge.
func (c *scriptedClient) listStarts() (names []string) {
	for _, event := range c.events {
		if event[0] == '+' {
			names = append(names, event[1:])
		}
	}
	return names
}
