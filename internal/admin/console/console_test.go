package console_test

import (
	"encoding/json"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/activity"
	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/admintest"
	"github.com/relaymesh/relaymesh/internal/admin/console"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
	"github.com/relaymesh/relaymesh/internal/events"
)

var relayNames = console.RelayNames{11: "fra-1", 12: "ams-1", 13: "sin-1", 14: "unused"}

// formatValue returns the output of write after a line break, to align with raw string literals.
func formatValue[T any](t *testing.T, write func(io.Writer, T) error, value T) string {
	t.Helper()
	var output strings.Builder
	require.NoError(t, write(&output, value))
	return "\n" + output.String()
}

func TestWriteRouteDetailExplainsEveryClaim(t *testing.T) {
	detail := relayNames.ResolveDetail(admintest.NewExampleSource().Routes[1], nil)
	assert.Equal(t, console.RelayNames{11: "fra-1", 12: "ams-1", 13: "sin-1"}, detail.RelayNames)
	assert.Equal(t, `
live/final: live, through ams-1

CLAIM        PEER   PUBLICATION  HOPS  PROOF AGE  CHAIN               REASON
selected     ams-1  9002         2     420.0ms    77 > ams-1          -
standby      -      9001         0     -          local               -
alternative  sin-1  9002         2     -          77 > sin-1          link suspended
refused      sin-1  9002         3     -          77 > fra-1 > sin-1  loop
Numbers in a chain are relay IDs; --seed, --fleet or --names resolves them to names.

AGE  EVENT
3s   rerouted to ams-1
`, formatValue(t, console.WriteRouteDetail, detail))
}

func TestWriteRouteListReportsTruncation(t *testing.T) {
	routes := admintest.NewExampleSource().Routes
	list := admin.RouteList{Routes: []admin.Route{routes[1].Route, routes[2].Route}, MatchCount: 9}
	assert.Equal(t, `
NAME        STATE  HOPS  PROOF AGE  CHAIN
live/final  live   2     420.0ms    77 > ams-1
news/late   grace  -     -          -
2 of 9 names; use --prefix or --limit for others.
`, formatValue(t, console.WriteRouteList, relayNames.ResolveList(list)))
}

func TestWritePeersShowsEachState(t *testing.T) {
	assert.Equal(t, `
NAME   ADDRESS         PROTOCOL     STATE       DIRECTION  RTT      RECEIVED  SELECTED  EXPORTED  LOST  SUSPENSIONS  POLICY            LAST ERROR
-      127.0.0.4:4444  -            connecting  out        -        0         0         0         0     0            -                 handshake timeout
ams-1  127.0.0.2:4444  v2           up          out        8.2ms    39000     38000     2000      5     0            -                 -
sin-1  127.0.0.3:4444  v1/external  suspended   in         160.0ms  21000     0         0         0     2            backup,cost=50ms  -
`, formatValue(t, console.WritePeers, admintest.NewExampleSource().Peers))
}

func TestWriteMeshShowsLinksAndVerdict(t *testing.T) {
	source := admintest.NewExampleSource()
	report, err := fleet.AnalyzeMesh([]fleet.Relay{
		{Address: "fra:4445", Status: &source.Status, Peers: source.Peers},
		{Address: "ams:4445", Error: "timeout"},
	}, []string{"fra-1"})
	require.NoError(t, err)
	assert.Equal(t, `
NAME   ADMIN     STATE        PROTOCOL  VERSION  UPTIME   BROADCASTS  CLIENTS  LINKS
fra-1  fra:4445  ready        v2        v1.2.3   1h30m0s  40000       3300     ams-1(v2) 127.0.0.4:4444(down) sin-1(down,backup,cost=50ms)
-      ams:4445  unreachable  -         -        -        -           -        -

relays      1 unreachable, 1 v2 (build v1.2.3)
links       2 down, 1 v2
now         connected; longest path in hops: 1 (ams-1 to fra-1)
after stop  connected
stopping    fra-1; its own client sessions (3300) and publications (61) must move to other relays
warning     ams-1 is a peer in the mesh, but no admin address answered for it
warning     ams:4445 did not answer: timeout
verdict     unknown
`, formatValue(t, console.WriteMesh, report))
}

func TestTablesEscapeControlCharacters(t *testing.T) {
	route := admin.Route{Name: admintest.UnsafeName, State: admin.RouteEnded}
	for _, output := range []string{
		formatValue(t, console.WriteStatus, admin.Status{Name: admintest.UnsafeName}),
		formatValue(t, console.WriteSessions, fleet.SessionList{Sessions: []fleet.Session{{Session: admin.Session{
			Subject: admintest.UnsafeName, SessionDetail: &admin.SessionDetail{Report: activity.Report{
				Watched: []string{admintest.UnsafeName}, Refusals: []activity.Refusal{{Name: admintest.UnsafeName, Reason: admintest.UnsafeName}},
			}},
		}}}}),
		formatValue(t, console.WriteAudience, fleet.Audience{Audience: activity.Audience{Groups: []activity.Group{{Name: admintest.UnsafeName}}}}),
		formatValue(t, console.WriteEvent, events.Event{Name: admintest.UnsafeName}),
		formatValue(t, console.WritePeers, []admin.Peer{{LastError: admintest.UnsafeName}}),
		formatValue(t, console.WriteRouteList, relayNames.ResolveList(admin.RouteList{Routes: []admin.Route{route}})),
		formatValue(t, console.WriteRouteDetail, relayNames.ResolveDetail(admin.RouteDetail{Route: route}, &fleet.History{Entries: []fleet.HistoryEntry{{
			HistoryEntry: admin.HistoryEntry{Publisher: &activity.Publisher{Subject: admintest.UnsafeName}},
		}}})),
	} {
		assert.Contains(t, output, `"live/<img src=x onerror=alert(1)>\x1b[2J\n\u009b\u202e&#%+"`)
		assert.Regexp(t, `^[\n -~]*$`, output)
	}
	assert.Contains(t, formatValue(t, console.WriteStatus, admin.Status{Name: "東京 ü"}), " 東京 ü\n")
}

func TestWriteJSONEscapesControlCharactersLosslessly(t *testing.T) {
	const expected = admintest.UnsafeName + "\x7f\U000E0041"
	output := formatValue[any](t, console.WriteJSON, expected)
	assert.Regexp(t, `^[\n -~]*$`, output)
	var actual string
	require.NoError(t, json.Unmarshal([]byte(output), &actual))
	assert.Equal(t, expected, actual)
}

func TestWriteSessionsReportsTruncation(t *testing.T) {
	var list fleet.SessionList
	list.AddSessions("", admin.SessionList{Sessions: admintest.NewExampleSource().Sessions, TotalCount: 9})
	assert.Equal(t, `
ADDRESS         SUBJECT   ROOT  BROADCASTS  SUBSCRIPTIONS  EXPIRY                START  PROTOCOL     RTT     LOSS  SENT
127.0.0.5:5000  camera-7  site  2           0              2030-03-01T00:00:00Z  -      -            -       -     -
127.0.0.6:5000  -         -     0           1              -                     -      moq-lite-04  20.0ms  1.5%  2.5 MB
2 of 9 sessions; use --limit for more.

ADDRESS         REQUEST     NAMES
127.0.0.6:5000  may get     "live"
127.0.0.6:5000  subscribes  "live/final"
`, formatValue(t, console.WriteSessions, list))
}

// buildPolicyMesh returns a triangle in which fra-1 and sin-1 carry no transit, and ams-1 lists its link to sin-1 as a backup.
func buildPolicyMesh() []fleet.Relay {
	buildRelay := func(name string, noTransit bool, peers ...admin.Peer) fleet.Relay {
		for index := range peers {
			peers[index].Protocol, peers[index].State = "v2", admin.PeerUp
		}
		return fleet.Relay{Address: name, Status: &admin.Status{Name: name, Protocol: "v2", Version: "1", Ready: true, NoTransit: noTransit}, Peers: peers}
	}
	return []fleet.Relay{
		buildRelay("fra-1", true, admin.Peer{Name: "ams-1", Cost: 20 * time.Millisecond}, admin.Peer{Name: "sin-1"}),
		buildRelay("ams-1", false, admin.Peer{Name: "fra-1"}, admin.Peer{Name: "sin-1", Backup: true}),
		buildRelay("sin-1", true, admin.Peer{Name: "fra-1"}, admin.Peer{Name: "ams-1"}),
	}
}

func TestWriteMeshExplainsThePolicy(t *testing.T) {
	report, err := fleet.AnalyzeMesh(buildPolicyMesh(), nil)
	require.NoError(t, err)
	output := formatValue(t, console.WriteMesh, report)
	assert.Contains(t, output, " fra-1(v2) sin-1(v2,backup)\n")
	assert.Contains(t, output, " ams-1(v2,cost=20ms) sin-1(v2)\n")
	assert.Contains(t, output, `
no transit  fra-1, sin-1; no path passes through them
now         connected; longest path in hops: 1 (ams-1 to fra-1)
now         relay pairs that need the backup link from sin-1 to ams-1: 1 (such as sin-1 to ams-1)
verdict     safe
`)
}

func TestRoutesExplainThePolicy(t *testing.T) {
	relays, routes := buildPolicyMesh(), admintest.NewExampleSource().Routes
	const expected = `This relay carries no transit: it passes no route from a peer on to another peer.
The link from ams-1 has a cost of 20ms, which is added to its delay.
`
	policy := fleet.CollectPolicy(relays[0], relays)
	assert.Contains(t, formatValue(t, console.WriteRouteDetail, relayNames.ResolveDetail(routes[1], nil).ExplainPolicy(policy)), expected)
	list := relayNames.ResolveList(admin.RouteList{Routes: []admin.Route{routes[1].Route}})
	assert.Contains(t, formatValue(t, console.WriteRouteList, list.ExplainPolicy(policy)), expected)
	assert.Equal(t, []string{"These peers carry no transit, and export only their own publications: sin-1."},
		relayNames.ResolveDetail(routes[2], nil).ExplainPolicy(policy).PolicyNotes)
	assert.Contains(t, relayNames.ResolveDetail(routes[1], nil).ExplainPolicy(fleet.CollectPolicy(relays[1], relays)).PolicyNotes,
		"The link from sin-1 is a backup: it is used only where no other path exists.")
}
