package quicloop

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// defectiveObserver panics at each notification, also that of the connection's end.
type defectiveObserver struct{}

func (defectiveObserver) NotifyWritable() {}
func (defectiveObserver) NotifyReadable() { panic("defect") }

func TestPanicThatRecursDuringTheRecoveryEndsOnlyItsConnection(t *testing.T) {
	listener, dialer := startEndpoint(t, NewLoop()), startEndpoint(t, NewLoop())
	toHealthy, healthy := dialer.connectTo(t, listener)
	toFaulty, faulty := dialer.connectTo(t, listener)
	request, err := faulty.OpenEventStream(true, transport.PriorityDefault, defectiveObserver{})
	require.NoError(t, err)
	_, err = request.Send([]byte{1}, false, false)
	require.NoError(t, err)
	response, err := toFaulty.AcceptStream(t.Context())
	require.NoError(t, err)
	_, err = response.Write([]byte{1})
	require.NoError(t, err)

	<-faulty.Context().Done()
	require.ErrorContains(t, context.Cause(faulty.Context()), "defect")
	requireTransfer(t, toHealthy, healthy)
}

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
