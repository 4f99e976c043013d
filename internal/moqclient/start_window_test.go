package moqclient

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// extendedSession has negotiated transport.ProtocolClient.
type extendedSession struct{ transport.Session }

func (extendedSession) GetProtocol() string { return transport.ProtocolClient }

// announceTable counts the messages that a relay reads of firstWindowStarts names, once the first window has arrived.
func announceTable(t *testing.T, hasGoaway bool) (session *Session, startCount, endCount *atomic.Uint64) {
	publisher, link := NewPublisher(), transporttest.NewLink(t, transporttest.Options{})
	t.Cleanup(publisher.StopTimers)
	for index := range firstWindowStarts {
		require.NoError(t, publisher.Publish(nil, fmt.Sprint(index)))
	}
	options := Options{Publisher: publisher}
	options.Previous = NewSession(transporttest.NewLink(t, transporttest.Options{}).Dialer, options)
	t.Cleanup(options.Previous.Close)
	if hasGoaway {
		options.Previous.handleGoaway(nil, v1.Goaway{})
	}
	session = NewSession(extendedSession{link.Dialer}, options)
	t.Cleanup(session.Close)
	stream, err := link.Listener.OpenStream(t.Context())
	require.NoError(t, err)
	_, err = stream.Write(v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{}))
	require.NoError(t, err)
	startCount, endCount = &atomic.Uint64{}, &atomic.Uint64{}
	go func() {
		_ = readAnnouncements(stream, nil, func(batch []v1.Announce) {
			for _, message := range batch {
				if message.Active {
					startCount.Add(1)
				} else {
					endCount.Add(1)
				}
			}
		}, nil)
	}()
	time.Sleep(10 * windowDuration)
	return session, startCount, endCount
}

func TestTableWhoseLeasesAreRunningOutWaitsForNoConfirmation(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		_, startCount, _ := announceTable(t, false)
		require.EqualValues(t, firstWindowStarts, startCount.Load())
	})
}

func TestLargeTableWaitsForTheRelayAndItsEndsDoNot(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		session, startCount, endCount := announceTable(t, true)
		require.EqualValues(t, firstGoawayWindowStarts, startCount.Load())
		session.publisher.Unpublish("0")
		time.Sleep(time.Millisecond)
		assert.EqualValues(t, 1, endCount.Load())

		for _, step := range []struct {
			expectedSize int
			readDuration time.Duration
		}{{minWindowStarts, windowDuration / 8}, {4 * minWindowStarts, 2 * windowDuration}, {2 * minWindowStarts, windowDuration / 8}} {
			readCount := startCount.Load()
			session.handleReadCount(readCount)
			time.Sleep(step.readDuration)
			require.EqualValues(t, step.expectedSize, startCount.Load()-readCount)
		}
	})
}
