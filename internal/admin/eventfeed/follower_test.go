package eventfeed

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/events"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// startRelay serves a ready status. Each stream has one heartbeat, or is refused once isRefusing is set.
func startRelay(t *testing.T, name string, isRefusing *atomic.Bool) (address string) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Path == "/api/status":
			_ = json.NewEncoder(writer).Encode(admin.Status{Name: name, State: admin.StateReady, APIVersion: admin.APIVersion})
		case request.URL.Path == "/api/peers":
			_ = json.NewEncoder(writer).Encode([]admin.Peer{{State: admin.PeerUp}})
		case isRefusing.Load():
			writer.WriteHeader(http.StatusForbidden)
		default:
			_ = json.NewEncoder(writer).Encode(events.Event{Type: events.TypeHeartbeat, Relay: name, State: string(admin.StateReady)})
		}
	}))
	t.Cleanup(server.Close)
	return strings.Replace(server.URL, "://", "://operator:secret@", 1)
}

func TestFollowerLeavesAReadyRelayThatRefusesItsStream(t *testing.T) {
	var isFirstRefusing, isSecondRefusing atomic.Bool
	var log testsupport.OutputBuffer
	follower := Follower{
		Relays: NewSelector([]string{startRelay(t, "first", &isFirstRefusing), startRelay(t, "second", &isSecondRefusing)}, time.Minute),
		Logger: slog.New(slog.NewTextHandler(&log, nil)),
		Output: func(event events.Event) { _, _ = log.Write([]byte("output=" + event.Type + "\n")) },
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- follower.FollowEvents(ctx) }()
	waitForLog := func(text string) {
		require.Eventually(t, func() bool { return strings.Contains(log.String(), text) }, time.Minute, 10*time.Millisecond, text)
	}
	waitForLog("following events")
	isFirstRefusing.Store(true)
	waitForLog("relay=second")
	isSecondRefusing.Store(true)
	waitForLog("output=" + TypeDisconnected)
	isFirstRefusing.Store(false)
	waitForLog("output=" + TypeConnected)
	cancel()
	require.NoError(t, <-result)
	require.NotContains(t, log.String(), "secret")
}
