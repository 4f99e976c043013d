//go:build linux

package runner

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

func TestOnlyLostBeaconsAreAnOutage(t *testing.T) {
	workload := &trace.Trace{Links: []trace.Link{{A: 1, B: 2}, {A: 0, B: 1}, {A: 2, B: 0}}}
	detector := outageDetector{plan: &plan{Trace: workload, hostByRelay: []int{0, 1, 2}}, lastBeacons: make([]beacon, 3)}
	require.Empty(t, detector.handleBeacon(1, beacon{1, 0}))
	require.Empty(t, detector.handleBeacon(1, beacon{2, 7 * time.Second}), "a host that had no CPU time")
	require.Empty(t, detector.handleBeacon(1, beacon{2 + minLostBeacons, 8 * time.Second}), "packet loss")
	require.Empty(t, detector.handleBeacon(1, beacon{3, 7 * time.Second}), "reordering")
	require.Equal(t, []trace.Event{
		{Type: trace.Cut, Time: 8 * time.Second, A: 1, B: 0, Link: 1, OneWay: true},
		{Type: trace.Heal, Time: 9 * time.Second, A: 1, B: 0, Link: 1, OneWay: true},
	}, detector.handleBeacon(1, beacon{3 + 2*minLostBeacons, 9 * time.Second}))

	require.Empty(t, detector.handleBeacon(2, beacon{1, 2 * time.Second}))
	require.Equal(t, []trace.Event{{Type: trace.Cut, Time: 2 * time.Second, A: 2, B: 0, Link: 2, OneWay: true}}, detector.listOpenOutages(9*time.Second))
}

func TestCopyOfAHistoryHoldsWholeFlushesOnly(t *testing.T) {
	source, directory := &cluster{resultDirectory: t.TempDir(), client: &http.Client{}}, t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(source.resultDirectory, history.FileName), []byte("first\nsecond\nthi"), 0o600))
	copyHistory := func(flushedText string, serveHistory http.HandlerFunc) (string, error) {
		source.flushedBytes.Store(int64(len(flushedText)))
		server := httptest.NewServer(serveHistory)
		defer server.Close()
		err := source.appendResult(context.Background(), netip.MustParseAddrPort(server.Listener.Addr().String()), directory, history.FileName)
		content, _ := os.ReadFile(filepath.Join(directory, history.FileName))
		return string(content), err
	}
	for _, expected := range []string{"first\n", "first\n", "first\nsecond\n"} {
		actual, err := copyHistory(expected, source.serveHistory)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	actual, err := copyHistory("", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", "100")
		writer.WriteHeader(http.StatusPartialContent)
		_, _ = writer.Write([]byte("third\n"))
	})
	require.Error(t, err)
	require.Equal(t, "first\nsecond\n", actual)
}
