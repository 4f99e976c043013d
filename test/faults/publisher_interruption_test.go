//go:build linux

package faults_test

import (
	"context"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	corepublisher "github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// announceFunc starts or ends names in one write.
type announceFunc func(isActive bool, names []string)

// dialConformingPublisher connects a plain moq-lite-04 client, which confirms its names by listings.
func dialConformingPublisher(t *testing.T, address string) announceFunc {
	return dialPublisher(t, address, moqclient.NewPublisher(), false)
}

func dialEchoingPublisher(t *testing.T, address string) announceFunc {
	return dialPublisher(t, address, moqclient.NewPublisher(), true)
}

func dialPublisher(t *testing.T, address string, publisher *moqclient.Publisher, offersExtensions bool) announceFunc {
	options := clientquic.DialOptions{TLS: unverifiedTLS, IdleTimeout: 30 * time.Second, OffersExtensions: offersExtensions}
	connection, err := clientquic.Dial(t.Context(), address, options)
	require.NoError(t, err)
	t.Cleanup(moqclient.NewSession(connection, moqclient.Options{Publisher: publisher}).Close)
	return func(isActive bool, names []string) {
		if isActive {
			require.NoError(t, publisher.Publish(nil, names...))
		} else {
			publisher.Unpublish(names...)
		}
	}
}

func TestPublisherThatServesOnlyOneRequestIsClosedAfterAnOutage(t *testing.T) {
	for name, testCase := range map[string]struct {
		resetsRequests bool
		expectedCause  error
		timeout        time.Duration
	}{
		"refusal":   {true, corepublisher.ErrRequestRefused, maxStartDelay},
		"no answer": {false, corepublisher.ErrRequestTimeout, corepublisher.AnswerTimeout + maxStartDelay},
	} {
		runVirtualSubtest(t, name, func(t *testing.T) {
			origin := startRelay(t, "origin")
			recorder, path := recordAnnouncements(t, dialSession(t, origin.clientAddress, nil)), startPath(t, origin.clientAddress, netem.Properties{})
			session, err := clientquic.Dial(t.Context(), path.address, clientquic.DialOptions{TLS: unverifiedTLS, IdleTimeout: 30 * time.Second})
			require.NoError(t, err)
			defer session.Close(0, "")
			stream, err := session.AcceptStream(t.Context())
			require.NoError(t, err)
			_, err = stream.Write(v1.AppendAnnounce(nil, true, []byte("live"), nil))
			require.NoError(t, err)
			recorder.waitForCounts(t, eventCounts{1, 0}, setupTimeout)

			path.setProperties(netem.Properties{Loss: 1})
			recorder.waitForCounts(t, eventCounts{1, 1}, setupTimeout)
			path.setProperties(netem.Properties{})
			go func() {
				for testCase.resetsRequests {
					request, err := session.AcceptStream(t.Context())
					if err != nil {
						return
					}
					transport.ResetStream(request, transport.CodeCancelled)
				}
			}()
			require.Eventually(t, func() bool { return session.Context().Err() != nil }, testCase.timeout, pollInterval)
			assert.ErrorContains(t, context.Cause(session.Context()), testCase.expectedCause.Error())
			assert.Equal(t, eventCounts{1, 1}, recorder.getCounts())
		})
	}
}

func TestNamesThatEndDuringAnInterruptionDoNotReturnWithTheOthers(t *testing.T) {
	for name, testCase := range map[string]struct {
		dial           func(*testing.T, string) announceFunc
		scheme         string
		isOriginPaused bool
		endedCount     int
	}{
		"outage":                             {dialConformingPublisher, "", false, 1},
		"outage on WebTransport":             {dialConformingPublisher, "https://", false, 1},
		"outage with echoes":                 {dialEchoingPublisher, "", false, 1},
		"outage with echoes on WebTransport": {dialEchoingPublisher, "https://", false, 1},
		"paused origin":                      {dialConformingPublisher, "", true, 5000},
		"paused origin with echoes":          {dialEchoingPublisher, "", true, 5000},
	} {
		checkReturn := func(t *testing.T) {
			origin := startRelay(t, "origin")
			edge := startRelay(t, "edge", "--peer", origin.peerAddress)
			edge.waitForLinks(t, 1)
			recorder := recordAnnouncements(t, dialSession(t, edge.clientAddress, nil))
			properties := netem.Properties{Delay: 100 * time.Millisecond}
			path := startPath(t, origin.clientAddress, properties)
			announce, names := testCase.dial(t, testCase.scheme+path.address), generateNames("live/a-name-of-typical-length", 1+testCase.endedCount)
			for batch := range slices.Chunk(names, 100) { // One burst would enlarge the publisher's congestion window.
				announce(true, batch)
				time.Sleep(60 * time.Millisecond)
			}
			recorder.waitForCounts(t, eventCounts{len(names), 0}, setupTimeout)

			if testCase.isOriginPaused {
				require.NoError(t, origin.Signal(syscall.SIGSTOP))
			} else {
				path.setProperties(netem.Properties{Loss: 1})
			}
			time.Sleep(time.Second)
			announce(false, names[1:])
			time.Sleep(4 * time.Second)
			path.setProperties(properties)
			if testCase.isOriginPaused {
				require.NoError(t, origin.Signal(syscall.SIGCONT))
			}
			returnTime, expected := time.Now(), eventCounts{len(names) + 1, len(names)}
			time.Sleep(maxEndDelay)
			assert.Equal(t, expected, recorder.getCounts())
			if testCase.endedCount == 1 {
				assert.Less(t, recorder.waitForCounts(t, expected, time.Second).Sub(returnTime), maxStartDelay)
			}
		}
		if testCase.isOriginPaused {
			t.Run(name, checkReturn)
		} else {
			runVirtualSubtest(t, name, checkReturn)
		}
	}
}

// The standby's path drops its packets for 30 ms at each end, which is rarely the answer to a ping.
func TestStandbysWhoseEndsAreLostDoNotStart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		origin, names := startRelay(t, "origin"), generateNames("live", 8)
		recorder, properties := recordAnnouncements(t, dialSession(t, origin.clientAddress, nil)), netem.Properties{Delay: 300 * time.Millisecond}
		var paths []*emulatedPath
		var standbys []announceFunc
		for index := range names {
			paths = append(paths, startPath(t, origin.clientAddress, properties))
			standbys = append(standbys, dialConformingPublisher(t, []string{"", "https://"}[index%2]+paths[index].address))
			standbys[index](true, names[index:][:1])
		}
		recorder.waitForCounts(t, eventCounts{len(names), 0}, setupTimeout)
		announcePrimary := dialConformingPublisher(t, origin.clientAddress)
		announcePrimary(true, names)
		recorder.waitForCounts(t, eventCounts{2 * len(names), len(names)}, setupTimeout)

		for index, path := range paths {
			path.setDirection(towardsRelay, netem.Properties{Delay: properties.Delay, Loss: 1})
			standbys[index](false, names[index:][:1])
			announcePrimary(false, names[index:][:1])
			time.Sleep(30 * time.Millisecond)
			path.setProperties(properties)
		}
		time.Sleep(maxEndDelay)
		assert.Equal(t, eventCounts{2 * len(names), 2 * len(names)}, recorder.getCounts())
	})
}

// The starts need 2.7 s on the new publisher's uplink, and both publishers leave in the middle.
func TestAbortedTakeoverOfALargeTableDoesNotReappear(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		origin, names := startRelay(t, "origin"), generateNames("live/a-name-of-typical-length", 6000)
		edge := startRelay(t, "edge", "--peer", startPath(t, origin.peerAddress, netem.Properties{Delay: 100 * time.Millisecond}).address)
		edge.waitForLinks(t, 1)
		announcePrimary := dialConformingPublisher(t, edge.clientAddress)
		announcePrimary(true, names)
		recordAnnouncements(t, dialSession(t, origin.clientAddress, nil)).waitForCounts(t, eventCounts{len(names), 0}, setupTimeout)
		recorder := recordAnnouncements(t, dialSession(t, edge.clientAddress, nil))
		announceSuccessor := dialConformingPublisher(t, startPath(t, origin.clientAddress, netem.Properties{Delay: 20 * time.Millisecond, MbitPerSecond: 1}).address)
		announceSuccessor(true, names)
		time.Sleep(1500 * time.Millisecond)
		announceSuccessor(false, names)
		announcePrimary(false, names)
		departureTime := time.Now()
		time.Sleep(maxEndDelay)

		endTimes := map[string]time.Time{}
		for _, event := range recorder.listEvents() {
			if !event.IsActive {
				endTimes[event.Name] = event.time
			} else {
				require.False(t, endTimes[event.Name].After(departureTime), "%s started %v after an end that followed both departures", event.Name, event.time.Sub(endTimes[event.Name]))
			}
		}
	})
}

// Media fills each client's congestion window, so it sends only acknowledgements until it detects the loss.
// The outages differ in length, so that one ends early in the client's probe timeout.
func TestPublisherThatCannotSendAfterALongOutageReturnsInTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		origin, names := startRelay(t, "origin"), generateNames("live", 4)
		viewer, properties := dialSession(t, origin.clientAddress, nil), netem.Properties{Delay: 20 * time.Millisecond}
		recorder := recordAnnouncements(t, viewer)
		var paths []*emulatedPath
		for index, name := range names {
			paths = append(paths, startPath(t, origin.clientAddress, properties))
			publisher := moqclient.NewPublisher()
			dialSession(t, paths[index].address, publisher)
			require.NoError(t, publisher.Publish(func(ctx context.Context, writer *moqclient.TrackWriter) (err error) {
				for ; ctx.Err() == nil && err == nil; time.Sleep(40 * time.Millisecond) {
					err = writer.WriteFrame(make([]byte, 4000))
				}
				return err
			}, name))
			recorder.waitForCounts(t, eventCounts{index + 1, 0}, setupTimeout)
			_, err := viewer.Subscribe(name, "data", moqclient.Handler{OnFrame: func(moqclient.Frame) {}})
			require.NoError(t, err)
		}
		time.Sleep(time.Second)
		for _, path := range paths {
			path.setProperties(netem.Properties{Loss: 1})
		}
		time.Sleep(6 * time.Second)
		for index, path := range paths {
			path.setProperties(properties)
			recorder.waitForCounts(t, eventCounts{len(names) + index + 1, len(names)}, maxStartDelay)
			time.Sleep(700 * time.Millisecond)
		}
	})
}

// The ends and starts exceed one write of the client, and need 1 s on its uplink.
func TestPublicationsThatAreReplacedDuringAnOutageDoNotReturn(t *testing.T) {
	for name, dial := range map[string]func(*testing.T, string) announceFunc{"listing": dialConformingPublisher, "echo": dialEchoingPublisher} {
		runVirtualSubtest(t, name, func(t *testing.T) {
			origin, names := startRelay(t, "origin"), generateNames("live/a-name-of-typical-length", 1500)
			recorder, path := recordAnnouncements(t, dialSession(t, origin.clientAddress, nil)), startPath(t, origin.clientAddress, netem.Properties{})
			announce := dial(t, path.address)
			announce(true, names)
			recorder.waitForCounts(t, eventCounts{len(names), 0}, setupTimeout)
			path.setProperties(netem.Properties{Loss: 1})
			announce(true, names)
			recorder.waitForCounts(t, eventCounts{len(names), len(names)}, setupTimeout)
			path.setProperties(netem.Properties{MbitPerSecond: 1})
			announce(true, []string{"live/last"})
			require.Eventually(t, func() bool {
				return slices.ContainsFunc(recorder.listEvents(), func(event recordedEvent) bool { return event.Name == "live/last" })
			}, setupTimeout, pollInterval)
			recorder.waitForCounts(t, eventCounts{2*len(names) + 1, len(names)}, setupTimeout)
		})
	}
}
