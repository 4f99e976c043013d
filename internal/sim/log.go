package sim

import (
	"fmt"
	"strings"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// logLabels holds the readable forms of what the wire has as numbers.
type logLabels struct {
	chainLabels map[chain.Key]string
	// namesByPublication is keyed by origin ID and publication ID.
	namesByPublication map[[2]uint64]string
	// publicationNumbers counts the publications of each name from 1.
	publicationNumbers map[string]map[uint64]int
}

func newLogLabels() logLabels {
	return logLabels{map[chain.Key]string{}, map[[2]uint64]string{}, map[string]map[uint64]int{}}
}

// logLine writes "TIME SUBJECT CATEGORY: TEXT". The subject and the category are one word each.
func (s *simulation) logLine(subject, category, format string, arguments ...any) {
	fmt.Fprintf(s.options.Log, "%7.3f %s %s: %s\n", s.now.Seconds(), subject, category, strings.TrimSpace(fmt.Sprintf(format, arguments...)))
}

func (s *simulation) logEvent(event *trace.Event) {
	switch {
	case event.Type.HasRelay():
		s.logLine("==", "event", "%s %s %.20s%s%s", event.Type, s.relays[event.Relay].name, event.Name, event.Build, formatFlag(event.Silent, " silently"))
	case event.Type.HasLink():
		s.logLine("==", "event", "%s %s %s%s", event.Type, s.relays[event.A].name, s.relays[event.B].name, formatFlag(event.OneWay, " one way"))
	default:
		s.logLine("==", "event", "%s %s", event.Type, event.Label)
	}
}

// logState writes each line of the process's state that has changed: its links, each name and each origin.
func (p *process) logState() {
	s := p.simulation
	logChange := func(category, key, text string) {
		if p.loggedState[category+key] != text {
			p.loggedState[category+key] = text
			s.logLine(p.name, category, "%s%s", key, text)
		}
	}
	for _, peering := range p.peerings {
		side, state := peering.getSide(p.index), " up"
		if current := peering.connections[side]; current == nil {
			state = " closed"
		} else if current.link.IsSuspended() {
			state = " suspended"
		}
		logChange("link", peering.relays[1-side].name, state)
	}
	for _, nameIndex := range s.inspectedNames {
		var text strings.Builder
		name := s.names[nameIndex]
		for _, state := range p.core.inspectName(name) {
			fmt.Fprintf(&text, " | %s%s%s%s%s", s.formatPublication(state.id, name), formatFlag(state.isLocal, " local"),
				formatFlag(state.isAnnounced, " announced"), formatFlag(state.isEnded, " ended"), state.details)
			for _, claim := range state.claims {
				fmt.Fprintf(&text, " %s%v", formatFlag(claim.isSelected, "*"), s.getRelayNames(claim.hops))
			}
		}
		logChange("name", fmt.Sprintf("%.20s", name), text.String())
	}
}

func formatFlag(isSet bool, text string) string {
	if isSet {
		return text
	}
	return ""
}

// formatPublication returns "x#2" for the second publication of x.
func (s *simulation) formatPublication(id uint64, name []byte) string {
	numbers := s.publicationNumbers[string(name)]
	if numbers == nil {
		numbers = map[uint64]int{}
		s.publicationNumbers[string(name)] = numbers
	}
	if numbers[id] == 0 {
		numbers[id] = len(numbers) + 1
	}
	return fmt.Sprintf("%.20s#%d", name, numbers[id])
}

func (s *simulation) formatPublicationOf(originID, id uint64) string {
	return s.formatPublication(id, []byte(s.namesByPublication[[2]uint64{originID, id}]))
}

func (s *simulation) getRelayName(id uint64) string {
	if named := s.relayByID[id]; named != nil {
		return named.name
	}
	return fmt.Sprint(id)
}

func (s *simulation) getRelayNames(ids []uint64) (names []string) {
	for _, id := range ids {
		names = append(names, s.getRelayName(id))
	}
	return names
}
