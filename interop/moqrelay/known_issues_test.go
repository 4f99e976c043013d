//go:build interop

package moqrelay

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/forward"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestVanishedForeignPublisherEndsWithDefaultTimeouts(t *testing.T) {
	t.Parallel()
	m := startMesh(t, meshOptions{usesDefaultTimeouts: true}, "O-a")
	observers, publisherLink := m.startObservers("a"), startLink(t, lan)
	publisherLink.acceptorAddress.Store(net.UDPAddrFromAddrPort(netip.MustParseAddrPort(m.relays["O"].clientAddress)))
	m.relays["O"].clientAddress = publisherLink.getAddress()
	observers.requireEvent(1, m.openPublisher("O").publishNames("x"), startLimit, "x")

	publisherLink.isCut.Store(true)
	time.Sleep(endLimit)
	var violation error
	if len(observers.list[0].getEventTimes("x")) == 1 {
		violation = errors.New("x is announced 5 s after its publisher has vanished")
	}
	testsupport.ExpectFailure(t, violation)
}

func TestFailoverBesideAForeignOriginLosesNoGroup(t *testing.T) {
	t.Parallel()
	m := startMesh(t, meshOptions{oneWayDelay: 75 * time.Millisecond}, "O-P-b-c", "O-Q-v-w-c")
	observers := m.startObservers("c")
	observers.requireEvent(1, m.openPublisher("O").publishNames("x"), startLimit, "x")
	var mutex sync.Mutex
	var groups []uint64
	_, err := observers.list[0].session.Subscribe("x", "video", forward.Handler{OnFrame: func(frame forward.Frame) {
		mutex.Lock()
		defer mutex.Unlock()
		groups = append(groups, frame.Group)
	}})
	require.NoError(t, err)
	time.Sleep(startLimit)

	m.links["P-O"].isCut.Store(true)
	time.Sleep(quietDuration)
	mutex.Lock()
	defer mutex.Unlock()
	require.NotEmpty(t, groups)
	var violation error
	if missingCount := int(slices.Max(groups)-slices.Min(groups)) + 1 - len(groups); missingCount > 0 {
		violation = fmt.Errorf("%d groups are missing", missingCount)
	}
	testsupport.ExpectIntermittentFailure(t, violation)
}

func TestProducerStopsAfterItsLastViewerBehindAnExternalRelay(t *testing.T) {
	t.Parallel()
	m := startMesh(t, lan, "a-B-c")
	observers, productions := m.startObservers("c"), make(chan context.Context, 1)
	startTime := time.Now()
	require.NoError(t, m.openPublisher("a").Publish(func(ctx context.Context, _ *forward.TrackWriter) error {
		productions <- ctx
		<-ctx.Done()
		return nil
	}, "x"))
	observers.requireEvent(1, startTime, startLimit, "x")
	subscription, err := observers.list[0].session.Subscribe("x", "video", forward.Handler{})
	require.NoError(t, err)
	time.Sleep(startLimit)
	require.Len(t, productions, 1)

	subscription.Close()
	time.Sleep(endLimit)
	var violation error
	if (<-productions).Err() == nil {
		violation = errors.New("the producer runs 5 s after its last viewer has left")
	}
	testsupport.ExpectFailure(t, violation)
}
