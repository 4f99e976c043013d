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
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/transport/qmux"
)

var (
	maxMemoryMiB   = flag.Int("max-memory-mib", 256, "max-memory-mib of the relay")
	sessionCount   = flag.Int("sessions", 160, "number of sessions that send their input at once")
	loadDuration   = flag.Duration("load-duration", 3*time.Second, "time for which the relay gets that input")
	relayCores     = flag.Int("relay-cores", 1, "GOMAXPROCS of the relay")
	usesEveryInput = flag.Bool("every-input", false, "send every input over every transport")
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

func readPeakMemoryMiB(t *testing.T, processID int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	require.NoError(t, err)
	match := regexp.MustCompile(`VmHWM:\s+(\d+) kB`).FindSubmatch(status)
	require.NotNil(t, match, "the relay has exited")
	kibibytes, err := strconv.Atoi(string(match[1]))
	require.NoError(t, err)
	return kibibytes >> 10
}

// openSessions lets the input follow all handshakes, so that refusing sessions cannot bound the memory.
func openSessions(ctx context.Context, t *testing.T, transportName, address string) (sessions []transport.Session) {
	require.Eventually(t, func() bool {
		if session, err := sessionDialers[transportName](ctx, address); err == nil { // A relay that is short of CPU time refuses some.
			context.AfterFunc(ctx, func() { session.Close(transport.CodeCancelled, "") })
			sessions = append(sessions, session)
		}
		return len(sessions) == *sessionCount
	}, waitTimeout, time.Millisecond)
	return sessions
}

func TestSessionsAtTheirLimitsLeaveTheRelayWithinItsMemory(t *testing.T) {
	for _, input := range sessionInputs {
		for transportName := range sessionDialers {
			if !*usesEveryInput && !strings.Contains(input.defaultTransports, transportName) {
				continue
			}
			t.Run(input.name+" over "+transportName, func(t *testing.T) {
				relay, address := startRelay(t, fmt.Sprint("RELAYMESH_MAX_MEMORY_MIB=", *maxMemoryMiB), fmt.Sprint("GOMAXPROCS=", *relayCores))
				requireUndisturbed := startTenant(t, address)
				if input.prepareRelay != nil {
					input.prepareRelay(t, address)
				}
				ctx, closeSessions := context.WithCancel(t.Context())
				defer closeSessions()
				var senders []func()
				for _, session := range openSessions(ctx, t, transportName, address) {
					senders = append(senders, input.prepareSession(ctx, session))
				}
				for _, send := range senders {
					go send()
				}
				if input.exceedsMemory {
					relay.WaitForLog(t, "reason=max-memory-mib")
				}
				time.Sleep(*loadDuration)
				startTime := time.Now()
				requireUndisturbed()
				startDelay := time.Since(startTime)
				closeSessions()
				dialClient(t, address)
				peakMiB := readPeakMemoryMiB(t, relay.Pid)
				t.Logf("peak RSS: %d MiB; the tenant's start took %v", peakMiB, startDelay.Round(time.Millisecond))
				assert.LessOrEqual(t, peakMiB, *maxMemoryMiB)
			})
		}
	}
}
