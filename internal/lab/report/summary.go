package report

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/relaymesh/relaymesh/internal/lab/history"
)

// summary is what the text and the HTML page both show.
type summary struct {
	Description []string
	Tables      []table
	Violations  []string
	Verdict     string
}

type table struct {
	Title  string
	Header []string
	Rows   [][]string
}

// addRow adds the phase's label and the tab-separated cells of format.
func (t *table) addRow(phase *Phase, format string, arguments ...any) {
	t.Rows = append(t.Rows, append([]string{escapeText(phase.Label)}, strings.Split(fmt.Sprintf(format, arguments...), "\t")...))
}

// escapeText escapes the control characters in text from a trace.
func escapeText(text string) string {
	quoted := strconv.QuoteToGraphic(text)
	return quoted[1 : len(quoted)-1]
}

func (r *Report) buildSummary() summary {
	s := summary{Description: r.describeRun(), Tables: r.buildTables(), Verdict: "PASSED: no promise was violated."}
	for _, violation := range r.Check.Violations {
		s.Violations = append(s.Violations, violation.String())
	}
	if !r.HasPassed {
		s.Verdict = "FAILED: " + strings.Join(r.Check.ListViolationCounts(), ", ") + "."
	}
	return s
}

func (r *Report) describeRun() []string {
	lines := []string{fmt.Sprintf("%d relays (%d start as v1), %d links, %d names, %g s. Events were issued at most %.1f ms late.",
		r.RelayCount, r.V1RelayCount, r.LinkCount, r.NameCount, r.DurationSeconds, r.Check.MaxLateness.Seconds()*1000)}
	if result := r.Check; result.LateStarts > 0 {
		lines = append(lines, fmt.Sprintf("%d starts were late, the last until %.1f s. The last fault or storm was at %.1f s, so the recovery took %.1f s.",
			result.LateStarts, result.LastLateTime.Seconds(), result.LastFaultTime.Seconds(), result.GetRecoveryTime().Seconds()))
	}
	if excused := r.Check.ListExcusedCounts(); len(excused) > 0 {
		lines = append(lines, "Excused: "+strings.Join(excused, ", ")+".")
	}
	if len(r.Hosts) > 1 {
		lines = append(lines, fmt.Sprintf("%d hosts, with a clock error of at most %.2f ms.", r.Hosts[0].HostCount, r.getClockError().Seconds()*1000))
	}
	for _, host := range r.lostHosts {
		lines = append(lines, fmt.Sprintf("The history %q stops before the end event: its %d relays count as lost from its last line, at %.3f s.", host.Path, len(host.Relays), host.LastTime.Seconds()))
	}
	for _, outage := range r.Outages {
		lines = append(lines, outage.String())
	}
	subscribers := r.Subscribers
	if subscribers == nil {
		return append(lines, "No measurements were given, so frames, links, CPU and RSS are not covered.")
	}
	sampling := "Every subscribe event was applied"
	if subscribers.Sample < 1 {
		sampling = fmt.Sprintf("Subscribers are sampled (%.3g%% of the subscribe events)", 100*subscribers.Sample)
	}
	if subscribers.DedicatedSubscribers+subscribers.DedicatedPublishers > 0 {
		lines = append(lines, fmt.Sprintf("%d subscribers and up to %d publishers at once had their own connection.", subscribers.DedicatedSubscribers, subscribers.DedicatedPublishers))
	}
	if results := subscribers.Results; results != (history.ResultCounts{}) {
		lines = append(lines, fmt.Sprintf("Subscribe reported %d results as complete, %d as complete despite a loss, %d with skips, %d as unverified and %d as unknown or missing. It failed %d times.",
			results.Complete, results.FalselyComplete, results.Skipped, results.Unverified, results.Incomplete, results.Errors))
	}
	return append(lines,
		fmt.Sprintf("%s: %d of the trace's %d subscriptions existed, on %d sessions.", sampling, subscribers.Subscriptions, subscribers.InTrace, subscribers.Sessions),
		fmt.Sprintf("Frames: %d received, %d lost, %d duplicated; %d subscribe events stalled.",
			subscribers.ReceivedFrames, subscribers.LostFrames, subscribers.DuplicatedFrames, r.Check.StalledSubscriptions))
}

// buildTables returns the tables that have rows.
func (r *Report) buildTables() []table {
	latencies := table{Title: "Latency at the observers, in ms", Header: []string{"phase", "series", "samples", "p50", "p99", "max", "floor p99", "p99/floor"}}
	disruptions := table{Title: "Disruptions", Header: []string{"phase", "false ends", "restarts", "reappearances", "frame gaps", "longest ms", "lost frames", "duplicated"}}
	links := table{Title: "Traffic per directed link, mean (max)", Header: []string{"phase", "messages", "message bytes", "packets", "packet bytes"}}
	resources := table{Title: "CPU and memory", Header: []string{
		"phase", "relay CPU s", "relay cores", "lab cores", "median RSS MiB", "max RSS MiB", "goroutines, median (max)", "max records",
	}}
	for _, phase := range r.Phases {
		for _, name := range seriesNames {
			if latency := phase.Latencies[name]; latency != nil {
				floor := "-\t-"
				if latency.FloorRatio > 0 {
					floor = fmt.Sprintf("%.1f\t%.2f", latency.Floor.P99, latency.FloorRatio)
				}
				latencies.addRow(phase, "%s\t%d\t%.1f\t%.1f\t%.1f\t%s", strings.ReplaceAll(name, "_", " "), latency.Count, latency.P50, latency.P99, latency.Max, floor)
			}
		}
		if r.Subscribers == nil {
			disruptions.addRow(phase, "%d\t%d\t%d\t-\t-\t-\t-", phase.FalseEnds, phase.Restarts, phase.Reappearances)
			continue
		}
		gaps, traffic, usage := phase.FrameGaps, phase.Links, phase.Resources
		disruptions.addRow(phase, "%d\t%d\t%d\t%d\t%.0f\t%d\t%d", phase.FalseEnds, phase.Restarts, phase.Reappearances, gaps.Count, gaps.LongestMilliseconds, gaps.LostFrames, gaps.DuplicatedFrames)
		links.addRow(phase, "%.0f (%.0f)\t%.0f (%.0f)\t%.0f (%.0f)\t%.0f (%.0f)", traffic.Messages.Mean, traffic.Messages.Max,
			traffic.MessageBytes.Mean, traffic.MessageBytes.Max, traffic.Packets.Mean, traffic.Packets.Max, traffic.PacketBytes.Mean, traffic.PacketBytes.Max)
		cores := "-\t-"
		if usage.RelayCores > 0 {
			cores = fmt.Sprintf("%.2f\t%.2f", usage.RelayCores, usage.LabCores)
		}
		sizes := "-\t-"
		if usage.Goroutines.Max > 0 {
			sizes = fmt.Sprintf("%.0f (%.0f)\t%.0f", usage.Goroutines.Median, usage.Goroutines.Max, usage.TableRecords.Max)
		}
		resources.addRow(phase, "%.2f\t%s\t%.1f\t%.1f\t%s", usage.RelayCPUSeconds.Total, cores, usage.RelayRSSMiB.Median, usage.RelayRSSMiB.Max, sizes)
	}
	return slices.DeleteFunc([]table{latencies, disruptions, links, resources}, func(t table) bool { return len(t.Rows) == 0 })
}

// WriteSummary writes the report as plain text, with the verdict last.
func (r *Report) WriteSummary(output io.Writer) error {
	s := r.buildSummary()
	columns := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(columns, strings.Join(s.Description, "\n"))
	for _, t := range s.Tables {
		fmt.Fprintf(columns, "\n%s\n", t.Title)
		for _, row := range append([][]string{t.Header}, t.Rows...) {
			fmt.Fprintf(columns, "  %s\n", strings.Join(row, "\t"))
		}
	}
	fmt.Fprintln(columns)
	err := r.WriteDigest(columns)
	fmt.Fprintf(columns, "\n%s\n", strings.Join(append(s.Violations, s.Verdict), "\n"))
	return errors.Join(err, columns.Flush())
}
