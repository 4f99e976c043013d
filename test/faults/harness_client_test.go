//go:build linux

package faults_test

import (
	"crypto/tls"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

var unverifiedTLS = &tls.Config{InsecureSkipVerify: true}

// dialClient connects with the Go package. An address with "https://" selects WebTransport.
func dialClient(t *testing.T, address string, fallbackAddresses ...string) *client.Client {
	t.Helper()
	connection, err := client.Dial(t.Context(), address, client.Options{TLS: unverifiedTLS, FallbackAddresses: fallbackAddresses})
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

// dialSession connects as a plain moq-lite-04 client, which neither reconnects nor filters announcements. publisher may be nil.
func dialSession(t *testing.T, address string, publisher *moqclient.Publisher) *moqclient.Session {
	t.Helper()
	connection, err := clientquic.Dial(t.Context(), address, clientquic.DialOptions{TLS: unverifiedTLS, IdleTimeout: 30 * time.Second})
	require.NoError(t, err)
	session := moqclient.NewSession(connection, moqclient.Options{Publisher: publisher})
	t.Cleanup(session.Close)
	return session
}

func generateNames(prefix string, nameCount int) []string {
	names := make([]string, nameCount)
	for index := range names {
		names[index] = fmt.Sprintf("%s/%06d", prefix, index)
	}
	return names
}

type recordedEvent struct {
	client.Event
	time time.Time
}

type eventCounts struct{ startCount, endCount int }

// eventRecorder holds the starts and ends that one subscriber has seen.
type eventRecorder struct {
	mutex  sync.Mutex
	events []recordedEvent
	counts eventCounts
}

// recordWatch records the events of Client.Watch. A failure shows as missing events.
func recordWatch(t *testing.T, connection *client.Client, prefix string) *eventRecorder {
	recorder := &eventRecorder{}
	go func() {
		_ = connection.Watch(t.Context(), prefix, func(events []client.Event) {
			for _, event := range events {
				recorder.addEvent(event)
			}
		})
	}()
	return recorder
}

// recordAnnouncements records the messages of a plain announce stream. A failure shows as missing events.
func recordAnnouncements(t *testing.T, session *moqclient.Session) *eventRecorder {
	recorder := &eventRecorder{}
	go func() {
		_ = session.Watch(t.Context(), "", func(batch []v1.Announce) {
			for _, message := range batch {
				event := client.Event{Name: string(message.Suffix), IsActive: message.Active}
				if len(message.Hops) > 0 {
					event.PublicationID = message.Hops[0]
				}
				recorder.addEvent(event)
			}
		})
	}()
	return recorder
}

func (r *eventRecorder) addEvent(event client.Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.events = append(r.events, recordedEvent{event, time.Now()})
	if event.IsActive {
		r.counts.startCount++
	} else {
		r.counts.endCount++
	}
}

func (r *eventRecorder) listEvents() []recordedEvent {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.events)
}

func (r *eventRecorder) checkNoEnd() error {
	if counts := r.getCounts(); counts.endCount > 0 {
		return fmt.Errorf("the counts are %+v, expected no end of a name whose publisher has stayed", counts)
	}
	return nil
}

func (r *eventRecorder) getCounts() eventCounts {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.counts
}

// waitForCounts waits until the totals are exactly expected, and returns the time of the last event.
func (r *eventRecorder) waitForCounts(t *testing.T, expected eventCounts, timeout time.Duration) time.Time {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) { assert.Equal(collect, expected, r.getCounts()) }, timeout, pollInterval)
	events := r.listEvents()
	return events[len(events)-1].time
}
