package forward

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestFramesInFlightAtTheDrainOfTheFirstReleaseAreSentAgainOrReported(t *testing.T) {
	for name, test := range map[string]struct{ closesSession, hasNextRelay, expectsError bool }{
		"next relay":      {closesSession: true, hasNextRelay: true},
		"no next relay":   {closesSession: true, expectsError: true},
		"subscriber left": {},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				source := &counterSource{}
				publisher := newPublisher(t, source.produceFrames)
				var hasError atomic.Bool
				publisher.OnUndelivered = func(error) { hasError.Store(true) }
				_, draining := publisher.connectScriptedClient(SessionConfig{IsRelay: true}, transporttest.Options{})
				go discardGroups(draining)
				stream := sendSubscribe(t, draining, 0, v1.Options{})
				advanceTime(3050 * time.Millisecond)
				transport.ResetStream(stream, transport.CodeCancelled)
				if advanceTime(3 * time.Second); test.closesSession {
					draining.Close(transport.CodeClosed, "")
				}
				if test.hasNextRelay {
					relay := newRelay(t)
					buildRoute(publisher, relay)
					recorder := startViewer(t, relay)
					advanceTime(time.Second)
					requireEveryFrame(t, source, 20, recorder)
					recorder.Close()
				}
				advanceTime(time.Minute)
				require.Equal(t, test.expectsError, hasError.Load())
			})
		})
	}
}
