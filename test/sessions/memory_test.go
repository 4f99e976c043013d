//go:build linux

package sessions_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/transport/qmux"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

var (
	maxMemoryMiB = flag.Int("max-memory-mib", 256, "max-memory-mib of the relay")
	sessionCount = flag.Int("sessions", 160, "number of sessions that send their input at once")
	loadDuration = flag.Duration("load-duration", 3*time.Second, "time that the relay gets for the streams of the sessions")
	relayCores   = flag.Int("relay-cores", 1, "GOMAXPROCS of the relay")
)

var sessionDialers = map[string]func(ctx context.Context, address string) (transport.Session, error){
	"raw QUIC": func(ctx context.Context, address string) (transport.Session, error) {
		return clientquic.Dial(ctx, address, clientquic.DialOptions{TLS: unverifiedTLS})
	},
	"WebTransport": func(ctx context.Context, address string) (transport.Session, error) {
		return clientquic.Dial(ctx, "https://"+address, clientquic.DialOptions{TLS: unverifiedTLS})
	},
	"WebSocket": func(ctx context.Context, address string) (transport.Session, error) {
		conn, _, err := websocket.Dial(ctx, "ws://"+address, &websocket.DialOptions{Subprotocols: qmux.Subprotocols})
		if err != nil {
			return nil, err
		}
		return qmux.NewSession(conn, qmux.Config{StreamWindowBytes: 1 << 20, ConnectionWindowBytes: 1 << 20, MaxIncomingStreams: 100, IdleTimeout: time.Hour}), nil
	},
}

// openAllStreams opens as many streams of both kinds as the session may have, without sending
// anything. The function that it returns writes to the last ones, which opens all of them at the relay.
func openAllStreams(ctx context.Context, session transport.Session) (send func()) {
	lastStreams := []transport.SendStream{openLastStream(ctx, session.OpenStream), openLastStream(ctx, session.OpenSendStream)}
	return func() {
		for _, stream := range lastStreams {
			if stream != nil {
				_, _ = stream.Write([]byte{v1.StreamSubscribe}) // The relay may have closed the session.
			}
		}
	}
}

func openLastStream[Stream any](ctx context.Context, open func(context.Context) (Stream, error)) (last Stream) {
	for {
		ctx, cancel := context.WithTimeout(ctx, time.Millisecond)
		stream, err := open(ctx)
		if cancel(); err != nil {
			return last
		}
		last = stream
	}
}

// openWatchers opens as many announce streams as the session may have.
func openWatchers(ctx context.Context, session transport.Session) {
	for index := range quota.MaxWatchedPrefixes {
		stream, err := session.OpenStream(ctx)
		if err != nil {
			return
		}
		_, _ = stream.Write(v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{Prefix: strconv.Itoa(index)}))
	}
}

// fillReceiveWindow sends groups that the relay does not read, since the session publishes nothing.
func fillReceiveWindow(ctx context.Context, session transport.Session) {
	payload := make([]byte, 256<<10)
	for {
		stream, err := session.OpenSendStream(ctx)
		if err != nil {
			return
		}
		_ = stream.SetWriteDeadline(time.Now().Add(time.Second))
		if _, err := stream.Write(payload); err != nil {
			return
		}
	}
}

func readPeakMemoryMiB(t *testing.T, processID int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	require.NoError(t, err)
	match := regexp.MustCompile(`VmHWM:\s+(\d+) kB`).FindSubmatch(status)
	require.NotNil(t, match, "the relay has exited")
	kibibytes, err := strconv.Atoi(string(match[1]))
	require.NoError(t, err)
	return kibibytes >> 10
}

// load opens sessions whose input is within a session's limits, until together they exceed the relay's memory.
type load func(t *testing.T, dial func() (transport.Session, error), isShortOfMemory func() bool)

// openSessions lets the input follow all handshakes, so that only closing sessions can bound the memory.
func openSessions(t *testing.T, dial func() (transport.Session, error), sessionCount int) (sessions []transport.Session) {
	require.Eventually(t, func() bool {
		if session, err := dial(); err == nil { // A relay that is short of CPU time refuses some.
			sessions = append(sessions, session)
		}
		return len(sessions) == sessionCount
	}, waitTimeout, time.Millisecond)
	return sessions
}

func openStreamsAtOnce(t *testing.T, dial func() (transport.Session, error), _ func() bool) {
	var senders []func()
	for _, session := range openSessions(t, dial, *sessionCount) {
		senders = append(senders, openAllStreams(t.Context(), session))
	}
	for _, send := range senders {
		send()
	}
	time.Sleep(*loadDuration)
}

func openWatchersAtOnce(t *testing.T, dial func() (transport.Session, error), _ func() bool) {
	for _, session := range openSessions(t, dial, *sessionCount) {
		go openWatchers(t.Context(), session)
	}
	time.Sleep(*loadDuration)
}

func fillWindowsAtOnce(t *testing.T, dial func() (transport.Session, error), isShortOfMemory func() bool) {
	sessions := openSessions(t, dial, *sessionCount)
	require.Eventually(t, func() bool {
		var senders sync.WaitGroup
		for _, session := range sessions {
			senders.Go(func() { fillReceiveWindow(t.Context(), session) })
		}
		senders.Wait()
		return isShortOfMemory()
	}, waitTimeout, time.Millisecond)
}

func TestSessionsAtTheirLimitsLeaveTheRelayWithinItsMemory(t *testing.T) {
	for _, testCase := range []struct {
		inputName, transportName string
		applyLoad                load
	}{
		{"streams", "raw QUIC", openStreamsAtOnce}, {"streams", "WebTransport", openStreamsAtOnce}, {"streams", "WebSocket", openStreamsAtOnce},
		{"watchers", "WebTransport", openWatchersAtOnce},
		{"unread data", "raw QUIC", fillWindowsAtOnce}, {"unread data", "WebSocket", fillWindowsAtOnce},
	} {
		t.Run(testCase.inputName+" over "+testCase.transportName, func(t *testing.T) {
			relay, address := startRelay(t, fmt.Sprint("RELAYMESH_MAX_MEMORY_MIB=", *maxMemoryMiB), fmt.Sprint("GOMAXPROCS=", *relayCores))
			tenant := dialClient(t, address)
			waitForEvents := startWatch(t, tenant)
			require.NoError(t, tenant.Publish(nil, "first"))
			waitForEvents(eventCounts{startCount: 1})

			ctx, closeSessions := context.WithCancel(t.Context())
			defer closeSessions()
			testCase.applyLoad(t, func() (transport.Session, error) {
				session, err := sessionDialers[testCase.transportName](ctx, address)
				if err == nil {
					context.AfterFunc(ctx, func() { session.Close(transport.CodeCancelled, "") })
				}
				return session, err
			}, func() bool { return strings.Contains(relay.GetLog(), "reason=max-memory-mib") })
			require.NoError(t, tenant.Publish(nil, "second"))
			waitForEvents(eventCounts{startCount: 2})
			closeSessions()
			dialClient(t, address)
			peakMiB := readPeakMemoryMiB(t, relay.Pid)
			t.Logf("peak RSS: %d MiB", peakMiB)
			assert.LessOrEqual(t, peakMiB, *maxMemoryMiB)
		})
	}
}
