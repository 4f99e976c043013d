package console

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
)

// WriteStatus writes one row per value of status.
func WriteStatus(output io.Writer, status admin.Status) error {
	rows := newTable(output)
	counts, counters := status.Counts, status.Counters
	rows.addRow("name", status.Name)
	rows.addRow("ID", status.ID)
	rows.addRow("state", status.GetState())
	rows.addRow("protocol", status.Protocol)
	rows.addRow("version", status.Version)
	rows.addRow("uptime", formatDuration(status.Uptime))
	rows.addRow("transit", describeTransit(status))
	if len(status.DrainDestinations) > 0 {
		rows.addRow("drains to", strings.Join(status.DrainDestinations, " "))
	}
	for _, setting := range slices.Sorted(maps.Keys(status.CertificateExpiries)) {
		rows.addRow(setting+" expires", formatTime(status.CertificateExpiries[setting]))
	}
	for _, followed := range status.Sources {
		rows.addRow(followed.Setting, fmt.Sprintf("%s, digest %s, read %s", followed.Location, cmp.Or(followed.Digest, absentValue), cmp.Or(formatTime(followed.SuccessTime), "never")))
		if followed.Error != "" {
			rows.addRow("warning", "the last poll of the "+followed.Setting+" failed: "+followed.Error)
		}
	}
	if counts.BlockedNames > 0 {
		rows.addRow("blocked names", counts.BlockedNames)
	}
	if status.ReloadFailed {
		rows.addRow("warning", "the last reload failed, so the previous configuration is in effect")
	}
	if status.TableFull {
		rows.addRow("warning", "the routing table is full, so new broadcasts are refused")
	}
	rows.addRow()
	rows.addRow("NOW")
	rows.addRow("announced broadcasts", counts.AnnouncedBroadcasts)
	rows.addRow("local publications", counts.LocalPublications)
	rows.addRow("names in grace", counts.NamesInGrace)
	rows.addRow("table records", counts.TableRecords)
	rows.addRow("tombstones", counts.Tombstones)
	rows.addRow("chains", counts.Chains)
	rows.addRow("longest route hops", status.LongestRouteHops)
	rows.addRow("client sessions", counts.ClientSessions)
	rows.addRow("subscriptions", counts.Subscriptions)
	rows.addRow("tracks", counts.Tracks)
	rows.addRow("goroutines", counts.Goroutines)
	rows.addRow()
	rows.addRow("SINCE START")
	rows.addRow("starts", counters.Starts)
	rows.addRow("clean ends", counters.CleanEnds)
	rows.addRow("fault ends", counters.FaultEnds)
	rows.addRow("reroutes", counters.Reroutes)
	rows.addRow("probes", counters.Probes)
	rows.addRow("suspensions", counters.Suspensions)
	rows.addRow("frames", counters.Frames)
	if status.State != "" { // Earlier builds do not count these.
		rows.addRow("client egress bytes", counters.ClientEgressBytes)
		rows.addRow("failed reloads", counters.FailedReloads)
		rows.addRow("dropped log records", counters.DroppedLogRecords)
	}
	for _, reason := range slices.Sorted(maps.Keys(counters.RefusedClaims)) {
		rows.addRow("refused: "+reason, counters.RefusedClaims[reason])
	}
	addRefusals(rows, "client refused", counters.ClientRefusals)
	addRefusals(rows, "subscription refused", counters.RefusedSubscriptions)
	return rows.Flush()
}

// addRefusals omits the reasons that have not occurred.
func addRefusals(rows table, label string, counts map[string]uint64) {
	for _, reason := range slices.Sorted(maps.Keys(counts)) {
		if counts[reason] > 0 {
			rows.addRow(label+": "+reason, counts[reason])
		}
	}
}

func describeTransit(status admin.Status) string {
	if status.NoTransit {
		return "no; exports only its own publications"
	}
	return "yes"
}

// WriteState writes one line with the relay's state.
func WriteState(output io.Writer, status admin.Status) error {
	rows := newTable(output)
	rows.addLine("%s is %s and has %d client sessions.", status.Name, string(status.GetState()), status.Counts.ClientSessions)
	return rows.Flush()
}

// describeLinkPolicy returns "" for a link with the default policy.
func describeLinkPolicy(cost time.Duration, isBackup bool) string {
	var parts []string
	if isBackup {
		parts = append(parts, "backup")
	}
	if cost > 0 {
		parts = append(parts, "cost="+cost.String())
	}
	return strings.Join(parts, ",")
}

// WritePeers writes one row per peer.
func WritePeers(output io.Writer, peers []admin.Peer) error {
	rows := newTable(output)
	rows.addRow("NAME", "ADDRESS", "PROTOCOL", "STATE", "DIRECTION", "RTT", "RECEIVED", "SELECTED", "EXPORTED", "LOST", "SUSPENSIONS", "POLICY", "LAST ERROR")
	for _, peer := range peers {
		protocol, direction, rtt := peer.Protocol, "in", ""
		if peer.External {
			protocol += "/external"
		}
		if peer.Dialer {
			direction = "out"
		}
		if peer.RTT > 0 {
			rtt = formatDuration(peer.RTT)
		}
		rows.addRow(peer.Name, peer.Address, protocol, peer.State, direction, rtt,
			peer.ClaimsReceived, peer.ClaimsSelected, peer.ClaimsExported, peer.LostPackets, peer.Suspensions,
			describeLinkPolicy(peer.Cost, peer.Backup), peer.LastError)
	}
	return rows.Flush()
}
