package trace

import (
	"errors"
	"fmt"
	"unicode/utf8"
)

// LineError is an error in the trace line with number Line, from 1.
type LineError struct {
	Line int
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }

// Unwrap returns the cause.
func (e *LineError) Unwrap() error { return e.Err }

// Resolve validates the trace and sets its derived fields and defaults. A Line
// that is 0 becomes the number of the line that Write produces for it.
func (t *Trace) Resolve() error {
	resolver := resolver{
		trace:           t,
		relayNames:      make(map[string]bool, len(t.Relays)),
		linkByRelays:    make(map[[2]int]int, len(t.Links)),
		broadcastByName: map[string]int{},
		versions:        make([]int, len(t.Relays)),
		isDown:          make([]bool, len(t.Relays)),
	}
	t.Names = nil
	lineCount := 0
	annotateError := func(line *int, err error) error {
		if lineCount++; *line == 0 {
			*line = lineCount
		}
		if err != nil {
			return &LineError{Line: *line, Err: err}
		}
		return nil
	}
	for index := range t.Relays {
		if err := annotateError(&t.Relays[index].Line, resolver.resolveRelay(index)); err != nil {
			return err
		}
	}
	for index := range t.Links {
		if err := annotateError(&t.Links[index].Line, resolver.resolveLink(index)); err != nil {
			return err
		}
	}
	for index := range t.Events {
		if err := annotateError(&t.Events[index].Line, resolver.resolveEvent(index)); err != nil {
			return err
		}
	}
	if len(t.Relays) == 0 {
		return errors.New(`trace has no line of type "relay"`)
	}
	if len(t.Events) == 0 || t.Events[len(t.Events)-1].Type != End {
		return errors.New(`trace has no line of type "end"`)
	}
	for index := range t.Events {
		event := &t.Events[index]
		event.Broadcast = -1
		if broadcast, isPublished := resolver.broadcastByName[event.Name]; isPublished {
			event.Broadcast = broadcast
		}
	}
	return nil
}

type resolver struct {
	trace           *Trace
	relayNames      map[string]bool
	linkByRelays    map[[2]int]int
	broadcastByName map[string]int
	versions        []int
	isDown          []bool
}

func (r *resolver) resolveRelay(index int) error {
	relay := r.trace.Relays[index]
	if r.relayNames[relay.Name] {
		return fmt.Errorf("relay %q is defined twice", relay.Name)
	}
	r.relayNames[relay.Name] = true
	r.versions[index] = relay.Version
	if err := validateName(relay.Name); err != nil {
		return err
	}
	return ValidateVersion(relay.Version, relay.Build)
}

func (r *resolver) resolveLink(index int) error {
	link := &r.trace.Links[index]
	if err := r.validateRelayIndexes(link.A, link.B); err != nil {
		return err
	}
	nameA, nameB := r.trace.Relays[link.A].Name, r.trace.Relays[link.B].Name
	if link.A == link.B {
		return fmt.Errorf("link joins relay %q to itself", nameA)
	}
	key := [2]int{min(link.A, link.B), max(link.A, link.B)}
	if _, exists := r.linkByRelays[key]; exists {
		return fmt.Errorf("link between %q and %q is defined twice", nameA, nameB)
	}
	r.linkByRelays[key] = index
	if link.MbitPerSecond == 0 {
		link.MbitPerSecond = DefaultMbitPerSecond
	}
	if link.Cost < 0 {
		return fmt.Errorf("cost_ms is %v, expected at least 0", ToMilliseconds(link.Cost))
	}
	return link.validateRanges()
}

func (r *resolver) resolveEvent(index int) error {
	event := &r.trace.Events[index]
	if index > 0 {
		previous := &r.trace.Events[index-1]
		if previous.Type == End {
			return fmt.Errorf("%s event follows the end event of line %d", event.Type, previous.Line)
		}
		if event.Time < previous.Time {
			return fmt.Errorf("time_ms %v is less than time_ms %v of line %d; events must be in order",
				ToMilliseconds(event.Time), ToMilliseconds(previous.Time), previous.Line)
		}
	}
	if event.Time < 0 && event.Type != Publish && event.Type != Subscribe && event.Type != Mark {
		return fmt.Errorf("%s event has negative time_ms %v; the preload holds publish and subscribe events only",
			event.Type, ToMilliseconds(event.Time))
	}
	switch {
	case event.Type.HasRelay():
		return r.resolveRelayEvent(event)
	case event.Type.HasLink():
		return r.resolveLinkEvent(event)
	case event.Type != Mark && event.Type != End:
		return fmt.Errorf("unknown type %q", event.Type)
	}
	return nil
}

func (r *resolver) resolveRelayEvent(event *Event) error {
	if err := r.validateRelayIndexes(event.Relay); err != nil {
		return err
	}
	switch event.Type {
	case Publish:
		if _, exists := r.broadcastByName[event.Name]; !exists {
			r.broadcastByName[event.Name] = len(r.trace.Names)
			r.trace.Names = append(r.trace.Names, event.Name)
		}
	case Subscribe:
		if event.Count < 0 {
			return fmt.Errorf("count is %d, expected at least 1", event.Count)
		}
		if event.Duration < 0 {
			return fmt.Errorf("duration_ms is %v, expected at least 0", ToMilliseconds(event.Duration))
		}
		event.Count = max(event.Count, 1)
	case Kill, Stop:
		r.isDown[event.Relay] = true
	case Start:
		if !r.isDown[event.Relay] {
			return fmt.Errorf("start of relay %q, which was not killed or stopped", r.trace.Relays[event.Relay].Name)
		}
		if event.Version == 0 {
			event.Version = r.versions[event.Relay]
		}
		r.isDown[event.Relay], r.versions[event.Relay] = false, event.Version
		return ValidateVersion(event.Version, event.Build)
	}
	if event.Type.HasName() {
		return validateName(event.Name)
	}
	return nil
}

func (r *resolver) resolveLinkEvent(event *Event) error {
	if err := r.validateRelayIndexes(event.A, event.B); err != nil {
		return err
	}
	link, exists := r.linkByRelays[[2]int{min(event.A, event.B), max(event.A, event.B)}]
	if !exists {
		return fmt.Errorf("no link joins %q and %q", r.trace.Relays[event.A].Name, r.trace.Relays[event.B].Name)
	}
	event.Link = link
	if event.Type != Impair {
		return nil
	}
	if event.Impairment == nil {
		event.Impairment = &Impairment{}
	}
	return event.Impairment.ApplyTo(r.trace.Links[link].LinkProperties).validateRanges()
}

func (r *resolver) validateRelayIndexes(indexes ...int) error {
	for _, index := range indexes {
		if index < 0 || index >= len(r.trace.Relays) {
			return fmt.Errorf("relay index %d is outside the %d relays", index, len(r.trace.Relays))
		}
	}
	return nil
}

func (p LinkProperties) validateRanges() error {
	switch {
	case p.Delay < 0:
		return fmt.Errorf("delay_ms is %v, expected at least 0", ToMilliseconds(p.Delay))
	case p.Jitter < 0:
		return fmt.Errorf("jitter_ms is %v, expected at least 0", ToMilliseconds(p.Jitter))
	case !(p.Loss >= 0 && p.Loss <= 1):
		return fmt.Errorf("loss is %v, expected 0 to 1", p.Loss)
	case !(p.MbitPerSecond > 0):
		return fmt.Errorf("mbit_s is %v, expected more than 0", p.MbitPerSecond)
	}
	return nil
}

func validateName(name string) error {
	if len(name) == 0 || len(name) > MaxNameBytes {
		return fmt.Errorf("name has %d bytes, expected 1 to %d", len(name), MaxNameBytes)
	}
	if !utf8.ValidString(name) {
		return fmt.Errorf("name %q is not UTF-8", name)
	}
	return nil
}

// ValidateVersion returns an error unless a relay can start with version and build.
func ValidateVersion(version int, build Build) error {
	if build != "" && build != NewBuild && build != OldBuild {
		return fmt.Errorf("build is %q, expected %q or %q", build, NewBuild, OldBuild)
	}
	if version != 1 && version != 2 {
		return fmt.Errorf("version is %d, expected 1 or 2", version)
	}
	return nil
}
