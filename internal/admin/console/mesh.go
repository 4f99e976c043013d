package console

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/relaymesh/relaymesh/internal/admin/fleet"
	"github.com/relaymesh/relaymesh/internal/core/chain"
)

// WriteMesh writes one row per relay, followed by the output of WriteMeshSummary.
func WriteMesh(output io.Writer, report fleet.Report) error {
	linkDescriptions := map[string][]string{}
	for _, link := range report.Links {
		for index, name := range link.Ends {
			description := strings.TrimSuffix(describeLink(link)+","+describeLinkPolicy(link.Policies[index].Cost, link.Policies[index].Backup), ",")
			linkDescriptions[name] = append(linkDescriptions[name], fmt.Sprintf("%s(%s)", link.Ends[1-index], description))
		}
	}
	rows := newTable(output)
	rows.addRow("NAME", "ADMIN", "STATE", "PROTOCOL", "VERSION", "UPTIME", "BROADCASTS", "CLIENTS", "LINKS")
	for _, relay := range report.Relays {
		if status := relay.Status; status != nil {
			rows.addRow(status.Name, relay.Address, status.GetState(), status.Protocol, status.Version, formatDuration(status.Uptime),
				status.Counts.AnnouncedBroadcasts, status.Counts.ClientSessions, strings.Join(linkDescriptions[status.Name], " "))
		} else {
			rows.addRow("", relay.Address, "unreachable", "", "", "", "", "", "")
		}
	}
	rows.addRow()
	if err := rows.Flush(); err != nil {
		return err
	}
	return WriteMeshSummary(output, report)
}

// WriteMeshSummary writes the totals, the reachability, the warnings and the verdict.
func WriteMeshSummary(output io.Writer, report fleet.Report) error {
	relayCounts, linkCounts := map[string]int{}, map[string]int{}
	for _, relay := range report.Relays {
		if relay.Status == nil {
			relayCounts["unreachable"]++
		} else {
			relayCounts[fmt.Sprintf("%s (build %s)", relay.Status.Protocol, relay.Status.Version)]++
		}
	}
	for _, link := range report.Links {
		linkCounts[describeLink(link)]++
	}
	rows := newTable(output)
	rows.addRow("relays", formatCounts(relayCounts))
	rows.addRow("links", formatCounts(linkCounts))
	var noTransitNames []string
	for _, relay := range report.Relays {
		if relay.Status != nil && relay.Status.NoTransit {
			noTransitNames = append(noTransitNames, relay.Status.Name)
		}
	}
	if len(noTransitNames) > 0 {
		rows.addRow("no transit", formatNames(noTransitNames)+"; no path passes through them")
	}
	addReachability(rows, "now", report.Current)
	if report.AfterStop != nil {
		addReachability(rows, "after stop", *report.AfterStop)
	}
	for _, relay := range report.Relays {
		if status := relay.Status; status != nil && slices.Contains(report.Stopped, status.Name) {
			rows.addRow("stopping", fmt.Sprintf("%s; its own client sessions (%d) and publications (%d) must move to other relays",
				status.Name, status.Counts.ClientSessions, status.Counts.LocalPublications))
		}
	}
	for _, warning := range report.Warnings {
		rows.addRow("warning", warning)
	}
	rows.addRow("verdict", report.Verdict)
	return rows.Flush()
}

func describeLink(link fleet.Link) string {
	if !link.Working {
		return "down"
	}
	return link.Protocol
}

func addReachability(rows table, label string, reachability fleet.Reachability) {
	rows.addRow(label, describeReachability(reachability))
	for _, use := range reachability.BackupUses {
		rows.addRow(label, fmt.Sprintf("relay pairs that need the backup link from %s to %s: %d (such as %s to %s)",
			use.Ends[0], use.Ends[1], use.PairCount, use.FirstPair[0], use.FirstPair[1]))
	}
}

// formatNames abbreviates a list that is longer than maxListedNames.
func formatNames(names []string) string {
	const maxListedNames = 10
	if len(names) <= maxListedNames {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
}

func describeReachability(reachability fleet.Reachability) string {
	description := "connected"
	if len(reachability.Disconnected) > 0 {
		description = "disconnected from the rest: " + strings.Join(reachability.Disconnected, ", ")
	} else if reachability.PairsWithoutPath > 0 {
		description = fmt.Sprintf("relay pairs whose only paths pass through a relay without transit: %d", reachability.PairsWithoutPath)
	}
	if reachability.PairsOverHopLimit > 0 {
		description += fmt.Sprintf("; relay pairs over the limit of %d hops: %d", chain.MaxHops, reachability.PairsOverHopLimit)
	}
	if reachability.LongestPathHops > 0 {
		description += fmt.Sprintf("; longest path in hops: %d (%s)", reachability.LongestPathHops, strings.Join(reachability.LongestPathEnds, " to "))
	}
	return description
}

func formatCounts(counts map[string]int) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[key], key))
	}
	return strings.Join(parts, ", ")
}
