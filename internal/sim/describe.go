package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/wire/control"
	"github.com/relaymesh/relaymesh/internal/wire/field"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
	v2 "github.com/relaymesh/relaymesh/internal/wire/v2"
)

// The item types of package lease, as docs/wire-control.md specifies them.
const (
	stampsItem = control.FirstLeaseType + iota
	bindingItem
	changesItem
	snapshotPartItem
	snapshotItem
	forgetItem
	expediteItem
	_ // Outranked.
	_ // Ranks.
	stampRequestItem
)

const (
	noLimit         = 1<<63 - 1
	finalVersion    = noLimit
	stampResolution = 4 * time.Millisecond
)

// outputLog decodes the output of one connection for the log.
type outputLog struct {
	connection        *connection
	originsBySetIndex map[uint64]uint64
}

func (s *simulation) logOutput(c *connection, stream int, data []byte) {
	if c.outputLog == nil {
		c.outputLog = &outputLog{connection: c, originsBySetIndex: map[uint64]uint64{}}
	}
	var err error
	switch l := c.outputLog; {
	case stream == messageStream:
		err = decodeGroup(data, l.logMessagePayload)
	case stream == controlStream:
		err = decodeFrames(data, l.logControlFrame)
	case c.isV1:
		err = l.logV1Announcements(data)
	default:
		err = l.logV2Announcements(data)
	}
	if err != nil {
		c.outputLog.logItem("undecodable", "%v", err)
	}
}

func (l *outputLog) getSimulation() *simulation { return l.connection.process.simulation }

func (l *outputLog) logItem(category, format string, arguments ...any) {
	version := 2
	if l.connection.isV1 {
		version = 1
	}
	subject := fmt.Sprintf("%s-v%d->%s", l.connection.process.name, version, l.connection.remote.process.name)
	l.getSimulation().logLine(subject, category, format, arguments...)
}

func (l *outputLog) logV1Announcements(data []byte) error {
	var message v1.Announce
	for len(data) > 0 {
		byteCount, err := v1.ParseAnnounce(data, &message)
		if err != nil {
			return err
		}
		if data = data[byteCount:]; v2.IsWrapped(&message) {
			if err = l.logWrapped(&message); err != nil {
				return err
			}
			continue
		}
		if len(message.Hops) > 3 && message.Hops[1] == 0 {
			message.Hops = slices.Delete(message.Hops, 1, 3) // The run.
		}
		l.logItem("announce", "%s", l.getSimulation().formatAnnouncement(&message))
	}
	return nil
}

func (l *outputLog) logWrapped(message *v1.Announce) error {
	if !message.Active {
		return nil
	}
	unwrapped, err := v2.AppendUnwrapped(nil, message)
	return errors.Join(err, l.logV2Announcements(unwrapped))
}

func (l *outputLog) logV2Announcements(data []byte) error {
	s := l.getSimulation()
	typeNames := map[v2.Type]string{v2.TypeClaim: "Claim", v2.TypeWithdraw: "Withdraw", v2.TypeEnd: "End", v2.TypeMove: "Move", v2.TypeNeed: "Need", v2.TypeRunClaim: "Claim"}
	for message := new(v2.Message); len(data) > 0; {
		byteCount, err := v2.ParseMessage(data, message)
		if err != nil {
			return err
		}
		var parts []string
		if message.Type == v2.TypeMove {
			parts = append(parts, "from "+s.getChainLabel(chain.Key(message.Key), l.connection.process))
		}
		entry, err := message.ReadEntry()
		for ; entry != nil; entry, err = message.ReadEntry() {
			parts = append(parts, s.formatPublicationOf(message.Hops[0], entry.ID)+formatFlag(entry.Name != nil, " with its name"))
		}
		if err != nil {
			return err
		}
		l.logItem("announce", "%s %s %s", typeNames[message.Type], s.formatChain(message.Hops), joinParts(parts))
		data = data[byteCount:]
	}
	return nil
}

// joinParts abbreviates a long list.
func joinParts(parts []string) string {
	const maxPartCount = 12
	if len(parts) > maxPartCount {
		parts = append(parts[:maxPartCount], fmt.Sprint(len(parts)-maxPartCount, " more"))
	}
	return strings.Join(parts, ", ")
}

func (l *outputLog) logMessagePayload(payload []byte) {
	r := field.Reader{Rest: payload}
	control.ReadTime(&r)
	l.logLeaseItems(r.Rest)
}

// getChainLabel names the chain that sender calls key.
func (s *simulation) getChainLabel(key chain.Key, sender *process) string {
	return s.chainLabels[key.Extend(sender.id)]
}

func (s *simulation) formatAnnouncement(message *v1.Announce) string {
	// A further publication of a name has a path of its own on a v1 link.
	name, _, isAlias := bytes.Cut(message.Suffix, []byte(v1.AliasSeparator))
	suffix := formatFlag(isAlias, " under an alias")
	switch {
	case len(message.Hops) == 0:
		return fmt.Sprintf("Ended %.20s%s", name, suffix)
	case message.Active:
		return fmt.Sprintf("Active %s %s%s", s.formatPublication(message.Hops[0], name), s.formatChain(message.Hops[1:]), suffix)
	default:
		return fmt.Sprintf("Ended %s%s", s.formatPublication(message.Hops[0], name), suffix)
	}
}

// formatChain also remembers the chain's key, by which proofs and probes name it.
func (s *simulation) formatChain(hops []uint64) string {
	text := fmt.Sprint(s.getRelayNames(hops))
	s.chainLabels[chain.Chain(hops).ComputeKey()] = text
	return text
}

func (l *outputLog) logControlFrame(payload []byte) {
	var frame control.Frame
	if err := control.ParsePayload(payload, &frame); err != nil {
		l.logItem("undecodable", "%v", err)
		return
	}
	s, c := l.getSimulation(), l.connection
	peerTime := c.remote.process.getLocalTime()
	l.logItem("heartbeat", "announce offset %d, barrier %d, consumed %d%s%s%s", frame.AnnounceOffset, frame.BarrierOffset, frame.ConsumedOffset,
		formatFlag(frame.IsLinkSilent, ", silent"), formatFlag(frame.IsOverloaded, ", overloaded"),
		formatFlag(frame.Capabilities&control.CapabilityLeases != 0, ", offers leases"))
	for _, d := range frame.Distances {
		path := "unreachable"
		if d.Depth > 0 {
			path = fmt.Sprintf("cost %d, depth %d", d.Cost, d.Depth)
		}
		l.logItem("distance", "%s %s%s%s%s%s%s%s%s", s.getRelayName(d.OriginID), path, formatFlag(d.IsChild, ", child"),
			formatFlag(d.NeedsClaims, ", needs claims"), formatFlag(d.HasNames, ", has names"), formatFlag(d.IsDraining, ", draining"),
			formatFlag(d.NeedsShortest, ", needs shortest"), formatFlag(d.ShortestDepth > 0, fmt.Sprint(", shortest depth ", d.ShortestDepth)),
			formatFlag(d.LacksLeases, ", external"))
	}
	for _, proof := range frame.Proofs {
		l.logItem("proof", "%s proven %s, heard %s", s.getChainLabel(proof.Key, c.process), formatAge(peerTime-proof.ProvenAt), formatAge(peerTime-proof.HeardAt))
	}
	for _, probe := range frame.Probes {
		l.logItem("probe", "%s required %s", s.getChainLabel(probe.Key, c.remote.process), formatAge(frame.SentAt-probe.RequiredAt))
	}
	for _, subscription := range frame.Subscriptions {
		l.logItem("subscription", "%s active %t", s.getChainLabel(subscription.Key, c.remote.process), subscription.IsActive)
	}
	l.logLeaseItems(frame.LeaseItems)
}

func formatAge(age time.Duration) string {
	if age > time.Hour {
		return "never"
	}
	return fmt.Sprintf("%d ms ago", age.Milliseconds())
}

func (l *outputLog) logLeaseItems(items []byte) {
	for s := l.getSimulation(); len(items) > 0; {
		itemType, value, byteCount, err := field.ParseItem(items)
		if err != nil {
			l.logItem("undecodable", "%v", err)
			return
		}
		items = items[byteCount:]
		switch r := (&field.Reader{Rest: value}); itemType {
		case stampsItem:
			l.logStamps(r)
		case bindingItem:
			originID, _ := r.ReadWord("origin ID"), r.ReadWord("incarnation")
			l.originsBySetIndex[r.ReadUnsigned("set index", noLimit)] = originID
			l.logItem("binding", "%s %s", s.getRelayName(originID), formatVersion(r.ReadUnsigned("version", noLimit)))
		case changesItem:
			l.logChanges("changes", r)
		case snapshotPartItem, snapshotItem:
			l.logChanges("snapshot", r)
		case expediteItem:
			l.logItem("expedite", "%s", s.getRelayName(r.ReadWord("origin ID")))
		case stampRequestItem:
			l.logItem("expedite", "one stamp of %s", s.getRelayName(r.ReadWord("origin ID")))
		case forgetItem:
			l.logItem("forget", "%s", s.getRelayName(r.ReadWord("origin ID")))
		default:
			l.logItem("undecodable", "an item of type %d", itemType)
		}
	}
}

func formatVersion(version uint64) string {
	if version == finalVersion {
		return "final version"
	}
	return fmt.Sprint("version ", version)
}

func (l *outputLog) logStamps(r *field.Reader) {
	baseAge := l.connection.remote.process.getLocalTime() - time.Duration(r.ReadDelta("stamp time", 0, -1<<49, 1<<49))*time.Microsecond
	for index := uint64(0); len(r.Rest) > 0; {
		position, version, age := r.ReadUnsigned("index", noLimit), r.ReadUnsigned("version", noLimit), r.ReadUnsigned("age", noLimit)
		index += position / chain.MaxHops
		l.logItem("stamp", "%s %s, hop %d, heard %s", l.getSimulation().getRelayName(l.originsBySetIndex[index]),
			formatVersion(version), position%chain.MaxHops+1, formatAge(baseAge+time.Duration(age)*stampResolution))
	}
}

func (l *outputLog) logChanges(category string, r *field.Reader) {
	s, originID := l.getSimulation(), l.originsBySetIndex[r.ReadUnsigned("set index", noLimit)]
	parts := []string{s.getRelayName(originID) + " " + formatVersion(r.ReadUnsigned("version", noLimit))}
	for id := int64(0); len(r.Rest) > 0; {
		encoded := r.ReadDelta("change", 0, -1<<60, 1<<60)
		id += encoded >> 2
		parts = append(parts, s.formatPublicationOf(originID, uint64(id))+" "+[]string{"left", "live", "slow", "silent"}[encoded&3])
	}
	l.logItem(category, "%s", joinParts(parts))
}
