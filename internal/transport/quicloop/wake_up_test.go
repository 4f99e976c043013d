package quicloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A TLS job can end while the loop runs its handlers. The connection's next job must not wait for another event.
func TestChangeDuringAHandlerIsHandledWithoutAnotherEvent(t *testing.T) {
	listener, dialer := startEndpoint(t, NewLoop()), startEndpoint(t, NewLoop())
	_, conn := dialer.connectTo(t, listener)
	l, hasRun := listener.loop, make(chan struct{})
	wake := l.AddHandler(func() time.Time {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		conn.markChangedLocked()
		close(hasRun)
		return time.Time{}
	})
	time.Sleep(time.Second) // The acknowledgements of the handshake would wake the loop.
	wake()
	<-hasRun
	require.Eventually(t, func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return !conn.hasChanged
	}, 10*time.Second, time.Millisecond)
}
