package fleet_test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/admintest"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
)

// buildRelays returns ready relays, in order of first mention, for links written as "a-b b-c".
func buildRelays(links string) []fleet.Relay {
	var relays []fleet.Relay
	for link := range strings.FieldsSeq(links) {
		ends := strings.Split(link, "-")
		for side, name := range ends {
			index := slices.IndexFunc(relays, func(relay fleet.Relay) bool { return relay.Status.Name == name })
			if index < 0 {
				index = len(relays)
				relays = append(relays, fleet.Relay{Address: name + ":4445", Status: &admin.Status{Name: name, Ready: true}})
			}
			relays[index].Peers = append(relays[index].Peers, admin.Peer{Name: ends[1-side], Protocol: "v2", State: admin.PeerUp})
		}
	}
	return relays
}

func buildRing(relayCount int) []fleet.Relay {
	var links []string
	for index := range relayCount {
		links = append(links, fmt.Sprintf("r%02d-r%02d", index, (index+1)%relayCount))
	}
	return buildRelays(strings.Join(links, " "))
}

func analyzeMesh(t *testing.T, relays []fleet.Relay, stoppedNames ...string) fleet.Report {
	t.Helper()
	report, err := fleet.AnalyzeMesh(relays, stoppedNames)
	require.NoError(t, err)
	return report
}

func TestStoppingCutVertexIsUnsafe(t *testing.T) {
	relays := buildRelays("a-b b-c c-a c-d")
	assert.Equal(t, fleet.VerdictSafe, analyzeMesh(t, relays).Verdict)
	for _, name := range []string{"a", "b", "d"} {
		assert.Equal(t, fleet.VerdictSafe, analyzeMesh(t, relays, name).Verdict, name)
	}
	report := analyzeMesh(t, relays, "c")
	assert.Equal(t, fleet.VerdictUnsafe, report.Verdict)
	assert.Equal(t, []string{"d"}, report.AfterStop.Disconnected)
	assert.Empty(t, report.Current.Disconnected)
}

func TestStoppedRelaysAreJudgedTogether(t *testing.T) {
	assert.Equal(t, fleet.VerdictSafe, analyzeMesh(t, buildRing(4), "r00", "r01").Verdict)
	assert.Equal(t, fleet.VerdictUnsafe, analyzeMesh(t, buildRing(4), "r00", "r02").Verdict)
}

func TestHopLimitAllowsSixteenLinks(t *testing.T) {
	report := analyzeMesh(t, buildRing(18), "r00")
	assert.Equal(t, fleet.VerdictSafe, report.Verdict)
	assert.Equal(t, 16, report.AfterStop.LongestPathHops)

	report = analyzeMesh(t, buildRing(19), "r00")
	assert.Equal(t, fleet.VerdictUnsafe, report.Verdict)
	assert.Equal(t, &fleet.Reachability{PairsOverHopLimit: 1, LongestPathHops: 17, LongestPathEnds: []string{"r01", "r18"}}, report.AfterStop)
}

func TestLinkWorksOnlyIfBothEndsReportItUp(t *testing.T) {
	for _, peersOfFirstRelay := range [][]admin.Peer{
		{{Name: "b", State: admin.PeerSuspended}, {Name: "c", State: admin.PeerUp}},
		{{Name: "c", State: admin.PeerUp}},
		{{Address: "b:4444", State: admin.PeerConnecting}, {Name: "c", State: admin.PeerUp}},
	} {
		relays := buildRelays("a-b b-c c-a")
		relays[0].Peers = peersOfFirstRelay
		assert.Equal(t, fleet.VerdictSafe, analyzeMesh(t, relays).Verdict)
		assert.Equal(t, fleet.VerdictUnsafe, analyzeMesh(t, relays, "c").Verdict)
	}
}

func TestIncompleteInformationIsNeverSafe(t *testing.T) {
	for expectedWarning, modifyRelays := range map[string]func([]fleet.Relay) []fleet.Relay{
		"d:4445 did not answer: timeout": func(relays []fleet.Relay) []fleet.Relay {
			return append(relays, fleet.Relay{Address: "d:4445", Error: "timeout"})
		},
		"c is a peer in the mesh, but no admin address answered for it": func(relays []fleet.Relay) []fleet.Relay { return relays[:2] },
		"b is draining": func(relays []fleet.Relay) []fleet.Relay {
			relays[1].Status.Draining = true
			return relays
		},
		"b is synchronizing": func(relays []fleet.Relay) []fleet.Relay {
			relays[1].Status.Ready = false
			return relays
		},
		"c:4445 and d:4445 both report the name c": func(relays []fleet.Relay) []fleet.Relay {
			return append(relays, fleet.Relay{Address: "d:4445", Status: &admin.Status{Name: "c", Ready: true, Uptime: time.Second}, Peers: relays[2].Peers})
		},
	} {
		report := analyzeMesh(t, modifyRelays(buildRelays("a-b b-c c-a")), "a")
		assert.Equal(t, fleet.VerdictUnknown, report.Verdict, expectedWarning)
		assert.Equal(t, []string{expectedWarning}, report.Warnings)
	}
}

func TestExternalPeerNeedsNoAdminAddress(t *testing.T) {
	relays := buildRelays("a-b b-external")[:2]
	relays[1].Peers[1].External = true
	assert.Equal(t, fleet.VerdictSafe, analyzeMesh(t, relays, "a").Verdict)
	assert.Equal(t, fleet.VerdictUnsafe, analyzeMesh(t, relays, "b").Verdict)
}

func TestStoppingUnknownNameIsAnError(t *testing.T) {
	_, err := fleet.AnalyzeMesh(buildRelays("a-b"), []string{"z"})
	assert.EqualError(t, err, `no running relay is named "z" (2 of 2 admin addresses answered)`)
}

func TestQueryRelaysReportsEachFailure(t *testing.T) {
	source := admintest.NewExampleSource()
	address := source.StartServer(t)
	failingAddress := (&admintest.Source{Err: errors.New("stopped")}).StartServer(t)
	relays := fleet.QueryRelays(t.Context(), []string{address, failingAddress, address}, time.Minute)
	require.Len(t, relays, 2)
	assert.EqualExportedValues(t, fleet.Relay{Address: address, Status: &source.Status, Peers: source.Peers}, relays[0])
	assert.Contains(t, relays[1].Error, "HTTP 503")
	assert.Equal(t, map[admin.RelayID]string{11: "fra-1", 12: "ams-1", 13: "sin-1"}, fleet.CollectNames(relays))

	silentListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silentListener.Close()
	assert.Contains(t, fleet.QueryRelays(t.Context(), []string{silentListener.Addr().String()}, 10*time.Millisecond)[0].Error, "deadline exceeded")
}

func TestReadListSkipsCommentsAndBlankLines(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fleet.txt")
	require.NoError(t, os.WriteFile(path, []byte("\uFEFFa:1\r\n\r\n# Europe\r\n  b:2 # gateway"), 0o600))
	entries, err := fleet.ReadList(path)
	require.NoError(t, err)
	assert.Equal(t, []string{"a:1", "b:2"}, entries)

	require.NoError(t, os.WriteFile(path, []byte("a:1\nb:2 c:3\n"), 0o600))
	_, err = fleet.ReadList(path)
	assert.EqualError(t, err, path+":2: expected one entry per line, got 2")
}

// setPolicy marks relays as carrying no transit, and links, written as in buildRelays, as backups at their first end.
func setPolicy(relays []fleet.Relay, noTransitNames, backupLinks string) []fleet.Relay {
	for _, relay := range relays {
		relay.Status.NoTransit = slices.Contains(strings.Fields(noTransitNames), relay.Status.Name)
		for index, peer := range relay.Peers {
			relay.Peers[index].Backup = slices.Contains(strings.Fields(backupLinks), relay.Status.Name+"-"+peer.Name)
		}
	}
	return relays
}

func TestNoPathPassesThroughARelayWithoutTransit(t *testing.T) {
	const links = "west-middle middle-east edge-west edge-east"
	assert.Equal(t, fleet.VerdictSafe, analyzeMesh(t, buildRelays(links), "middle").Verdict)
	relays := setPolicy(buildRelays(links), "edge", "")
	assert.Equal(t, fleet.VerdictSafe, analyzeMesh(t, relays, "west").Verdict)
	report := analyzeMesh(t, relays, "middle")
	assert.Equal(t, fleet.VerdictUnsafe, report.Verdict)
	assert.Equal(t, 1, report.AfterStop.PairsWithoutPath)
	assert.Equal(t, []string{"west"}, report.AfterStop.Disconnected)
}

func TestRelayWithoutTransitIsNoShortcutUnderTheHopLimit(t *testing.T) {
	report := analyzeMesh(t, setPolicy(buildRing(19), "r00", ""))
	assert.Equal(t, fleet.VerdictUnsafe, report.Verdict)
	assert.Equal(t, 1, report.Current.PairsOverHopLimit)
}

func TestBackupLinkIsNeededOnlyWhereNoOtherPathExists(t *testing.T) {
	relays := setPolicy(buildRelays("edge-primary primary-core core-standby standby-primary edge-standby other-edge"), "", "edge-standby")
	report := analyzeMesh(t, relays, "primary")
	assert.Equal(t, fleet.VerdictSafe, report.Verdict)
	assert.Empty(t, report.Current.BackupUses)
	assert.Equal(t, []fleet.BackupUse{{Ends: [2]string{"standby", "edge"}, PairCount: 4, FirstPair: [2]string{"core", "edge"}}}, report.AfterStop.BackupUses)

	// The other way round the ring exceeds the hop limit.
	assert.Equal(t, 1, analyzeMesh(t, setPolicy(buildRing(18), "", "r00-r01")).Current.BackupUses[0].PairCount)
}

func TestLostPeerIsALinkThatIsDown(t *testing.T) {
	relays := buildRelays("a-b")
	relays[0].Peers = append(relays[0].Peers, admin.Peer{Name: "gone", State: admin.PeerDown})
	report := analyzeMesh(t, relays)
	assert.Equal(t, fleet.VerdictSafe, report.Verdict)
	assert.Contains(t, report.Links, fleet.Link{Ends: [2]string{"a", "gone"}})
}
