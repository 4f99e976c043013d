//go:build interop

package admin_test

import (
	"context"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/activity"
	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/admintest"
)

// TestStatusPageInChromium needs chromium on PATH. With -artifacts, it keeps a screenshot.
func TestStatusPageInChromium(t *testing.T) {
	source := admintest.NewExampleSource()
	source.Status.NoTransit = true
	source.Policy.Tokens = []string{"secret"}
	source.Mesh = []admin.MeshRelay{
		{Name: "fra-1", ID: 11, State: admin.StateReady, Links: []admin.MeshLink{{Peer: "ams-1", State: admin.PeerUp}, {Peer: admintest.UnsafeName, State: admin.PeerDown}}},
		{Name: "ams-1", ID: 77, State: admin.StateCordoned, Links: []admin.MeshLink{{Peer: "fra-1", State: admin.PeerUp}}},
		{Name: admintest.UnsafeName},
	}
	source.Routes[1].HistoryEntries = []admin.HistoryEntry{{OriginID: 11, Outcome: "takeover", Publisher: &activity.Publisher{Subject: admintest.UnsafeName}}}
	source.Audience.Groups = []activity.Group{{Name: "live/final", Viewers: 1204}}
	server := httptest.NewServer(admin.NewHandler(source, nil))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ctx, closeBrowser := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath("chromium"), chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true))...)
	defer closeBrowser()
	ctx, closeTab := chromedp.NewContext(ctx)
	defer closeTab()
	runActions := func(actions ...chromedp.Action[chromedp.Void]) {
		t.Helper()
		require.NoError(t, chromedp.Do(ctx, actions...))
	}
	waitUntilText := func(selector, expected string) {
		t.Helper()
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			actual, err := chromedp.Run(ctx, chromedp.Evaluate[string](`document.querySelector("`+selector+`").innerText`))
			require.NoError(t, err)
			assert.Contains(t, actual, expected)
		}, 30*time.Second, 20*time.Millisecond)
	}

	runActions(chromedp.EmulateViewport(1280, 900), chromedp.Navigate(strings.Replace(server.URL, "://", "://admin:secret@", 1)))
	waitUntilText("#readiness", "ready")
	waitUntilText("#counts", "announced broadcasts\n40,000")
	waitUntilText("#peers", "sin-1\t127.0.0.3:4444\tv1 (external)\tsuspended\t160.0\u00a0ms")
	waitUntilText("#peers", "backup: used only where no other path exists; 50.0\u00a0ms added to the delay")
	waitUntilText("#notices", "This relay carries no transit")
	waitUntilText("#counters", "client refused: unauthorized\n4")
	const escapedName = `live/<img src=x onerror=alert(1)>\u001b[2J\u000a\u009b\u202e&#%+`
	waitUntilText("#routes", escapedName+"\tlive\t0\tlocal")
	runActions(chromedp.Click(chromedp.CSS("#routes tr:first-child a")))
	waitUntilText("#detail h3", escapedName+" live")

	runActions(chromedp.Click(chromedp.CSS("#routes tr:nth-child(2) a")))
	waitUntilText("#claims", "refused\t9002\t77 → fra-1 → sin-1\t-\tloop")
	waitUntilText("#history-entries", "takeover\tfra-1\t"+escapedName)
	waitUntilText("#audience", "1,204 viewers")
	runActions(chromedp.Click(chromedp.CSS("#draw")))
	waitUntilText("#mesh-summary", "3 relays, of which 1 are not ready (red) and 1 did not answer (gray); 2 links, of which 1 are not up")
	waitUntilText("#mesh", escapedName)
	screenshot, err := chromedp.Run(ctx, chromedp.FullScreenshot(100))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(t.ArtifactDir(), "status.png"), screenshot, 0o600))

	runActions(chromedp.SendKeys(chromedp.CSS("#prefix"), "news\r"))
	waitUntilText("#route-count", "1 of 1 names")
	runActions(chromedp.Click(chromedp.CSS("#explain")))
	waitUntilText("#detail h3", "news unknown") // The name is normalized, as in a subscription.

	server.Close()
	waitUntilText("#error", "The relay did not answer")
}
