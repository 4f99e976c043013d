package moqclient

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// extendedSession has negotiated transport.ProtocolClient.
type extendedSession struct{ transport.Session }

func (extendedSession) GetProtocol() string { return transport.ProtocolClient }

func TestLargeTableWaitsForTheRelayAndItsEndsDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publisher, link := NewPublisher(), transporttest.NewLink(t, transporttest.Options{})
		defer publisher.StopTimers()
		for index := range 20 * minWindowStarts {
			require.NoError(t, publisher.Publish(nil, fmt.Sprint(index)))
		}
		session := NewSession(extendedSession{link.Dialer}, Options{Publisher: publisher})
		defer session.Close()
		stream, err := link.Listener.OpenStream(t.Context())
		require.NoError(t, err)
		_, err = stream.Write(v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{}))
		require.NoError(t, err)
		var startCount, endCount atomic.Uint64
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
		require.EqualValues(t, minWindowStarts, startCount.Load())
		publisher.Unpublish("0")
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
