package console

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// maxShownNames bounds the names of one session in a table.
const maxShownNames = 10

// WriteAudience writes one row per group, the total, and the relays that it lacks.
func WriteAudience(output io.Writer, audience fleet.Audience) error {
	rows := newTable(output)
	rows.addRow("NAME", "VIEWERS", "SUBSCRIPTIONS", "BYTES")
	for _, group := range audience.Groups {
		rows.addRow(group.Name, group.Viewers, group.Subscriptions, humanize.Bytes(group.Bytes))
	}
	rows.addRow(fmt.Sprintf("(total of %d relays)", audience.RelayCount), audience.Total.Viewers, audience.Total.Subscriptions, humanize.Bytes(audience.Total.Bytes))
	if audience.GroupCount > len(audience.Groups) {
		rows.addLine("%d of %d names; use a prefix, --depth or --limit for others.", len(audience.Groups), audience.GroupCount)
	}
	if audience.UnattributedBytes > 0 {
		rows.addLine("%s of ended sessions are missing, because they had too many names; the access log has them.", humanize.Bytes(audience.UnattributedBytes))
	}
	rows.addFailures(audience.Failures)
	return rows.Flush()
}

func (t table) addFailures(failures []fleet.Failure) {
	for index, failure := range failures {
		if index == 0 {
			t.addRow()
			t.addRow("NOT ASKED", "ADDRESS", "REASON")
		}
		t.addRow(failure.Name, failure.Address, failure.Error)
	}
}

// WriteSessions writes one row per session, and then the grant and the requests of each.
func WriteSessions(output io.Writer, list fleet.SessionList) error {
	rows := newTable(output)
	addRow := func(relay string, cells ...any) {
		if list.Coverage != nil {
			cells = append(cells, relay)
		}
		rows.addRow(cells...)
	}
	addRow("RELAY", "ADDRESS", "SUBJECT", "ROOT", "BROADCASTS", "SUBSCRIPTIONS", "EXPIRY", "START", "PROTOCOL", "RTT", "LOSS", "SENT")
	for _, session := range list.Sessions {
		cells := []any{session.Address, session.Subject, session.Root, session.Broadcasts, session.Subscriptions, formatTime(session.Expiry)}
		addRow(session.Relay, append(cells, describeConnection(session.SessionDetail)...)...)
	}
	if list.TotalCount > len(list.Sessions) {
		rows.addLine("%d of %d sessions; use --limit for more.", len(list.Sessions), list.TotalCount)
	}
	hasHeader := false
	for _, session := range list.Sessions {
		if session.SessionDetail == nil {
			continue
		}
		if !hasHeader {
			hasHeader = true
			rows.addRow()
			rows.addRow("ADDRESS", "REQUEST", "NAMES")
		}
		rows.addRequests(session.Session)
	}
	if list.Coverage != nil {
		rows.addFailures(list.Failures)
	}
	return rows.Flush()
}

func describeConnection(detail *admin.SessionDetail) []any {
	if detail == nil {
		return []any{"", "", "", "", ""}
	}
	var roundTrip, loss string
	if detail.RTT > 0 {
		roundTrip = formatDuration(detail.RTT)
	}
	if detail.SentPackets > 0 {
		loss = fmt.Sprintf("%.1f%%", 100*float64(detail.LostPackets)/float64(detail.SentPackets))
	}
	return []any{formatTime(detail.StartTime), detail.Protocol, roundTrip, loss, humanize.Bytes(detail.FrameBytes)}
}

func (t table) addRequests(session admin.Session) {
	addNames := func(label, root string, names []string) {
		var quoted []string
		for _, name := range names[:min(len(names), maxShownNames)] {
			quoted = append(quoted, strconv.QuoteToGraphic(v1.JoinPath(root, name)))
		}
		if len(names) > maxShownNames {
			quoted = append(quoted, "...")
		}
		if len(names) > 0 {
			t.addRow(session.Address, label, strings.Join(quoted, " "))
		}
	}
	var subscribed []string
	for _, usage := range session.Subscribed {
		if usage.Subscriptions > 0 {
			subscribed = append(subscribed, usage.Name)
		}
	}
	addNames("may put", session.Root, session.Put)
	addNames("may get", session.Root, session.Get)
	addNames("watches", "", session.Watched)
	addNames("subscribes", "", subscribed)
	for _, refusal := range session.Refusals {
		t.addRow(session.Address, "refused "+refusal.Request, fmt.Sprintf("%s at %s: %s", strconv.QuoteToGraphic(refusal.Name), formatTime(refusal.Time), refusal.Reason))
	}
}

// addHistory accepts nil.
func (t table) addHistory(history *fleet.History, names RelayNames) {
	if history == nil {
		return
	}
	for index, entry := range history.Entries {
		if index == 0 {
			t.addRow()
			t.addRow("START", "END", "OUTCOME", "ORIGIN", "SUBJECT", "ADDRESS", "PUBLICATION", "RELAYS")
		}
		var subject, address string
		if entry.Publisher != nil {
			subject, address = entry.Publisher.Subject, entry.Publisher.Address
		}
		t.addRow(formatTime(entry.StartTime), formatTime(entry.EndTime), entry.Outcome, names.formatID(entry.OriginID), subject, address, entry.PublicationID, entry.RelayCount)
	}
	if history.RelayCount <= 1 {
		t.addRow("Only the origin knows a publisher and its departure; --seed or --fleet asks every relay.")
	}
	t.addFailures(history.Failures)
}
